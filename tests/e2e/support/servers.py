"""Builds ordinary programs with `tickrec-cc --server`, and runs them plain and recorded."""
import itertools
import json
from difflib import unified_diff

from harness import BIN, OK, SOURCE, Program, clean_environment, run

PROGRAMS = SOURCE / "tests/e2e/servers/programs"


class ServerDesk:
    """A folder to build and record in. Each recording goes to a new folder within it."""

    def __init__(self, folder):
        self.folder, self.env = folder, clean_environment(folder)
        self.numbers, self.started = itertools.count(1), []

    def build(self, source, *options, name=None, compiler=None):
        """`source` is a path, or the name of a file in PROGRAMS."""
        source = PROGRAMS / source
        output = self.folder / (name or source.stem)
        output.parent.mkdir(exist_ok=True)
        language = ["-std=c++20"] if source.suffix == ".cpp" else []
        run(BIN / "tickrec-cc", "--server", compiler or ("g++" if language else "gcc"), *language,
            "-O1", source, *options, "-o", output, env=self.env, cwd=self.folder)
        return output

    def build_text(self, file_name, text, *options, **how):
        source = self.folder / file_name
        source.parent.mkdir(exist_ok=True)
        source.write_text(text)
        return self.build(source, *options, **{"name": source.with_suffix(""), **how})

    def tickrec(self, *arguments, **options):
        return run(BIN / "tickrec", *arguments, env=self.env, **{"cwd": self.folder, **options})

    def json(self, *arguments, **options):
        return json.loads(self.tickrec("--json", *arguments, **options).stdout)

    def new_folder(self):
        folder = self.folder / f"run{next(self.numbers)}"
        folder.mkdir()
        return folder

    def record(self, program, *arguments, flags=(), code=OK, typed=""):
        """Runs it to its end. The result also has the session's `file`."""
        folder = self.new_folder()
        done = self.tickrec("record", "--folder", folder / "sessions", *flags, "--", program,
                            *arguments, code=code, input=typed, cwd=folder)
        done.file = session_in(folder)
        return done

    def start(self, *arguments):
        """Starts `tickrec` in a new folder, which the result has as `folder`."""
        folder = self.new_folder()
        program = Program(folder, "tickrec", ["env", "-C", folder, BIN / "tickrec", *arguments],
                          self.env).start()
        program.folder = folder
        self.started.append(program)
        return program

    def start_recording(self, program, *arguments, flags=()):
        return self.start("record", "--folder", "sessions", *flags, "--", program, *arguments)

    def expect_exact(self, file):
        """From step 0, and from a restored world."""
        whole = self.json("rerun", file, "--from", 0)
        assert whole["verdict"] == "identical", whole
        assert self.json("rerun", file)["verdict"] == "identical"

    def expect_as_plain(self, program, *arguments, flags=(), code=OK, typed=""):
        """Recorded, it prints what it prints on the real libc and kernel, and re-runs exactly."""
        plain = run(program, *arguments, env=self.env, cwd=self.new_folder(), code=code,
                    input=typed)
        recorded = self.record(program, *arguments, flags=flags, code=code, typed=typed)
        differences = unified_diff(plain.stdout.splitlines(), recorded.stdout.splitlines(),
                                   "plain", "recorded", n=0, lineterm="")
        assert plain.stdout and recorded.stdout == plain.stdout, "\n".join(differences)
        assert "cannot be re-run" not in recorded.stderr, recorded.stderr
        self.expect_exact(recorded.file)
        return recorded

    def close(self):
        for program in self.started:
            program.kill()


def session_in(folder):
    [file] = (folder / "sessions").glob("*.tickrec")
    return file
