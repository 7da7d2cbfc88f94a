"""A profiler in no scope reads the counter more or less often in a re-run, or in a patch."""
import json

import pytest

from workshop import Workshop, edited, world

PROFILER = """
    TICKREC_OUTSIDE uint64_t frames, spent, epoch;
    [[gnu::noipa, gnu::noinline]] uint64_t called() { return __rdtsc(); }
    inline uint64_t inlined() { return __rdtsc(); }
    struct Zone {
      uint64_t start = called();
      ~Zone() { spent += called() - start; }
    };
    struct Timer { virtual uint64_t now() { return __rdtsc(); } };
    [[gnu::noipa, gnu::noinline]] void think(uint64_t& luck) { luck += called(); luck ^= called(); }
"""


def game(step):
    return world("uint64_t luck = 0, score = 0; Timer* timer = new Timer;", step, PROFILER,
                 ["x86intrin.h", "cstdint", "cstdio", "tickrec/jobs.hpp"])


@pytest.fixture
def shop(tmp_path):
    return Workshop(tmp_path)


# A restored process counts its frames afresh, so it samples others.
SAMPLING = game("""
    const bool samples = frames++ % 7 == 0;
    if (epoch == 0) {
      for (epoch = called(); called() - epoch < 3'000'000;) continue;
      spent += timer->now();
    }
    uint64_t start = 0;
    if (samples) start = inlined();
    score += luck % 2;
    asm volatile("" ::: "memory");
    luck += inlined();
    if (samples) spent += inlined() - start;
    if (samples) { Zone zone; think(luck); } else { think(luck); }
    luck += timer->now();
    for (int i = 0; samples && i < 30'000; ++i) Zone zone;
    for (const uint64_t end = called() + 200'000; called() < end;) ++score;
    tickrec::parallel_for(4, [&](size_t job) {
      if (job != 2) return;
      if (samples) spent += called();
      luck += called();
    });
""")


@pytest.mark.parametrize("compiler, level", [("g++", "-O0"), ("g++", "-O2"), ("g++", "-O3"),
                                             ("clang++-19", "-O2")])
def test_the_worlds_readings_are_its_own_whichever_frames_are_sampled(shop, compiler, level):
    file = shop.play(shop.build(SAMPLING, compiler=compiler, options=[level]), 400, lead=50)
    assert shop.json("rerun", file)["verdict"] == "identical"


@pytest.mark.xfail(strict=True, reason="one place takes readings for the profiler and the world")
def test_one_place_may_read_for_both(shop):
    source = game("""
        uint64_t now = 0;
        for (volatile int left = frames++ == 0 ? 2 : 1; left > 0; left = left - 1) now = called();
        luck += now;""")
    file = shop.play(shop.build(source), 400, lead=50)
    assert shop.json("rerun", file, code=None)["verdict"] == "identical"


KEEPS = game("/*zone*/ luck += called(); /*more*/")
ONLY_PROFILES = game("Zone zone; /*zone*/ /*more*/")
ZONE = ("/*zone*/", "if (n == 70) Zone added;")
SCORES = ("/*more*/", "score += n == 70;")


def paths_of(report):
    assert (report["verdict"], report["first_difference"]["step"]) == ("differs", 70)
    return [field["path"] for field in report["first_difference"]["fields"]]


def test_a_zone_that_shifts_the_worlds_readings_is_no_difference(shop):
    report = shop.try_patch(KEEPS, *ZONE)
    assert report["verdict"] == "inconclusive" and "stands still" in json.dumps(report)


def test_nor_is_one_in_set_up(shop):
    source = edited(KEEPS, "_view) {}", "_view) { /*first*/ luck = called(); }")
    assert shop.try_patch(source, "/*first*/", "Zone added;")["verdict"] == "inconclusive"


def test_a_zone_after_the_worlds_readings_changes_nothing(shop):
    assert shop.try_patch(KEEPS, "/*more*/", "Zone added;")["verdict"] == "identical"


def test_a_zone_hides_no_real_difference(shop):
    assert paths_of(shop.try_patch(KEEPS, *ZONE, *SCORES)) == ["score"]


def test_a_patch_that_uses_a_reading_otherwise_differs(shop):
    report = shop.try_patch(KEEPS, "called(); /*more*/", "called() + (n == 70);")
    assert paths_of(report) == ["luck"]


def test_a_game_that_only_profiles_gets_its_verdicts(shop):
    assert shop.try_patch(ONLY_PROFILES, *ZONE)["verdict"] == "identical"
    assert paths_of(shop.try_patch(ONLY_PROFILES, *ZONE, *SCORES)) == ["score"]


def test_a_patch_gets_the_rooms_readings_in_order_however_many_there_are(shop):
    source = game("for (int i = 0; i < 20'000; ++i) { luck += called(); if (i % 3) think(luck); }")
    assert shop.try_patch(source, "for (int i", "spent = n;\nfor (int i")["verdict"] == "identical"


def test_a_patch_that_newly_depends_on_the_counter_gets_no_verdict_by_chance(shop):
    source = world("int score = 0;", "/*more*/", headers=["x86intrin.h"])
    builds = shop.build_all(source, *(edited(source, "/*more*/", f"score += n == 70 && {toss};")
                                      for toss in ("__rdtsc() % 2 == 0", "__rdtsc() % 2 == 1")))
    file = shop.play(builds[0], 100, lead=50)
    for patch in builds[1:]:
        verdicts = {shop.json("rerun", file, "--build", patch, code=None)["verdict"]
                    for _ in range(4)}
        assert verdicts in ({"differs"}, {"inconclusive"})


def test_many_zones_take_little_room_and_still_add_up(shop):
    source = game("""
        const uint64_t before = spent, start = called();
        for (int i = 0; i < 8000; ++i) {
          Zone zone;
          for (volatile int work = 0; work < 100; work = work + 1) continue;
        }
        const uint64_t all = called() - start;
        score += spent - before > all / 4 && spent - before <= all;""")
    file = shop.play(shop.build(source), 300, lead=50)
    assert int(shop.json("inspect", file, "score")["value"]) > 150
    assert file.stat().st_size < 300 * 6000


def test_the_counter_never_goes_back(shop):
    shop.play(shop.build(game("""
        if (called() < epoch) tickrec_fail("it went back");
        for (int i = 0; i < 29'000; ++i) {
          Zone zone;
          for (volatile int work = 0; i < 9000 && work < 500; work = work + 1) continue;
        }
        epoch = called();""")), 10)
