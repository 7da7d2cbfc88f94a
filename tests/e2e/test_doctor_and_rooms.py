"""The doctor calls no game safe whose moments a room could not save."""
import pytest

from harness import CHECK_FAILED, OK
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
