"""Members that speak only ISO 20022, on real validators. Each test has its own members."""

import calendar
import collections
import contextlib
import csv
import random
import shutil
import subprocess
import time
from decimal import Decimal

import pytest

import iso
import readers
import tallyrun as t
from desk import BANK, ISSUER, VENUE, Desk, in_seconds, open_desk
from devnet import PATIENCE, eventually
from hsm import Token
from iso import APPLE, BAYER, NEXT_WEEK, SHELL, Office
from overtaking import overtaken
from tallyrun._hashing import digest

LEIS = "FOR8UP27PHTHYVLBNG30", "W22LROWP2IHZNBB6K528"


@pytest.fixture(scope="module")
def desk(tmp_path_factory):
    with open_desk(tmp_path_factory.mktemp("network")) as desk:
        yield desk


@pytest.fixture(scope="module")
def assets(desk) -> dict[str, int]:
    ids = {}
    for symbol, decimals in [(APPLE, 0), (BAYER, 0), ("BOND", 2), ("EUR", 2), ("XBT", 8)]:
        created = desk.json(f"upkeep create-asset {symbol} --issuer {ISSUER} --decimals {decimals}")
        [ids[symbol]] = created["created"]
        desk.run(f"upkeep issue 100000000 {symbol} --to {BANK}")
    return ids


@pytest.fixture(scope="module")
def offices(desk, assets):
    """Each has an empty account, and an export of its own part."""
    with contextlib.closing(readers.Postgres()) as postgres:

        def offices(*members: int) -> list[Office]:
            accounts = zip(members, desk.empty_accounts(*members), strict=True)
            return [Office(desk, *ids, postgres.create()) for ids in accounts]

        yield offices


def remaining(office: Office) -> list[int]:
    return [abs(it.quantity) for it in office.desk.owed(office.member)]


def test_the_samples_are_messages_of_the_standard():
    assert [iso.read(it)[0] for it in sorted(iso.SAMPLES.iterdir())] == [
        "sese.020",
        "sese.023",
        "sese.030",
    ]


def test_two_folders_without_a_common_id_match_and_settle_in_parts_under_keys_in_a_token(
    desk, assets, offices, tmp_path, monkeypatch
):
    seller, buyer = both = offices(10, 11)
    token = Token(tmp_path, monkeypatch)
    (tmp_path / "names.csv").write_text(
        f"kind,name,ledger\nparty,{LEIS[0]},member-10\nparty,{LEIS[1]},member-11\n"
    )
    for office, side, lei in zip(both, ("DELI", "RECE"), reversed(LEIS), strict=True):
        office.key = f"--key {token.take_over(desk, office.member)}"
        office.names = f"--names {tmp_path}/names.csv"
        party = f"<Id><NmAndAdr><Nm>A Broker Inc.</Nm></NmAndAdr></Id><LEI>{lei}</LEI>"
        office.instruct(side[0], side, party, 1_000, "420000.01")

    assert seller.send() == seller.send() == {"D": "pending"}
    assert seller.news() == ["D: ackd_accptd, umtchd CMIS"]
    assert buyer.send() == {"R": "matched"}
    assert (seller.news(), buyer.news()) == (
        ["D: mtchd, pdg CMON LACK"],
        ["R: mtchd, pdg CLAC MONY"],
    )
    desk.fund({(seller.account, assets[APPLE]): 1_000})
    assert (seller.news(), buyer.news()) == (["D: mtchd, pdg CMON"], ["R: mtchd, pdg MONY"])

    desk.fund({(buyer.account, t.CASH): 231_000_01})
    eventually(lambda: remaining(seller) == [450])
    [(kind, part)] = seller.collect()
    assert iso.gist(kind, part) == "D: DELI 550 CRDT 231000.01 USD PAIN"
    details = part.qty_and_acct_dtls
    assert (details.rmng_to_be_sttld_qty.unit, details.rmng_to_be_sttld_amt.amt.value) == (
        450,
        189_000,
    )
    assert (part.dlvrg_sttlm_pties.pty1.lei, part.rcvg_sttlm_pties.pty1.lei) == LEIS
    assert (part.fin_instrm_id.isin, details.sfkpg_acct.id) == (APPLE, str(seller.account))
    assert buyer.send() == {"R": "settled_in_part"}

    desk.fund({(buyer.account, t.CASH): 189_000_00})
    eventually(lambda: not remaining(seller))
    [(kind, rest)] = seller.collect()
    assert iso.gist(kind, rest) == "D: DELI 450 CRDT 189000.00 USD PARC"
    assert rest.qty_and_acct_dtls.prevsly_sttld_qty.unit == 550
    assert rest.qty_and_acct_dtls.prevsly_sttld_amt.amt.value == Decimal("231000.01")
    assert buyer.news() == [
        "R: RECE 550 DBIT 231000.01 USD PAIN",
        "R: RECE 450 DBIT 189000.00 USD PARC",
    ]

    shutil.copy(seller.inbox / "D.xml", seller.inbox / "copy.xml")
    assert seller.send() == {"D": "settled", "copy": "settled"}
    (seller.inbox / ".journal").unlink()
    assert set(seller.send(status=6).values()) == {"unknown"}
    desk.run(f"recover {seller.inbox}")
    assert seller.send("--again") == {"D": "settled", "copy": "settled"}
    assert seller.news() == []
    assert desk.holdings(seller.account) == {t.CASH: 420_000_01}
    assert desk.holdings(buyer.account) == {assets[APPLE]: 1_000}


def test_a_request_cancels_a_pending_side_and_needs_the_counterparty_once_matched(
    desk, assets, offices
):
    seller, buyer = offices(12, 13)
    for office, side in [(seller, "DELI"), (buyer, "RECE")]:
        office.instruct("agreed", side, buyer if office is seller else seller, 5, 50, day=NEXT_WEEK)
        office.instruct("late", side, buyer if office is seller else seller, 6, 60)
    seller.instruct("alone", "DELI", buyer, 7, 70)
    for office in (seller, buyer):
        office.send()
    assert seller.news() == [
        "agreed: mtchd, pdg FUTU",
        "alone: ackd_accptd, umtchd CMIS",
        "late: mtchd, pdg CMON LACK",
    ]
    buyer.news()

    for file in seller.inbox.glob("*.xml"):
        file.unlink()
    for reference in ("agreed", "alone", "late", "never"):
        seller.cancel(reference, "DELI")
    assert list(seller.send(status=3).values()) == ["pending", "done", "pending", "refused"]
    assert sorted(seller.news()) == [
        "agreed: pdg_cxl, mtchd, pdg FUTU",
        "alone: canc CANI",
        "cancel agreed: pdg_cxl CONF",
        "cancel alone: canc CANI",
        "cancel late: pdg_cxl CONF",
        "cancel never: rjctd NRGN",
        "late: pdg_cxl, mtchd, pdg CMON LACK",
    ]
    assert buyer.news() == [
        "agreed: cxl_reqd, mtchd, pdg FUTU",
        "late: cxl_reqd, mtchd, pdg CLAC MONY",
    ]

    desk.fund({(seller.account, assets[APPLE]): 6, (buyer.account, t.CASH): 60_00})
    eventually(lambda: remaining(seller) == [5])
    for reference in ("agreed", "late"):
        buyer.cancel(reference, "RECE")
    assert list(buyer.send(status=3).values()) == [
        "waived",
        "done",
        "unknown_instruction",
        "settled",
    ]
    for office, settled in [(seller, "DELI 6 CRDT"), (buyer, "RECE 6 DBIT")]:
        assert office.news() == [
            f"late: {settled} 60.00 USD",
            "cancel agreed: canc CANI",
            "cancel late: dnd DSET",
            "agreed: canc CANI, mtchd",
        ]
        office.send(status=3)
        assert office.news() == []


def test_both_sides_learn_which_term_differs_and_a_correction_matches(offices):
    seller, buyer = offices(14, 15)
    later = {"day": NEXT_WEEK}
    seller.instruct("A", "DELI", buyer, 10, "100.01", common_id="X-1", **later)
    buyer.instruct("A", "RECE", seller, 10, 100, common_id="X-1", **later)
    seller.instruct("B", "DELI", buyer, 21, 200, **later)
    buyer.instruct("B", "RECE", seller, 20, 200, **later)
    seller.send()
    assert buyer.send(status=3) == {"A": "mismatch_cash", "B": "pending"}
    assert seller.news() == ["A: ackd_accptd, umtchd DMON", "B: ackd_accptd, umtchd DQUA"]
    assert buyer.news() == ["A: rjctd OTHR, umtchd DMON", "B: ackd_accptd, umtchd DQUA"]

    link = "<Lnkgs><Ref><SctiesSttlmTxId>A</SctiesSttlmTxId></Ref></Lnkgs><TradDtls>"
    seller.instruct("A", "DELI", buyer, 10, 100, common_id="X-1", file="A0", **later)
    seller.instruct("A1", "DELI", buyer, 10, 100, common_id="X-1", **later)
    seller.instruct(
        "A2", "DELI", buyer, 10, 100, common_id="X-1", changes={"<TradDtls>": link}, **later
    )
    seller.cancel("A", "DELI")
    seller.cancel("B", "DELI")
    seller.instruct("B2", "DELI", buyer, 20, 200, **later)
    assert seller.send(status=3) == {
        "A": "replaced",
        "A0": "refused",
        "A1": "refused",
        "A2": "pending",
        "B": "cancelled",
        "B2": "matched",
        "cancel-A": "refused",
        "cancel-B": "done",
    }
    seller.instruct(
        "A3", "DELI", buyer, 11, 100, changes={"<TradDtls>": link.replace(">A<", ">A2<")}
    )
    assert seller.send(status=3)["A3"] == "refused"
    assert buyer.send("--again") == {"A": "matched", "B": "matched"}
    assert sorted(remaining(seller)) == [10, 20]
    assert {"A: canc CANI", "A1: rjctd IIND", "A2: mtchd, pdg FUTU"} < set(seller.news())


def test_the_second_side_takes_the_firsts_amount_only_within_its_tolerance(desk, offices):
    seller, buyer = offices(26, 27)
    for name, cash in [("far", "100.06"), ("near", "100.05")]:
        seller.instruct(name, "DELI", buyer, 1, cash, common_id=name)
        buyer.instruct(name, "RECE", seller, 1, 100, common_id=name)
    seller.send()
    assert buyer.send("--tolerance USD=0.05", 3) == {"far": "mismatch_cash", "near": "matched"}
    assert [it.cash for it in desk.owed(26)] == [100_05]
    shutil.copy(buyer.inbox / "near.xml", buyer.inbox / "copy.xml")
    assert buyer.send(status=3)["copy"] == "due"


def test_a_bad_message_is_rejected_alone_and_a_members_text_stays_text(desk, offices):
    seller, buyer = offices(16, 17)
    markup = "</TxId>&amp;<!--\"']]>"
    urgent = {"<SctiesTxTp>": "<Prty><Nmrc>0001</Nmrc></Prty><SctiesTxTp>"}
    seller.instruct("cents", "DELI", buyer, 1, "1.001")
    seller.instruct("digit", "DELI", buyer, 1, 1, isin="US0378331006")
    seller.instruct("dtd", "DELI", buyer, 1, 1, changes={"<Document": "<!DOCTYPE a []><Document"})
    seller.instruct("hurried", "DELI", buyer, 1, 1, changes=urgent)
    seller.instruct("stranger", "DELI", buyer, 1, 1, changes={"member-17": "&lt;é\n" * 99})
    for name in ("unlisted", "withdrawn"):
        seller.instruct(name, "DELI", buyer, 1, 1, isin=SHELL)
    seller.instruct(markup, "DELI", buyer, 1, 1, file="good")
    assert "dtd.xml: it has a DTD" in desk.complaint(seller.sending, 3)
    assert seller.news() == [
        "cents: rjctd DMON",
        "digit: rjctd DSEC",
        "dtd: rjctd OTHR",
        "hurried: rjctd OTHR",
        "stranger: rjctd ICAG",
        "unlisted: rjctd DSEC",
        "withdrawn: rjctd DSEC",
        f"{markup}: ackd_accptd, umtchd CMIS",
    ]
    desk.run(f"upkeep create-asset {SHELL} --issuer {ISSUER}")
    assert seller.send(status=3)["unlisted"] == "refused"
    assert seller.news() == []
    seller.cancel("withdrawn", "DELI")
    seller.send("--again", status=3)
    assert [it.reference for it in desk.client.pending_sides(16)] == [markup, "unlisted"]


def test_again_does_not_double_a_trade_that_was_sent_anew_after_its_rejection(desk, offices):
    seller, buyer = offices(28, 29)
    desk.run(f"upkeep freeze {seller.account}")
    for reference, quantity in [("A", 1), ("B", 2), ("C", 2)]:
        seller.instruct(reference, "DELI", buyer, quantity, 1)
    assert set(seller.send(status=3).values()) == {"frozen"}
    desk.run(f"upkeep unfreeze {seller.account}")
    seller.instruct("A2", "DELI", buyer, 1, 1)
    for _ in range(2):
        seller.send("--again", status=3)
        assert sorted(it.reference for it in desk.client.pending_sides(28)) == ["A2", "B", "C"]

    # The one that is refused uses up no number, so a further such trade still matches.
    seller.instruct("A3", "DELI", buyer, 1, 1)
    desk.run(f"upkeep freeze {seller.account}")
    assert seller.send(status=3)["A3"] == "frozen"
    desk.run(f"upkeep unfreeze {seller.account}")
    seller.send("--again", status=3)
    for reference in ("X", "Y"):
        buyer.instruct(reference, "RECE", seller, 1, 1)
    assert buyer.send() == {"X": "matched", "Y": "matched"}


def test_a_member_without_these_messages_can_work_out_the_id_from_the_manual(desk, assets, offices):
    seller, buyer = offices(30, 31)
    today = calendar.timegm(time.strptime(iso.TODAY, "%Y-%m-%d")) * 1_000
    for number in range(2):
        terms = f"30 31 {assets[APPLE]} 5 0 700 {today} {number}"
        name = digest("iso20022-trade", terms.encode()).hex()[:36]
        desk.run(
            f"instruct receive 5 {APPLE} --cash 7 --account {buyer.account} --counterparty 30"
            f" --settle-on {iso.TODAY} --trade {name}@{today + 7 * 86_400_000}"
        )
        seller.instruct(f"S{number}", "DELI", buyer, 5, 7)
    assert seller.send() == {"S0": "matched", "S1": "matched"}


def test_a_members_own_names_a_face_amount_and_other_currencies_go_both_ways(
    desk, assets, offices, tmp_path
):
    seller, buyer = offices(18, 19)
    bund = "DE0001102580"
    (tmp_path / "names.csv").write_text(
        f"kind,name,ledger\nparty,DEUTDEFFXXX,member-19\nbond,{bund},BOND\n"
        f"account,SAFE-1,{seller.account}\naccount,100,{buyer.account}\n"
    )
    seller.names = buyer.names = f"--names {tmp_path}/names.csv"
    desk.fund(
        {
            (seller.account, assets["BOND"]): 5_000_50,
            (seller.account, assets[BAYER]): 1,
            (buyer.account, assets["EUR"]): 4_900_00,
            (buyer.account, assets["XBT"]): 7,
        }
    )
    book = t.Book(seller.account, buyer.account, assets[BAYER], 1, assets["XBT"], 7, in_seconds(5))
    desk.send([book], VENUE)
    seller.instruct("number", "DELI", buyer, 1, 1)
    seller.account, buyer.account = "SAFE-1", "100"
    bond = {"isin": bund, "changes": {"Unit>": "FaceAmt>", "USD": "EUR"}}
    seller.instruct("S", "DELI", "<Id><AnyBIC>DEUTDEFF</AnyBIC></Id>", "5000.5", 4_900, **bond)
    seller.instruct("units", "DELI", buyer, 5, 4_900, isin=bund)
    buyer.instruct("B", "RECE", seller, "5000.50000", "4900.", **bond)
    assert seller.send(status=3) == {"S": "pending", "number": "refused", "units": "refused"}
    assert buyer.send() == {"B": "matched"}
    eventually(lambda: not remaining(seller))
    confirmed = {
        it.tx_id_dtls.acct_ownr_tx_id: it for kind, it in seller.collect() if kind == "sese.025"
    }
    sale, net = confirmed["S"], confirmed["NONREF"]
    assert iso.gist("sese.025", sale) == "S: DELI 5000.50 CRDT 4900.00 EUR"
    assert sale.qty_and_acct_dtls.sttld_qty.qty.face_amt == Decimal("5000.50")
    assert sale.qty_and_acct_dtls.sfkpg_acct.id == "SAFE-1"
    assert sale.rcvg_sttlm_pties.pty1.id.any_bic == "DEUTDEFFXXX"
    assert net.sttlm_params.scties_tx_tp.cd.value == "NETT"
    assert net.trad_dtls.sttlm_instr_prcg_addtl_dtls == "CRDT 0.00000007 XBT"


def test_a_free_delivery_too_large_for_units_fails_since_yesterday_on_a_frozen_account(
    desk, offices
):
    seller, buyer = offices(32, 33)
    yesterday = time.strftime("%F", time.gmtime(time.time() - 86_400))
    terms = {"quantity": 2**64 - 1, "cash": 0, "changes": {"APMT": "FREE", iso.TODAY: yesterday}}
    seller.instruct("S", "DELI", buyer, **terms)
    buyer.instruct("B", "RECE", seller, **terms)
    for office in (seller, buyer):
        office.send()
    desk.run(f"upkeep freeze {buyer.account}")
    [(kind, advice)] = seller.collect()
    assert iso.gist(kind, advice) == "S: mtchd, flng BLOC LACK"
    assert advice.tx_dtls.sttlm_qty.qty.dgtl_tkn_unit == 2**64 - 1
    assert (advice.tx_dtls.pmt.value, advice.tx_dtls.sttlm_amt) == ("FREE", None)
    (_, holdings), (_, postings) = seller.collect("statements --account 132")
    assert [it.fin_instrm_id.othr_id[0].id for it in holdings.bal_for_acct] == ["S133"]
    assert not postings.stmt_gnl_dtls.actvty_ind


def kill_at_random(desk, words: str, chance: random.Random, progress, status: int = 0) -> bool:
    """Soon after it starts, or after `progress` has changed so often. False if it ended first."""
    with desk.start(words, stdout=subprocess.DEVNULL) as process:
        for _ in range(chance.randrange(4)):
            before = progress()
            while progress() == before and process.poll() is None:
                time.sleep(0.001)
        time.sleep(chance.choice([0, chance.uniform(0, 0.05)]))
        process.kill()
    assert process.returncode in (status, -9)
    return process.returncode != 0


def test_a_sender_and_a_writer_that_are_killed_at_random_do_everything_once(desk, offices, request):
    seller, buyer = offices(20, 21)
    seed = random.randrange(2**32)
    print(f"seed {seed}")
    chance, journal = random.Random(seed), seller.inbox / ".journal"
    quantities, kills = {}, 0
    while kills < request.config.getoption("--kills"):
        # Most trades are alike, so that one which is sent twice would get an id of its own.
        for _ in range(chance.randrange(1, 200)):
            reference = f"{chance.randrange(10**12)}-{len(quantities)}"
            quantities[reference] = chance.randrange(1, 4)
            seller.instruct(reference, "DELI", buyer, quantities[reference], 9, day=NEXT_WEEK)
            buyer.instruct(reference, "RECE", seller, quantities[reference], 9, day=NEXT_WEEK)
        kills += kill_at_random(
            desk, seller.sending, chance, lambda: journal.exists() and journal.stat().st_size
        )
    assert seller.send() == dict.fromkeys(quantities, "pending")
    desk.run(f"export --once {seller.books}")
    sent = readers.ask(
        seller.database,
        "SELECT reference, quantity, outcome FROM transactions WHERE kind = 'instruct_dated'",
    )
    assert sorted(sent.split()) == sorted(f"{name}|{it}|pending" for name, it in quantities.items())
    assert buyer.send() == dict.fromkeys(quantities, "matched")

    desk.run(f"export --once {seller.books}")
    taken, hidden = seller.outbox.with_name("taken"), seller.outbox / ".tallyrun"
    taken.mkdir()

    def stage() -> tuple:
        state = (hidden / "state.json").stat().st_size
        return any((hidden / "staged").iterdir()), state, any(seller.outbox.glob("*.xml"))

    for turn in range(8):
        kill_at_random(desk, seller.writing("advices"), chance, stage)
        for file in seller.outbox.glob("*.xml"):
            file.rename(taken / f"{turn}-{file.name}")
    desk.run(seller.writing("advices"))
    files = [*taken.iterdir(), *seller.outbox.glob("*.xml")]
    told = [iso.etree.parse(file).findtext(".//{*}AcctOwnrTxId") for file in files]
    assert sorted(told) == sorted(quantities)


@pytest.mark.parametrize(("first_protocol", "in_doubt", "count"), [(2, 1, 4_000), (3, 4, 8_000)])
def test_many_envelopes_in_doubt_are_each_replaced_in_its_place_once_it_has_expired(
    hasty_network, in_doubt, count
):
    """Plain envelopes go one at a time, so under protocol 2 only one can be in doubt."""
    with t.BlockingClient(t.Client(hasty_network.genesis, hasty_network.urls)) as client:
        desk = Desk(hasty_network, client)
        desk.run("keys new stranger.key")
        seller, buyer = Office(desk, 1, 101), Office(desk, 2, 102)
        (desk.network.folder / "names.csv").write_text(f"kind,name,ledger\nsecurity,{APPLE},S1\n")
        seller.names = "--names names.csv"
        # Some fail, so that a result in the wrong row would show.
        chance = random.Random(7)
        meant = {f"S{it}": chance.choice(["pending", "too_far_ahead"]) for it in range(count)}
        for name, result in meant.items():
            seller.instruct(
                name, "DELI", buyer, 1, 9, day=NEXT_WEEK if result == "pending" else "2999-01-01"
            )
        aside = seller.inbox.rename(seller.inbox.with_name("aside"))
        seller.inbox.mkdir()
        (aside / "S0.xml").rename(seller.inbox / "S0.xml")
        desk.run(seller.sending, [0, 3])
        shutil.copytree(aside, seller.inbox, dirs_exist_ok=True)
        journal = seller.inbox / ".journal"
        before = journal.read_bytes().count(b'{"noted"')

        def once_all_are_signed() -> int:
            eventually(lambda: journal.read_bytes().count(b'{"noted"') >= before + in_doubt)
            return 0

        with overtaken(desk, "/v1/envelopes", once_all_are_signed) as network:
            seller.send(f"--key stranger.key {network}", status=6)
        with open(f"{seller.inbox}.results.csv") as file:
            rows = [row for row in csv.DictReader(file) if row["file"] != "S0.xml"]
        assert {row["result"] for row in rows} <= {"unknown", "unsent"}
        assert len({row["envelope"] for row in rows if row["result"] == "unknown"}) >= in_doubt
        horizon = in_seconds(8)
        eventually(lambda: client.account(0).proof.checkpoint.time > horizon)
        for _ in range(4):
            kill_at_random(desk, seller.sending, chance, lambda: journal.stat().st_size, status=3)
        assert seller.send(status=3) == meant
        pending = [name for name, result in meant.items() if result == "pending"]
        assert sorted(it.reference for it in client.pending_sides(1)) == sorted(pending)


def test_all_statements_agree_with_the_proven_balances_after_the_exporter_is_killed_within_a_set(
    desk, assets, offices
):
    office, *others = offices(22, 23, 24)
    accounts = [office.account, *desk.empty_accounts(22)]
    ring = [accounts[0], others[0].account, accounts[1], others[1].account]
    shares = {assets[it]: it for it in (APPLE, BAYER)}
    desk.fund({(account, asset): 10_000 for account in ring for asset in (t.CASH, *shares)})
    desk.send([t.Transfer(BANK, accounts[0], assets[APPLE], 1)] * 5_001, 0)
    desk.run(f"export --once {office.books}")
    earlier = readers.ask(office.database, "SELECT to_json(max(time)) FROM transactions").strip('"')
    then = {account: desk.holdings(account) for account in accounts}

    chance, date = random.Random(12), in_seconds(5)
    books = [
        t.Book(
            *chance.sample(ring, 2),
            chance.choice(list(shares)),
            size,
            t.CASH,
            7 * size,
            date + number % 4,
        )
        for number, size in enumerate(chance.choices(range(1, 30), k=100))
    ]
    desk.send(books, VENUE)
    eventually(lambda: not remaining(office))
    # The exporter has written the sets' transactions, and waits to write their legs.
    psql = ["psql", office.database, "-XAtq"]
    with subprocess.Popen(psql, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as lock:
        print("BEGIN; LOCK leg_postings IN SHARE MODE; SELECT 1;", file=lock.stdin, flush=True)
        lock.stdout.readline()
        waiting = "SELECT 1 FROM pg_locks WHERE relation = 'leg_postings'::regclass AND NOT granted"
        with desk.start(f"export {office.books} --timeout {PATIENCE}s") as exporter:
            try:
                eventually(lambda: readers.ask(office.database, waiting))
            finally:
                exporter.kill()
    only = " ".join(f"--account {account}" for account in accounts)
    assert "has got only to" in desk.complaint(office.writing(f"statements --until {NEXT_WEEK}"))
    assert "not one of the member's" in desk.complaint(
        office.writing(f"statements --account {ring[1]}")
    )

    messages = office.collect(f"statements {only} --from 2020-01-01")
    assert [kind for kind, _ in messages] == [
        "semt.002",
        "semt.017",
        "semt.017",
        "semt.002",
        "semt.017",
    ]
    confirmations = [it for kind, it in office.collect() if kind == "sese.025"]
    for account in accounts:
        proven = desk.holdings(account)
        assert proven != then[account]
        for query in [
            "SELECT asset, amount FROM balances_at((SELECT block_time FROM progress))"
            " WHERE account = {}",
            "SELECT DISTINCT ON (asset) asset, replace(balance::text, '.', '') FROM statement"
            " WHERE account = {} ORDER BY asset, height DESC, index DESC",
        ]:
            rows = readers.ask(office.database, query.format(account)).split()
            assert dict(map(int, row.split("|")) for row in rows) == proven
        holdings, *pages = (it for _, it in messages if it.sfkpg_acct.id == str(account))
        assert securities(holdings) == {isin: proven[asset] for asset, isin in shares.items()}
        posted, cash = add_up(pages)
        assert posted == securities(holdings)
        own = [
            it.sttld_amt
            for it in confirmations
            if it.qty_and_acct_dtls.sfkpg_acct.id == str(account)
        ]
        confirmed = sum(signed(it.amt.value, it.cdt_dbt_ind) for it in own if it)
        assert 100 * cash == 100 * confirmed == proven[t.CASH] - then[account][t.CASH]

    past = office.collect(f"statements --account {accounts[1]} --until {earlier}")
    assert securities(past[0][1]) == {isin: then[accounts[1]][it] for it, isin in shares.items()}


def securities(statement) -> dict[str, Decimal]:
    return {it.fin_instrm_id.isin: it.aggt_bal.qty.qty.qty.unit for it in statement.bal_for_acct}


def signed(amount: Decimal, direction) -> Decimal:
    return -amount if direction.value in ("DELI", "DBIT") else amount


def add_up(pages: list) -> tuple[dict[str, Decimal], Decimal]:
    """The postings of each security, and all the cash against them."""
    assert [page.pgntn.last_pg_ind for page in pages] == [False] * (len(pages) - 1) + [True]
    balances, cash = collections.Counter(), 0
    for security in (it for page in pages for it in page.fin_instrm_dtls):
        isin, opening, closing = (
            security.fin_instrm_id.isin,
            security.opng_bal.opng_bal,
            security.clsg_bal.clsg_bal,
        )
        assert (opening.intrmy if isin in balances else opening.frst).qty.unit == balances[isin]
        for posting in (it.tx_dtls for it in security.tx):
            balances[isin] += signed(posting.pstng_qty.qty.unit, posting.scties_mvmnt_tp)
            if paid := posting.pstng_amt:
                cash += signed(paid.amt.value, paid.cdt_dbt)
        assert (closing.fnl or closing.intrmy).qty.unit == balances[isin]
    return dict(balances), cash
