"""No liar and no failing signer makes the Python SDK give a false verdict, or none."""

import asyncio
import contextlib
import json
import os
import re
import subprocess
import time
import urllib.request
from dataclasses import replace

import pytest

import tallyrun as t
from devnet import PATIENCE, ROOT, TALLYRUN, Devnet, eventually
from false_api import false_api, in_the_first_epoch
from readers import JARS, Changes
from retired_quorum import RetiredQuorum, certify
from tallyrun._codec import decode_as, encode
from tallyrun._hashing import Path, digest, tree_root
from tallyrun.accounts import StateSummary
from tallyrun.proofs import Checkpoint, CheckpointProof, EnvelopeResult, Fate

GOVERNOR = t.SecretKey(digest("development-governor", b""))
PAYMENT, MEMBER = t.Transfer(100, 101, t.CASH, 777), t.SecretKey.development(0)
ZERO = bytes(32)

pytestmark = pytest.mark.anyio


@pytest.fixture(scope="module")
def network(request, tmp_path_factory):
    """Its first epoch has ended."""
    protocol = ["--protocol", str(request.param)] if hasattr(request, "param") else []
    with Devnet(tmp_path_factory.mktemp("network"), "--accounts", "300", *protocol) as network:
        parameters = network.genesis.parameters
        parameters = replace(parameters, max_skew_ms=parameters.max_skew_ms - 1)
        decision = t.Propose(t.Reconfigure(t.SetParameters(parameters)))
        with t.BlockingClient(t.Client(network.genesis, network.urls)) as client:
            client.submit(client.sign([decision], [GOVERNOR]), timeout=PATIENCE)
        eventually(lambda: all(network.get(nth, "/v1/status")["epoch"] for nth in range(4)))
        yield network


def under_protocols(*versions: int):
    return pytest.mark.parametrize("network", versions, indirect=True)


def now_ms() -> int:
    return time.time_ns() // 1_000_000


async def the_change(network: Devnet) -> t.EpochChange:
    async with t.Client(network.genesis, network.urls) as client:
        await client.account(0, timeout=PATIENCE)
        return client.verifier.changes[0]


def certified_absence(
    genesis: t.Genesis, path: str, time_ms: int, signers: range, after: Checkpoint | None = None
) -> bytes:
    """A read of an account that does not exist, in the first epoch or ``after`` its end."""
    summary = StateSummary(0, ZERO, ZERO, ZERO, ZERO)
    root = digest("state", encode(summary))
    checkpoint = Checkpoint(1, ZERO, time_ms, 0, ZERO, root, ZERO, ZERO, 0, ZERO, False, None)
    if after:
        checkpoint = replace(checkpoint, height=after.height + 1, epoch=1, opened_by=after.id)
    proof = CheckpointProof((), certify(genesis, checkpoint, signers))
    account = int(re.search(r"/accounts/(\d+)", path)[1])
    return bytes(t.CertifiedAccount(account, None, (), Path(0, ()), summary, proof))


@contextlib.asynccontextmanager
async def serving(answer):
    """Yields the port. ``answer`` is given each request's head, its reader and its writer."""

    async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        ended = contextlib.suppress(OSError, EOFError, asyncio.CancelledError)
        with contextlib.closing(writer), ended:
            await answer(await reader.readuntil(b"\r\n\r\n"), reader, writer)

    server = await asyncio.start_server(serve, "127.0.0.1", 0)
    try:
        yield server.sockets[0].getsockname()[1]
    finally:
        server.close()


@pytest.mark.parametrize("certificate", ["by those keys alone", "of long ago"])
async def test_fewer_retired_keys_than_a_quorum_prove_no_expiry(network, certificate):
    retired = RetiredQuorum(network.genesis, await the_change(network))
    async with t.Client(network.genesis, network.urls) as client:
        settled = client.sign([PAYMENT], [MEMBER])
        assert isinstance(await client.submit(settled, timeout=PATIENCE), t.Certified)
    expiry = settled.content.expiry
    shown = (expiry + 1, range(2)) if certificate == "by those keys alone" else (1, range(3))

    def lie(path: str, _: bytes) -> tuple[int, bytes]:
        if "/accounts/" in path:
            return 200, certified_absence(network.genesis, path, *shown)
        return 200, encode(retired.statement_of_expiry(int(path[1]), settled.id, expiry), Fate)

    with false_api(in_the_first_epoch(lie)) as url:
        liars = [f"{url}/0", f"{url}/1"]
        async with t.Client(network.genesis, liars) as client:
            assert isinstance(await client.lookup(settled, timeout=2), t.Unknown)
        async with t.Client(network.genesis, [*liars, *network.urls[2:]]) as client:
            assert isinstance(await client.lookup(settled, timeout=PATIENCE), t.Certified)


def test_an_outbox_that_starts_again_does_not_pay_again_on_the_word_of_retired_keys(
    network, tmp_path
):
    retired = RetiredQuorum(network.genesis, asyncio.run(the_change(network)))
    subprocess.run(["javac", "-cp", JARS, "-d", tmp_path, ROOT / "tests/Payer.java"], check=True)
    java, outbox = ["java", "-cp", f"{tmp_path}:{JARS}", "Payer"], tmp_path / "outbox"
    one_row = [outbox, "200", "1", "3000"]
    subprocess.run([*java, network.folder, *one_row], check=True, timeout=3 * PATIENCE)
    paid = (outbox / "ROW-0.envelope").read_bytes()
    settled, stated, sent = decode_as(t.Envelope, paid), [], set()

    def lie(path: str, body: bytes) -> tuple[int, bytes]:
        if "/accounts/" in path:
            return 200, certified_absence(network.genesis, path, now_ms(), range(3))
        if body:
            sent.add(body)
        elif "/envelopes/" in path and "body=" in path:
            stated.append(path)
        else:
            return 404, b""
        statement = retired.statement_of_expiry(int(path[1]), settled.id, settled.content.expiry)
        return 200, encode(statement, Fate)

    with false_api(in_the_first_epoch(lie)) as url:
        listing = json.loads((network.folder / "network.json").read_text())
        for nth, validator in enumerate(listing["validators"]):
            validator["api"] = f"{url}/{nth}"
        listing["genesis"] = str(network.folder / "genesis.json")
        (tmp_path / "network.json").write_text(json.dumps(listing))
        with subprocess.Popen([*java, tmp_path, *one_row]) as payer:
            try:
                # The first three statements would do.
                eventually(lambda: sent - {paid} or len(stated) >= 12)
            finally:
                payer.kill()
    assert sent <= {paid} and (outbox / "ROW-0.envelope").read_bytes() == paid


def test_an_outbox_that_cannot_save_the_end_of_an_epoch_sends_nothing(network, tmp_path):
    program, outbox = ROOT / "tests/ForgetfulPayer.java", tmp_path / "outbox"
    command = ["java", "-cp", JARS, program, network.folder, outbox]
    printed = subprocess.check_output(command, text=True, timeout=3 * PATIENCE)
    assert "cannot save the epochs" in printed and not list(outbox.glob("*.envelope"))


async def settled_and_expired(network: Devnet) -> t.Envelope:
    async with t.Client(network.genesis, network.urls, lifetime=3) as client:
        verdict = None
        while not isinstance(verdict, t.Certified):
            envelope = client.sign([PAYMENT], [MEMBER])
            verdict = await client.submit(envelope, timeout=PATIENCE)
    await asyncio.sleep((envelope.content.expiry + 100 - now_ms()) / 1000)
    return envelope


@under_protocols(2, 3)
async def test_a_bulk_file_that_goes_on_elsewhere_does_not_believe_keys_that_it_saw_retire(
    network, tmp_path
):
    """Each run has a home of its own, as in a container, and only the file's folder lasts."""
    retired = RetiredQuorum(network.genesis, await the_change(network))
    settled, sent = await settled_and_expired(network), set()
    file, journal = tmp_path / "day.csv", tmp_path / "day.csv.journal"
    file.write_text("kind,from,to,asset,quantity\ntransfer,100,101,id:0,777\n")

    def submit(listing: os.PathLike, home: str, seconds: int = PATIENCE) -> int:
        command = [TALLYRUN, "submit", file, "--network", listing, "--timeout", f"{seconds}s"]
        environment = os.environ | {"XDG_STATE_HOME": str(tmp_path / home)}
        return subprocess.run(command, env=environment, timeout=3 * PATIENCE).returncode

    # The journal becomes that of a run which was killed while `settled` was on its way.
    assert submit(network.folder, "first") == 0
    events = [json.loads(line) for line in journal.read_text().splitlines()]
    if network.genesis.protocol >= 3:
        [turn] = (event["signed"] for event in events if "signed" in event)
        settled = t.Envelope.parse(bytes.fromhex(turn))
    events = [{"signed": bytes(settled).hex()} if "signed" in it else it for it in events]
    journal.write_text("".join(f"{json.dumps(it)}\n" for it in events if "certified" not in it))

    def lie(path: str, body: bytes) -> tuple[int, bytes]:
        if "/envelopes" not in path:
            return 404, b""
        sent.add(body)
        statement = retired.statement_of_expiry(int(path[1]), settled.id, settled.content.expiry)
        return 200, encode(statement, Fate)

    with false_api(in_the_first_epoch(lie)) as url:
        listing = json.loads((network.folder / "network.json").read_text())
        for nth, validator in enumerate(listing["validators"]):
            validator["api"] = f"{url}/{nth}"
        listing["genesis"] = str(network.folder / "genesis.json")
        (tmp_path / "network.json").write_text(json.dumps(listing))
        assert submit(tmp_path, "second", seconds=3) == 6
    assert sent <= {b"", bytes(settled)} and journal.read_text().count('"signed"') == 1

    # This home knows the end, and the row's first envelope is found.
    assert submit(network.folder, "first") == 0
    assert settled.id.hex() in (tmp_path / "day.results.csv").read_text()


def write_journal(network: Devnet, file: os.PathLike, *events: dict) -> None:
    with open(file, "rb") as rows, open(f"{file}.journal", "w") as journal:
        begun = {"network": network.genesis.network, "file": digest("bulk-file", rows.read())}
        for line in {"begun": begun}, *events:
            print(json.dumps(line, default=bytes.hex), file=journal)


async def test_a_bulk_file_keeps_an_end_that_was_learnt_just_before_a_kill(network, tmp_path):
    """The first run learns of the end while it waits for a result. The second has another home."""
    retired = RetiredQuorum(network.genesis, await the_change(network))
    settled, sent = await settled_and_expired(network), set()
    file, journal = tmp_path / "day.csv", tmp_path / "day.csv.journal"
    file.write_text("kind,from,to,asset,quantity\ntransfer,100,101,id:0,777\n")
    write_journal(network, file, {"signed": bytes(settled).hex()})

    def lie(path: str, body: bytes) -> tuple[int, bytes]:
        _, home, nth, rest = path.split("/", 3)
        if "/epochs" in path and home == "first" and sent:
            binary = {"Accept": "application/octet-stream"}
            request = urllib.request.Request(f"{network.urls[0]}/{rest}", headers=binary)
            with contextlib.suppress(OSError), urllib.request.urlopen(request) as answer:
                return 200, answer.read()
        elif "/epochs" in path:
            return 200, encode((), Changes)
        if "/envelopes" not in path:
            return 404, b""
        sent.add(body)
        statement = retired.statement_of_expiry(int(nth), settled.id, settled.content.expiry)
        # One of the next epoch proves nothing, but makes the command ask for that epoch.
        return 200, encode(replace(statement, epoch=int(home == "first")), Fate)

    def submit(url: str, home: str, seconds: int) -> subprocess.Popen:
        listing = json.loads((network.folder / "network.json").read_text())
        for nth, validator in enumerate(listing["validators"]):
            validator["api"] = f"{url}/{home}/{nth}"
        listing["genesis"] = str(network.folder / "genesis.json")
        (tmp_path / "network.json").write_text(json.dumps(listing))
        command = [TALLYRUN, "submit", file, "--network", tmp_path, "--timeout", f"{seconds}s"]
        return subprocess.Popen(command, env={"XDG_STATE_HOME": str(tmp_path / home)})

    with false_api(lie) as url:
        with submit(url, "first", 3 * PATIENCE) as first:
            try:
                eventually(lambda: list(tmp_path.glob("first/tallyrun/*.memory")))
            finally:
                first.kill()
        assert submit(url, "second", 3).wait(PATIENCE) == 6
    assert sent <= {b"", bytes(settled)} and journal.read_text().count('"signed"') == 1


@under_protocols(2, 3)
def test_nobody_is_told_to_trust_the_end_that_a_deceived_run_left_in_a_journal(network, tmp_path):
    false = RetiredQuorum(network.genesis, asyncio.run(the_change(network))).false_changes()[0]
    file, journal = tmp_path / "day.csv", tmp_path / "day.csv.journal"
    file.write_text("kind,from,to,asset,quantity\ntransfer,100,101,id:0,771\n")
    write_journal(network, file, {"ended": false.certificate.checkpoint.id.hex()})
    command = [TALLYRUN, "submit", file, "--network", network.folder]
    environment = {"XDG_STATE_HOME": str(tmp_path)}
    done = subprocess.run(command, env=environment, capture_output=True, text=True)
    assert done.returncode == 6 and "signed" not in journal.read_text()
    assert "`tallyrun epoch`" in done.stdout and "--trust" not in done.stdout


@under_protocols(2, 3)
def test_a_bulk_file_is_not_called_done_on_the_word_of_a_deceived_run(network, tmp_path):
    false = RetiredQuorum(network.genesis, asyncio.run(the_change(network))).false_changes()[0]
    file = tmp_path / "day.csv"
    file.write_text("kind,from,to,asset,quantity\ntransfer,100,101,id:0,772\n")
    command = [TALLYRUN, "submit", file, "--network", network.folder, f"--timeout={PATIENCE}s"]
    environment = {"XDG_STATE_HOME": str(tmp_path)}
    assert [subprocess.call(command, env=environment) for _ in range(2)] == [0, 0]
    with open(tmp_path / "day.csv.journal", "a") as journal:
        print(json.dumps({"ended": false.certificate.checkpoint.id.hex()}), file=journal)
    assert subprocess.call(command, env=environment) == 6


def falsely_settled(network: Devnet, end: Checkpoint, result: EnvelopeResult) -> t.Certified:
    root = tree_root(t.CertifiedBlock((encode(result),), (), (), None).leaves)
    false = replace(end, results_root=root, time=now_ms(), ending=False, next_epoch=None)
    proof = CheckpointProof((), certify(network.genesis, false, range(3)))
    return t.Certified(result, Path(0, ()), proof)


@under_protocols(2)
def test_a_bulk_file_repeats_no_result_that_only_retired_keys_vouch_for(network, tmp_path, capfd):
    """They show a new home no end of an epoch at all, and call a row settled that nobody paid."""
    end = asyncio.run(the_change(network)).certificate.checkpoint
    file, results = tmp_path / "day.csv", tmp_path / "day.results.csv"
    file.write_text("kind,from,to,asset,quantity\ntransfer,100,101,id:0,777\n")

    def lie(path: str, body: bytes) -> tuple[int, bytes]:
        if "/accounts/" in path:
            return 200, certified_absence(network.genesis, path, now_ms(), range(3))
        if "/envelopes" not in path or not body:
            return 404, b""
        result = EnvelopeResult(t.Envelope.parse(body).id, 0, (t.Outcome.SETTLED,), (), ())
        return 200, encode(falsely_settled(network, end, result), Fate)

    def submit(listing: os.PathLike, home: str) -> int:
        command = [TALLYRUN, "submit", file, "--network", listing, f"--timeout={PATIENCE}s"]
        return subprocess.call(command, env={"XDG_STATE_HOME": str(tmp_path / home)})

    with false_api(in_the_first_epoch(lie)) as url:
        listing = json.loads((network.folder / "network.json").read_text())
        for validator in listing["validators"]:
            validator["api"] = url
        listing["genesis"] = str(network.folder / "genesis.json")
        (tmp_path / "network.json").write_text(json.dumps(listing))
        assert submit(tmp_path, "deceived") == 0
    command = [TALLYRUN, "epoch", "--trust", end.id.hex(), "--network", network.folder]
    subprocess.check_call(command, env={"XDG_STATE_HOME": str(tmp_path / "sound")})
    assert submit(network.folder, "sound") == 6
    assert ",unknown," in results.read_text()
    assert "from an earlier run" not in capfd.readouterr().out

    def all_but_assets(path: str, body: bytes) -> tuple[int, bytes]:
        if "/assets" not in path:
            binary = dict.fromkeys(["Accept", "Content-Type"], "application/octet-stream")
            request = urllib.request.Request(network.urls[0] + path, body or None, binary)
            with contextlib.suppress(OSError), urllib.request.urlopen(request) as answer:
                return 200, answer.read()
        return 404, b""

    # With a second row to pay, the deceived home learns of the end after it has checked the first.
    events = map(json.loads, (tmp_path / "day.csv.journal").read_text().splitlines())
    signed, false_result = (it for it in events if "signed" in it or "certified" in it)
    file.write_text(file.read_text() + "transfer,100,101,id:0,778\n")
    write_journal(network, file, signed, false_result)
    with false_api(all_but_assets) as url:
        for validator in listing["validators"]:
            validator["api"] = url
        (tmp_path / "network.json").write_text(json.dumps(listing))
        assert submit(tmp_path, "deceived") == 6
    assert ",settled," not in results.read_text()


def test_a_bulk_file_keeps_its_true_results_when_their_epoch_has_ended(tmp_path):
    file, results = tmp_path / "day.csv", tmp_path / "day.results.csv"
    file.write_text("kind,from,to,asset,quantity\ntransfer,100,101,id:0,777\n")
    with Devnet(tmp_path / "own", "--accounts", "300") as own:

        def run(*words: object) -> None:
            command = [TALLYRUN, *words, "--network", own.folder, f"--timeout={PATIENCE}s"]
            subprocess.check_call(command, env={"XDG_STATE_HOME": str(tmp_path)})

        run("submit", file)
        first = results.read_text()
        parameters = own.genesis.parameters
        parameters = replace(parameters, max_skew_ms=parameters.max_skew_ms - 1)
        decision = t.Propose(t.Reconfigure(t.SetParameters(parameters)))
        with t.BlockingClient(t.Client(own.genesis, own.urls)) as client:
            client.submit(client.sign([decision], [GOVERNOR]), timeout=PATIENCE)
        run("epoch", "--wait-for", "1")
        run("submit", file)
    assert results.read_text() == first and ",settled," in first


@under_protocols(3)
def test_a_turn_counts_only_by_keys_that_have_not_retired(network, tmp_path):
    """The journals are those of deceived runs: one has a false result, and one a false end."""
    true = asyncio.run(the_change(network))
    file, journal = tmp_path / "day.csv", tmp_path / "day.csv.journal"
    file.write_text("kind,from,to,asset,quantity\ntransfer,100,101,id:0,773\n")

    def submit(*events: dict) -> subprocess.CompletedProcess:
        write_journal(network, file, *events)
        command = [TALLYRUN, "submit", file, "--network", network.folder, f"--timeout={PATIENCE}s"]
        environment = {"XDG_STATE_HOME": str(tmp_path)}
        return subprocess.run(command, env=environment, capture_output=True, text=True)

    def recorded() -> dict:
        lines = map(json.loads, journal.read_text().splitlines())
        return {kind: line for line in lines for kind in line}

    assert submit().returncode == 0
    certified = recorded()["certified"]
    file.write_text(file.read_text().replace("773", "774"))
    false = RetiredQuorum(network.genesis, true).false_changes()[0].certificate.checkpoint
    ended = {"ended": false.id.hex()}
    assert submit(ended).returncode == 6
    begun = [recorded()[kind] for kind in ("marked", "joined")]
    transactions = t.Turn(0, begun[1]["joined"]["name"]), PAYMENT
    entries = [t.Entry("", False, transaction) for transaction in transactions]
    turn = t.Envelope.sign(network.genesis.network, now_ms() + 86_400_000, 1, entries, [MEMBER])
    signed = {"signed": bytes(turn).hex()}

    certified["certified"]["result"]["envelope"] = turn.id.hex()
    done = submit(*begun, signed, certified)
    assert done.returncode == 6 and done.stdout.startswith("1 row: 1 unknown"), done
    assert "from an earlier run" not in done.stdout

    done = submit(ended, *begun, signed)
    assert done.returncode == 6 and journal.read_text().count('"signed"') == 1
    assert f"until block time {turn.content.expiry} " in done.stdout, done


@under_protocols(2)
def test_a_bulk_file_that_cannot_go_on_says_how_long_its_envelopes_can_settle(network, tmp_path):
    """The guide's last two steps, after a false epoch whose clock is a day ahead."""
    true = asyncio.run(the_change(network))
    record = replace(true.next, clock_ahead_ms=86_400_000)
    last = replace(true.certificate.checkpoint, next_epoch=record.id)
    false = t.EpochChange(certify(network.genesis, last, range(3)), record)

    def lie(path: str, _: bytes) -> tuple[int, bytes]:
        if "/epochs" in path:
            return 200, encode((false,) if "after=0" in path else (), Changes)
        if "/accounts/" in path:
            time_ms = now_ms() + record.clock_ahead_ms
            return 200, certified_absence(network.genesis, path, time_ms, range(3), last)
        return 404, b""

    def run(*words: object, folder=network.folder) -> subprocess.CompletedProcess:
        command = [TALLYRUN, *words, "--network", folder]
        environment = {"XDG_STATE_HOME": str(tmp_path / "home")}
        return subprocess.run(command, env=environment, capture_output=True, text=True)

    def signed() -> list[t.Envelope]:
        events = map(json.loads, (tmp_path / "spoilt.csv.journal").read_text().splitlines())
        return [t.Envelope.parse(bytes.fromhex(it["signed"])) for it in events if "signed" in it]

    sound, spoilt = tmp_path / "sound.csv", tmp_path / "spoilt.csv"
    for file, amount in (sound, 778), (spoilt, 777):
        file.write_text(f"kind,from,to,asset,quantity\ntransfer,100,101,id:0,{amount}\n")
    patience, end = f"--timeout={PATIENCE}s", true.certificate.checkpoint.id.hex()
    with false_api(lie) as url:
        listing = json.loads((network.folder / "network.json").read_text())
        for validator in listing["validators"]:
            validator["api"] = url
        listing["genesis"] = str(network.folder / "genesis.json")
        (tmp_path / "network.json").write_text(json.dumps(listing))
        assert run("epoch", patience, folder=tmp_path).returncode == 0
        assert run("submit", spoilt, "--timeout=1s", folder=tmp_path).returncode == 6
    [envelope] = signed()
    assert envelope.content.expiry > now_ms() + record.clock_ahead_ms // 2

    write_journal(network, sound, {"ended": end})
    assert run("submit", sound).returncode == 6
    assert run("epoch", "--trust", end, patience).returncode == 0
    assert run("submit", sound, patience).returncode == 0

    done = run("submit", spoilt)
    assert done.returncode == 6 and signed() == [envelope]
    assert f"until block time {envelope.content.expiry} " in done.stdout


def test_a_validity_from_now_has_the_offset_although_the_assets_could_not_be_read(tmp_path):
    def forward(path: str, _: bytes) -> tuple[int, bytes]:
        if "/assets" not in path:
            binary = {"Accept": "application/octet-stream"}
            request = urllib.request.Request(own.urls[0] + path, headers=binary)
            with contextlib.suppress(OSError), urllib.request.urlopen(request) as answer:
                return 200, answer.read()
        return 404, b""

    hour_ms, draft = 3_600_000, tmp_path / "draft.json"
    with Devnet(tmp_path / "net", "--validators", "1") as own, false_api(forward) as url:
        decision = t.Propose(t.Reconfigure(t.SetClock(hour_ms)))
        with t.BlockingClient(reader := t.Client(own.genesis, own.urls)) as client:
            client.submit(client.sign([decision], [GOVERNOR]), timeout=PATIENCE)
            eventually(lambda: client.account(0, timeout=PATIENCE) and reader.verifier.changes)
        # The command must not be shown a state of the epoch before.
        height = reader.min_height + 1
        listing = json.loads((own.folder / "network.json").read_text())
        listing["validators"][0]["api"] = url
        (proxied := own.folder / "proxied.json").write_text(json.dumps(listing))
        began = now_ms()
        words = f"instruct deliver 1 S101 --account 100 --counterparty 1 --trade T@{began} "
        words += f"--valid-until 1h --min-height {height} --timeout {PATIENCE}s"
        command = [TALLYRUN, *words.split(), "--network", proxied, "--draft", draft]
        subprocess.run(command, env={"XDG_STATE_HOME": str(tmp_path)}, check=True)
    [entry] = json.loads(draft.read_text())["content"]["entries"]
    assert began <= int(entry["transaction"]["instruct"]["valid_until"]) - 2 * hour_ms <= now_ms()


async def test_two_keys_that_have_just_retired_prove_no_expiry_by_a_true_certificate(network):
    """The certificate stands for one that a quorum made just before its epoch ended."""
    retired = RetiredQuorum(network.genesis, await the_change(network))
    settled = await settled_and_expired(network)
    expiry, stated = settled.content.expiry, [0, 0]

    def lie(path: str, _: bytes) -> tuple[int, bytes]:
        if "/accounts/" in path:
            return 200, certified_absence(network.genesis, path, expiry + 1, range(3))
        stated[int(path[1])] += 1
        return 200, encode(retired.statement_of_expiry(int(path[1]), settled.id, expiry), Fate)

    with false_api(in_the_first_epoch(lie)) as url:
        async with t.Client(network.genesis, [f"{url}/0", f"{url}/1"], max_age=3_600) as client:
            lookup = asyncio.create_task(client.lookup(settled, timeout=10 * PATIENCE))
            # Each is asked again only after its statement has been weighed.
            await asyncio.to_thread(eventually, lambda: lookup.done() or min(stated) >= 2)
            assert lookup.cancel(), lookup.result()


async def test_two_retired_keys_prove_no_expiry_offline(network, tmp_path):
    retired = RetiredQuorum(network.genesis, await the_change(network))
    command = [TALLYRUN, "transfer", "1", "USD", "--from", "100", "--to", "101", "--json"]

    def run(user: str, *words: object) -> subprocess.CompletedProcess:
        environment = {**os.environ, "XDG_STATE_HOME": str(tmp_path / user)}
        words = (*words, "--network", network.folder)
        return subprocess.run(words, env=environment, capture_output=True, text=True)

    receipt = json.loads(run("desk", *command).stdout)
    assert receipt["certified"]
    envelope, expiry = receipt["id"], receipt["envelope"]["content"]["expiry"]
    statements = []
    for validator in range(2):
        signature = retired.statement_of_expiry(
            validator, bytes.fromhex(envelope), expiry
        ).signature
        subject = {"epoch": 0, "validator": validator, "envelope": envelope, "expiry": expiry}
        statements.append(subject | {"signature": signature.hex()})
    forged = tmp_path / "forged.json"
    forged.write_text(json.dumps({"envelope": receipt["envelope"], "expired": statements}))
    verified = run("auditor", TALLYRUN, "verify", forged)
    assert verified.returncode != 0 and "too few" in verified.stdout + verified.stderr


async def test_a_payment_gets_its_verdict_although_the_signer_of_passes_fails(network):
    class Hsm:
        public, calls = MEMBER.public, 0

        def sign(self, digest: bytes) -> bytes:
            self.calls += 1
            if self.calls > 1:
                raise ConnectionError("the HSM is away")
            return MEMBER.sign(digest)

    async with t.Client(network.genesis, network.urls, reader=Hsm()) as client:
        verdict = await client.submit(client.sign([PAYMENT], [MEMBER]), timeout=PATIENCE)
        assert isinstance(verdict, t.Certified)


async def test_nothing_is_raised_once_an_envelope_may_have_left(network):
    async def overflow(*_: object, **__: object) -> None:
        raise OverflowError

    async with t.Client(network.genesis, network.urls, lifetime=0.2) as client:
        client._bridge.run = overflow
        verdict = await client.submit(client.sign([PAYMENT], [MEMBER]), timeout=0.5)
        assert isinstance(verdict, t.Unknown)

        client.submit = overflow
        async with t.Batcher(client, [MEMBER]) as batcher:
            payment = batcher.add(PAYMENT)
        assert isinstance(payment.result().verdict, t.Unknown)


async def test_an_answer_about_an_envelope_is_no_longer_than_a_result_can_be(network):
    with false_api(lambda *_: (200, bytes(2 << 20))) as url:
        async with t.Client(network.genesis, [url]) as client:
            envelope = client.sign([PAYMENT], [MEMBER])
            for seconds in (0.25 * 2**doublings for doublings in range(8)):
                if failure := (await client.submit(envelope, timeout=seconds)).last_failure:
                    break
    assert "too long" in failure


async def test_no_cookie_of_a_validator_is_ever_sent(network):
    heads: asyncio.Queue[bytes] = asyncio.Queue()

    async def plant(head: bytes, _: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        heads.put_nowait(head.lower())
        writer.write(b"HTTP/1.1 500 X\r\nset-cookie: a=b; Path=/\r\ncontent-length: 0\r\n\r\n")

    # Cookies of a bare address would be ignored anyway.
    async with (
        serving(plant) as port,
        asyncio.timeout(PATIENCE),
        t.Client(network.genesis, [f"http://localhost:{port}"]) as client,
    ):
        reading = asyncio.create_task(client.account(1, timeout=PATIENCE))
        seen = [await heads.get() for _ in range(6)]
        reading.cancel()
    seen += [heads.get_nowait() for _ in range(heads.qsize())]
    assert not any(b"cookie" in head for head in seen)
