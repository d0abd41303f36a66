"""Sends envelopes, or asks about them, as "Groups" in docs/reference/wire.md has it, and gives each the answer that it would have had alone."""
import asyncio
import struct

import deadline

GATHERING_S, MOST, INTERIM, REFUSAL = .1, 256, 0, 2
gathering, sending = {}, set()


def varint(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


async def submit(http, url, headers, seconds, envelope, age_ms, takes_interim):
    """Whether it was refused, and the report's body. The group shows the pass of its first envelope."""
    return await join(http, url, headers, seconds, varint(age_ms) + varint(len(envelope)) + envelope, takes_interim, read_as_they_come)


async def inquire(http, url, headers, seconds, expiry, body):
    return await join(http, url, headers, seconds, varint(expiry) + body, False, read_in_order)


async def join(http, url, headers, seconds, item, takes_interim, read):
    key, answer = (url, bool(headers)), asyncio.get_running_loop().create_future()
    if key not in gathering or len(gathering[key]) == MOST:
        gathering[key] = []
        task = asyncio.create_task(send(http, key, gathering[key], headers, seconds, read))
        sending.add(task)
        task.add_done_callback(sending.discard)
    gathering[key].append((item, takes_interim, answer))
    return await answer


async def next_report(content):
    length, place, kind = struct.unpack("<IBB", await content.readexactly(6))
    return place, kind, await content.readexactly(length)


def unanswered(group):
    return [answer for _, _, answer in group if not answer.done()]


async def read_as_they_come(content, group):
    while unanswered(group):
        place, kind, report = await next_report(content)
        _, takes_interim, answer = group[place]
        if not answer.done() and (kind != INTERIM or takes_interim):
            answer.set_result((kind == REFUSAL, report))


async def read_in_order(content, group):
    for expected, (_, _, answer) in enumerate(group):
        place, kind, report = await next_report(content)
        if place != expected or kind == INTERIM or place == len(group) - 1 and await content.read():
            raise ValueError("not one report on each subject, in their order")
        if not answer.done():
            answer.set_result((kind == REFUSAL, report))


async def send(http, key, group, headers, seconds, read):
    await asyncio.sleep(GATHERING_S)
    if gathering.get(key) is group:
        del gathering[key]
    body = varint(len(group)) + b"".join(item for item, _, _ in group)
    try:
        async with deadline.within(seconds), http.post(key[0], data=body, headers=headers) as reply:
            if reply.status != 200:
                problem = await reply.read()
                for answer in unanswered(group):
                    answer.set_result((True, problem))
            else:
                await read(reply.content, group)
    except Exception as failure:
        for answer in unanswered(group):
            answer.set_exception(ValueError("a report is missing") if isinstance(failure, EOFError) else failure)
