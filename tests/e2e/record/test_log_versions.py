"""A rebuilt game's log is closed to the first release only if that could not re-run it."""
import re

import pytest

from duel import Desk
from harness import BUILD


@pytest.mark.parametrize("game, version", [
    ("duel_original", 1), ("crew_original", 2), ("sprawler_original", 2), ("punter_original", 2)])
def test_only_jobs_growth_and_readings_make_a_log_of_version_2(tmp_path, game, version):
    library, = BUILD.glob(f"tests/**/{game}.so")
    stored = Desk(tmp_path).record(game=library).file.read_bytes()
    first, *later = [found[0] for found in re.findall(b"TRL([\1\2])", stored)]
    # A room that pauses as it opens has step 0 alone in a run, which may need nothing new.
    assert first <= version and set(later) == {version}
