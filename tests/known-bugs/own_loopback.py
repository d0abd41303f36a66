"""Shapes the loopback of the network namespace that `run` gives each script."""

import subprocess


def sh(*lines):
    [subprocess.run(it, shell=True, check=True) for it in lines]


sh("ip link set lo up mtu 1500 gso_max_size 1500")
