"""RE21: a validator refuses a block for good while its only holder is away, and then serves it."""

import json

from validators import Net, finish, until

PRUNING = "snapshot_period_ms=300\nsnapshot_min_mib=0\nretention_mib=0\nmin_results_ms=0"
PATH = "/v1/blocks?height=1"

net = Net(4, extra=f"[history]\n{PRUNING}\n")
*pruners, holder = net.nodes
holder.extra = ""
net.start()
load = net.load(10, 200)
assert until(lambda: all(it.ask(PATH)[0] == 410 for it in pruners), 120), "nothing is pruned"
load.set()
assert until(lambda: holder.ask(PATH)[0] == 200, 60), "nobody holds the block"

holder.stop()
node = pruners[0]
node.stop()
node.extra = ""
node.start()
status, body = until(lambda: (answer := node.ask(PATH))[0] not in (0, 503) and answer, 60)
is_final = status == 410 and json.loads(body)["retry_after_ms"] is None
holder.start()
assert until(lambda: node.ask(PATH)[0] == 200, 60), "the gap is not filled"
finish(int(is_final), "refused for good, and then served")
