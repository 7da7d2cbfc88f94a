"""Reads a set of patches, and applies one to a game's sources. README.md has the format."""
import re
from dataclasses import dataclass, field
from pathlib import Path
from typing import Literal

HERE = Path(__file__).resolve().parent
CHANGE = re.compile(r"(\$=?|`)([^$`@]*)@([^$`@]*)[$`]")
Form = Literal["old", "new", "switched"]


@dataclass
class Patch:
    game: str
    name: str
    kind: str = ""
    bug: str = ""  # The bug that its author meant to fix.
    lines: list[str] = field(default_factory=list)


def read_set(path: Path) -> list[Patch]:
    patches: list[Patch] = []
    for line in path.read_text().splitlines():
        if line.startswith("["):
            game = line.strip("[]")
        elif line.startswith(" "):
            patches[-1].lines.append(line.strip())
        elif line:
            kind, name, *bug = line.split()
            patches.append(Patch(game, f"{game}-{name}", kind, "".join(bug)))
    assert len({patch.name for patch in patches}) == len(patches), "two patches have one name"
    return patches


def _written(edit: str, form: Form, lua: bool) -> str:
    def choose(change: re.Match[str]) -> str:
        sign, old, new = change.groups()
        if form != "switched":
            return (old if form == "old" else new) + " " * (sign == "`")
        if sign == "$":
            return f"(ON and {{{new}}} or {{{old}}})[1]" if lua else f"(ON ? ({new}) : ({old}))"
        if sign == "`":
            return (f" if ON then {new} else {old} end " if lua else
                    f" if (ON) {{ {new} }} else {{ {old} }} ")
        return new
    return CHANGE.sub(choose, edit).replace("\\N", "\n")


def _pattern(text: str) -> re.Pattern[str]:
    """Matches the text however it is wrapped or indented."""
    return re.compile(r"\s*".join(map(re.escape, re.findall(r"\w+|\S", text))))


def sources(patch: Patch, form: Form) -> dict[str, str]:
    """Every file of the game by name, with the patch applied."""
    files = {path.name: path.read_text() for path in sorted((HERE / "games" / patch.game).iterdir())
             if not path.name.endswith(".check.lua")}
    for line in patch.lines:
        if line.startswith("rename "):
            _, old, new = line.split()
            files = {name: re.sub(rf"\b{old}\b", new, text) for name, text in files.items()}
        elif not line.startswith("flags "):
            pattern = _pattern(_written(line, "old", False))
            found = [(name, match) for name, text in files.items()
                     if not name.endswith(".inc")
                     for match in pattern.finditer(text)]
            if len(found) != 1:
                raise ValueError(f"{len(found)} places match {line}")
            name, match = found[0]
            new = _written(line, form, ".lua" in name)
            files[name] = files[name][:match.start()] + new + files[name][match.end():]
    if form == "switched":
        files = {name: _with_constants_switched(text) if name.endswith(".lua") else text
                 for name, text in files.items()}
    return files


def _with_constants_switched(script: str) -> str:
    """A script's `local TIP = 2` runs only once, so it is switched wherever it is used."""
    for name, value in re.findall(r"(?m)^local ([A-Z_]+) = (\(ON and .*)$", script):
        script = re.sub(rf"(?<!local )\b{name}\b", value.replace("\\", r"\\"), script)
    return script


def write(folder: Path, files: dict[str, str]) -> None:
    """Leaves unchanged files alone, so that nothing is rebuilt for them."""
    folder.mkdir(parents=True, exist_ok=True)
    for name, text in files.items():
        if not (folder / name).exists() or (folder / name).read_text() != text:
            (folder / name).write_text(text)
