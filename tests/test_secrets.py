"""A marked password, PIN or key goes to all that takes one, well and badly formed."""

import base64
import contextlib
import json
import os
import re
import socket
import subprocess
import sys
import tomllib
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import pytest
import tomli_w
import trustme

import hsm
from devnet import PATIENCE, ROOT, TALLYRUN, Devnet
from readers import Postgres

MARK = "5ec2e7"
SEED = (MARK * 11)[:64]
KEY_TEXT = f'purpose = "party"\nseed = "{SEED}"\n'
ENCODED_KEY = base64.b64encode(KEY_TEXT.encode()).decode()
SPELLINGS = [MARK, ENCODED_KEY[40:60], ", ".join(map(str, MARK.encode()))]
PASSWORDS = [MARK, *(f"{MARK}{sign}{MARK}" for sign in "^ /?#@%"), f"1/{MARK}"]
OPTIONS = {"--key", "--reader", "--postgres", "--url", "--api"}
"""All whose value is a secret key or a URL."""

PYTHON = """
import sys, traceback, tallyrun as t
for place in sys.argv[1:]:
    is_network = place.endswith(".json")
    for opening in [t.Client.open] if is_network else [t.SecretKey.read, t.Pkcs11Signer]:
        try:
            print(opening(place))
        except Exception as failure:
            print(repr(failure), traceback.format_exc())
"""


def case(words: str, *values: object, **variables: str) -> tuple[list, dict]:
    return [TALLYRUN, *words.split(), *values], variables


def key_places(folder) -> list[str]:
    (folder / "damaged.key").write_text(KEY_TEXT.replace('"\n', "\n"))
    (folder / "open.key").write_text(KEY_TEXT)
    (folder / "open.key").chmod(0o644)
    pins = [f"{it}={MARK}" for it in ("?pin-value", "&PIN-VALUE", ",pin", "?pin-source", ";pin")]
    uris = [f"pkcs11:token=broker{pin}" for pin in pins]
    slips = [f" {uris[0]}", f'"{uris[0]}"', uris[0].replace("pkcs11:", "PKCS11:")]
    return [*uris, *slips, KEY_TEXT, ENCODED_KEY, SEED, MARK, "damaged.key", "open.key"]


def key_cases(places):
    for place in places:
        yield case("transfer 1 USD --from 100 --to 101", TALLYRUN_KEY=place)
        yield case("status", TALLYRUN_READER=place)
        for words in [
            "transfer 1 USD --from 100 --to 101 --json --key",
            "status --reader",
            "pass",
            "config --key",
            "keys show",
            "keys prove --governor",
            "keys credentials --seat 0",
            "genesis describe --network-name n --name n --peer n:1 --api http://n --key",
        ]:
            yield case(words, place)
    yield case("keys show pkcs11:token=broker", TALLYRUN_PKCS11_PIN=MARK)


def config_cases(folder):
    trustme.CA().cert_pem.write_to_path(folder / "certificate.pem")
    one_line = f"-----BEGIN PRIVATE KEY----- {SEED} -----END PRIVATE KEY----"
    (folder / "one-line.pem").write_text(one_line)
    config = tomllib.loads((folder / "validator-0/config.toml").read_text())
    certificate = {"certificate": str(folder / "certificate.pem")}
    changes = [{"key": SEED}, {"key": KEY_TEXT}] + [
        {"api": config["api"] | {"tls": certificate | {"key": key}}}
        for key in (one_line, str(folder / "one-line.pem"))
    ]
    for number, change in enumerate(changes):
        (path := folder / f"validator-0/slip-{number}.toml").write_text(
            tomli_w.dumps(config | change)
        )
        yield case("node --config", path)


def network_files(folder, urls) -> list[str]:
    listing = json.loads((folder / "network.json").read_text())
    first, *others = listing["validators"]
    lists = [[first | {"api": url}, *others] for url in urls] + [urls[:1]]
    for number, validators in enumerate(lists):
        (folder / f"{number}.json").write_text(json.dumps(listing | {"validators": validators}))
    return [f"{number}.json" for number in range(len(lists))]


def url_cases(urls, files):
    for file in files:
        for words in (
            "status",
            "status --json",
            "account 100",
            "config --key validator-0/validator.key",
        ):
            yield case(f"{words} --network {file}")
    for url in urls:
        yield case("account 100 --timeout 1s", TALLYRUN_PROXY=url)
        yield case("pass real.key --url", url)
        yield case("config --key real.key --peer n:1 --api", url)
        yield case(
            "genesis describe --key real.key --network-name n --name n --peer n:1 --api", url
        )


def database_cases(port):
    url = f"postgresql://desk:{MARK}@127.0.0.1:{port}/books?sslmode=disable"
    pairs = f"host=127.0.0.1 port={port} user=desk"
    slips = [f"jdbc:{url}", f" {url}", f'"{url}"', url.replace("ql:", "ql+psycopg2:")]
    slips += [f"{url};password={MARK}", f"{url}&port=x", f"{url}&{MARK}=1"]
    slips += [f"{url};pw={MARK}", f"{pairs};pwd={MARK}"]
    slips += [
        f"{pairs},password={MARK}",
        f"{pairs} password=a {MARK}=b",
        f"{pairs} password='{MARK}",
    ]
    for place in url, f"{pairs} password={MARK}", pairs, *slips:
        for words in [
            "export --once",
            "iso advices --member 1 --out out",
            "iso statements --member 1 --out out",
            "entitlements S1 --at 2027-01-01 --rate 1 --from 0 --out out",
        ]:
            yield case(f"{words} --postgres", place, PGPASSWORD=MARK)
            yield case(words, TALLYRUN_POSTGRES=place)


def misplaced_cases():
    url = f"http://desk:{MARK}@127.0.0.1:1"
    for secret in url, f"password={MARK}", f"pkcs11:?pin-value={MARK}", KEY_TEXT:
        for words in "export", "status --validator", "status --network", "submit":
            yield case(words, secret)
        names = ["KEY", "READER", "POSTGRES", "PROXY", "NETWORK"]
        for words in "transfer --help", "export --help":
            yield case(words, **{f"TALLYRUN_{name}": secret for name in names})


def test_no_secret_reaches_an_output_an_error_or_a_log(tmp_path, monkeypatch):
    hsm.Token(tmp_path, monkeypatch)
    folder = tmp_path / "network"
    environment = os.environ | dict.fromkeys(["TALLYRUN_NETWORK", "XDG_STATE_HOME"], str(folder))
    environment |= {"TALLYRUN_PKCS11_MODULE": hsm.MODULE, "RUST_LOG": "trace", "no_proxy": ""}

    def leak(command: list, variables: dict) -> str | None:
        options = {"capture_output": True, "text": True, "timeout": PATIENCE, "cwd": folder}
        done = subprocess.run(command, env=environment | variables, **options)
        said = done.stdout + done.stderr
        # Bad usage counts only where it is about the secret. Otherwise this test is mistaken.
        statuses = (0, 1) if command[0] == TALLYRUN else (0,)
        shown = [line for line in said.splitlines() if any(it in line for it in SPELLINGS)]
        assert said and (done.returncode in statuses or shown or "(hidden)" in said), (
            command,
            said,
        )
        return f"{command[:3]}: {shown[0]}" if shown else None

    with (
        Devnet(folder, "--accounts", "300") as network,
        contextlib.closing(Postgres()) as postgres,
        socket.socket() as deaf,
    ):
        deaf.bind(("127.0.0.1", 0))
        hosts = urlsplit(network.urls[0]).netloc, f"127.0.0.1:{deaf.getsockname()[1]}"
        # Where a slip makes a host of the user, that is this machine too.
        urls = [f"http://localhost:{password}@{hosts[0]}" for password in PASSWORDS]
        urls += [f"{start}desk:{MARK}@{hosts[1]}" for start in ("http://", "socks5://", "")]
        keys, files = key_places(folder), network_files(folder, urls)
        assert not leak(*case("keys new real.key --validator"))
        (folder / "pin").write_text(f"{MARK}\n")
        jars = f"{ROOT}/sdk/java/target/*"
        cases = [
            (["java", "-cp", jars, ROOT / "tests/SecretUser.java", *keys, *files], {}),
            ([sys.executable, "-c", PYTHON, *keys, *files], {}),
            *key_cases(keys),
            *config_cases(folder),
            *url_cases(urls, files),
            *database_cases(urlsplit(postgres.create()).port),
            *misplaced_cases(),
            *(case(words, "pin") for words in ("submit", "sign", "verify")),
        ]
        with ThreadPoolExecutor(4) as threads:
            leaks = list(filter(None, threads.map(lambda it: leak(*it), cases)))
    assert not leaks, f"{len(leaks)} of {len(cases)}:\n" + "\n".join(leaks)


def test_no_other_option_takes_a_secret_key_or_a_url():
    def options(*words: str) -> set[str]:
        text = subprocess.check_output([TALLYRUN, *words, "-h"], text=True)
        commands = re.findall(r"^  (\w\S*)", text.partition("Commands:")[2].split("\n\n")[0], re.M)
        own = re.findall(r"^ +(--[\w-]+) <(?:URL>|\w+>.*(?:secret key|pkcs11))", text, re.M)
        return set(own).union(*(options(*words, it) for it in commands if it != "help"))

    assert options() == OPTIONS


def test_no_key_file_is_named_after_a_uri_with_a_slip(tmp_path):
    for start in "pkcs11:", "PKCS11:", " pkcs11:", '"pkcs11:':
        command, _ = case("keys new", f"{start}token=broker?pin-value={MARK}")
        done = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
        assert not list(tmp_path.iterdir())
        assert "its vendor's tool" in done.stderr and MARK not in done.stderr


def test_a_pins_file_in_place_of_another_is_not_quoted(tmp_path):
    for pin in "271828", "271828-Abc", "Abc-271828":
        (tmp_path / "pin").write_text(f"{pin}\n")
        for words in "status --network", "verify none --genesis", "keys show", "node --config":
            command, _ = case(words, "pin")
            done = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
            assert done.returncode == 1 and "271828" not in done.stderr


@pytest.mark.parametrize("name", ["password", "passwd", "pwd"])
def test_a_stray_connection_string_is_not_repeated(name):
    run = subprocess.run([TALLYRUN, "export", f"host=x {name}={MARK}"], capture_output=True)
    assert run.returncode == 2 and b"(hidden)" in run.stderr and MARK.encode() not in run.stderr
