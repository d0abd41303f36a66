# OP1. All go back to 0.3.0 under protocol 1, as upgrading.md allows. The operators stop 2 s apart.
# --control: the same stop, but all start the present release again.
import os
import time

from operators import CONTROL, NEW, OLD, Net, main, say


def test():
    net = Net(binary=OLD).found()
    assert net.pay().returncode == 0
    for node in net.nodes:
        node.stop()
    for node in net.nodes:
        node.start(NEW)
    net.require_health()
    say("upgraded from 0.3.0; a payment exits with", net.pay().returncode)
    for node in net.nodes:
        time.sleep(2)
        node.stop()
    for node in net.nodes:
        node.start(NEW if CONTROL else OLD)
    if net.wait(seconds=int(os.environ.get("PATIENCE", 45))):
        return say("all are healthy; a payment exits with", net.pay().returncode)
    say(net.report())
    stuck = [node for node in net.nodes if not node.healthy()]
    blamed = stuck[0].metrics().get('misbehaviours_total{reason="invalid_block"}')
    net.nodes[-1].stop()
    say("with one validator stopped, a payment exits with", net.pay().returncode)
    return f"{stuck[0].name} does not rejoin after going back, and blames {blamed:.0f} honest peers for invalid blocks"


main(test)
