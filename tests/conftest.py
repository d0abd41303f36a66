import pytest

from devnet import Devnet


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
def anyio_backend():
    return "asyncio"
