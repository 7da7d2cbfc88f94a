"""The doctor calls no game safe whose moments a room could not save."""
import pytest

from harness import CHECK_FAILED, COULD_NOT_RUN, INCONCLUSIVE, OK
from workshop import Workshop, world

WAKES = world("int word = 0;", """
    long result;
    if (n == 40) asm volatile("syscall" : "=a"(result) : "a"(202L), "D"(&word), "S"(129L), "d"(1L)
                              : "rcx", "r11", "memory");
#ifdef MEASURES
    getrusage(RUSAGE_SELF, nullptr);
#endif
    """, headers=["sys/resource.h"])


@pytest.fixture
def shop(tmp_path):
    return Workshop(tmp_path)


@pytest.mark.parametrize("options, allowed", [([], []), (["-DMEASURES"], ["--allow", "getrusage"])])
def test_a_raw_system_call_is_a_fault_until_it_is_allowed(shop, options, allowed):
    game = shop.build(WAKES, options=options)
    found = shop.json("doctor", game, *allowed, code=CHECK_FAILED)["findings"][0]
    assert found["kind"] == "obstacle" and "calls syscall 202" in found["places"][0]
    report = shop.json("doctor", game, *allowed, "--allow", "syscall", code=OK)
    assert report["verdict"] == "allowed"


@pytest.mark.parametrize("mib, code", [(511, OK), (513, INCONCLUSIVE)])
def test_a_step_that_reads_more_than_a_room_records_is_not_safe(shop, mib, code):
    level = shop.folder / "level"
    with level.open("wb") as file:
        file.truncate(mib << 20)
    game = shop.build(world("char piece[1 << 20];", f"""
        if (n != 3) return;
        FILE* file = fopen("{level}", "r");
        while (fread(piece, sizeof piece, 1, file) > 0) {{}}
        fclose(file);""", headers=["cstdio"]))
    report = shop.json("doctor", game, "--steps", 10, code=code)
    assert [found["kind"] for found in report["findings"]] == ["large_read"] * (code != OK)


@pytest.mark.parametrize("flag", ["--seed", "--game-config"])
def test_a_setting_that_would_be_ignored_is_refused(shop, flag):
    game = shop.build(world("", ""))
    report = shop.json("doctor", game, "--like", shop.play(game, 10), flag, 1, code=COULD_NOT_RUN)
    assert "--like" in report["error"]
