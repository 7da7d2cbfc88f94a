"""A few of tests/generated's games and patches, against its oracle."""
import re

import pytest

from harness import SOURCE, run


@pytest.mark.parametrize("first_seed", range(0, 20, 5))
def test_generated_patches_get_the_oracles_verdicts(first_seed):
    done = run(SOURCE / "tests/generated/run.py", first_seed, 5, "--patches", 8, env=None)
    assert sum(map(int, re.findall(r"^(\d+) right ", done.stdout, re.M))) >= 36, done.stdout
