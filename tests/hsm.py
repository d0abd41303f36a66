"""A SoftHSM token of a test's own."""

import subprocess
from pathlib import Path

MODULE = "/usr/lib/softhsm/libsofthsm2.so"
PIN = "271828"


class Token:
    def __init__(self, folder: Path, monkeypatch) -> None:
        self.folder = folder
        (folder / "tokens").mkdir()
        (folder / "softhsm.conf").write_text(f"directories.tokendir = {folder}/tokens\n")
        (folder / "pin").write_text(f"{PIN}\n")
        monkeypatch.setenv("SOFTHSM2_CONF", str(folder / "softhsm.conf"))
        run(f"softhsm2-util --init-token --free --label broker --pin {PIN} --so-pin 314159")

    def new_key(self, label: str) -> str:
        """Returns its URI."""
        run(
            f"pkcs11-tool --module {MODULE} --token-label broker --login --pin {PIN}"
            f" --keypairgen --key-type EC:edwards25519 --label {label}"
        )
        query = f"module-path={MODULE}&pin-source=file:{self.folder}/pin"
        return f"pkcs11:token=broker;object={label}?{query}"

    def take_over(self, desk, member: int) -> str:
        """From now on only the token can sign for the member."""
        uri = self.new_key(f"member-{member}")
        proven = desk.run(f"keys prove {uri} --signing {member}")
        desk.run(f"upkeep rotate-key {member} {proven}")
        return uri

    def unreliable(self, uri: str) -> str:
        """The same key behind `unreliable_token.c`, which looks for its orders in this folder."""
        source, module = Path(__file__).with_name("unreliable_token.c"), self.folder / "token.so"
        run(f'cc -shared -fPIC -DMODULE="{MODULE}" -DFOLDER="{self.folder}" {source} -o {module}')
        return uri.replace(MODULE, str(module))


def run(words: str) -> None:
    subprocess.run(words.split(), check=True, stdout=subprocess.DEVNULL)
