"""Claims loopback ports, so that no other run, development network or test on this machine takes them, even while a validator is down.

The convention is that of crates/node/src/devnet/ports.rs. Ports come in blocks of 16, and a block belongs to whoever has bound its lock, which is a UDP port below them all.
"""
import contextlib, socket

PORTS, BLOCK, FIRST_LOCK = range(10_096, 32_768), 16, 8_506  # the product's own end at 32,000

def lock_of(port): return FIRST_LOCK + (port - PORTS.start) // BLOCK

def bind(kind, port):
    it = socket.socket(type=kind)
    try: it.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, kind == socket.SOCK_STREAM); it.bind(("127.0.0.1", port))
    except OSError: it.close(); raise
    return it

@contextlib.contextmanager
def claim(count, least):
    """Gives the first of `count` ports in a row, from `least` on, that are neither claimed nor in use."""
    for first in (it for it in PORTS[::BLOCK] if least <= it <= PORTS.stop - count):
        with contextlib.ExitStack() as held:
            try:
                for port in range(first, first + count, BLOCK): held.enter_context(bind(socket.SOCK_DGRAM, lock_of(port)))
                for port in range(first, first + count):
                    bind(socket.SOCK_DGRAM, port).close()
                    held.enter_context(bind(socket.SOCK_STREAM, port))  # a listener can still have it, but the system gives it to no outgoing connection
            except OSError: continue
            yield first; return
    raise OSError(f"{count} ports in a row are not free from {least} to {PORTS[-1]}")
