"""capture-bench prints every figure, and its Tick gate fails the planted faults."""
import subprocess

import pytest

from harness import BIN, BUILD, PATIENCE_S, clean_environment

HELD, FAILED = range(2)


def bench(folder, programs, *options, **variables):
    """On a busy machine the gate may fail by itself, so any verdict will do."""
    done = subprocess.run([programs / "capture-bench", *options], capture_output=True, text=True,
                          env={**clean_environment(folder), "TMPDIR": str(folder), **variables},
                          timeout=3 * PATIENCE_S)
    assert done.returncode == (FAILED if "FAILED" in done.stdout else HELD), done.stderr
    assert not list(folder.glob("capture-bench-*"))
    return done.stdout


def test_each_scenario_has_a_row_beside_the_controls_and_the_peers(tmp_path):
    printed = bench(tmp_path, BIN, "--scenario", "tiny,brawl", "--steps", "5", "--fork")
    rows = [line.replace("|", "").split() for line in printed.splitlines() if line.startswith("| ")]
    assert [row[:2] for row in rows[1:7]] == [[scenario, played] for scenario in ("tiny", "brawl")
                                              for played in ("tickrec", "control", "fork")]
    assert [row[:4] for row in rows[7:]] == [["brawl", played, "beside", "twins"]
                                             for played in ("tickrec", "fork")]


@pytest.mark.parametrize("bug, steps, failure", [("hashes_on_a_timer", 40, "a step is priced at"),
                                                 ("waits_for_a_page", 90, "a step slept")])
def test_a_planted_fault_fails_the_gate(tmp_path, bug, steps, failure):
    printed = bench(tmp_path, BUILD / "broken/bin", "--scenario", "tiny", "--steps", str(steps),
                    BUG=bug)
    assert f"FAILED tiny: part 2: {failure}" in printed
