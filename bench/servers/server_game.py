"""What `run` needs to know of a game. Its module is NAME.py."""
import shutil
import subprocess
import sys
from abc import ABC, abstractmethod
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

import rig

HERE = Path(__file__).resolve().parent
# As Debian has it, with the lines for tickrec, and with those and the fix.
TREES = ("plain", "recorded", "fixed")


class Workshop:
    """A folder with a game's source packages, and a copy of them for each of TREES."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        folder.mkdir(parents=True, exist_ok=True)

    def run(self, *command: object) -> None:
        log = self.folder / "build.log"
        with open(log, "a") as output:
            if subprocess.run([str(word) for word in command], cwd=self.folder, stdout=output,
                              stderr=output).returncode != 0:
                sys.exit(f"{command[0]} failed: see {log}")

    @staticmethod
    def require(*packages: str) -> None:
        if subprocess.run(["dpkg", "--status", *packages], capture_output=True).returncode != 0:
            sys.exit(f"First: apt-get install --no-install-recommends {' '.join(packages)}")

    def fetch(self, package: str) -> Path:
        """From the machine's own mirror, with lists of its own."""
        if not any(self.folder.glob(f"{package}-*/debian")):
            apt = self.folder / "apt"
            (apt / "lists/partial").mkdir(parents=True, exist_ok=True)
            mirrors = Path("/etc/apt/sources.list.d/debian.sources").read_text()
            (apt / "debian.sources").write_text(mirrors.replace("Types: deb\n", "Types: deb-src\n"))
            own = [f"-oDir::Etc::SourceParts={apt}", f"-oDir::State::Lists={apt}/lists",
                   f"-oDir::Cache={apt}"]
            self.run("apt-get", *own, "update")
            self.run("apt-get", *own, "source", package)
        return next(self.folder.glob(f"{package}-*/debian")).parent

    def unpack(self, package: str, tree: str, *patches: str) -> Path:
        source = self.folder / tree / package
        if not source.exists():
            shutil.copytree(self.fetch(package), source, symlinks=True)
            for patch in patches:
                self.run("patch", "-p1", "-d", source, "-i", HERE / patch)
        return source

    @staticmethod
    def compiler(tree: str, name: str) -> str:
        return name if tree == "plain" else f"{rig.BIN}/tickrec-cc --server {name}"

    def link(self, program: Path, *modules: Path) -> None:
        """Afresh, since tickrec itself may have changed."""
        Path(f"{program}.so").unlink(missing_ok=True)
        self.run(rig.BIN / "tickrec-link", program, *modules)


@dataclass
class Fix:
    kind: str
    options: list[object]  # That give it to a command.
    check: Path
    is_right: bool = True


class ServerGame(ABC):
    ready_text: str  # The server prints it once clients can come.
    change_of_map = ""  # A line for its console, if it has maps.

    def __init__(self, workshop: Workshop) -> None:
        self.workshop = workshop

    @abstractmethod
    def build(self) -> None:
        """Each of TREES."""

    @abstractmethod
    def program(self, tree: str) -> Path: ...

    def fixes(self) -> list[Fix]:
        """By default the tree "fixed", with the check NAME.lua."""
        return [Fix("C++", ["--build", self.program("fixed")], HERE / f"{self.__module__}.lua")]

    @abstractmethod
    def server(self, tree: str, home: Path) -> list[object]:
        """Writes its settings, and gives its command."""

    @abstractmethod
    def client(self, number: int, home: Path) -> list[object]:
        """The same, for a client that plays by itself."""

    @abstractmethod
    def count_joined(self, servers_output: str) -> int: ...

    @abstractmethod
    def count_left(self, servers_output: str) -> int: ...

    @abstractmethod
    def press_f8(self, type_line: Callable[[int, str], None], home: Path) -> None:
        """Has a client do so. `type_line` takes a client's number, or 0 for the server."""
