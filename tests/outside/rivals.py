"""Rival copies that send the same rows as turns, and senders that repeat their ids. Their promises are checked without a model."""
import asyncio, collections, copy, itertools, time

from guards import NO_HEAD, groups_of
from wire import *

MUST_SEE = ["rows of series", "turns that ran when signed again", "turns behind another of their block", "heads compared", "used ids compared", "absences compared", "ids used again after their dates", "repeats of a failure",
            *(f"any outcome:{name}" for name in "out_of_turn repeated id_in_use no_consent".split())]
MEMBERS = range(6)  # their quotas and suspensions are the ones that change


async def read(net, party, name, is_id, least=0):
    key = guard_key(party, name, is_id)
    return await net.ask(net.anyone(), "guard", f"guards/{key}?min_height={least}", Wire.guard, key=key, party=party, name=name, is_id=is_id, least=least)


def payment(net, member):
    """Between accounts of the pool. Some fail, and some deliver securities, to which the receiver may have to consent."""
    pick = net.pick
    account = 1000 * pick.randrange(4) + 300 + member
    asset = pick.choice([0, 0, 301 + member])
    return 0, account, pick.choice([other for other in POOL if other != account]), asset, pick.choice([1, 1, 7, 10**12]), 0


class File:
    """Rows without end. A turn's note names the file, and the first row and the end of those that it has."""

    def __init__(s, net, member, name):
        s.net = net
        s.member = member
        s.name = name
        s.rows = []
        s.position = {NO_HEAD: 0}  # after each head that any copy has made, as a recovery would find it

    def turn(s, series, after):
        first = s.position[after]
        end = first + s.net.pick.choice([0, 1, 2, 5, 20])
        s.rows += [payment(s.net, s.member) for _ in range(end - len(s.rows))]
        rows = [(TURN, s.member, series, after, f"{s.name} {first} {end}", None), *s.rows[first:end]]
        head = hash_of(b"turn", rows)
        s.position[head] = end
        return [(*rows[0][:-1], head), *rows[1:]]


async def send(net, rows, parties, node, delay=0):
    e = net.sign(rows, net.pick.uniform(.4, .9) * net.o.horizon, "guarded", parties)
    await asyncio.sleep(delay)
    await net.broker(e, node)


async def copy_of(file, series):
    """Sends windows of turns after a head that is often stale. Each may be held back, signed twice, or sent to another validator than the rest."""
    net = file.net
    pick = net.pick
    head = NO_HEAD
    while net.running():
        if pick.random() < .8 and (answer := await read(net, file.member, series, False))["a"] == "guard":
            head = (answer["record"] or dict(head=NO_HEAD))["head"]
        node = net.anyone()
        sending = []
        for _ in range(pick.randint(1, 5)):
            rows = file.turn(series, head)
            head = rows[0][-1]
            signer = file.member if pick.random() < .97 else 50  # who has no say over that series
            sending.append(net.spawn(send(net, rows, [signer], node if pick.random() < .9 else net.anyone())))
            if pick.random() < .3:
                net.spawn(send(net, rows, [file.member], net.anyone(), pick.choice([0, 0, .3, 2])))
            await asyncio.sleep(.003)
        await asyncio.wait(sending, timeout=pick.choice([.2, 2]))
        await asyncio.sleep(pick.uniform(.1, .6))


async def repeat_ids(net):
    """Ids come from a small stock and have near dates, so they are repeated, misused, forgotten and used again."""
    pick = net.pick
    groups = []
    for tick in itertools.takewhile(lambda _: net.running(), itertools.count()):
        await asyncio.sleep(.1)
        member = pick.choice(MEMBERS)
        until = int(1000 * (time.time() + pick.choice([-1, 32 * DAY / 1000, *[pick.uniform(0, 5)] * 20])))
        payments = [payment(net, member) for _ in range(pick.randint(1, 3))]
        groups.append([(ONCE + LINKED, member, f"id {pick.randrange(12)}", until), *((LINKED, *row[1:]) for row in payments[:-1]), payments[-1]])
        chosen = [groups[-1], *pick.choices(groups[-20:], k=pick.randrange(3))]
        parties = [group[0][1] for group in chosen if pick.random() < .97] + [50]
        rows = [row for group in chosen for row in group]
        if pick.random() < .15:
            account = pick.choice(POOL)
            rows.insert(pick.choice([0, len(rows)]), (CONSENT, account, int(pick.random() < .5)))
            parties.append(account % 100)
        if pick.random() < .1:  # a turn that fails leaves the ids unused
            turn = (TURN, member, f"lone {tick}", pick.choice([NO_HEAD, "01" * 32]), "")
            rows.insert(0, (*turn, hash_of(b"turn", [turn, *rows])))
        net.spawn(send(net, rows, list(dict.fromkeys(parties)), net.anyone(), pick.choice([0, 0, 0, 1])))
        net.spawn(read(net, *pick.choice(groups[-40:])[0][1:3], True, net.top))


async def work(net, forgets=False):
    """If a copy `forgets`, it takes a series of its own, as no tool may."""
    files = [File(net, member, f"file-{member}") for member in MEMBERS[:3]]
    await asyncio.gather(repeat_ids(net), *(copy_of(file, f"{file.name}{nth * forgets}") for file in files for nth in range(2)))


def judge(blocks, sent, flag, seen):
    """Whatever the documents say of the details: rows run once and in order, and so does an id until its date."""
    reached = collections.Counter()
    first_envelopes = {}
    for e in sent.values():
        if e["rows"][0][0] == TURN:
            first_envelopes.setdefault(e["rows"][0][-1], e["id"])
    heights = {}
    used = {}
    for block in blocks:
        for id, _, codes, _ in block["results"]:
            if sent.get(id, {}).get("role") != "guarded":
                continue
            rows = sent[id]["rows"]
            outcomes = [OUTCOMES[ord(code) - 48] for code in codes]
            if rows[0][0] == TURN and outcomes[0] != "settled":
                if len(set(outcomes)) > 1:
                    flag("P13 an entry ran although its guard failed", {}, id=id, h=block["h"])
                continue
            if rows[0][0] == TURN and rows[0][4]:
                name, first, end = rows[0][4].split()
                if int(first) != reached[name]:
                    flag("P13 a row of a series ran twice, or was skipped", {}, id=id, h=block["h"], first=first, expected=reached[name])
                reached[name] = int(end)
                seen["rows of series"] += len(rows) - 1
                seen["turns that ran when signed again"] += first_envelopes[rows[0][-1]] != id
                seen["turns behind another of their block"] += heights.get(name) == block["h"]
                heights[name] = block["h"]
            for first, end in groups_of(rows):
                if rows[first][0] == ONCE + LINKED:
                    judge_id(rows[first], outcomes[first:end], used, block, flag, seen)


def judge_id(once, outcomes, used, block, flag, seen):
    _, party, id, until = once
    earlier_until, earlier_outcome = used.get((party, id), (-1, None))
    is_in_use = block["time"] <= earlier_until
    about = dict(h=block["h"], party=party, id=id)
    if outcomes[0] in ("settled", "linked_failure"):
        if is_in_use or block["time"] > until:
            flag("P13 an id ran twice, or after its date", {}, **about)
        seen["ids used again after their dates"] += earlier_outcome is not None
        used[party, id] = until, outcomes[0]
    elif len(set(outcomes)) > 1:
        flag("P13 an entry ran although its guard failed", {}, **about)
    elif outcomes[0] in ("repeated", "id_in_use") and not is_in_use:
        flag("P13 an id that was free was called used", {}, **about)
    seen["repeats of a failure"] += outcomes[0] == "repeated" and earlier_outcome == "linked_failure"


def judge_fall_of_f(row, before, after, outcome, flag, seen):
    """For a decision about seats, with the numbers of validators before it and if it took effect."""
    least_f = row[3] if len(row) > 3 else tolerated(before)
    is_allowed = tolerated(after) >= min(least_f, tolerated(before))
    seen["falls of f that were accepted"] += outcome == "settled" and tolerated(after) < tolerated(before)
    if outcome == ("lowers_f" if is_allowed else "settled"):
        flag("P13 f fell unasked, or a fall that was accepted was refused", {}, before=before, after=after, least_f=least_f, outcome=outcome)


def change_outcomes(record, old, new):
    """In the first result that has `old`, as it is first seen."""
    for at, event in enumerate(record):
        if any(CODE[old] in result[2] for block in event.get("blocks", ()) for result in block.get("results", ())):
            record[at] = copy.deepcopy(event)
            result = next(result for block in record[at]["blocks"] for result in block.get("results", ()) if CODE[old] in result[2])
            result[2] = new(result[2])
            return


def change_read(record, is_id, change):
    at = next(at for at, event in enumerate(record) if event.get("a") == "guard" and event["is_id"] == is_id and event["record"])
    record[at] = record[at] | dict(record=change(record[at]["record"]))


def rename_ids(record):
    """Each envelope gets ids of its own."""
    def renamed(e): return [[*row[:2], e["id"], row[3]] if row[0] == ONCE + LINKED else row for row in e["rows"]]
    record[:] = [event | dict(rows=renamed(event)) if event["k"] == "envelope" else event for event in record]


def forget_previous_turns(record):
    record[:] = [event | dict(blocks=[block | dict(created={}) for block in event["blocks"]]) if "blocks" in event and event["k"] == "answer" else event for event in record]


PLANTS = [
    ("P13 an id ran twice", lambda record: change_outcomes(record, "repeated", lambda codes: codes.replace(CODE["repeated"], CODE["settled"]))),
    ("P13 an id that was free", rename_ids),
    ("P13 an entry ran", lambda record: change_outcomes(record, "id_in_use", lambda codes: CODE["settled"].join(codes.rsplit(CODE["id_in_use"], 1)))),
    ("P2 outcomes", lambda record: change_outcomes(record, "no_consent", lambda codes: codes.replace(CODE["no_consent"], CODE["settled"]))),
    ("P2 a turn names", forget_previous_turns),
    ("P3 a read of a guard", lambda record: change_read(record, False, lambda series: None)),
    ("P3 a read of a guard", lambda record: change_read(record, True, lambda used: used | dict(outcome="frozen"))),
]
