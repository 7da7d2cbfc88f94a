"""Recorders evict by themselves, so old steps may be left on one. Its silence is not their loss."""
import pytest

from harness import COULD_NOT_RUN, OK, REFUSED, Cluster, wait_until
from late_marks import SMALL, evict_start, late_mark_in
from workshop import Workshop, edited, world

GAME = world("int early = 0, late = 0;", "early = n == 50; late += n == 34950; /* more */")
FIX = edited(GAME, "late += n == 34950;", "")
HALF_A_FIX = edited(FIX, "/* more */", "if (n == 50) __builtin_trap();")


@pytest.fixture(scope="module")
def shop(tmp_path_factory):
    return Workshop(tmp_path_factory.mktemp("shop"))


def record_and_evict(shop, cluster, absent=None):
    """A mark whose session's start the recorders have evicted, but for one that is then down."""
    mark, session = late_mark_in(cluster, shop.build(GAME))
    evict_start(cluster, session, absent)
    return cluster, mark, session


def prove(shop, studio, patch, *flags):
    cluster, mark, _ = studio
    return cluster.json("prove", mark, "--build", shop.build(patch),
                        *shop.check("expect(w.late == 0)"), *flags, code=None)


@pytest.fixture(scope="module")
def silenced(shop, tmp_path_factory):
    """Only the first recorder still has the start of the mark's session, and it is down."""
    cluster = Cluster(tmp_path_factory.mktemp("cluster"), recorders=3, gateways=1, **SMALL)
    try:
        yield record_and_evict(shop, cluster.start(), absent=cluster.recorders[0])
    finally:
        cluster.close()


def test_steps_on_a_silent_recorder_are_not_called_evicted(silenced):
    cluster, _, session = silenced
    said = cluster.tickrec("rerun", session, "--from", 10, "--to", 20, code=COULD_NOT_RUN).stderr
    assert "in reach" in said


def test_find_does_not_pass_over_them(shop, silenced):
    cluster, mark, _ = silenced
    find = ["find", mark, "--to", 18_000, *shop.check("expect(w.early ~= 1)")]
    assert "cannot be heard" in cluster.tickrec(*find, code=COULD_NOT_RUN).stderr
    cluster.tickrec(*find, "--from", 17_900, code=OK)


def test_no_proof_rests_on_their_absence(shop, silenced):
    report = prove(shop, silenced, HALF_A_FIX)
    assert report["verdict"] == "inconclusive" and "cannot be heard" in str(report)
    assert prove(shop, silenced, FIX, "--from", report["first_step"])["verdict"] == "proved"


def test_nor_does_a_rebase(make_cluster, shop, tmp_path):
    """It needs the ledger too, which five recorders keep with one down."""
    cluster = make_cluster(recorders=5, gateways=1, **SMALL)
    cluster.wait_for_ledger()
    mark, session = late_mark_in(cluster, shop.build(GAME))
    holders = str(cluster.json("show", mark)["holds"])
    evict_start(cluster, session, next(one for one in cluster.recorders if one.listen in holders))
    wait_until(lambda: "ledger did not" not in cluster.tickrec("show", mark, code=None).stderr,
               "the ledger answers without it")
    rebase = ["rebase", mark, "-o", tmp_path / "new.tickrec",
              "--build", shop.build(edited(GAME, "int early", "int paint = 0, early"))]
    assert "start cannot be heard" in cluster.tickrec(*rebase, code=COULD_NOT_RUN).stderr
    cluster.tickrec(*rebase, "--from", 34_900)


def test_a_silent_recorder_that_never_had_the_session_changes_nothing(make_cluster, shop):
    cluster = make_cluster(recorders=3, gateways=1, **SMALL)
    _, _, session = record_and_evict(shop, cluster)
    cluster.recorders.append(cluster.add("recorder").start())
    cluster.wait_ready()
    cluster.recorders[-1].stop()
    cluster.tickrec("rerun", session, "--from", 10, "--to", 20, code=REFUSED)


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="a silent holder is taken to have any step of its session")
def test_nor_does_one_that_had_evicted_them_too(make_cluster, shop):
    cluster = make_cluster(recorders=3, gateways=1, **SMALL)
    studio = record_and_evict(shop, cluster)
    cluster.recorders[0].stop()
    assert prove(shop, studio, FIX)["verdict"] == "proved"
