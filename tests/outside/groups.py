"""Sends envelopes as "Groups" in docs/wire.md has it, and gives each the answer that it would have had alone."""
import asyncio
import struct

import aiohttp

GATHERING_S, MOST, INTERIM, REFUSAL = .1, 256, 0, 2
gathering, sending = {}, set()


def varint(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


async def submit(http, url, headers, seconds, envelope, age_ms, takes_interim):
    """Whether it was refused, and the report's body. The group shows the pass of its first envelope."""
    key, answer = (url, bool(headers)), asyncio.get_running_loop().create_future()
    if key not in gathering or len(gathering[key]) == MOST:
        gathering[key] = []
        task = asyncio.create_task(send(http, key, gathering[key], headers, seconds))
        sending.add(task)
        task.add_done_callback(sending.discard)
    gathering[key].append((varint(age_ms) + varint(len(envelope)) + envelope, takes_interim, answer))
    return await answer


async def send(http, key, group, headers, seconds):
    await asyncio.sleep(GATHERING_S)
    if gathering.get(key) is group:
        del gathering[key]
    body = varint(len(group)) + b"".join(offer for offer, _, _ in group)
    unanswered = lambda: [answer for _, _, answer in group if not answer.done()]
    try:
        async with http.post(key[0], data=body, headers=headers, timeout=aiohttp.ClientTimeout(seconds)) as reply:
            if reply.status != 200:
                problem = await reply.read()
                for answer in unanswered():
                    answer.set_result((True, problem))
            while unanswered():
                length, place, kind = struct.unpack("<IBB", await reply.content.readexactly(6))
                report = await reply.content.readexactly(length)
                _, takes_interim, answer = group[place]
                if not answer.done() and (kind != INTERIM or takes_interim):
                    answer.set_result((kind == REFUSAL, report))
    except Exception as failure:
        for answer in unanswered():
            answer.set_exception(ValueError("a report is missing") if isinstance(failure, EOFError) else failure)
