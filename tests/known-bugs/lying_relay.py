"""A relay before one validator of a development network. It plays a slow line, or a validator whose lists are false."""

import asyncio
import json
import socket
import threading
import time


def stand_before(network, seat, alter=lambda answer: answer, delay=0):
    """Lists the relay in `network.json`. `alter` must keep an answer's length."""
    path = network / "network.json"
    listing, listener = json.loads(path.read_text()), socket.create_server(("127.0.0.1", 0))
    port = int(listing["validators"][seat]["api"].rsplit(":", 1)[1])

    async def copy(reader, writer, change):
        queue = asyncio.Queue()

        async def deliver():
            while item := await queue.get():
                await asyncio.sleep(item[0] - time.time())
                writer.write(item[1])
            writer.close()

        delivery = asyncio.create_task(deliver())
        try:
            while data := await reader.read(1 << 20):
                queue.put_nowait((time.time() + delay, change(data)))
        except OSError:
            pass
        queue.put_nowait(None)
        await delivery

    async def serve(reader, writer):
        answers, questions = await asyncio.open_connection("127.0.0.1", port)
        await asyncio.gather(copy(reader, questions, bytes), copy(answers, writer, alter))

    async def run():
        await (await asyncio.start_server(serve, sock=listener)).serve_forever()

    threading.Thread(target=asyncio.run, args=[run()], daemon=True).start()
    listing["validators"][seat]["api"] = f"http://127.0.0.1:{listener.getsockname()[1]}"
    path.write_text(json.dumps(listing))


class Lie:
    """Alters one obligation in a list. Its accounts must be below 128, and its assets too."""

    def __init__(self, id, other_id=False, stopped=False, reversed=False, elsewhere=False):
        self.elsewhere = elsewhere
        self.id, self.other_id, self.stopped, self.reversed, self.told = (
            bytes(id),
            other_id,
            stopped,
            reversed,
            0,
        )

    def __call__(self, answer):
        at = answer.find(self.id)
        if at < 0 or self.told:
            return answer
        self.told, answer = 1, bytearray(answer)
        answer[at] ^= self.other_id
        if self.elsewhere:  # It becomes one between two other members.
            answer[at + 32 : at + 38] = bytes([110, 10, 0, 111, 11, 0])
        if self.stopped:
            answer[at + 34] = 2
        if self.reversed:  # The cash follows the date and the quantity. It also grows a little.
            at += 40
            for _ in range(2):
                while answer[at] & 128:
                    at += 1
                at += 1
            answer[at] ^= 1
            while answer[at] & 128:
                at += 1
            answer[at] += 1
        return bytes(answer)
