"""OP10. One validator is down, and network.json gives another's URL for it (not with --control)."""

import time

from operators import CONTROL, Net, main


def test():
    net = Net().found()
    N = net.nodes
    N[3].stop()
    if not CONTROL:
        N[3].api = N[2].api
        net.list_nodes()
    time.sleep(3)
    done = net.cli("status", check=False)
    print(done.text)
    if "4 of 4 are healthy" in done.text:
        return "status calls a validator healthy that is down"


main(test)
