"""The check from outside and other networks on the same machine keep off each other's ports."""

import errno
import socket
from urllib.parse import urlsplit

import pytest

from outside import ports


def test_the_check_leaves_a_validator_its_port_while_it_is_down(network):
    port = urlsplit(network.urls[0]).port
    network.kill(0)
    with ports.claim(1, least=port) as first:
        assert first > port


def test_nobody_else_gets_the_ports_of_the_check_though_nothing_listens():
    with ports.claim(60, least=21_000) as first, ports.claim(60, least=first) as second:
        assert second >= first + 60
        for port in range(first, first + 60):
            with pytest.raises(OSError) as refusal:
                ports.bind(socket.SOCK_DGRAM, ports.lock_of(port))
            assert refusal.value.errno == errno.EADDRINUSE


def test_a_port_of_the_check_is_kept_for_a_listener_alone():
    with ports.claim(1, least=21_000) as port:
        for _restart in range(2):
            with socket.socket() as outgoing, pytest.raises(OSError):
                outgoing.bind(("127.0.0.1", port))
            socket.create_server(("127.0.0.1", port)).close()
