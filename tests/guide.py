"""A page of the manual whose indented examples are typed into a shell, beside a devnet.

Such a page leaves its reader to put in names, ids and dates of their own. A test says what it puts
in, and the dates move so that the examples' first of March is tomorrow.
"""

import contextlib
import os
import re
import subprocess
from collections.abc import Iterator
from datetime import UTC, date, datetime, timedelta
from pathlib import Path

from devnet import BINARIES, PATIENCE, ROOT

FIRST_DAY = date(2027, 3, 1)
DAY_MS = 86_400_000


class Guide:
    def __init__(self, page: str, folder: Path) -> None:
        self.folder = folder
        self.words: dict[str, str] = {}
        """What takes the place of a word of the page."""
        self.variables: dict[str, str] = {}
        self._text = re.sub(r"^```.*?^```$", "", (ROOT / page).read_text(), flags=re.M | re.S)
        self._blocks = [
            re.sub(r"^    ", "", block, flags=re.M)
            for block in re.findall(r"(?<=\n\n)(?:    .*\n)+", self._text)
        ]
        lines = "".join(self._blocks).replace("\\\n", "").splitlines()
        self._commands = [line for line in lines if re.match(r"[\w-]+ |\w+='", line)]
        self._shift = datetime.now(UTC).date() + timedelta(days=1) - FIRST_DAY

    def left_out(self) -> list[str]:
        """The commands and the files that the test has not taken."""
        commands = [it for it in self._commands if it.startswith("tallyrun ")]
        return commands + [it for it in self._blocks if re.match(r"\w+,\w+", it)]

    def take(self, start: str) -> str:
        """The next command that begins so, as the page has it."""
        return _take(self._commands, start)

    def run(self, start: str, status: int = 0) -> str:
        return self.shell(self.take(start), status)

    def run_quoted(self, start: str) -> str:
        """Runs the subcommand that the page's prose quotes."""
        quoted = re.findall(r"`(?:tallyrun )?([^`]+)`", self._text)
        return self.shell(f"tallyrun {_take(quoted, start)}")

    def save(self, name: str, start: str) -> None:
        """Writes the next example file that begins so."""
        self.write(name, _take(self._blocks, start))

    def write(self, name: str, text: str) -> None:
        (self.folder / name).write_text(self._filled_in(text))

    def shell(self, script: str, status: int = 0) -> str:
        """Returns all that it printed."""
        with self._start(script, stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as shell:
            printed, _ = shell.communicate()
        assert shell.returncode == status, f"{shell.args[-1]}\n{printed}"
        return printed

    @contextlib.contextmanager
    def running(self, start: str) -> Iterator[subprocess.Popen]:
        """For a command that does not end by itself."""
        with self._start(f"exec {self.take(start)}", stdout=subprocess.PIPE) as command:
            try:
                yield command
                assert command.poll() is None
            finally:
                command.terminate()

    def _start(self, script: str, **pipes: int) -> subprocess.Popen:
        variables = os.environ | self.variables
        variables["PATH"] = f"{BINARIES.resolve()}:{os.environ['PATH']}"
        variables["XDG_STATE_HOME"] = str(self.folder)
        command = ["timeout", str(3 * PATIENCE), "bash", "-euc", self._filled_in(script)]
        return subprocess.Popen(
            command, cwd=self.folder, env=variables, stdin=subprocess.DEVNULL, text=True, **pipes
        )

    def _filled_in(self, text: str) -> str:
        for word, meaning in self.words.items():
            text = re.sub(rf"(?<![\w-]){re.escape(word)}(?![\w.-])", meaning, text)
        text = re.sub(
            r"2027-03-\d\d", lambda it: str(date.fromisoformat(it[0]) + self._shift), text
        )
        return re.sub(r"(?<=@)\d{13}", lambda it: str(int(it[0]) + self._shift.days * DAY_MS), text)


def _take(examples: list[str], start: str) -> str:
    found = [it for it in examples if it.startswith(start)]
    assert found, f"the page has no further example that begins with {start!r}"
    examples.remove(found[0])
    return found[0]
