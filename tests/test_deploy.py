"""The files in deploy/, checked by the programs that read them and against a live validator."""

import json
import re
import socket
import ssl
import subprocess
import urllib.parse
import urllib.request
from contextlib import suppress

import pytest

import tallyrun as t
from devnet import ROOT, TALLYRUN, eventually

DEPLOY = ROOT / "deploy"
GUIDE = ROOT / "docs/operate/operating.md"


@pytest.fixture
def query(network, tmp_path):
    """Asks a real Prometheus, which scrapes a validator that has TLS, has settled and refused."""
    certificate, secret = tmp_path / "api.crt", tmp_path / "api.key"
    issue = "openssl req -x509 -newkey rsa:2048 -noenc -days 30 -subj /CN=validator"
    names = ["-addext", "subjectAltName=IP:127.0.0.1", "-out", certificate, "-keyout", secret]
    subprocess.run([*issue.split(), *names], check=True)
    network.kill(0)
    network.start(0, api={"tls": {"certificate": str(certificate), "key": str(secret)}})
    url, tls = (
        network.urls[0].replace("http", "https"),
        ssl.create_default_context(cafile=certificate),
    )
    health = ["curl", "--fail", "--silent", "--cacert", certificate, f"{url}/v1/health"]
    eventually(lambda: subprocess.run(health).returncode == 0)
    with t.BlockingClient(t.Client(network.genesis, [url, *network.urls[1:]], tls=tls)) as client:
        for key in [t.SecretKey.development(0), t.SecretKey.generate()]:
            client.submit(client.sign([t.Transfer(100, 101, t.CASH, 1)], [key]))
    config = (DEPLOY / "prometheus.yml").read_text().replace("5s", "250ms")
    config = config.replace("127.0.0.1:8640", network.urls[0].removeprefix("http://"))
    (tmp_path / "prometheus.yml").write_text(config)
    for name in "alerts.yml", "service-alerts.yml":
        (tmp_path / name).symlink_to(DEPLOY / name)
    # While this is bound and does not listen, the port goes only to one that asks for it by number.
    reserved = socket.socket()
    reserved.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    reserved.bind(("127.0.0.1", 0))
    address = f"127.0.0.1:{reserved.getsockname()[1]}"

    def query(expression: str) -> list:
        url = f"http://{address}/api/v1/query?{urllib.parse.urlencode({'query': expression})}"
        with suppress(OSError), urllib.request.urlopen(url) as answer:
            return json.load(answer)["data"]["result"]
        return []

    options = ["--config.file=prometheus.yml", "--storage.tsdb.path=tsdb"]
    command = ["prometheus", *options, f"--web.listen-address={address}"]
    with reserved, subprocess.Popen(command, cwd=tmp_path) as prometheus:
        yield query
        prometheus.kill()


def test_the_metrics_are_in_the_format_that_was_asked_for(network):
    def scrape(accept: str) -> tuple[str, str]:
        request = urllib.request.Request(f"{network.urls[0]}/metrics", headers={"Accept": accept})
        with urllib.request.urlopen(request) as answer:
            return answer.headers.get_content_type(), answer.read().decode()

    for accept in "text/plain;version=0.0.4", "*/*":
        kind, text = scrape(accept)
        assert kind == "text/plain" and "\ntallyrun_build_info{" in text
        subprocess.run(["promtool", "check", "metrics"], input=text, text=True, check=True)
    kind, text = scrape("application/openmetrics-text;version=1.0.0,text/plain;q=0.5")
    assert kind == "application/openmetrics-text" and text.endswith("# EOF\n")


def test_promtool_accepts_the_config_and_the_alerts_fire_when_they_should():
    subprocess.run(["promtool", "check", "config", "prometheus.yml"], cwd=DEPLOY, check=True)
    tests = ["alerts.test.yml", "service-alerts.test.yml"]
    subprocess.run(["promtool", "test", "rules", *tests], cwd=DEPLOY, check=True)


def test_a_live_validator_has_every_metric_and_fills_every_panel(query):
    eventually(lambda: query("rate(tallyrun_view[1m])"))
    [days] = query("round((tallyrun_certificate_expiry_seconds - time()) / 86400)")
    assert days["value"][1] == "30"
    for file in [DEPLOY / "alerts.yml", DEPLOY / "dashboard.json", GUIDE]:
        for metric in set(re.findall(r"\btallyrun_\w+", file.read_text())):
            assert query(f'{{__name__=~"{metric}(_count)?"}}'), f"{metric} in {file.name}"
    for panel in json.loads((DEPLOY / "dashboard.json").read_text())["panels"]:
        for target in panel["targets"]:
            expression = target["expr"].replace("$instance", ".*").replace("$__rate_interval", "1m")
            assert query(expression), panel["title"]


def test_every_alert_has_its_runbook():
    headings = re.findall(r"^#+ (.+)$", GUIDE.read_text(), re.MULTILINE)
    anchors = {heading.lower().replace(",", "").replace(" ", "-") for heading in headings}
    assert set(re.findall(r"operating\.md#(\S+)", (DEPLOY / "alerts.yml").read_text())) <= anchors


@pytest.mark.parametrize("name", ["tallyrun.service", "tallyrun@.service"])
def test_systemd_accepts_the_unit(tmp_path, name):
    unit = tmp_path / name
    text = (DEPLOY / unit.name).read_text()
    unit.write_text(text.replace("/usr/bin/tallyrun", str(TALLYRUN.resolve())))
    verify = subprocess.run(["systemd-analyze", "verify", unit], capture_output=True, text=True)
    assert verify.returncode == 0 and unit.stem not in verify.stderr, verify.stderr
