# U13. A validator takes an envelope just as it is cut off. The governors take its vote, the cut
# heals, and it is sent the envelope again.
# Then they give the vote back.
#   --control  they do not
from validators import CONTROL, Net, finish, say, sleep

net = Net(5, relay=True)
net.start()
assert net.first_commit(net.nodes, 10)
home, other = net.nodes[:2]
sleep(2)


def govern(change, epoch):
    for words in ["govern", "change-validators", change, 0], ["epoch", "--wait-for", epoch]:
        status, said = net.command(*words, "--validator", 1)
        assert status == 0, said


envelope = net.payment(life=100)
net.split({0})
assert home.post(envelope, "committed", 300)["a"] == "pending"
govern("--remove", 1)
net.cut()
sleep(8)
refusal = home.post(envelope)
say(refusal)
if not CONTROL:
    govern("--add", 2)
sleep(6)
height = other.status()["committed"]
result = other.post(envelope)
assert result["a"] == "certified"
if refusal["a"] == "refused" and result["h"] <= height:
    finish(
        1,
        f"it refused the envelope with `{refusal['code']}`, and then ordered it at height {result['h']}",
    )
finish(0, "it did not order what it had refused")
