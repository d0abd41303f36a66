"""An API that answers whatever a test tells it to, over HTTP/1.1 and HTTP/2."""

import contextlib
import socket
import socketserver
import threading
from collections.abc import Callable, Iterator
from http.server import BaseHTTPRequestHandler

import h2.config
import h2.connection
import h2.events
import h2.exceptions

Answer = Callable[[str, bytes], tuple[int, bytes]]
"""Takes a request's path and its body, which is empty for a GET. Gives a status and a body."""


class Unfinished(bytes):
    """A body after which the answer stalls for ever."""


def in_the_first_epoch(answer: Answer) -> Answer:
    """It says that no epoch has ended, so that a client goes on to look at its answers."""
    return lambda path, body: (200, b"\0") if "/v1/epochs" in path else answer(path, body)


@contextlib.contextmanager
def false_api(answer: Answer) -> Iterator[str]:
    """Yields its URL."""

    class Http1(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            body = self.rfile.read(int(self.headers.get("content-length", 0)))
            status, body = answer(self.path, body)
            self.send_response_only(status)
            self.send_header("content-length", str(len(body) + isinstance(body, Unfinished)))
            self.end_headers()
            self.wfile.write(body)
            if isinstance(body, Unfinished):
                self.rfile.read()

        do_POST = do_GET

    def serve(connection: socket.socket, address: tuple, server: socketserver.BaseServer) -> None:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        with contextlib.suppress(OSError, h2.exceptions.H2Error):
            if connection.recv(3, socket.MSG_PEEK | socket.MSG_WAITALL) == b"PRI":
                _serve_http2(connection, answer)
            else:
                Http1(connection, address, server)

    class Server(socketserver.ThreadingTCPServer):
        daemon_threads, request_queue_size = True, 1024

    with Server(("127.0.0.1", 0), serve) as server:
        threading.Thread(target=server.serve_forever, args=[0.05]).start()
        try:
            yield f"http://127.0.0.1:{server.server_address[1]}"
        finally:
            server.shutdown()


def _serve_http2(connection: socket.socket, answer: Answer) -> None:
    link = h2.connection.H2Connection(h2.config.H2Configuration(client_side=False))
    link.initiate_connection()
    paths, bodies, unsent = {}, {}, {}
    while data := connection.recv(1 << 16):
        for event in link.receive_data(data):
            match event:
                case h2.events.RequestReceived(stream_id=stream):
                    paths[stream], bodies[stream] = dict(event.headers)[b":path"].decode(), b""
                case h2.events.DataReceived(stream_id=stream):
                    bodies[stream] += event.data
                    link.acknowledge_received_data(event.flow_controlled_length, stream)
                case h2.events.StreamEnded(stream_id=stream):
                    status, body = answer(paths.pop(stream), bodies.pop(stream))
                    link.send_headers(stream, [(":status", str(status))])
                    unsent[stream] = memoryview(body)
                case h2.events.StreamReset(stream_id=stream):
                    unsent.pop(stream, None)
        for stream, body in list(unsent.items()):
            while size := min(len(body), link.local_flow_control_window(stream), 16_384):
                link.send_data(stream, bytes(body[:size]))
                unsent[stream] = body = body[size:]
            if not body:
                if not isinstance(body.obj, Unfinished):
                    link.end_stream(stream)
                del unsent[stream]
        connection.sendall(link.data_to_send())
