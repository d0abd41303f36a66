"""Runs the programs of the Java guide as they are written. `mvn verify` must have built the jar."""

import os
import re
import subprocess
from datetime import UTC, datetime, timedelta
from pathlib import Path

import pytest

from devnet import PATIENCE, ROOT, TALLYRUN, Devnet, eventually

GUIDE = (ROOT / "docs/connect/java.md").read_text()
EXAMPLES = ROOT / "sdk/java/examples"
JAVA = ["java", "-cp", f"{ROOT}/sdk/java/target/*:/usr/share/java/postgresql.jar"]
LIAR, DOOMED = 0, 1
CLIENT, FEES, OPENING_CASH = 107, 207, 10**8
SALES = 12
PRICE, FEE = 52_300, 100


def blocks(language: str) -> list[str]:
    return re.findall(rf"^```{language}\n(.*?)^```$", GUIDE, re.MULTILINE | re.DOTALL)


def run(*command: object) -> str:
    words = [str(word) for word in command]
    return subprocess.run(
        words, check=True, stdout=subprocess.PIPE, text=True, timeout=3 * PATIENCE
    ).stdout


@pytest.fixture(autouse=True)
def programs(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    for source in [*blocks("java"), *map(Path.read_text, EXAMPLES.glob("*.java"))]:
        Path(re.search(r"public class (\w+)", source)[1] + ".java").write_text(source)


@pytest.fixture
def hsm(tmp_path, monkeypatch):
    """The guide's token, in a folder of this test's."""
    (tmp_path / "tokens").mkdir()
    (tmp_path / "softhsm.conf").write_text(f"directories.tokendir = {tmp_path}/tokens\n")
    monkeypatch.setenv("SOFTHSM2_CONF", str(tmp_path / "softhsm.conf"))
    script = (EXAMPLES / "make-key.sh").read_text()
    assert "never extractable" in run("bash", "-euc", script)
    for name, value in re.findall(r"(HSM_\w+)=(\S+)", script):
        monkeypatch.setenv(name, value)


@pytest.fixture
def books():
    """The URL of an empty database, as libpq and as JDBC take it."""
    script = 'echo "url $PGHOST:$PGPORT/$PGDATABASE?user=$PGUSER&password=$PGPASSWORD"; cat'
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen(["pg_virtualenv", "-t", "sh", "-c", script], **pipes) as server:
        url = next(line for line in server.stdout if line.startswith("url ")).split()[1]
        yield f"postgresql://{url}"
        server.communicate()


def test_the_first_payment_settles(tmp_path):
    with Devnet(tmp_path / "devnet"):
        assert run(*JAVA, "Pay.java") == "[SETTLED]\n1000012.50\n"


def test_a_wrong_pin_or_label_is_a_clear_exception(tmp_path, hsm):
    source = Path("MoveKey.java").read_text()
    Path("Mislabelled.java").write_text(source.replace('"settlement"', '"other"'))
    with Devnet(tmp_path / "devnet"):
        for program, pin, reason in [
            ("MoveKey.java", "000000", "PIN is incorrect"),
            ("Mislabelled.java", os.environ["HSM_PIN"], "named `other`"),
        ]:
            environment = {**os.environ, "HSM_PIN": pin}
            ended = subprocess.run(
                [*JAVA, program], env=environment, capture_output=True, text=True
            )
            assert "SignerException" in ended.stderr and reason in ended.stderr, ended.stderr


def buy(sale: int, cash: str) -> list:
    """The other broker's side, signed with its key alone."""
    terms = f"10 S108 --cash {cash} --account 108 --counterparty 7 --trade XNYS-{sale}"
    tomorrow = (datetime.now(UTC) + timedelta(days=1)).strftime("%FT%TZ")
    terms += f" --valid-until {tomorrow} --validator 2"
    return [TALLYRUN, "instruct", "receive", *terms.split()]


def test_a_broker_has_a_bad_day_and_pays_every_fee_once(tmp_path, hsm, books):
    tomorrow = (datetime.now(UTC) + timedelta(days=1)).strftime("%FT%TZ")
    lines = (f"ORD-{n},XNYS-{n},8,{CLIENT},S108,10,523.00,{tomorrow}\n" for n in range(SALES))
    Path("sales.csv").write_text("".join(lines))

    def broker(home: int) -> list:
        return [*JAVA, "Broker.java", "sales.csv", str(home), f"jdbc:{books}"]

    # Of seven validators two may fail. The delays keep an envelope on its way for most of a second.
    with (
        Devnet(tmp_path / "devnet", "--validators", "7", "--delays", "continents-half") as network,
        subprocess.Popen([TALLYRUN, "export", "--member", "7", "--postgres", books]) as exporter,
    ):
        try:
            assert "[SETTLED]" in run(*JAVA, "MoveKey.java")
            network.kill(LIAR)
            network.start_in_lab(LIAR, "--liar", "client-liar", "--gang", str(LIAR))
            network.wait_until_healthy(LIAR)
            # The buyer is first with one trade, and has another at the wrong price.
            run(*buy(0, "523.00"))
            run(*buy(1, "522.00"))

            with subprocess.Popen(broker(DOOMED), stdout=subprocess.PIPE, text=True) as morning:
                try:
                    eventually(Path("outbox/ORD-3.envelope").exists)
                    network.kill(DOOMED)
                    eventually(Path("outbox/ORD-7.envelope").exists)
                finally:
                    morning.kill()
                print(morning.stdout.read())
            saved = {file: file.read_bytes() for file in Path("outbox").glob("*.envelope")}
            assert len(saved) < SALES
            for sale in [2, 3, 4]:
                run(*buy(sale, "523.00"))

            # The liar picks its lies at random, and the day can be run any number of times.
            def afternoon() -> bool:
                print(output := run(*broker(LIAR)))
                ends = ["SETTLED", "MISMATCH_CASH", *3 * ["SETTLED"], *7 * ["CANCELLED"]]
                assert re.findall(r"^ended ORD-\d+: (\w+)$", output, re.MULTILINE) == ends
                assert f"reconciled {SALES} sales and 2 accounts" in output
                return f"rejected Forgery[validator={LIAR}," in output

            assert any(afternoon() for _ in range(20))
        finally:
            exporter.terminate()
        assert all(file.read_bytes() == envelope for file, envelope in saved.items())

        # From an honest validator's JSON, which the SDK has no part in reading.
        def holdings(account: int) -> dict:
            height = network.get(2, "/v1/status")["committed"]
            read = network.get(2, f"/v1/accounts/{account}?min_height={height}")["state"]["account"]
            assert not read["held"]
            return {it["asset"]: int(it["amount"]) for it in read["holdings"]}

        assert holdings(FEES)[0] == OPENING_CASH + SALES * FEE
        assert holdings(CLIENT) == {0: OPENING_CASH + 4 * PRICE - SALES * FEE, 108: 1000 - 4 * 10}
