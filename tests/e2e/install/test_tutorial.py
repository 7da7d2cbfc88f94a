"""Runs the console blocks of docs/tutorial.md, as a reader would.

Each command must print lines like those shown, in order, where "..." stands for anything. A reader
copies ids and numbers from their own output into later commands, and so does this.
"""
import re
import shlex
import subprocess

from harness import (BUILD, CHECK_FAILED, OK, PATIENCE_S, SOURCE, Program, clean_environment, run,
                     wait_until)

TUTORIAL = (SOURCE / "docs/tutorial.md").read_text()
SHIELD_PART, LIMPET_PART = TUTORIAL.split('## "My car blew up')
# What differs from run to run, and the pattern for any other of its kind.
VARYING = [r"[0-9a-f]{20,}", r"(?:vehicles|limpets|enemies)\[\d+\]", r"^[a-z]+-\d+", r"\d+"]
TOKEN = re.compile("(" + "|".join([re.escape("..."), *VARYING]) + ")")


def transcript(part):
    """Each command, and the lines shown under it."""
    for block in re.findall(r"```console\n(.*?)```", part, re.DOTALL):
        for entry in re.split(r"^\$ ", block, flags=re.MULTILINE)[1:]:
            command, *shown = entry.splitlines()
            yield command, [line for line in shown if line != "..."]


class Reader:
    def __init__(self):
        self.own = {}  # The reader's value for each of the tutorial's.

    def retype(self, command):
        return TOKEN.sub(lambda token: self.own.get(token[0], token[0]), command)

    def pattern_for(self, token):
        if token == "...":
            return "(.*)"
        kind = next(pattern for pattern in VARYING if re.fullmatch(pattern, token))
        return f"({re.escape(self.own[token]) if token in self.own else kind})"

    def recognises(self, shown, output):
        lines = iter(output.splitlines())
        for expected in shown:
            parts = TOKEN.split(expected)
            pattern = "".join(self.pattern_for(part) if index % 2 else re.escape(part)
                              for index, part in enumerate(parts))
            match = next(filter(None, (re.fullmatch(pattern, line) for line in lines)), None)
            if match is None:
                return False
            # Small numbers recur by chance, so nothing is learnt from them.
            self.own.update((token, value) for token, value in zip(parts[1::2], match.groups())
                            if len(token) >= 3 and token != "...")
        return True


def test_the_tutorial_shows_the_check_as_it_is():
    shown = re.search(r"```lua\n(.*?)```", TUTORIAL, re.DOTALL)[1]
    assert shown in (SOURCE / "games/ashfall/checks/limpets_are_shown.lua").read_text()


def test_the_shield_bug_is_traced_as_shown(tmp_path_factory, monkeypatch):
    """As the tutorial says, a mistaken bot means another match."""
    assert any(follow(SHIELD_PART, tmp_path_factory.mktemp("match"), monkeypatch) for _ in range(8))


def test_the_limpet_bug_is_fixed_as_shown(tmp_path, monkeypatch):
    assert follow(LIMPET_PART, tmp_path, monkeypatch)


def follow(part, tmp_path, monkeypatch):
    """Returns False if the mark holds no failure to find."""
    monkeypatch.chdir(tmp_path)
    (tmp_path / "build").symlink_to(BUILD)
    (tmp_path / "games").symlink_to(SOURCE / "games")
    env, reader, job = clean_environment(tmp_path), Reader(), None
    try:
        for command, shown in transcript(part):
            command = reader.retype(command)
            if command.endswith("&"):
                job = Program(tmp_path, "job", shlex.split(command[:-1]), env).start()
                wait_until(lambda: reader.recognises(shown, job.output.read_text()), command)
            elif command == "kill %1":
                assert job.stop() == 0
            else:
                done = run("bash", "-c", command, env=env, code=None, stdin=subprocess.DEVNULL)
                if command.startswith("tickrec find") and done.returncode in (OK, CHECK_FAILED) \
                        and "first fails" not in done.stdout:
                    return False
                assert reader.recognises(shown, done.stdout), \
                    f"$ {command}\n{done.stdout}{done.stderr}"
        return True
    finally:
        if job:
            job.kill()
        run("tickrec", "down", env=env, timeout=PATIENCE_S)
