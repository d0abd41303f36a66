"""RE21: a validator that has lost its disk refuses a checkpoint for good, and then serves it."""

import json
import shutil

from validators import Net, finish, sleep, until

HISTORY = "snapshot_period_ms=2000\nsnapshot_min_mib=0\nmax_replay_mib=1\nretention_mib=1"
PATH = "/v1/checkpoints/5"

net = Net(4, extra=f"[history]\n{HISTORY}\n", relay=True)
net.start()
net.load(10, 200)
sleep(20)
net.delay(50, 100)
node = net.nodes[3]
node.kill()
shutil.rmtree(node.data)
node.start()
status, body = until(lambda: (answer := node.ask(PATH))[0] not in (0, 503) and answer, 60, 0.02)
is_final = status != 200 and json.loads(body)["retry_after_ms"] is None
is_served = until(lambda: node.ask(PATH)[0] == 200, 60)
finish(int(bool(is_final and is_served)), "refused for good, and then served")
