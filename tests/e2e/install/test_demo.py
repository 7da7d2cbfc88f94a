"""The demo checks its own claims, so this only runs it."""
from harness import SOURCE, BUILD, clean_environment, run


def test_the_demo_goes_from_f8_to_a_proven_fix(tmp_path):
    env = clean_environment(tmp_path, TICKREC_TEST_BUILD=str(BUILD))
    shown = run(SOURCE / "tools/demo", env=env).stdout
    assert "Tried by a graft" in shown and "Fixed: the recorded failure" in shown
