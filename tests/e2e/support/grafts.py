"""Grafts a patch and plays it, with no recording in between."""
import json

from harness import BIN, run
from workshop import Workshop, edited


class Grafter(Workshop):
    def graft(self, game, patch, *flags, first=20, last=60):
        """What tests/graft/player.cpp reports, and the grafted "library"."""
        library = self.new_folder() / "grafted.so"
        done = run(BIN / "graft-player", game, patch, library, first, last, *flags, env=self.env,
                   cwd=library.parent, errors="replace")
        return {**json.loads(done.stdout), "library": library, "log": done.stderr[-2000:]}

    def graft_edit(self, source, *edits, flags=(), **options):
        return self.graft(*self.build_all(source, edited(source, *edits), **options), *flags)


def expect_grafted(report, first_difference=None):
    assert report["obstacles"] == [], report["log"]
    assert (report["live_steps"], report["first_difference"]) == (61, first_difference), report
