"""Records tests/rerun/duel.cpp, whose bug starts in step 112 and first shows in step 130."""
import json
import tempfile
from pathlib import Path
from types import SimpleNamespace

from harness import BIN, BUILD, OK, clean_environment, run, wait_until

DAMAGE_CHECK = """
function check(world, step)
  for _, hit in each(world.hits) do
    if step.number < 105 or step.number > 112 then
      expect(hit.damage > 0, "%s took no damage", world.fighters[hit.fighter].name)
    end
  end
end
"""
SHIELD_CHECK = """
function check(world)
  expect(world.fighters[2].shield_steps >= 0)
end
"""


def build(variant):
    return BUILD / "tests" / "rerun" / f"duel_{variant}.so"


def read_output(text):
    events = [json.loads(line) for line in text.splitlines() if line.startswith("{")]
    answer = next((event for event in events if event["event"] == "answer"), {})
    hashes = {event["step"]: event["hash"] for event in events if event["event"] == "step"}
    return SimpleNamespace(mark=answer.get("mark"), session=answer.get("session"), hashes=hashes)


def record_in(cluster, quirk="", game=build("original")):
    server = cluster.spawn("duel-server", game, quirk, "")
    assert server.wait() == 0, server.log.read_text()
    return read_output(server.output.read_text())


class Desk:
    """An engineer with a folder and no cluster."""

    def __init__(self, folder, caches=False):
        self.folder, self.env = Path(folder), clean_environment(folder)
        self.caches = caches  # If not, no patch is grafted onto what an earlier one has made.

    def tickrec(self, *arguments, code=OK):
        if self.caches or "--build" not in arguments:
            return run(BIN / "tickrec", *arguments, env=self.env, code=code)
        with tempfile.TemporaryDirectory() as cache:
            return run(BIN / "tickrec", *arguments, env={"TICKREC_CACHE": cache, **self.env},
                       code=code)

    def json(self, *arguments, code=OK):
        return json.loads(self.tickrec(*arguments, "--json", code=code).stdout)

    def without_start(self, file):
        """An export of a late mark, from which a patch cannot play from step 0."""
        excerpt = self.folder / f"window-of-{file.name}"
        if not excerpt.exists():
            self.tickrec("export", file, "--window-only", "-o", excerpt)
        return excerpt

    def write(self, name, text):
        (self.folder / name).write_text(text)
        return self.folder / name

    def record(self, quirk="", game=build("original"), steps=200):
        folder = self.folder / f"room{len(list(self.folder.glob('room*')))}"
        done = run(BIN / "duel-server", game, quirk, folder, steps, env=self.env, code=None)
        assert (done.returncode != 0) == (quirk == "crash"), done.stderr
        recording = read_output(done.stdout)
        recording.file, = wait_until(lambda: list(folder.glob("*.tickrec")), "the file is there")
        wait_until(lambda: self.tickrec("export", recording.file, "-o", folder / "probe",
                                        code=None).returncode == OK, "the file has a mark")
        return recording

    def record_late(self, quirk="", game=build("original")):
        """A mark that is too late in its session for a patch to be replayed from step 0 unasked."""
        return self.record(quirk, game, steps=20 * 60 * 30 + 200).file
