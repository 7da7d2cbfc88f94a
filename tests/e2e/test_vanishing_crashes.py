"""A crash that only the hand-over makes go away is not proved fixed."""
import pytest

from workshop import INPUT, Workshop, edited, world

ENEMY = "struct Enemy { int hp = 5, id = 2; };"
ENEMIES = "std::vector<Enemy> enemies = std::vector<Enemy>(100); int sum = 0;"
LATE = 37_000  # Past the 20 minutes that are played from step 0 unasked.
SWAP = ("hp = 5, id = 2", "id = 2, hp = 5")


@pytest.fixture
def shop(tmp_path):
    return Workshop(tmp_path)


def heap_of(size):
    return f"static uint64_t heap_bytes(std::string_view) {{ return {size}; }}"


def late_proof(shop, game, edits, actions):
    original, patch = shop.build_all(game, edited(game, *edits))
    return shop.prove(shop.play(original, 99_000, actions, crashes=True), patch)


@pytest.mark.parametrize("heap, edits", [(heap_of(1 << 16), ()), ("", SWAP)], ids=["same", "swap"])
def test_a_larger_world_does_not_fix_a_bad_index(shop, heap, edits):
    game = world(ENEMIES + heap, "for (auto& a : actions) sum += enemies[0xffff * a.client].hp;",
                 ENEMY, ["vector"])
    proof = late_proof(shop, game, edits, [(LATE, INPUT, 1, "hit")])
    assert proof["verdict"] == "inconclusive" and "handed over" in proof["reason"], proof


def test_a_larger_heap_does_not_fix_a_leak(shop):
    game = world(ENEMIES + "std::list<long> log;" + heap_of(1 << 20),
                 "if (n % 2) log.push_back(n);", ENEMY, ["list", "vector"])
    proof = late_proof(shop, game, SWAP, [])
    assert proof["verdict"] == "inconclusive" and "handed over" in proof["reason"], proof


@pytest.mark.parametrize("edits, verdict", [
    (SWAP, "crashed"), (("5, id = 2", "5; long id = 2"), "crashed"),
    ((*SWAP, "enemies[99]", "enemies[98]"), "proved")], ids=["swap", "widen", "fix"])
def test_a_stale_index_finds_what_it_found_before(shop, edits, verdict):
    game = world(ENEMIES, """
        if (n == 100) enemies.back().hp = 1, enemies.pop_back();
        if (!actions.empty()) sum = 100 / (enemies[99].hp - 1);""", ENEMY, ["vector"])
    proof = late_proof(shop, game, edits, [(LATE, INPUT, 1, "hit")])
    assert proof["verdict"] == verdict, proof
