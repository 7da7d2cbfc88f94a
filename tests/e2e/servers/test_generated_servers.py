"""A few of tests/generated's servers print the same by themselves and when recorded."""
import pytest

from harness import SOURCE, run


@pytest.mark.parametrize("kind, first_seed, count", [
    ("libraries", 0, 4), ("libraries", 4, 4), ("calls", 0, 12), ("calls", 12, 12)])
def test_generated_servers_behave_as_they_do_by_themselves(kind, first_seed, count):
    done = run(SOURCE / "tests/generated/servers/compare.py", kind, first_seed, count, "--jobs", 2,
               env=None)
    assert done.stdout == f"{ {'same': count} }\n"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")
def test_a_rare_graph_of_modules_ends_in_the_loaders_order():
    run(SOURCE / "tests/generated/servers/compare.py", "libraries", 100315, 1, env=None)
