# U14. Of eight validators (f = 2), two are removed by two commands, one after the other and without
# --allow-lower-f. Six have f = 1.
#   --control  the second waits for the new epoch
import re

from validators import CONTROL, Net, finish, say, sleep

net = Net(8)
net.start()
assert net.first_commit(net.nodes, 10)
for seat in 7, 6:
    say(*net.command("govern", "change-validators", "--remove", seat))
    if CONTROL:
        net.command("epoch", "--wait-for", 1)
net.command("epoch", "--wait-for", 1)
sleep(3)
voting = len(re.findall(r"\bvoting\b", net.command("epoch")[1]))
assert 6 <= voting <= 7, voting
finish(
    int(voting < 7),
    f"{voting} of 8 validators vote, so f is {(voting - 1) // 3}, and nobody gave --allow-lower-f",
)
