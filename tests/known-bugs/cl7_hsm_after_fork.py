"""CL7. A forked process cannot open a Pkcs11Signer of its own, if its parent has ever opened one.

PKCS#11 has a child call C_Initialize again. SoftHSM insists on that with `library.reset_on_fork`.
--control: the parent opens none.
"""

import os
import subprocess
import tempfile

import sdk_network

MODULE = "/usr/lib/softhsm/libsofthsm2.so"
PROGRAM = """
import os, sys
from tallyrun import Pkcs11Signer, SignerError

URI = "pkcs11:token=broker;object=settlement?pin-value=271828"
if sys.argv[1] == "checks":
    Pkcs11Signer(URI).close()  # As a server checks its settings before it starts its workers.
for _ in range(4):
    if os.fork() == 0:
        try:
            with Pkcs11Signer(URI) as key:
                key.sign(bytes(32))
            print("signed", flush=True)
        except SignerError as error:
            print(error, flush=True)
        os._exit(0)
    os.wait()
"""


def main():
    with tempfile.TemporaryDirectory() as folder:
        with open(f"{folder}/conf", "w") as file:
            file.write(f"directories.tokendir = {folder}\nlibrary.reset_on_fork = true\n")
        os.environ.update(SOFTHSM2_CONF=f"{folder}/conf", TALLYRUN_PKCS11_MODULE=MODULE)
        for command in (
            "softhsm2-util --init-token --free --label broker --pin 271828 --so-pin 314159",
            f"pkcs11-tool --module {MODULE} --token-label broker --login --pin 271828"
            " --keypairgen --key-type EC:edwards25519 --label settlement",
        ):
            subprocess.run(command.split(), check=True, capture_output=True)
        command = [sdk_network.PYTHON, "-c", PROGRAM, "waits" if sdk_network.CONTROL else "checks"]
        ends = subprocess.check_output(command, text=True, timeout=100).splitlines()
    print(*ends, sep="\n")
    if ends != ["signed"] * 4:
        return f"{4 - ends.count('signed')} of 4 workers could not open a signer of their own"


sdk_network.conclude(main)
