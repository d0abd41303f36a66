"""A back office's own files and its HSM, with the shipped commands."""

import csv
import json
import subprocess

import pytest

import readers
import tallyrun as t
from desk import in_seconds, open_desk
from devnet import ROOT
from hsm import PIN, Token
from tallyrun._hashing import digest
from test_clearing import SHARE, Deal


@pytest.fixture(scope="module")
def desk(tmp_path_factory):
    with open_desk(tmp_path_factory.mktemp("network")) as desk:
        yield desk


@pytest.fixture(scope="module")
def token(desk):
    """SoftHSM reads its tokens once in each process."""
    with pytest.MonkeyPatch.context() as patch:
        yield Token(desk.network.folder, patch)


def results(desk, name: str, column: str) -> list[str]:
    with open(desk.network.folder / f"{name}.results.csv") as file:
        return [row[column] for row in csv.DictReader(file)]


def test_a_dated_trade_settles_with_both_members_keys_in_a_token(desk, token):
    deal, date = Deal(desk, 10, 11), in_seconds(2)
    seller, buyer = (token.take_over(desk, member) for member in deal.members)
    row = deal.row(0, "deliver", asset="S5", quantity=10, cash="523.00", settle_on=date)
    text = f"{','.join(row)}\n{','.join(map(str, row.values()))}\n"
    (desk.network.folder / "sale.csv").write_text(text)
    assert desk.json(f"submit sale.csv --key {seller}")["now"] == {"pending": 1}
    terms = f"10 S5 --cash 523.00 --settle-on {date} --account {deal.buyer} --trade {deal.trade}"
    assert desk.outcome(f"instruct receive {terms} --counterparty 10 --key {buyer}") == "matched"
    assert deal.holdings() == [{}, {}]
    desk.fund({(deal.seller, SHARE): 10, (deal.buyer, t.CASH): 523_00})
    proof = desk.run(f"ending {deal.id.hex()} --member 10 --reader {seller} --json")
    (desk.network.folder / "end.json").write_text(proof)
    desk.run("verify end.json --genesis genesis.json")
    assert deal.holdings() == [{t.CASH: 523_00}, {SHARE: 10}]
    assert desk.json(f"submit sale.csv --key {seller}")["now"] == {"settled": 1}

    public = desk.run(f"keys show {buyer}").strip()
    assert desk.run(f"pass {buyer}").startswith(public)
    assert public in desk.run(
        f"genesis enrol --key {buyer} --network-name n --name b --role member"
    )
    back = f"trade 4 S5 --cash 9 --from {deal.buyer} --to {deal.seller}"
    draft = desk.json(f"{back} --key {seller} --cosigner {public} --draft back.json")
    assert desk.outcome(f"sign back.json --id {draft['id']} --key {buyer}") == "settled"
    with (
        t.Pkcs11Signer(buyer) as key,
        t.BlockingClient(t.Client(desk.network.genesis, desk.network.urls, reader=key)) as client,
    ):
        envelope = client.sign([t.Transfer(deal.buyer, deal.seller, SHARE, 6)], [key])
        assert client.submit(envelope).outcomes == (t.Outcome.SETTLED,)
    with t.Pkcs11Signer(token.new_key("recovery")) as key:
        proven = key.prove(desk.network.genesis.network, t.ForRecovery(12))
        desk.send([t.SetRecoveryKey(12, proven)], 12)


def test_a_token_that_hangs_fails_each_call_in_time_and_signs_again_afterwards(desk, token):
    uri = token.unreliable(token.take_over(desk, 13)) + "&timeout=3s"
    late = "has not answered within 3s"
    before = desk.holdings(113)
    with t.Pkcs11Signer(uri) as key:
        (token.folder / "hang").touch()
        try:
            assert late in desk.complaint(f"transfer 1 USD --from 113 --to 114 --key {uri}")
            java = ["java", "-cp", readers.JARS, ROOT / "tests/TokenUser.java", uri]
            public, failure = subprocess.check_output(java, text=True).splitlines()
            assert key.public.hex() in public
            assert late in failure
            with pytest.raises(t.SignerError, match=late):
                key.sign(bytes(32))
        finally:
            (token.folder / "hang").unlink()
        assert desk.holdings(113) == before
        payment = [t.Transfer(113, 114, t.CASH, 1)]
        desk.client.sign(payment, [key])
        (token.folder / "restart").touch()
        assert desk.client.submit(desk.client.sign(payment, [key])).outcomes == (t.Outcome.SETTLED,)
        assert not (token.folder / "restart").exists()


def test_a_wrong_uri_says_what_is_wrong_and_never_shows_the_pin(desk, token):
    uri = token.new_key("spare")
    without_pin = uri.partition("&")[0]
    for wrong, words in [
        (f"{without_pin}&pin-value={PIN}0", "PIN is incorrect"),
        (f"{without_pin}&pin={PIN}", "an attribute is none of"),
        (without_pin, "TALLYRUN_PKCS11_PIN"),
        (uri.replace("spare", "other"), "has 0 Edwards keys"),
        (uri.replace("broker", "other"), "there is no token named `other`"),
        (f"pkcs11:object=spare?pin-value={PIN}", "TALLYRUN_PKCS11_MODULE"),
        (f"pkcs11:?module-path={token.folder}/none.so;pin-value={PIN}", "separated by"),
    ]:
        complaint = desk.complaint(f"keys show {wrong}")
        assert words in complaint
        assert PIN not in complaint


def test_a_spreadsheets_file_is_paid_and_no_row_of_a_doubtful_one_is(desk):
    payer, payee = desk.empty_accounts(20, 21)
    desk.fund({(payer, t.CASH): 99_000_00, (payer, SHARE): 2_000})
    file, route = desk.network.folder / "sheet.csv", f"{payer},{payee}"
    header = "kind,member,account,counterparty,trade,valid_until,from,to,asset,cash,quantity\n"
    file.write_text(
        f"{header}transfer,,,,,,{route},USD,,1.00\n"
        f"deliver,20,{payer},21,T@{desk.date},2099-01-01,,,S5,,10\n"
        f"transfer,,,,,,{route},S5,,1.000\ntransfer,,,,,,{route},USD,,1.200\n"
        f"transfer,,,,,,{route},USD,,12"
    )
    places = [line.split(": ")[1:3] for line in desk.complaint("submit sheet.csv").splitlines()]
    columns = enumerate(["cash", "quantity", "quantity", "quantity"], 3)
    assert places[:-1] == [[f"sheet.csv, line {line}", column] for line, column in columns]
    assert desk.holdings(payee) == {}

    file.write_text(
        f"Kind;From;To;Asset;Quantity;Linked;Note\r\nTRANSFER;{payer};{payee};usd;12500,5;TRUE;Zürich\r\n"
        f"Transfer;{payer};{payee};S5;1000;FALSE;\r\n;;;;;;\r\n",
        encoding="utf-8-sig",
    )
    assert "line 1: the column `Note`" in desk.complaint("submit sheet.csv")
    assert "cannot be ignored" in desk.complaint("submit sheet.csv --ignore note --ignore linked")
    desk.run("submit sheet.csv --ignore note")
    assert desk.json("submit sheet.csv")["earlier"] == 2
    assert desk.holdings(payee) == {t.CASH: 12_500_50, SHARE: 1_000}


@pytest.mark.parametrize("protocol", [2, 3])
def test_again_pays_only_what_failed_also_after_a_run_that_was_cut_off(tmp_path, protocol):
    with open_desk(tmp_path, "--no-settler", "--protocol", str(protocol)) as desk:
        pay_again(desk, protocol)


def pay_again(desk, protocol):
    payer, payee = desk.empty_accounts(22, 23)
    rows = f"transfer,{payer},{payee},id:0,1\ntransfer,122,{payee},id:0,2\n" * 4_000
    (desk.network.folder / "short.csv").write_text(f"kind,from,to,asset,quantity\n{rows}")
    journal = desk.network.folder / "short.csv.journal"
    assert "has no journal" in desk.complaint("submit short.csv --status")
    desk.run("submit short.csv --results first.csv", [3])
    desk.fund({(payer, t.CASH): 100})
    assert desk.json("submit short.csv", [3])["counts"]["settled"] == 4_000
    assert desk.json("submit short.csv --again", [3])["counts"]["settled"] == 4_100
    assert not (desk.network.folder / "first.csv").exists()

    desk.fund({(payer, t.CASH): 50_000})
    if protocol == 2:
        # The next round signs its first envelope, and gives up on it at once.
        # Without a key it would first have to read who owns the account, within that timeout.
        desk.run(f"submit short.csv --again --timeout 1ms {desk.key(22)}", [6])
        left = {"settled": 4_100, "unknown": 3_500, "unsent": 400}
    else:
        # The next round begins, and its turns are refused.
        desk.run(f"submit short.csv --again {desk.key(0)}", [6])
        left = {"settled": 4_100, "unsent": 3_900}
    written = journal.read_bytes()
    assert desk.json("submit short.csv --status", [6])["counts"] == left
    assert journal.read_bytes().count(b'"signed"') == written.count(b'"signed"')
    for _ in range(2):
        assert desk.json("submit short.csv --again")["counts"] == {"settled": 8_000}
    assert desk.holdings(payee) == {t.CASH: 12_000}


def test_a_quote_that_is_not_closed_swallows_no_rows(desk):
    file, row = desk.network.folder / "quote.csv", "126,127,USD,1.00"
    for text in [
        f'kind,from,to,asset,quantity,memo\ntransfer,{row},"rent\ntransfer,{row},b\n',
        f'kind,memo,from,to,asset,quantity\ntransfer,"rent,{row}\ntransfer,"c",{row}\n',
        f'kind,from,to,asset,quantity,reference\ntransfer,{row},"\ntransfer,{row},b\n',
    ]:
        file.write_text(text)
        assert "its quote takes in the next lines" in desk.complaint(
            "submit quote.csv --ignore memo"
        )
    file.write_text(f'kind,from,to,asset,quantity,memo\ntransfer,{row},"rent,\nMarch"\n')
    desk.run("submit quote.csv --ignore memo")


def test_again_leaves_a_failed_row_that_a_later_one_has_overtaken(desk):
    source, target = desk.empty_accounts(28, 28)
    trade = f"T@{desk.date}"
    (desk.network.folder / "order.csv").write_text(
        "kind,member,account,counterparty,trade,valid_until,from,to,asset,quantity,cash,linked\n"
        f"transfer,,,,,,128,{target},USD,5,,true\ncancel,28,,29,{trade},,,,,,,\n"
        f"transfer,,,,,,{source},{target},USD,1,,\n"
        f"deliver,28,{source},29,{trade},2099-01-01,,,S5,1,free,\n"
    )
    desk.run("submit order.csv", [3])
    desk.fund({(source, t.CASH): 9_00})
    for _ in range(2):
        desk.run("submit order.csv --again", [3])
        assert results(desk, "order", "now") == [
            "linked_failure",
            "unknown_instruction",
            "settled",
            "pending",
        ]
    assert desk.holdings(target) == {t.CASH: 1_00}


def test_a_files_present_status_is_told_and_its_instructions_are_listed_in_pages(desk):
    deal = Deal(desk, 24, 25)
    desk.fund({(deal.seller, SHARE): 1})
    trades = [f"T{number}@{desk.date}" for number in range(2_100)]
    terms = {"asset": "S5", "quantity": 1, "cash": "free"}
    desk.submit_file("many", [deal.row(0, "deliver", trade=it, **terms) for it in trades], 24)
    answers = [deal.row(1, "receive", trade=it, **terms) for it in (trades[0], f"U@{desk.date}")]
    assert desk.submit_file("answers", answers, 25) == ["settled", "pending"]
    assert desk.run(f"cancel {trades[1]} --member 24 --counterparty 25").startswith("done: cancel")
    for option in ("", "--status"):
        assert "1 cancelled, 2098 pending, 1 settled" in desk.run(f"submit many.csv {option}")
        assert results(desk, "many", "now")[:3] == ["settled", "cancelled", "pending"]

    pages = [desk.json("instructions member-24 --limit 1001")]
    while "next" in pages[-1]:
        pages.append(desk.json(f"instructions member-24 --limit 1001 --from {pages[-1]['next']}"))
    listed = [it["instruction"]["trade"] for page in pages for it in page["own"] + page["others"]]
    assert listed == [*trades[2:], f"U@{desk.date}"]
    for words, count in [
        ("--trade T2099@", 1),
        ("--reference 209", 11),
        ("--asset S6", 0),
        ("--counterparty 26", 0),
    ]:
        assert len(desk.json(f"instructions 24 {words}")["own"]) == count


def test_a_trade_id_in_seconds_is_not_signed_even_if_its_file_has_begun(desk):
    row = Deal(desk, 42, 43).row(0, "deliver", asset="S5", quantity=1, cash="1.00")
    row["trade"] = f"T@{desk.date // 1_000}"
    file = desk.network.folder / "seconds.csv"
    file.write_text(f"{','.join(row)}\n{','.join(map(str, row.values()))}\n")
    assert "ends in seconds" in desk.complaint("submit seconds.csv")

    # Release 0.3.0 took such a file.
    begun = {
        "network": desk.network.genesis.network,
        "file": digest("bulk-file", file.read_bytes()),
    }
    file.with_suffix(".csv.journal").write_text(
        json.dumps({"begun": begun}, default=bytes.hex) + "\n"
    )
    told = desk.run("submit seconds.csv", [6])
    assert told.startswith("1 row: 1 unsent") and "into a new file" in told
