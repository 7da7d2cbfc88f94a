"""A batch finds every case, and ends well whatever becomes of its output."""
import resource
import subprocess
from xml.etree import ElementTree

import pytest

from duel import Desk
from harness import BIN, CANNOT_BE_TESTED, CHECK_FAILED, PATIENCE_S, run


@pytest.fixture
def desk(tmp_path):
    return Desk(tmp_path)


def suite_of(desk, name, count):
    file = desk.record().file
    (desk.folder / name).mkdir()
    for number in range(count):
        (desk.folder / name / f"{'case' * 40}{number}.tickrec").symlink_to(file)
    return desk.folder / name


def test_a_linked_folder_is_tested_once(desk):
    suite, other = suite_of(desk, "suite", 1), suite_of(desk, "other", 1)
    next(other.iterdir()).with_suffix(".lua").write_text("function check() expect(false) end")
    (suite / "linked").symlink_to(other)
    (other / "back").symlink_to(suite)
    results = desk.json("batch", suite, code=CHECK_FAILED)
    assert (results["passed"], results["failed"]) == (1, 1)


def test_what_a_mac_leaves_beside_an_export_is_no_case(desk):
    suite = suite_of(desk, "suite", 1)
    (suite / "._case.tickrec").write_bytes(b"\0\5\x16\7Mac OS X")
    assert len(desk.json("batch", suite)["cases"]) == 1


def test_junit_is_written_though_the_output_fails(desk):
    junit = desk.folder / "out.xml"
    with open("/dev/full", "w") as full:
        done = subprocess.run([BIN / "tickrec", "batch", suite_of(desk, "suite", 40), "--jobs", "2",
                               "--junit", junit], env=desk.env, stdout=full, timeout=PATIENCE_S)
    assert done.returncode == CANNOT_BE_TESTED
    assert [len(case) for case in ElementTree.parse(junit).getroot()] == 40 * [0]


def test_a_soft_limit_on_files_is_raised(desk):
    def lower_the_limit():
        _, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (12, hard))
    run(BIN / "tickrec", "batch", suite_of(desk, "suite", 2), env=desk.env,
        preexec_fn=lower_the_limit)
