"""RE20: once all have pruned a trade's end, they answer as if it had not ended."""

import tallyrun as t
from validators import Net, finish, now, sleep

HISTORY = "snapshot_period_ms=2000\nsnapshot_min_mib=0\nretention_mib=1\nmin_results_ms=1000"

net = Net(4, extra=f"[history]\n{HISTORY}\n")
net.start()
client = t.BlockingClient(t.Client.open(net.dir / "layout"))
date = int(now() * 1000) + 600_000
terms = {"asset": 101, "quantity": 1, "cash": 1000, "trade": f"T@{date}", "valid_until": date}
sale = t.Instruction(0, t.Side.DELIVER, 100, 1, **terms)
for member, side in enumerate([sale, t.Instruction(1, t.Side.RECEIVE, 101, 0, **terms)]):
    result = client.submit(client.sign([side], [t.SecretKey.development(member)]))
assert result.outcomes == ("settled",)
while any(node.ask("/v1/members/0/notices?from=0")[0] != 410 for node in net.nodes):
    for node in net.nodes * 20:
        node.post(net.payment(20), "none")
    sleep(0.2)
status, said = net.command("ending", sale.id.hex(), "--timeout", "3s")
finish(int(status != 0 and "pruned" not in said), f"of a trade that settled: {said!r}")
