"""The short run of tests/audit, and the proof that each of its checks can fail."""
import sys

from harness import BUILD, SOURCE, clean_environment, run

AUDIT = [sys.executable, "-B", SOURCE / "tests/audit"]


def test_every_promise_holds_while_processes_disks_and_machines_fail(tmp_path):
    run(*AUDIT, "local", "--size", "short", "--machines", 9, "--no-timing", "--programs", BUILD,
        "--folder", tmp_path, env=clean_environment(tmp_path))


def test_each_check_notices_a_forged_record(tmp_path):
    run(*AUDIT, "forge", env=clean_environment(tmp_path))
