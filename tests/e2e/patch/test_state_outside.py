"""What a patch keeps outside its world is not lost where its play could change processes."""
import pytest

from workshop import Workshop, edited, world

LAST = 12_000
GAME = world("int steps = 0, hp = 0; /* field */", "++steps; ++profile; /* more */",
             before="TICKREC_OUTSIDE volatile int profile; /* before */", headers=["cstdlib"])
QUIET = edited(GAME, "++profile;", "")
COUNTERS = {
    "new_global": (QUIET, "TICKREC_OUTSIDE static int calls;", "int count = ++calls;"),
    "old_global": (GAME, "", "int count = profile;"),
    "large_global": (QUIET, "TICKREC_OUTSIDE volatile int calls[99999];",
                     "int count = ++calls[70000];"),
    "own_heap": (QUIET, "TICKREC_OUTSIDE int* calls;", """
        int count;
        { tickrec::OutsideWorld outside; count = ++*(calls = calls ? calls : new int()); }"""),
    "libc": (QUIET, "", """
        int count;
        {
          tickrec::OutsideWorld outside;
          count = 1 + atoi(getenv("CALLS") ? getenv("CALLS") : "0");
          setenv("CALLS", std::to_string(count).c_str(), 1);
        }""")}


@pytest.fixture(scope="module")
def shop(tmp_path_factory):
    return Workshop(tmp_path_factory.mktemp("shop"))


@pytest.fixture(scope="module")
def sessions(shop):
    return {game: shop.play(shop.build(game), LAST) for game in (GAME, QUIET)}


def counting(shop, counter, step, field=""):
    game, before, count = COUNTERS[counter]
    return shop.build("#include <string>\n" + edited(
        game, "/* before */", before, "/* field */", field,
        "/* more */", f"{count} if (count == {step}) hp = 1;"))


def verdict_and_step(shop, *arguments):
    report = shop.json("rerun", *arguments, code=None)
    return report["verdict"], (report["first_difference"] or {}).get("step")


@pytest.mark.parametrize("counter", COUNTERS)
def test_a_counter_outlives_a_checkpoint(shop, sessions, counter):
    assert verdict_and_step(shop, sessions[COUNTERS[counter][0]], "--from", 0, "--build",
                            counting(shop, counter, 11_000)) == ("differs", 11_000)


@pytest.mark.parametrize("counter", ["new_global", "own_heap"])
def test_and_the_start_of_the_window_if_a_field_is_new(shop, sessions, counter):
    patch = counting(shop, counter, LAST - 100, "int added = 0;")
    case = sessions[QUIET], "--build", patch, "--cache", shop.new_folder()
    # That leaves a world in the cache, which is good for those steps alone.
    for _ in range(2):
        assert verdict_and_step(shop, *case, "--to", LAST - 200) == ("equivalent", None)
    assert verdict_and_step(shop, *case) == ("differs", LAST - 100)


@pytest.mark.parametrize("counter", ["old_global", "own_heap"])
def test_one_that_never_reaches_the_world_is_no_difference(shop, sessions, counter):
    assert verdict_and_step(shop, sessions[COUNTERS[counter][0]], "--from", 0, "--build",
                            counting(shop, counter, 99_000)) == ("identical", None)
