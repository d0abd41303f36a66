"""The check from outside tells its own delays from a validator's."""

import asyncio
import socket
import time

import aiohttp
import pytest

from outside import deadline

LIMIT_S = 2.0
ANSWER = b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok"


async def ask(serve, before_writing=lambda: None):
    """`serve` runs in the checker's loop, so the checker stands still while it sleeps."""

    def take_request(connection):
        loop.remove_reader(connection)
        connection.recv(4096)
        serve(connection)

    def accept():
        connections.append(server.accept()[0])
        loop.add_reader(connections[0], take_request, connections[0])

    loop, connections = asyncio.get_running_loop(), []
    with socket.create_server(("127.0.0.1", 0)) as server:
        loop.add_reader(server, accept)
        try:
            async with (
                aiohttp.ClientSession(connector=deadline.Connector()) as http,
                deadline.within(LIMIT_S),
            ):
                before_writing()
                async with http.get(f"http://127.0.0.1:{server.getsockname()[1]}") as reply:
                    return await reply.read()
        finally:
            for connection in connections:
                connection.close()


def stand_still():
    time.sleep(LIMIT_S + 0.1)


def test_an_answer_that_came_in_time_counts_however_late_it_is_read():
    assert asyncio.run(ask(lambda it: (it.send(ANSWER), stand_still()))) == b"ok"


def test_the_time_counts_from_when_the_request_was_written():
    assert asyncio.run(ask(lambda it: it.send(ANSWER), before_writing=stand_still)) == b"ok"


def test_a_late_answer_is_late_though_the_checker_was_late_too():
    with pytest.raises(TimeoutError):
        asyncio.run(ask(lambda it: (stand_still(), it.send(ANSWER))))


@pytest.mark.parametrize("part", [b"", ANSWER[:-1]], ids=["nothing", "a part"])
def test_less_than_a_whole_answer_is_none(part):
    with pytest.raises(TimeoutError):
        asyncio.run(ask(lambda it: it.send(part)))
