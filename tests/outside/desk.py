"""The load of the runs with obligations: members who trade for a date, honestly and otherwise, and two settlers."""
import asyncio, itertools, signal, subprocess, time

from nacl.signing import SigningKey

import invariant
from debts import ORDERLY
from gains import HOUSE, MEMBERS, TRUSTED
from obligations import NONE, STOPPED, WAIVED, size_of
from wire import *

EURO = 306  # member 5's security serves as a second currency


def linked(*rows):
    return [(row[0] + LINKED, *row[1:]) for row in rows[:-1]] + [rows[-1]]


class Desk:
    """Each move gives some rows, and the parties that sign them."""

    def __init__(s, net, die_with_parent):
        s.net = net
        s.die_with_parent = die_with_parent
        s.pick = net.pick
        s.names = itertools.count()
        s.sides = []  # pairs of dated instructions that match
        s.booked = []
        s.known = {}  # obligations, as validators last listed them

    async def admit_venue(s):
        key = s.net.keys[VENUES[1]] = SigningKey(H(b"development-party", uv(VENUES[1])))
        public = bytes(key.verify_key)
        proof = key.sign(b"\x08tallyrun" + H(b"possession", s.net.network + uv(0, 1) + public)).signature
        return await s.net.govern((PROPOSE, fields(0, "second-venue", 1, public, proof).hex(), []))

    def start(s):
        return [s.net.spawn(it) for it in (s.trade(), *map(s.settler, VENUES))]

    async def quiet(s):
        """Waits until what the settlers and the members signed last can no longer commit."""
        await asyncio.sleep(s.last_trade + s.net.o.horizon + 1 - time.time())

    async def settler(s, venue):
        net = s.net
        trust = [f"--trust={member}" for member in TRUSTED + [invariant.HOUSE % 100] * net.o.cover]
        key = net.dir / f"settler-{venue}.key"
        subprocess.run([net.binary, "keys", "new", key, "--development", str(venue)], check=True, capture_output=True)
        while True:
            with open(net.dir / f"settler-{venue}.log", "a") as log:
                process = subprocess.Popen([net.binary, "settler", "--key", key, "--reader", net.reader, "--validator", str(net.anyone().id), *trust], stdout=log, stderr=log, preexec_fn=s.die_with_parent)
            try:
                await asyncio.sleep(s.pick.choice([1, 4, 10, 20]) * s.pick.uniform(.5, 1))
                if net.running() and s.pick.random() < .4:  # it wakes with a stale plan
                    process.send_signal(signal.SIGSTOP)
                    await asyncio.sleep(s.pick.uniform(.5, 3))
                    process.send_signal(signal.SIGCONT)
                    await asyncio.sleep(3)
                if not net.running():
                    await asyncio.Event().wait()
                net.note("fault", what="settler killed")
            finally:
                if process.poll() is not None:
                    net.note("settler stopped", venue=venue, code=process.returncode)
                process.kill()
                process.wait()

    async def trade(s):
        net = s.net
        moves = {s.book: 6, s.ring: .4, s.huge: .1, s.side: 7, s.both_sides: 2, s.settle: 5, s.waive: 4, s.close_out: 1, s.appoint: 1}
        if net.o.withholding:
            moves[s.withhold] = 4
        s.send(*s.appoint_the_rival())
        try:
            for tick in itertools.count():
                await asyncio.sleep(.1)
                drawn = [move() for move in s.pick.choices(list(moves), moves.values(), k=s.pick.randint(1, 9))]
                s.send([row for rows, _ in drawn for row in rows], [party for _, parties in drawn for party in parties])
                if tick % 5 == 0:
                    s.send(*s.orderly())
                if tick % 30 == 0:
                    s.send(*s.lopsided())
                    s.send(*s.top_up())
                if tick % 2 == 0:
                    net.spawn(s.look(net.anyone()))
        finally:
            s.last_trade = time.time()
            net.note("settlers had time", top=net.top)

    def send(s, rows, parties):
        net = s.net
        parties = list(dict.fromkeys(parties))
        if rows:
            net.spawn(net.broker(net.sign(rows, s.pick.uniform(.2, .9) * net.o.horizon, "clearing", parties), net.anyone()))

    async def look(s, node):
        net = s.net
        how = s.pick.random()
        if how < .7:
            member = s.pick.choice([None, *range(6), *range(6)])
            due = s.pick.choice([None, None, True, False])
            query = f"&member={member}" * (member is not None) + f"&due={str(due).lower()}" * (due is not None)
            answer = await net.ask(node, "obligations", f"obligations?min_height={net.top}{query}", Wire.obligations, member=member, due=due, least=net.top)
            if "listed" in answer and due is None:
                there = {it["id"] for _, it, *_ in answer["listed"]}
                s.known = {id: it for id, it in s.known.items() if id in there or member not in (None, *it["members"]) or s.pick.random() < .2}
            s.known |= {it["id"]: it for _, it, *_ in answer.get("listed", ()) if it["accounts"][0] in POOL}
        elif how < .8:
            await net.ask(node, "appointments", f"appointments?min_height={net.top}", Wire.appointments, least=net.top)
        elif how < .9 and s.sides:
            side = list(s.pick.choice(s.pick.choice(s.sides)))
            await net.ask(node, "ending", f"endings/{instruction_id(side)}?", Wire.ending, wait_ms=300, instruction=side)
        elif s.booked:
            _, seller, buyer, asset, _, currency, _, settle_at = s.pick.choice(s.booked)
            id = end_id(net_id(seller, buyer, asset, currency, settle_at), seller % 100)
            await net.ask(node, "ending", f"endings/{id}?", Wire.ending, wait_ms=300, instruction=id)

    # ---- Terms ----

    def recent(s, items):
        return items[-1 - int(min(len(items), s.pick.choice([2, 10, 40, 400])) * s.pick.random())]

    def date(s):
        """Mostly one of a few seconds just ahead, so that trades meet in nets and some come too late."""
        soon = (int(time.time()) // 3 + s.pick.choice([0, 1, 1, 1, 2, 2, 2, 2, 3])) * 3000
        return s.pick.choice([soon] * 60 + [soon + 30 * DAY, soon + 32 * DAY, soon + 401 * DAY, 0, 2**64 - 2])

    def terms(s, seller):
        """The asset, the quantity, the currency and the cash."""
        own = 301 + seller % 100
        asset, currency = s.pick.choice([(own, 0)] * 6 + [(301 + s.pick.randrange(6), 0), (0, EURO), (own, EURO if own != EURO else 301)])
        return asset, s.pick.choice([1, 5, 40, 333, 1500]), currency, s.pick.choice([1, 30, 700] if currency else [1, 999, 40_001, 40_001, 7 * 10**7 + 1])

    def signers(s, *members):
        """Each member itself, or a venue, which may or may not be appointed."""
        return s.pick.choice([[VENUES[0]], [VENUES[0]], [VENUES[1]], VENUES, members, members, [members[0], s.pick.choice(VENUES)], [s.pick.choice(members)]])

    def obligation(s):
        return s.recent(list(s.known.values())) if s.known else dict(id="00" * 32, accounts=POOL[:2], members=[0, 1], marks=[NONE, NONE], withheld=[0, 0], quantity=1, cash=1)

    # ---- Moves ----

    def orderly(s):
        """A funded trade that only the settlers touch."""
        seller, buyer = s.pick.sample(ORDERLY, 2)
        first = Dated(seller % 100, 0, seller, buyer % 100, 1 + seller, 1, 100, s.name(20), int(time.time() + 20) * 1000, 0, "", int(time.time() + 2) * 1000, 0, 0, 0, 0)
        return linked((DATED, *first), (DATED, *s.opposite(first, buyer))), [seller % 100, buyer % 100]

    def lopsided(s):
        """A date of a house's that only the settlers touch. Six members buy a share, and four of them also have a gain and a loss."""
        date, share = int(time.time() + 3) * 1000, 1 + HOUSE
        def book(seller, buyer, asset, quantity, cash): return BOOK, seller, buyer, asset, quantity, 0, cash, date
        def owes(payer, payee, cash, shares=0): return [book(payee, payer, 902, 1, cash + 1), book(payer, payee, 902, 1 + shares, 1)]
        rows = [book(HOUSE, member, share, 1, 100) for member in MEMBERS]
        for member in MEMBERS[:4]:
            rows += owes(HOUSE, member, s.pick.choice([1500, 2000, 3000]))
        pays, lacks_shares, lacks_cash, fails_a_sale = (it + 100 for it in MEMBERS[:4])
        rows += [*owes(pays, HOUSE, 1000), *owes(lacks_shares, HOUSE, 1000, shares=1), book(HOUSE, lacks_cash, share, 1, 10**10)]
        rows += [*owes(fails_a_sale, HOUSE, 4000, shares=1), book(fails_a_sale, HOUSE, 903, 30, 9000)]
        return linked(*rows), [VENUES[0]]

    def top_up(s):
        """The general load may have swept these accounts, and a house without cash pays no gain, early or late."""
        return [(0, 9, account, 0, 30_000, 0) for account in (HOUSE, MEMBERS[0] + 100)], [9]

    def appoint_the_rival(s):
        members = [it % 100 for it in (HOUSE, *MEMBERS)]
        grants = [(GRANT, fields(it, VENUES[1], *[option(None)] * 3).hex()) for it in members]
        return grants + [(APPOINT, it, VENUES[1], 0, 1, 0) for it in members], members

    def book(s):
        seller, buyer = s.pick.sample(POOL[:s.pick.choice([3, 8, 24])], 2)
        row = (BOOK, seller, buyer, *s.terms(seller), s.date())
        if s.booked and s.pick.random() < .5:  # into the same net, often the other way, and at the same price or another
            _, *accounts, asset, quantity, currency, cash, settle_at = s.recent(s.booked)
            seller, buyer = s.pick.sample(accounts, 2)
            row = (BOOK, seller, buyer, asset, s.pick.choice([quantity, 7]), currency, s.pick.choice([cash, cash + 500]), settle_at)
        s.booked.append(row)
        if s.pick.random() < .02:
            at, value = s.pick.choice([(1, 10**9), (3, 5000), (5, 5000)])
            row = (*row[:at], value, *row[at + 1:])
        return [row], s.signers(seller % 100, buyer % 100)

    def later(s, settle_at, rows, parties):
        async def settle():
            await asyncio.sleep(settle_at / 1000 + s.pick.uniform(0, 1.5) - time.time())
            if s.net.running():
                s.send([(SETTLE, [[id, 0] for id in sorted({net_id(a, b, asset, currency, at) for _, a, b, asset, _, currency, _, at in rows})])], parties)
        s.net.spawn(settle())
        return linked(*rows), parties

    def ring(s):
        """None of the three has that security, so only all together can settle."""
        accounts = s.pick.sample(POOL, 3)
        settle_at = s.date()
        rows = [(BOOK, seller, buyer, 900, 50, 0, 10**12, settle_at) for seller, buyer in zip(accounts, accounts[1:] + accounts[:1])]
        return s.later(settle_at, rows, [it % 100 for it in accounts])

    def huge(s):
        """Two nets beyond 2^64 between one member's accounts, whose sum is nothing."""
        a = s.pick.choice(POOL[:6])
        settle_at = s.date()
        most = 2**64 - 1
        return s.later(settle_at, [(BOOK, a, a + 1000, 901, most, 0, most, settle_at)] * 3 + [(BOOK, a + 1000, a, 901, most, 0, most, settle_at + 1)] * 3, [a % 100])

    def name(s, seconds):
        return f"D{next(s.names)}@{int((time.time() + seconds) * 1000):013}"

    def opposite(s, first, account):
        return first._replace(member=first.counterparty, side=1 - first.side, account=account, counterparty=first.member, reference=f"other {first.trade[:6]}", flags=0)

    def deal(s):
        seller, buyer = (1000 * s.pick.randrange(2) + 300 + member for member in s.pick.sample(range(s.pick.choice([3, 6])), 2))
        asset, quantity, currency, cash = s.terms(seller)
        if s.pick.random() < .1:
            currency, cash = asset, 0
        net, flags = s.pick.choice([(0, 0), (0, 0), (0, 1), (1, 0), *[(0, 2), (0, 3)] * s.net.o.withholding])
        until = int((time.time() + s.pick.uniform(1, 8)) * 1000) if s.pick.random() < .97 else 2**64 - 1000
        first = Dated(seller % 100, 0, seller, buyer % 100, asset, quantity, cash, s.name(s.pick.uniform(1, 6)), until, 0, s.pick.choice(["", "~" * 35]), s.date(), currency, net, flags, 1)
        s.sides.append(s.pick.sample([first, s.opposite(first, buyer)], 2))
        return s.sides[-1]

    def both_sides(s):
        sides = s.deal()
        return linked(*((DATED, *it) for it in sides)), [it.member for it in sides]

    def side(s):
        """True, wrong, amended, repeated, without its date, or cancelled."""
        it = s.pick.choice(s.deal() if not s.sides or s.pick.random() < .25 else s.recent(s.sides[-40:]))
        how = s.pick.random()
        if how < .06:
            return [(CANCEL, it.member, it.counterparty, it.trade)], [it.member]
        if how < .14 and it.asset:
            return [(INSTRUCT, *it[:11])], [it.member]
        if how < .4:
            wrong = [dict(side=1 - it.side), dict(quantity=it.quantity + 1), dict(settle_at=it.settle_at + 1), dict(net=1 - it.net, flags=0), dict(account=s.pick.choice(POOL))]
            it = it._replace(**s.pick.choice(wrong + [dict(currency=307), dict(currency=307), dict(cash=it.cash + 1), dict(asset=308)] * bool(it.cash)))
        return [(DATED, *it._replace(revision=s.pick.choice([0, 1, 1, 2, 255]), valid_until=it.valid_until + s.pick.choice([-1, 0, 0, 0, 500])))], [it.member]

    def leg(s, it):
        size = size_of(it)
        return min(2**64 - 1, s.pick.choice([0, 0, 0, size, size + 1, size // 2, size // 3, max(0, size - 1), size // 100, -(-size // 100), 1]))

    def settle(s):
        named = {it["id"]: it for it in (s.obligation() for _ in range(s.pick.choice([1, 1, 1, 2, 4])))}.values()
        row = (SETTLE, [[it["id"], s.leg(it)] for it in named])
        failing = (0, POOL[0], POOL[1], 0, 10**13, 0)
        rows = s.pick.choice([[row], [row], [row, row], [*linked(row, failing), row]])  # twice in a block, or undone and then again
        return rows, s.signers(*(member for it in named for member in it["members"]))

    def mark(s, it, member, mark, last=0):
        return WAIVE, member, it["id"], mark, it["quantity"] + (s.pick.random() < .05), it["cash"], last

    def waive(s):
        marked = [it for it in s.known.values() if any(it["marks"])]
        it = s.pick.choice(marked) if marked and s.pick.random() < .6 else s.obligation()
        members = s.pick.choices(it["members"], k=s.pick.choice([1, 1, 2]))
        rows = [s.mark(it, member, s.pick.choice([NONE, NONE, WAIVED, WAIVED, STOPPED]), int(s.pick.random() < .3)) for member in members]
        recovery = [f"recovery {members[0]}"] * ("suspensions" in s.net.o.governed and s.pick.random() < .5)
        return rows, recovery + (members if s.pick.random() < .9 else [VENUES[0]])

    def withhold(s):
        """Alone, or in a race with a settlement or with the other member's waiver."""
        withheld = [it for it in s.known.values() if any(it["withheld"])]
        it = s.pick.choice(withheld) if withheld and s.pick.random() < .5 else s.obligation()
        member, other = s.pick.sample(it["members"], 2)
        rows = [(WITHHOLD, member, it["id"], int(s.pick.random() < .5)), *s.pick.choice([[], [(SETTLE, [[it["id"], 0]])], [s.mark(it, other, WAIVED)]])]
        return s.pick.sample(rows, len(rows)), [member, other][s.pick.random() < .05:]

    def close_out(s):
        """A compensation with both waivers, while one of the two also tries to settle."""
        it = s.obligation()
        group = linked((0, *it["accounts"], 0, 77, 0), *(s.mark(it, member, WAIVED) for member in dict.fromkeys(it["members"])))
        settle = [(SETTLE, [[it["id"], 0]])]
        return s.pick.choice([group, group + settle, settle + group]), it["members"]

    def appoint(s):
        member = s.pick.randrange(6)
        venue = s.pick.choice(VENUES)
        limits = [s.pick.choice([None, None, int((time.time() + s.pick.uniform(0, 4)) * 1000)]), s.pick.choice([None, None, 10**5, 10**9]), s.pick.choice([None, None, 0, 10**4])]
        grant = (GRANT, fields(member, venue, *map(option, limits)).hex())
        revoke = (REVOKE, fields(member, venue).hex())
        appoint = (APPOINT, member, venue if s.pick.random() < .95 else 101, int(s.pick.random() < .8), int(s.pick.random() < .7), s.pick.choice([0, 0, 0, EURO]))
        return s.pick.choice([[grant, appoint]] * 5 + [[appoint], [appoint], [grant], [revoke], [revoke, grant]]), [member]
