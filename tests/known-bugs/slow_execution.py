"""Puts a validator under the shim of tests/outside, which can hold its execution up."""

import ctypes
import mmap
import subprocess


class Control(ctypes.Structure):
    _fields_ = [
        (k, ctypes.c_int64)
        for k in [
            "clock_ms",
            "sync_us",
            "full",
            "sync_fails",
            "countdown",
            "sync_lies",
            "process",
            "clock_before_ms",
            "clock_since_ns",
            "slow_us",
        ]
    ] + [("op", ctypes.c_char * 8), ("path", ctypes.c_char * 32)]


def shim(n):
    so = n.net.top / "shim.so"
    if not so.exists():
        subprocess.run(
            [
                "cc",
                "-O2",
                "-w",
                "-DMOST=4",
                "-DPORT=0",
                "-shared",
                "-fPIC",
                "-o",
                so,
                "tests/outside/shim.c",
                "-ldl",
            ],
            check=True,
        )
    (n.dir / "shim.trash").mkdir()
    p = n.dir / "shim.control"
    p.write_bytes(bytes(4096))
    with open(p, "r+b") as f:
        n.shim = Control.from_buffer(mmap.mmap(f.fileno(), 4096))
    n.shim.sync_us = 1500
    n.env = dict(LD_PRELOAD=str(so), SHIM=str(n.dir / "shim"))
    n.proofs = n.dir / "validator.key.epochs"
