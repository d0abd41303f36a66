"""Links through a tunnel of 1,280 bytes must carry full blocks. Below that, the log must point to the size of packets."""

import re
import time
from pathlib import Path

from namespaces import Network, certificate, expect, finish, machine, sh, within

certificate(",".join(f"IP:10.213.0.1{i}" for i in range(4)))
network = Network(peer="10.213.0.1{}:27100", api="https://10.213.0.1{}:27000")
network.prefix = {i: machine(f"m{i}", [f"10.213.0.1{i}/24"], mtu=1280) for i in range(4)}
network.run()
Path("day.csv").write_text("kind,from,to,asset,quantity\n" + "transfer,0,1,EUR,0.01\n" * 50_000)
sent = network.command("submit day.csv --key seller.key")
expect(sent[0] == 0, "50,000 rows settle over 1,280 bytes", sent[2])

before = len(network.log(3))
sh("ip -n m3 link set eth0 mtu 1100; ip link set m3 mtu 1100")
Path("more.csv").write_text("kind,from,to,asset,quantity\n" + "transfer,0,1,EUR,0.02\n" * 50_000)
sent = network.command("submit more.csv --key seller.key --validator 3")
expect(
    sent[0] == 0, "they settle while the path of one running validator has shrunk to 1,100", sent[2]
)
time.sleep(30)
heights = [network.status(i)["certified"] for i in (0, 3)]
print("heights of a sound validator and of that one:", heights, "its health:", network.health(3))
print("its log since:", *network.log(3)[before:].splitlines()[-4:], sep="\n  ")
is_current = int(heights[0]) - int(heights[1]) < 20
expect(
    is_current or re.search("1,?280|MTU|too long", network.log(3), re.I),
    "after 30 s it keeps up, or its log points to the size of packets",
)
sh("ip -n m3 link set eth0 mtu 1280; ip link set m3 mtu 1280")
took = within(30, network.is_healthy)
expect(took, "it is healthy again once the path is mended", took)
finish()
