"""The load of the runs with cover: a clearing house, a gang that wants its money, and dealers who do anything at all."""
import asyncio, collections, itertools, time

from desk import EURO, linked
from invariant import ACCOUNTS, EXACT, GANG, HONEST, HOUSE
from obligations import STOPPED, WAIVED
from wire import *

SHARE, STEADY = 950, 951  # the gang trades the first, whose price jumps
DEALERS = range(6)  # the members of the desk, whose lines meet all that it sends
UNIT = 1000  # the house's price of cash
MUST_SEE = ["covers judged", "trades on a line", "legs settled on a line", "pledges released", "lines compared", "any outcome:uncovered"]
IN_FULL = ["lines under a margin call", "covers that a block took to nothing", "pledges taken by a survivor", "obligations ended by a survivor", "close-outs finished",
           "proven lines compared", "proven prices compared", "honest nets settled", "fault:settler killed",
           *(f"any outcome:{it}" for it in "no_line prices_expired prices_out_of_order pledge_limit not_pledged closed_out".split())]


def soon(seconds):
    return int((time.time() + seconds) * 1000)


def close_out(defaulter, survivor):
    return [(PROPOSE, uv(CLOSE_OUT, defaulter, survivor).hex())], ["governor"]


class House:
    """Each move gives some rows, and the parties that sign them."""

    def __init__(s, desk):
        s.desk = desk
        s.net = desk.net
        s.pick = desk.pick
        s.member = HOUSE % 100
        s.lines = {}  # as validators last listed them
        s.numbers = collections.Counter()  # of each member's last update of prices that is known to have run
        s.price = 100
        s.nets = {}  # the gang's

    def start(s):
        return [s.net.spawn(it) for it in (s.trade(), s.take_all(), s.post_prices(s.member), *map(s.post_prices, DEALERS[:4]))]

    async def open(s):
        funding = [(0, 9, account, asset, 10**13 if asset == 0 else 10**7, 0) for account in (HOUSE, *HONEST) for asset in (0, SHARE, STEADY)]
        funding += [(0, 9, GANG[0], SHARE, 10**5, 0)]
        members = [it % 100 for it in ACCOUNTS]
        rival = [row for member in members for row in ((GRANT, fields(member, VENUES[1], *[option(None)] * 3).hex()), (APPOINT, member, VENUES[1], 0, 1, 0))]
        lines = [(LINE, s.member, it % 100, 0, 0) for it in ACCOUNTS[1:]]
        terms = [s.house_prices(1), *lines, (REQUIRE, s.member, 1), (POSTER, s.member, VENUES[1])]
        for rows, parties in (funding + rival + terms, [9, *members]), ([(PLEDGE, it, s.member, 0, 10**9) for it in HONEST], [it % 100 for it in HONEST]):
            if set(outcomes := await s.run(rows, parties)) != {CODE["settled"]}:
                return outcomes
        s.numbers[s.member] = 1

    async def run(s, rows, parties, role="clearing"):
        """Gives the outcomes, if they are certified."""
        e = s.net.sign(rows, s.pick.uniform(.3, .9) * s.net.o.horizon, role, parties)
        await s.net.broker(e, s.net.anyone())
        return e.get("done", {}).get("outcomes", "?")

    async def trade(s):
        moves = {s.accomplice: 4, s.to_the_edge: 3, s.collect: 5, s.pledge: 3, s.release: 4, s.buy_out: 2, s.survive: 3, s.honest: 2,
                 s.dealers_line: 4, s.dealers_rule: .5, s.dealers_pledge: 4, s.dealers_default: .2}
        for tick in itertools.count():
            await asyncio.sleep(.1)
            drawn = [move() for move in s.pick.choices(list(moves), moves.values(), k=s.pick.randint(1, 5))]
            s.desk.send([row for rows, _ in drawn for row in rows], [party for _, parties in drawn for party in parties])
            if tick % 2 == 0:
                s.net.spawn(s.look(s.net.anyone()))
            if tick % 10 == 0:
                s.desk.send(*s.admit_again())
            if tick % 80 == 50:
                s.desk.send(*s.default())

    async def take_all(s):
        """Tries a loss of one unit more than the cover, then all of the cover, and then one more unit."""
        net, line = s.net, [s.member, EXACT % 100]
        while True:
            await s.run([(PLEDGE, EXACT, s.member, 0, 1000)], line[1:])
            answer = await net.ask(net.anyone(), "line", f"members/{line[0]}/lines/{line[1]}?min_height={net.top}", Wire.proven_line, whose=line, least=net.top)
            cover, date = (answer.get("line") or {}).get("cover", 0) // UNIT, soon(8)
            await s.run([(BOOK, HOUSE, EXACT, STEADY, 1, 0, 95 + loss, date) for loss in (cover + 1, cover, 1)], [VENUES[0]])
            await asyncio.sleep(1)

    async def look(s, node):
        net, how = s.net, s.pick.random()
        if how < .6:
            member = s.pick.choice([None, None, None, s.member, *DEALERS])
            answer = await net.ask(node, "lines", f"lines?min_height={net.top}" + f"&member={member}" * (member is not None), Wire.lines, member=member, least=net.top)
            if "listed" in answer and member is None:
                s.lines = {(it["creditor"], it["debtor"]): it for it in answer["listed"]}
        elif how < .75:
            member = s.pick.choice(GANG) % 100
            answer = await net.ask(node, "obligations", f"obligations?min_height={net.top}&member={member}", Wire.obligations, member=member, due=None, least=net.top)
            if "listed" in answer:
                s.nets[member] = [it for _, it, *_ in answer["listed"]]
        else:
            creditor, debtor = s.pick.choice([*s.lines, (s.member, 7), (7, 8)])
            await net.ask(node, "line", f"members/{creditor}/lines/{debtor}?min_height={net.top}", Wire.proven_line, whose=[creditor, debtor], least=net.top)

    # ---- Prices ----

    def house_prices(s, number):
        quotes = [[0, UNIT, UNIT, 10**10], [SHARE, s.price * 950, s.price * 1050, 5000], [STEADY, 95 * UNIT, 105 * UNIT, 0]]
        return PRICES, s.member, number, soon(3600), quotes, []

    def dealers_prices(s, member, number):
        """Some are beyond 64 bits once they are multiplied, and some assets have none."""
        unit = s.pick.choice([1, 1, 1, 2**40]) if member == 3 else 1
        def quote(asset):
            bid = s.pick.choice([1, 1, 1, 0]) if asset == 0 else s.pick.choice([0, 30, 900, 1000, 8000])
            return [asset, bid * unit, (bid + s.pick.choice([0, 0, 1, 200]) * bool(asset or not bid)) * unit, s.pick.choice([0, 300, 10**7, 2**64 - 1])]
        assets = s.pick.sample([0, *range(301, 309), 900, 901], 11 if number == 1 else s.pick.randint(0, 11))
        removed = [assets.pop() for _ in range(bool(assets) and s.pick.random() < .15)]
        good_until = s.pick.choice([0, 2**64 - 1, *map(soon, [.5, .5, 3, 3, 6, 6, 6, 6, 20, 20])])
        return PRICES, member, number, good_until, list(map(quote, assets)), removed

    async def post_prices(s, member):
        net = s.net
        while True:
            number = s.numbers[member] + s.pick.choice([1] * 10 + [0, 2])
            if member == s.member:
                s.price = max(20, min(500, s.price + s.pick.choice([-1, 0, 1] * 3 + [-30, 30])))
                row, signer = s.house_prices(number), s.pick.choice([member, VENUES[1]])
            else:
                row, signer = s.dealers_prices(member, number), s.pick.choice([member] * 4 + list(VENUES))
            if await s.run([row], [signer]) == CODE["settled"]:
                s.numbers[member] = number
            else:
                answer = await net.ask(net.anyone(), "prices", f"members/{member}/prices?min_height={net.top}", Wire.proven_prices, whose=member, least=net.top)
                s.numbers[member] = max(s.numbers[member], answer.get("terms", [0] * 3)[2])
            await asyncio.sleep(s.pick.uniform(.2, 2))

    # ---- The gang. The venue books and settles whatever it asks for. ----

    def cover_of(s, account):
        return s.lines.get((s.member, account % 100), {}).get("cover", 0)

    def through_the_house(s, seller, buyer, asset, quantity, cash):
        date = (int(time.time()) // 2 + s.pick.choice([1, 1, 2, 2, 5])) * 2000
        return linked((BOOK, seller, HOUSE, asset, quantity, 0, cash, date), (BOOK, HOUSE, buyer, asset, quantity, 0, cash, date))

    def accomplice(s):
        """One takes the gain of a trade at a false price, and another the loss."""
        quantity = s.pick.choice([1, 10, 333])
        cash = quantity * s.pick.choice([1, s.price, s.price + 7, 3 * s.price])
        return s.through_the_house(*s.pick.sample(GANG, 2), s.pick.choice([SHARE] * 9 + [952]), quantity, cash), [VENUES[0]]

    def to_the_edge(s):
        """A loss that takes all of the cover, or one unit more, and often twice in a block."""
        winner, loser = s.pick.sample(GANG, 2)
        cash = max(1, s.cover_of(loser) // UNIT + s.pick.choice([0, 0, 0, 1]))
        return s.through_the_house(winner, loser, SHARE, 20, cash + 19 * s.price) * s.pick.choice([1, 2]), [VENUES[0]]

    def due_nets(s):
        return [it for it in s.nets.get(s.pick.choice(GANG) % 100, ()) if it["due_since"]]

    def collect(s):
        """The gains alone, or a part of one."""
        gains = [it for it in s.due_nets() if it["quantity"] * s.price > it["cash"]]
        legs = [[it["id"], s.desk.leg(it) * (s.pick.random() < .3)] for it in s.pick.sample(gains, min(len(gains), s.pick.choice([1, 1, 5])))]
        return [(SETTLE, legs)] * bool(legs), [VENUES[0]]

    def pledge(s):
        account = s.pick.choice(GANG)
        asset, quantity = s.pick.choice([(0, 500), (0, 5000), (0, 40_000), (SHARE, 100), (SHARE, 4000), (1 + account, 1000)])
        return [(PLEDGE, account, s.member, asset, quantity)], [account % 100]

    def release(s):
        """Of any line: all of a pledge, or all that the cover allows. Some go to another account, or are signed by the creditor."""
        pledged = [(line, pledge) for line in s.lines.values() for pledge in line["pledges"] if pledge[1] not in HONEST]
        if not pledged:
            return [], []
        line, (asset, account, quantity) = s.pick.choice(pledged)
        most = max(1, min(quantity, line["cover"] // UNIT))
        to = s.pick.choice([account] * 8 + [HOUSE if account in GANG else s.pick.choice(POOL)])
        row = (RELEASE, account, line["creditor"], asset, s.pick.choice([quantity, quantity + 1, most, most, most + 1, 1]), to)
        return [row] * s.pick.choice([1, 1, 2]), [s.pick.choice([to % 100] * 9 + [line["creditor"]])]

    def buy_out(s):
        """The house pays for the end of a net, just after the member has taken back what it can."""
        if not (nets := s.due_nets()):
            return [], []
        net = s.pick.choice(nets)
        account = net["accounts"][1]
        marks = [s.desk.mark(net, member, s.pick.choice([WAIVED, WAIVED, STOPPED])) for member in net["members"]]
        release = [(RELEASE, account, s.member, 0, max(1, s.cover_of(account) // UNIT), account)]
        return release + linked((0, HOUSE, account, 0, 50, 0), *marks), net["members"]

    def default(s):
        """Of the member that has the most pledges."""
        return close_out(max(GANG, key=lambda it: len(s.lines.get((s.member, it % 100), {}).get("pledges", ()))) % 100, s.member)

    def survive(s):
        """The survivor of some close-out ends obligations and takes pledges. Now and then the defaulter tries to."""
        closed = [line for line in s.lines.values() if line["survivor"] is not None]
        if not closed:
            return [], []
        line = s.pick.choice(closed)
        pair = {line["creditor"], line["debtor"]}
        member = line["survivor"] if s.pick.random() < .9 else (pair - {line["survivor"]}).pop()
        owed = [it for it in [*s.nets.get(line["debtor"], ()), *s.desk.known.values()] if set(it["members"]) == pair]
        rows = [s.desk.mark(it, member, s.pick.choice([STOPPED, STOPPED, WAIVED]), int(s.pick.random() < .3)) for it in owed[-40:]]
        into = 400 + member if member not in DEALERS else 300 + member
        return rows + [(RELEASE, account, line["creditor"], asset, quantity, into) for asset, account, quantity in line["pledges"]], [member]

    def admit_again(s):
        """A close-out ends with its lines."""
        return [(LINE, s.member, it % 100, s.pick.choice([0, 0, 2000 * UNIT, -500 * UNIT]), 0) for it in GANG if (s.member, it % 100) not in s.lines or s.pick.random() < .1], [s.member]

    def honest(s):
        return s.through_the_house(*s.pick.sample(HONEST, 2), STEADY, 10, s.pick.choice([900, 1000, 1100])), [VENUES[0]]

    async def sabotage(s):
        """The house gives the gang credit, of which the judge of the invariant is not told."""
        await s.run([(LINE, s.member, it % 100, 10**15, 1) for it in GANG], [s.member], "sabotage")

    # ---- The dealers ----

    def with_recovery(s, member):
        return [f"recovery {member}"] * ("suspensions" in s.net.o.governed and s.pick.random() < .5) + [member if s.pick.random() < .95 else VENUES[0]]

    def dealers_line(s):
        member = s.pick.choice(DEALERS[:4] if s.pick.random() < .97 else DEALERS)
        other = s.pick.choice([it for it in DEALERS if it != member] * 10 + [VENUES[0], 5000])
        credit = s.pick.choice([None, None, None, 0, -999, 40_000, 10**6, 10**9, 10**9, 2**127 - 1, 2**127 - 1, -2**127])
        existing = int(s.pick.random() < (.9 if (member, other) in s.lines else .6))
        rows = [(LINE, member, other, credit, existing)]
        return s.pick.choice([rows] * 4 + [linked(*rows, (0, 300 + member, 301 + member, 0, 10**14, 0))]), s.with_recovery(member)

    def dealers_rule(s):
        member = s.pick.choice(DEALERS)
        row = s.pick.choice([(REQUIRE, member, int(s.pick.random() < .25)), (POSTER, member, s.pick.choice([None, *VENUES, *VENUES, 7]))])
        return [row], s.with_recovery(member)

    def dealers_pledge(s):
        account = s.pick.choice(POOL)
        creditor = s.pick.choice([it for it in DEALERS[:4] if it != account % 100])
        asset, quantity = s.pick.choice([(0, 999), (0, 10**6), (0, 10**9), (301 + account % 100, 40), (301 + account % 100, 400), (EURO, 5)])
        return [(PLEDGE, account, creditor, asset, quantity)], [account % 100]

    def dealers_default(s):
        return close_out(*s.pick.sample(DEALERS, 2))
