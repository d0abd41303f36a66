"""The export, the settler and the monitor tell their health and their metrics."""

import contextlib
import json
import re
import subprocess
import urllib.error
import urllib.request

import tallyrun as t
from desk import VENUE, open_desk
from devnet import ROOT, eventually
from outside import ports
from readers import Postgres


def get(port: int, path: str) -> tuple[int, str]:
    try:
        with urllib.request.urlopen(f"http://127.0.0.1:{port}{path}") as answer:
            return answer.status, answer.read().decode()
    except urllib.error.HTTPError as refusal:
        return refusal.code, refusal.read().decode()
    except OSError:
        return 0, ""


def figure(port: int, series: str) -> float | None:
    line = re.search(rf"^tallyrun_{re.escape(series)} (\S+)$", get(port, "/metrics")[1], re.M)
    return line and float(line[1])


def test_each_service_tells_how_it_does_and_has_what_the_alerts_need(tmp_path):
    with contextlib.ExitStack() as stack:
        desk = stack.enter_context(open_desk(tmp_path, "--no-settler"))
        database = stack.enter_context(contextlib.closing(Postgres())).create()
        first = stack.enter_context(ports.claim(3, least=20_000))
        export, settler, monitor = everybody = range(first, first + 3)
        for port, words in [
            (export, f"export --postgres {database}"),
            (settler, f"settler {desk.key(VENUE)}"),
            (monitor, "monitor --party member-1 --every 100ms"),
        ]:
            service = desk.start(f"{words} --listen 127.0.0.1:{port} --timeout 2s")
            stack.enter_context(service)
            stack.callback(service.kill)
        eventually(lambda: all(get(port, "/health")[0] == 200 for port in everybody))

        accounts = 'party_quota_used{party="member-1",quota="accounts"}'
        had = figure(monitor, accounts)
        [penniless] = desk.empty_accounts(1)
        eventually(lambda: figure(monitor, accounts) == had + 1)
        desk.book_soon(0, penniless, 1, 1, t.CASH, 50_00)
        eventually(lambda: figure(monitor, 'party_fails{party="member-1"}') == 1)
        eventually(lambda: figure(settler, "settler_due") == 1)
        desk.fund({(penniless, t.CASH): 50_00})
        eventually(lambda: figure(monitor, 'party_fails{party="member-1"}') == 0)
        eventually(lambda: figure(settler, "settler_settled_legs_total") == 1)
        eventually(lambda: figure(export, "export_transactions_total") >= 4)

        desk.send([t.PostPrices(2, 1, desk.date, (t.Quote(t.CASH, 1, 1),)), t.SetLine(2, 1, -5)], 2)
        cover = 'party_cover{party="member-1",creditor="member-2",debtor="member-1"}'
        eventually(lambda: figure(monitor, cover) == -5)
        pages = [get(port, "/metrics")[1] for port in everybody]
        for page in pages:
            subprocess.run(["promtool", "check", "metrics"], input=page, text=True, check=True)
        alerts = (ROOT / "deploy/service-alerts.yml").read_text()
        shown = set(re.findall(r"^tallyrun_\w+", "".join(pages), re.M))
        assert set(re.findall(r"tallyrun_\w+", alerts)) <= shown
        guide = (ROOT / "docs/operate/services.md").read_text()
        assert all(f"`{name}`" in guide for name in re.findall(r"alert: (\w+)", alerts))
        desk.send([t.SetLine(2, 1, None)], 2)
        eventually(lambda: figure(monitor, cover) is None)

        for validator in range(4):
            desk.network.kill(validator)
        eventually(lambda: all(get(port, "/health")[0] == 503 for port in everybody))
        assert all(json.loads(get(port, "/health")[1])["reason"] for port in everybody)
        assert str(2**32) not in get(monitor, "/health")[1]
        for validator in range(4):
            desk.network.start(validator)
        eventually(lambda: all(get(port, "/health")[0] == 200 for port in everybody))
