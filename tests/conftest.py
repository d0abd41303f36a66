import json
import os
import random
import shutil
import subprocess
import time

import pytest
from playwright.sync_api import expect, sync_playwright

from devnet import PATIENCE, TALLYRUN, Devnet
from outside import ports

expect.set_options(timeout=PATIENCE * 1000)


def pytest_addoption(parser):
    text = "run attacks at their full size, and the benchmarks too"
    parser.addoption("--full-size", action="store_true", help=text)
    text = "how often test_kills.py kills a payer"
    parser.addoption("--kills", type=int, default=30, help=text)
    text = "from which tests draw their faults; the gate never changes it"
    parser.addoption("--seed", type=int, default=1, help=text)


def pytest_configure(config):
    config.addinivalue_line("markers", "benchmark: measures speed, and runs only with --full-size")


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(config, items):
    if not config.getoption("--full-size"):
        items[:] = [item for item in items if not item.get_closest_marker("benchmark")]
    for item in items:
        if group := sharing_group(item):
            item.add_marker(pytest.mark.xdist_group(group))


@pytest.hookimpl(tryfirst=True)
def pytest_runtest_protocol():
    """In `.ci/run`, further processes wait until another stage has ended, and take its cores."""
    process, cores = os.environ.get("PYTEST_XDIST_WORKER"), os.environ.get("LATER_CORES")
    if process and cores and int(process.removeprefix("gw")) >= int(os.environ["FIRST_PROCESSES"]):
        while not os.path.exists(os.environ["LATER_CORES_AFTER"]):
            time.sleep(1)
        os.sched_setaffinity(0, map(int, cores.split(",")))


def sharing_group(item):
    """Tests that share a fixture, such as a network, run in one process and in their order."""
    fixtures = item._fixtureinfo.name2fixturedefs
    shared = [name for name, definitions in fixtures.items() if definitions[-1].scope == "module"]
    chosen = item.callspec.params if hasattr(item, "callspec") else {}
    variants = [str(chosen[name]) for name in shared if name in chosen]
    return "-".join([item.path.stem, *variants]) if shared else None


@pytest.fixture(scope="session", autouse=True)
def postgres_port():
    """`pg_virtualenv` picks a port well before it listens there, so two could pick the same."""
    with ports.claim(1, least=30_000) as port, pytest.MonkeyPatch.context() as patch:
        patch.setenv("PGPORT", str(port))
        yield


@pytest.fixture(autouse=True)
def fixed_seed(request):
    random.seed(request.config.getoption("--seed"))


@pytest.fixture
def full_size(request) -> bool:
    return request.config.getoption("--full-size")


@pytest.fixture
def page():
    """A tab of the system's Chromium, in which no script may fail or reach a second host."""
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"))
        page = browser.new_page(viewport={"width": 1360, "height": 980})
        errors, hosts = [], set()
        page.on("pageerror", lambda error: errors.append(error))
        page.on("request", lambda request: hosts.add(request.url.split("/")[2]))
        yield page
        browser.close()
    assert not errors
    assert len(hosts) == 1


@pytest.fixture
def network(tmp_path):
    with Devnet(tmp_path) as network:
        yield network


@pytest.fixture
def distant_network(tmp_path):
    """Far enough apart that an envelope is on its way for most of a second."""
    with Devnet(tmp_path, "--delays", "continents-half") as network:
        yield network


@pytest.fixture
def first_protocol():
    """That of `hasty_network`, if it is not to be the newest."""


@pytest.fixture
def hasty_network(tmp_path, first_protocol):
    """Its envelopes expire after some seconds."""
    folder = tmp_path / "net"
    protocol = ["--protocol", str(first_protocol)] if first_protocol else []
    with Devnet(folder, "--validators", "1", "--accounts", "1000", *protocol):
        genesis = json.loads((folder / "genesis.json").read_text())
    genesis["parameters"] |= {"horizon_ms": 8_000, "max_skew_ms": 500}
    (folder / "genesis.json").write_text(json.dumps(genesis))
    for name in "data", "validator.key.epochs":
        shutil.rmtree(folder / "validator-0" / name)
    subprocess.run([TALLYRUN, "init", "--config", folder / "validator-0/config.toml"], check=True)
    with Devnet(folder) as network:
        yield network


@pytest.fixture
def anyio_backend():
    return "asyncio"
