"""`diff` lists what changed between two steps. Its paths and `history`'s take `[]`."""
import sys

import pytest

from harness import BIN, run
from workshop import Workshop, edited, world

GAME = world("""
    struct Unit { int hp = 5, xp = 0; };
    struct Link { int value; Link* next; };
    Unit units[3]; Unit* chosen = units; std::vector<std::string> names{"ann"};
    Link* chain = new Link{1, new Link{2}}; std::vector<bool> bits{false, false};""", """
    if (n == 1) chain->next->next = chain;
    if (n == 60) units[0].hp = 4, units[2].hp = 3, units[2].xp = 1;
    if (n == 61) names[0] = "bob", names.push_back("cy"), chain->next->value = 7, bits[1] = true;
    if (n == 62) chosen = units + 1, names.pop_back();""", headers=["string", "vector"])
SCRIPT = """foes = { { hp = 1 }, { hp = 2 } }
    foes[1].friend, foes[2].friend = foes[2], foes[1]
    function on_step(n) if n == 60 then foes[2].hp, boss = 0, "ogre" end end"""

PEAK_MEMORY = """import resource, subprocess, sys
subprocess.run(sys.argv[1:], check=True)
print(resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss, file=sys.stderr)"""


@pytest.fixture(scope="module")
def shop(tmp_path_factory):
    return Workshop(tmp_path_factory.mktemp("shop"))


@pytest.fixture(scope="module")
def file(shop):
    return shop.play(shop.build(GAME), 100, lead=60)


def diff(shop, *arguments):
    return shop.tickrec("diff", *arguments).stdout.splitlines()


def test_each_changed_value_is_listed_once(shop, file):
    assert diff(shop, file, 59, 61) == [
        "units[0].hp: 5 -> 4", "units[2].hp: 5 -> 3", "units[2].xp: 0 -> 1",
        'names[0]: "ann" -> "bob"', 'names[1]: (absent) -> "cy"', "chain.next.value: 2 -> 7",
        "bits[1]: false -> true"]
    assert diff(shop, file, 61, 62) == [
        "chosen: &units[0] -> &units[1]", 'names[1]: "cy" -> (absent)']
    assert diff(shop, file, 62, 100) == ["No value differs."]


def test_a_path_a_limit_and_a_patch(shop, file):
    assert diff(shop, file, 0, 100, "units[].hp", "--limit", 1) == [
        "units[0].hp: 5 -> 4", "and 1 more; raise --limit to see them"]
    patch = shop.build(edited(GAME, "xp = 1", "xp = 2"))
    found = shop.json("diff", file, 59, 60, "units[].xp", "--build", patch)
    assert found["changes"] == [{"path": "units[2].xp", "old": "0", "new": "2"}]


def test_a_scripts_tables_are_compared(shop):
    file = shop.play(shop.build_scripts(SCRIPT)[0], 100, lead=60)
    assert diff(shop, file, 59, 60) == ['lua.boss: (absent) -> "ogre"', "lua.foes[2].hp: 2 -> 0"]
    assert diff(shop, file, 59, 60, "lua.foes[].hp") == ["lua.foes[2].hp: 2 -> 0"]


@pytest.mark.parametrize("arguments, message", [
    ([61, 60], "earlier step first"), (["x", 60], "not a step"), ([60, 999], "999"),
    ([60, 61, "units[].mana"], "mana"), ([60, 61, "names[7]"], "neither step")])
def test_diff_names_what_is_wrong(shop, file, arguments, message):
    done = shop.tickrec("diff", file, *arguments, code=None)
    assert done.returncode != 0 and message in done.stderr and done.stdout == ""


def test_history_follows_every_element(shop, file):
    assert shop.tickrec("history", file, "names[]").stdout.splitlines() == [
        'step 40: names[0] = "ann"', 'step 61: names[0] = "bob"', 'step 61: names[1] = "cy"',
        "step 62: names[1] = (absent)"]
    changes = shop.json("history", file, "units[].hp")["changes"]
    assert [(c["step"], c["path"], c["value"]) for c in changes[3:]] == [
        (60, "units[0].hp", 4), (60, "units[2].hp", 3)]


def test_an_object_with_two_pointers_is_compared(shop):
    game = world("struct Foe { int hp; }; std::vector<Foe*> foes{new Foe{9}, new Foe{9}};"
                 "Foe* aim = foes[0];", "if (n == 60) --aim->hp; if (n == 61) aim = foes[1];",
                 headers=["vector"])
    file = shop.play(shop.build(game), 100, lead=60)
    assert diff(shop, file, 59, 60, "foes") == ["foes[0].hp: 9 -> 8"]
    assert "foes[0].hp: 9 -> 8" in diff(shop, file, 59, 61)
    changes = shop.json("history", file, "foes[0]")["changes"]
    assert [(one["step"], one["value"]) for one in changes[1:]] == [(60, {"hp": 8})]


def test_a_scripts_locals_are_compared(shop):
    script = "local score = 0 function on_step(n) if n == 60 then score = 55 end end"
    file = shop.play(shop.build_scripts(script)[0], 100, lead=60)
    assert diff(shop, file, 59, 60) == ["lua.on_step.(local score): 0 -> 55"]


def test_a_pointer_into_a_vector_leads_to_one_element(shop):
    game = world("struct Foe { int hp, slots[1]; }; std::vector<Foe> foes{{1, 2}, {3, 4}, {5, 6}};"
                 "Foe* aim = &foes[0];", "if (n == 60) foes[1].hp = 9;", headers=["vector"])
    assert diff(shop, shop.play(shop.build(game), 100, lead=60), 59, 60) == ["foes[1].hp: 3 -> 9"]


def test_history_says_where_a_pointer_is_aimed(shop):
    game = world("struct Foe { int hp; } *one = new Foe{9}, *other = new Foe{9}, *aim = one;",
                 "if (n == 60) aim = other;")
    changes = shop.json("history", shop.play(shop.build(game), 100), "aim")["changes"]
    assert changes[-1]["step"] == 60 and "other" in changes[-1]["value"]


def test_a_long_list_costs_no_more_for_each_node(shop):
    """With a path of its own for each node, this took 10 GB."""
    game = world("""
        struct Node { Node *next, *previous; int value; };
        Node* first = nullptr;
        static uint64_t heap_bytes(std::string_view) { return 8 << 20; }""", """
        for (int i = 0; n == 1 && i < 40000; ++i) {
          first = new Node{first};
          if (first->next) first->next->previous = first;
        }
        for (Node* one = first; n == 3 && one; one = one->next)
          one->value = one == first || !one->next;""")
    file = shop.play(shop.build(game), 5)
    done = run(sys.executable, "-c", PEAK_MEMORY, BIN / "tickrec", "diff", file, 2, 3, env=shop.env)
    assert done.stdout.splitlines() == [
        f"first{'.next' * 10}.(39978 more){'.next' * 11}.value: 0 -> 1", "first.value: 0 -> 1"]
    assert int(done.stderr.split()[-1]) < 1_000_000  # In kB.
