"""Floods the listening socket of one validator of 100 that has no link: flood.py TALLYRUN FOLDER PORT PACKETS_A_SECOND

The flood repeats true first packets of handshakes. It counts the validator's attempts to dial, then starts six peers, and times their links.
"""
import json, multiprocessing, re, select, shutil, socket, subprocess, sys, time
from pathlib import Path

binary, folder, port, rate = sys.argv[1], Path(sys.argv[2]).resolve(), int(sys.argv[3]), int(sys.argv[4])
SEATS, PEERS = 100, [9, 25, 41, 57, 73, 89]
QUIET = dict(stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
layout = folder / "layout"


def found_network():
    folder.mkdir(parents=True)
    devnet = subprocess.Popen([binary, "devnet", "--dir", layout, "--validators", str(SEATS), "--accounts", "1000", "--port", str(port)], **QUIET)
    while not (layout / "network.json").exists() and devnet.poll() is None:
        time.sleep(.02)
    time.sleep(.3)
    devnet.terminate()
    devnet.wait()
    addresses = json.dumps([f"127.0.0.1:{port + SEATS + seat}" for seat in range(SEATS)])
    for seat in [0, *PEERS]:
        home = folder / str(seat)
        home.mkdir()
        shutil.copy(layout / f"validator-{seat}/validator.key", home)
        (home / "config.toml").write_text(f'genesis = "../layout/genesis.json"\nkey = "validator.key"\ndata = "data"\n[peers]\n'
                                          f'listen = "127.0.0.1:{port + SEATS + seat}"\naddresses = {addresses}\n[api]\nlisten = "127.0.0.1:{port + seat}"\n')
    inits = [subprocess.Popen([binary, "init"], cwd=folder / str(seat), stdout=subprocess.DEVNULL) for seat in [0, *PEERS]]
    assert not any([it.wait() for it in inits])


def start(seat):
    log = open(folder / f"{seat}.log", "w")
    running.append(subprocess.Popen([binary, "node"], cwd=folder / str(seat), stdout=log, stderr=log, env=dict(NO_COLOR="1")))


def greetings(dialler, seconds):
    """A packet of each attempt that reaches the absent seats in this time."""
    seen, end = {}, time.time() + seconds
    while time.time() < end:
        for sink in select.select(sinks, [], [], .05)[0]:
            packet = sink.recv(2000)
            if packet[6:10] == b"tlly" and int.from_bytes(packet[16:18], "little") == dialler:
                seen.setdefault(packet[6:26], packet)
    return seen


def flood(packets):
    out = socket.socket(type=socket.SOCK_DGRAM)
    out.bind(("127.0.0.9", 0))
    began, sent = time.time(), 0
    while time.time() < began + 60:
        while sent < (time.time() - began) * rate:
            out.sendto(packets[sent % len(packets)], ("127.0.0.1", port + SEATS))
            sent += 1
        time.sleep(.001)


found_network()
running, sinks, flooder = [], [], None
for seat in set(range(1, SEATS)) - set(PEERS):
    sinks.append(socket.socket(type=socket.SOCK_DGRAM))
    sinks[-1].bind(("127.0.0.1", port + SEATS + seat))
try:
    start(PEERS[0])
    packets = list(greetings(PEERS[0], 3).values())
    running[0].kill()
    running[0].wait()
    flooder = multiprocessing.get_context("fork").Process(target=flood, args=[packets])
    flooder.start()
    start(0)
    earlier = greetings(0, 5)
    attempts = len(greetings(0, 4).keys() - earlier.keys()) / 4
    began, linked = time.time(), {}
    for seat in PEERS:
        start(seat)
    while len(linked) < len(PEERS) and time.time() < began + 15:
        for peer in re.findall(r"link up.*?peer=(\d+)", (folder / "0.log").read_text()):
            linked.setdefault(peer, round(time.time() - began, 1))
        time.sleep(.05)
    print(f"{rate} packets a second of {len(packets)} kinds: {attempts} attempts a second, {len(linked)} of {len(PEERS)} links after {sorted(linked.values())} s")
finally:
    for process in running + [flooder] * bool(flooder):
        process.kill()
