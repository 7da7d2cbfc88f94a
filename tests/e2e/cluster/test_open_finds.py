"""Open bugs. Each test asserts the right behaviour, and fails at its last line."""
import pytest

from test_backup import back_up, listed, record, recover


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")
def test_an_older_backup_revives_no_cleared_owner(make_cluster, tmp_path):
    old, new = (make_cluster(recorders=3, gateways=1) for _ in range(2))
    older, newer = tmp_path / "older", tmp_path / "newer"
    mark, = record(old, 100)
    old.tickrec("edit", mark, "--owner=ana")
    back_up(old, older)
    old.tickrec("edit", mark, "--owner", "")
    back_up(old, newer)
    recover(new, newer)
    recover(new, older)
    assert listed(new)[mark]["facts"] == {}
