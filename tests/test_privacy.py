"""With `readers = "members"`, an issuer or a venue sees nothing of other parties' trades."""

import contextlib
import itertools
import json
import re
import urllib.error
import urllib.request
from dataclasses import replace

import pytest

import tallyrun as t
from desk import ISSUER, VENUE, Desk, in_seconds, open_desk
from devnet import PATIENCE, Devnet, eventually
from tallyrun._codec import U64, encode
from tallyrun.keys import sign_pass

AMOUNT, REFERENCE = 73_190_457, "MARKER-REFERENCE"
MARKERS = [str(AMOUNT).encode(), encode(AMOUNT, U64), AMOUNT.to_bytes(8, "little"), b"MARKER"]
MARKERS += [marker.hex().encode() for marker in MARKERS[1:]]
MEMBER, RECOVERY = t.SecretKey.development(0), t.SecretKey.generate()


def close_up(network: Devnet, **settings: object) -> None:
    for validator in range(4):
        network.kill(validator)
        network.start(validator, api={"readers": "members", **settings})
        network.wait_until_healthy(validator)


@contextlib.contextmanager
def desk_of(network: Devnet, key: t.SecretKey):
    with t.BlockingClient(t.Client(network.genesis, network.urls, reader=key)) as client:
        yield Desk(network, client)


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    with open_desk(tmp_path_factory.mktemp("net"), "--no-settler", "--close-every", "2s") as desk:
        desk.send(
            [
                t.SetRecoveryKey(
                    ISSUER, RECOVERY.prove(desk.network.genesis.network, t.ForRecovery(ISSUER))
                )
            ],
            ISSUER,
        )
        close_up(desk.network)
        yield desk.network


def plant(desk: Desk) -> dict[str, list]:
    """Marks every kind of record, and returns what to ask for by the name of a parameter."""
    [account] = desk.empty_accounts(1)
    side = t.Instruction(0, t.Side.DELIVER, 0, 1, 1, 1, AMOUNT, "MARKER-1", desk.date)
    ended = replace(side, trade="MARKER-2")
    business = [
        t.Turn(0, "payroll"),
        t.Transfer(0, account, t.CASH, AMOUNT),
        side,
        ended,
        ended.cancellation,
        t.Book(0, 1, 1, 1, t.CASH, AMOUNT, desk.date),
        t.PostPrices(0, 1, desk.date, (t.Quote(t.CASH, 1, 1), t.Quote(1, AMOUNT, AMOUNT))),
        t.SetLine(0, 2, AMOUNT),
    ]
    entries = [t.Entry("" if isinstance(it, t.Turn) else REFERENCE, False, it) for it in business]
    envelope = desk.client.sign(entries, [MEMBER, t.SecretKey.development(1)])
    result = desk.client.submit(envelope, timeout=PATIENCE)
    assert set(result.outcomes) <= {"settled", "pending", "matched"}, result
    head = desk.client.series(0, "payroll").series.head
    planted = result.proof.checkpoint.time
    eventually(lambda: desk.client.account(0).proof.checkpoint.time > planted + 2_500)
    ids = [0, 1, account, account + 1, 2**32, 2**64 - 1, result.height]
    ids += [it.hex() for it in (envelope.id, ended.id, head)]
    queries = ["", f"height={result.height}", "member=0", "member=1", f"account={account}"]
    return {"ids": ids, "queries": queries}


def get(network: Devnet, key: t.SecretKey, path: str, form: str = "json") -> tuple[int, bytes]:
    shown = sign_pass(key, network.genesis.network, in_seconds(3600), "")
    headers = {"Accept": f"application/{form}", "Authorization": f"Bearer {shown}"}
    request = urllib.request.Request(network.urls[0] + path, headers=headers)
    try:
        with urllib.request.urlopen(request, timeout=PATIENCE) as answer:
            return answer.status, answer.read1() if "stream" in path else answer.read()
    except urllib.error.HTTPError as refusal:
        return refusal.code, refusal.read()


def test_no_path_shows_a_restricted_party_a_marker(network):
    with desk_of(network, MEMBER) as desk:
        subjects = plant(desk)
    routes = [*network.get(0, "/openapi.json")["paths"], "/member.html"]

    def leaks_to(key: t.SecretKey) -> set[str]:
        leaks = set()
        for route, form in itertools.product(routes, ["json", "octet-stream"]):
            ids = subjects["ids"] if "{" in route else [""]
            for id_, query in itertools.product(ids, subjects["queries"]):
                path = route.replace("{debtor}", "2").replace("{id}", str(id_))
                _, body = get(network, key, f"{path}?timeout_ms=0&wait=none&{query}", form)
                if any(marker in body for marker in MARKERS):
                    leaks.add(route)
        return leaks

    # That a member finds them shows that the questions are the right ones.
    assert leaks_to(MEMBER) >= {
        "/v1/accounts/{id}",
        "/v1/blocks",
        "/v1/endings/{id}",
        "/v1/lines",
        "/v1/members/{id}/instructions",
        "/v1/members/{id}/lines/{debtor}",
        "/v1/members/{id}/notices",
        "/v1/members/{id}/prices",
        "/v1/obligations",
        "/v1/positions",
        "/v1/turns/{id}",
    }
    for key in t.SecretKey.development(ISSUER), t.SecretKey.development(VENUE), RECOVERY:
        assert get(network, key, "/v1/assets")[0] == 200
        assert leaks_to(key) == set()
        refusals = {get(network, key, f"/v1/accounts/{id_}") for id_ in (0, 10**9)}
        [(status, refusal)] = refusals
        assert status == 403 and json.loads(refusal).get("retry_after_ms") is None


def test_a_restricted_issuer_sends_a_file_recovers_it_and_renews_a_proof(network):
    with desk_of(network, t.SecretKey.development(ISSUER)) as desk:
        key, folder = desk.key(ISSUER), network.folder
        reader = key.replace("--key", "--reader")
        rows = "".join(f"issue,5,USD,0.01,D-{nth}\n" for nth in range(6_000))
        (folder / "deposits.csv").write_text(f"kind,to,asset,quantity,reference\n{rows}")
        desk.run(f"submit deposits.csv {key}")
        results = (folder / "deposits.results.csv").read_text()
        assert results.count(",settled,") == 6_000
        (folder / "deposits.csv.journal").unlink()
        desk.run(f"recover deposits.csv {key}")
        desk.run(f"submit deposits.csv {key}")
        assert (folder / "deposits.results.csv").read_text() == results

        once = f"upkeep issue 1.00 USD --to 5 --once D-1@{desk.date} {key} --json"
        (folder / "receipt.json").write_text(desk.run(once))
        assert "repeated" in desk.run(once)
        assert desk.client.used_id(ISSUER, "D-1").used_id.outcome == "settled"
        assert desk.client.assets()[0].symbol == "USD"
        desk.run(f"verify --renew receipt.json {reader}")
        assert "only members and overseers" in desk.complaint(f"account 5 {reader}")

        entries, keys = [t.Entry.of(t.Issue(5, t.CASH, 1))], [t.SecretKey.development(ISSUER)]
        unsent = t.Envelope.sign(network.genesis.network, in_seconds(1), 0, entries, keys)
        eventually(lambda: isinstance(desk.client.lookup(unsent), t.Expired))


def test_a_restricted_issuer_lists_the_parties_without_their_business(network):
    with desk_of(network, MEMBER) as desk:
        issuer, member = (desk.key(it).replace("--key", "--reader") for it in (ISSUER, 0))
        shown = ["name", "role", "key"]
        whole = [{name: it[name] for name in shown} for it in desk.json(f"parties {member}")]
        assert desk.json(f"parties {issuer}") == whole
        assert whole[ISSUER]["key"] in desk.run(f"parties {issuer}")
        assert "send a pass" in desk.complaint("parties")


def test_a_restricted_issuer_redeems_once_whichever_key_comes_first(network):
    with desk_of(network, MEMBER) as desk:
        redeem = f"upkeep redeem 1.00 USD --from 9 --once W-1@{desk.date}"
        before, issuer, member = desk.holdings(9)[t.CASH], desk.key(ISSUER), desk.key(9)
        assert "settled" in desk.run(f"{redeem} {issuer} {member}")
        assert "repeated" in desk.run(f"{redeem} {member} {issuer}")
        assert desk.holdings(9)[t.CASH] == before - 100


def test_an_overseer_reads_everything_and_a_misspelt_one_is_logged(tmp_path, capfd):
    with Devnet(tmp_path, "--accounts", "300", "--no-settler") as network:
        name = network.get(0, "/v1/parties")[VENUE]["name"]
        close_up(network, overseers=[name, "regulatr"])
        assert get(network, t.SecretKey.development(VENUE), "/v1/blocks?height=1")[0] == 200
        assert get(network, t.SecretKey.development(ISSUER), "/v1/blocks?height=1")[0] == 403
        log = []
        eventually(
            lambda: log.append(capfd.readouterr().err) or re.search("lists regulatr", "".join(log))
        )
