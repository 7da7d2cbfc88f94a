"""A few of tests/generated's games and patches, against its oracle."""
import re

import pytest

from harness import SOURCE, run


@pytest.mark.parametrize("first_seed", range(0, 20, 5))
def test_generated_patches_get_the_oracles_verdicts(first_seed):
    done = run(SOURCE / "tests/generated/run.py", first_seed, 5, "--patches", 8, env=None)
    assert sum(map(int, re.findall(r"^(\d+) right ", done.stdout, re.M))) >= 36, done.stdout


@pytest.mark.parametrize("kind, games, patches, right", [
    ("refactoring", 2, 8, 9), ("lua", 2, 8, 12), ("stack", 2, 6, 8), ("proof", 1, 3, 3)])
def test_so_do_those_of_the_other_kinds(kind, games, patches, right):
    done = run(SOURCE / "tests/generated/run.py", 1, games, "--patches", patches, "--kind", kind,
               env=None)
    assert sum(map(int, re.findall(r"^(\d+) right ", done.stdout, re.M))) >= right, done.stdout
