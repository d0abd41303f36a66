"""Outboxes and a batcher of the Python SDK whose payments wait unsigned, and may be turned back. The rules need no model."""
import asyncio, collections, itertools, time

MUST_SEE = ["payments of senders", "turned back: outbox", "turned back: batcher", "ran after being turned back"]
PREFIX = "wait/"
# By name: the member, and its patience. `steady` has none, so it must send everything.
OUTBOXES = dict(brief=(40, dict(patience=1)), rationed=(41, dict(patience=6, overload_patience=.3)), steady=(42, {}))
BATCHER = 43


class Sender:
    """Each payment's reference is also its key."""

    def __init__(s, net, sdk, name: str, member: int) -> None:
        s.net = net
        s.sdk = sdk
        s.name = name
        s.member = member
        s.numbers = itertools.count()
        s.calls = []

    def client(s):
        urls = [node.url for node in s.net.nodes]
        home = s.member % len(urls)
        return s.sdk.Client(s.net.genesis, urls[home:] + urls[:home], reader=s.sdk.SecretKey.development(s.member))

    def call(s, send, key: str, may_retry: bool) -> None:
        number = next(s.numbers)
        s.net.note("sender's call", sender=s.name, key=key, number=number)
        payment = s.sdk.Transfer(5000 + s.member, 5100 + s.member, 0, 1)
        s.calls.append(s.net.spawn(s.hear(send, send(key, payment), key, number, may_retry)))

    async def hear(s, send, answer, key: str, number: int, may_retry: bool) -> None:
        told = dict(sender=s.name, key=key, number=number, place=None, expired=False, is_first=False)
        try:
            answer = await answer
        except s.sdk.TurnedBackError:
            s.net.note("sender's answer", **told, turned_back=True)
            if may_retry and s.net.pick.random() < .3:
                s.call(send, key, may_retry)
            return
        if isinstance(answer, s.sdk.Receipt):
            told["place"] = [answer.outcomes[0].name.lower(), str(answer.height), str(answer.first_index)]
            told["is_first"] = not answer.is_repeat
        elif isinstance(answer.verdict, s.sdk.Certified):
            told["place"] = [answer.outcome.name.lower(), str(answer.verdict.height), str(answer.verdict.result.first_index + answer.position)]
        else:
            told["expired"] = isinstance(answer.verdict, s.sdk.Expired)
        s.net.note("sender's answer", **told, turned_back=False)

    async def work(s, send, has_keys: bool) -> None:
        """An outbox is also called again for recent keys, which wait, are on their way, have run or were turned back."""
        pick, count = s.net.pick, 0
        while s.net.running():
            for _ in range(pick.choice([1, 2, 4, 30])):
                s.call(send, f"{PREFIX}{s.name}/{count}", True)
                count += 1
            if has_keys:
                s.call(send, f"{PREFIX}{s.name}/{max(0, count - pick.choice([1, 20, 200, 2000]))}", False)
            await asyncio.sleep(.1)
        deadline = time.time() + 60
        while not all(call.done() for call in s.calls) and time.time() < deadline:
            await asyncio.sleep(.2)
        if not all(call.done() for call in s.calls):
            raise TimeoutError(f"calls of the sender {s.name} have no answer")


async def run_outbox(net, sdk, name: str) -> None:
    member, patience = OUTBOXES[name]
    sender = Sender(net, sdk, name, member)
    async with sender.client() as client, sdk.Outbox(net.dir / f"outbox-{name}", client, member, name, [sdk.SecretKey.development(member)], **patience) as outbox:
        await sender.work(lambda key, payment: outbox.send(key, [sdk.Entry(key, False, payment)]), True)


async def run_batcher(net, sdk) -> None:
    sender = Sender(net, sdk, "batcher", BATCHER)
    async with sender.client() as client, sdk.Batcher(client, [sdk.SecretKey.development(BATCHER)], patience=1) as batcher:
        await sender.work(lambda key, payment: batcher.add(payment, key), False)


async def work(net, sdk) -> None:
    await asyncio.gather(run_batcher(net, sdk), *(run_outbox(net, sdk, name) for name in OUTBOXES))


def judge(calls: list[dict], answers: list[dict], paid: dict, flag, seen: collections.Counter) -> None:
    """`paid` has the places of each reference on the chain. Another rule objects if there are several."""
    answered = {(it["sender"], it["number"]): it for it in answers}
    by_key = collections.defaultdict(list)
    for call in calls:
        if answer := answered.get((call["sender"], call["number"])):
            by_key[call["key"]].append(answer)
        else:
            flag("P5 sender: a call has no answer", call)
    in_order = collections.defaultdict(list)
    for key, told in by_key.items():
        sender = told[0]["sender"]
        places = [place[1:] for _, place in paid.get(key, ())]
        kept = [it for it in told if not it["turned_back"]]
        seen["payments of senders"] += bool(places)
        seen[f"turned back: {'outbox' if sender in OUTBOXES else 'batcher'}"] += len(told) - len(kept)
        seen["ran after being turned back"] += bool(places) and told[0]["turned_back"]
        if places and not kept:
            flag("P5 sender: it turned a payment back, and that ran", told[0], chain=places)
        if places and sender in OUTBOXES and (firsts := sum(it["is_first"] for it in kept)) != 1:
            flag("P5 sender: not exactly one call was told that it had sent the key", told[0], firsts=firsts)
        for it in told:
            seen["batcher's payments without a verdict"] += not (it["turned_back"] or it["place"] or it["expired"])
            if it["expired"] and places:
                flag("P5 sender: it said that a payment had expired, and that ran", it, chain=places)
            if sender in OUTBOXES and not (it["turned_back"] or it["place"]):
                flag("P5 sender: an outbox gave neither a result nor a refusal", it)
            if it["place"] and it["place"] not in places:
                flag("P5 sender: its result is not the chain's", it, chain=places)
            if it["turned_back"] and sender == "steady":
                flag("P5 sender: it turned a payment back without a patience", it)
            if it["turned_back"] and kept and kept[0]["number"] < it["number"] and sender in OUTBOXES:
                flag("P5 sender: it turned back a key that it had sent", it)
        if places and kept and sender in OUTBOXES:
            in_order[sender].append((kept[0]["number"], [*map(int, places[0][1:])], key))
    for sender, payments in in_order.items():
        for (_, before, _), (_, place, key) in itertools.pairwise(sorted(payments)):
            if place < before:
                flag("P5 sender: an outbox changed the order of its calls", {}, key=key)


# ---- Faults to plant in a record ----

def rewrite(kind: str, applies, **changes):
    def plant(record: list[dict]) -> None:
        record[:] = [event | changes if event["k"] == kind and applies(event) else event for event in record]
    return plant


def reverse_the_calls(record: list[dict]) -> None:
    record[:] = [event | dict(number=-event["number"]) if event.get("sender") == "steady" else event for event in record]


def turn_back_a_repeat(record: list[dict]) -> None:
    first = next(event for event in record if event["k"] == "sender's answer" and event["sender"] == "brief" and event["place"])
    again = first | dict(number=10**9, place=None, turned_back=True)
    record += [again | dict(k="sender's call"), again]


PLANTS = [
    ("P5 sender: it turned a payment back, and", rewrite("sender's answer", lambda it: it["sender"] == "batcher", turned_back=True, place=None)),
    ("P5 sender: it turned a payment back without", rewrite("sender's answer", lambda it: it["sender"] == "steady", turned_back=True)),
    ("P5 sender: its result", rewrite("sender's answer", lambda it: it["turned_back"], place=["settled", "1", "0"])),
    ("P5 sender: it said that a payment had expired", rewrite("sender's answer", lambda it: it["sender"] == "batcher" and it["place"], place=None, expired=True)),
    ("P5 sender: an outbox gave neither", rewrite("sender's answer", lambda it: it["sender"] == "steady", place=None)),
    ("P5 sender: not exactly one call", rewrite("sender's answer", lambda it: it["sender"] == "steady", is_first=True)),
    ("P5 sender: a call has no answer", rewrite("sender's answer", lambda it: it["sender"] == "steady" and it["number"] == 0, number=-1)),
    ("P5 sender: it turned back a key", turn_back_a_repeat),
    ("P5 sender: an outbox changed", reverse_the_calls),
]
