"""What follows a C game's root in its block is state too."""
import pytest

from workshop import Workshop, edited, world


@pytest.fixture(scope="module")
def shop(tmp_path_factory):
    return Workshop(tmp_path_factory.mktemp("shop"))


GAME = """
#include <stddef.h>
#include <stdlib.h>
#include <tickrec/game.h>
struct Rules { int bite; int heal; };
Rules rules;
struct Player { int health; int score; };
struct World { uint64_t steps; uint64_t count; TAIL };
HOLDER
static void* create(uint64_t, const char*, size_t) {
  World* world = (World*)calloc(1, sizeof(World) + COUNT * sizeof(Player));
  world->count = COUNT;
  return world;
}
static void step(void* state, uint64_t n, const tickrec_action*, size_t) {
  World* world = (World*)state;
  Player* player = PLAYERS + world->count - 1;
  world->steps += 1 + player->health;
  rules.bite++;
  if (n == 20) player->health = 7;
  if (n == 80) player->score = 1;
}
static const tickrec_type number = {TICKREC_TYPE_UINT, 8, 8};
static const tickrec_member fields[] = {{"steps", offsetof(World, steps), &number},
                                        {"count", offsetof(World, count), &number}};
static const tickrec_type type = {TICKREC_TYPE_STRUCT, 8, sizeof(World), "World", 0, fields, 2};
extern "C" const tickrec_game tickrec_game_definition = {
    .interface_version = TICKREC_GAME_INTERFACE, .name = "arena", .steps_per_second = 30,
    .create = create, .step = step, .schema = SCHEMA};
"""
FLEXIBLE = ("TAIL", "Player players[];", "HOLDER", "", "PLAYERS", "world->players")
GAMES = {
    "flexible": (*FLEXIBLE, "COUNT", "64", "SCHEMA", "&type"),
    "undescribed": (*FLEXIBLE, "COUNT", "1", "SCHEMA", "0"),
    "bytes": ("TAIL", "char rest[];", "HOLDER", "", "PLAYERS", "(Player*)world->rest",
              "COUNT", "64", "SCHEMA", "&type"),
    "first_member": ("TAIL", "", "HOLDER", "struct Arena { World world; Player players[COUNT]; };",
                     "PLAYERS", "((Arena*)world)->players", "COUNT", "64", "SCHEMA", "&type"),
}
GAMES["short_first_member"] = tuple("1" if word == "64" else word for word in GAMES["first_member"])
SWAP = ("int health; int score;", "int score; int health;")


def try_patch(shop, case, *edits):
    return shop.try_patch(edited(GAME, *GAMES[case]), *edits)


def outcome(report):
    return report["verdict"], (report["first_difference"] or {}).get("step")


@pytest.mark.parametrize("case", GAMES)
def test_what_follows_the_root_is_compared(shop, case):
    report = try_patch(shop, case, "score = 1", "score = 2")
    assert outcome(report) == ("differs", 80) and report["from_step_0"] is None, report
    if case == "flexible":
        assert report["first_difference"]["fields"][0]["path"] == "players[63].score", report


@pytest.mark.parametrize("case", ["flexible", "undescribed"])
def test_the_roots_array_is_compared_in_its_new_shape(shop, case):
    report = try_patch(shop, case, *SWAP, "score = 1", "score = 2")
    assert outcome(report) == ("differs", 80), report


@pytest.mark.parametrize("case", ["flexible", "undescribed"])
@pytest.mark.parametrize("old, new", [
    ("int health;", "long health;"), ("uint64_t count;", "uint64_t count; long spare[9];")],
    ids=["element", "root"])
def test_an_array_that_would_not_fit_is_made_anew(shop, case, old, new):
    report = try_patch(shop, case, old, new, "score = 1", "score = 2")
    assert outcome(report) == ("differs", 80) and report["from_step_0"], report


@pytest.mark.parametrize("case", ["bytes", "first_member", "short_first_member"])
def test_a_changed_type_in_an_untyped_tail_is_no_difference(shop, case):
    report = try_patch(shop, case, *SWAP)
    assert report["verdict"] in ("identical", "inconclusive"), report


@pytest.mark.parametrize("case", ["flexible", "bytes"])
def test_an_array_does_not_hinder_a_change_to_another_type(shop, case):
    report = try_patch(shop, case, "int bite; int heal;", "int heal; int bite;",
                       "rules.bite++", "rules.bite += 1 + (n == 70)")
    assert outcome(report) == ("differs", 70) and not report["possible_difference"], report


@pytest.mark.parametrize("case", ["flexible", "first_member"])
@pytest.mark.parametrize("old, new", [
    ("static int fire",
     'extern "C" [[gnu::retain, gnu::used]] int pad() { return rand(); } static int fire'),
    ("int charge;", "long charge; long more[5];")], ids=["code", "type"])
def test_pointers_after_the_root_go_by_their_targets(shop, case, old, new):
    game = edited(
        GAME, *GAMES[case], "struct Player {",
        """struct Item { int charge; };
        static int fire(Item* item) { return ++item->charge; }
        struct Player { Item* item; int (*use)(Item*);""",
        "if (n == 20) player->health = 7;",
        """if (n == 20) player->item = new Item(), player->use = fire;
        if (n > 20) player->health = player->use(player->item);""")
    report = shop.try_patch(game, old, new, "score = 1", "score = 2")
    # Nothing says what a pointer in untyped bytes leads to.
    if case == "first_member" and "charge" in old:
        assert report["verdict"] == "inconclusive", report
    else:
        assert outcome(report) == ("differs", 80), report


ROUNDED = "static void* operator new(size_t size) { return calloc(1, (size + 4095) & ~4095); }"


def try_root(shop, members, step, *edits):
    game = world("int score = 0, lives = 0; " + members, step + " if (n == 80) score = 1;",
                 "struct Player { int health; int score; };", ["cstdlib"])
    return shop.try_patch(game, *edits, "score = 1", "score = 2")


@pytest.mark.parametrize("edit", [("score = 0, lives = 0", "lives = 0, score = 0"), SWAP],
                         ids=["root", "other"])
def test_zeros_after_the_root_do_not_hinder_a_new_order(shop, edit):
    report = try_root(shop, ROUNDED + "Player one{};", "one.health++;", *edit)
    assert outcome(report) == ("differs", 80) and not report["possible_difference"], report


@pytest.mark.parametrize("kept", ["void*", "int*", "uintptr_t"])
def test_nor_does_a_pointer_among_them_differ(shop, kept):
    report = try_root(shop, ROUNDED + f"{kept} kept = 0;",
                      f"if (n == 10) kept = ({kept})&((Player*)(this + 1))[3].score;", *SWAP)
    assert outcome(report) == ("differs", 80) and report["from_step_0"], report


@pytest.mark.parametrize("members", [ROUNDED + "long first = 0;", "long first = 0; int rest[0];"],
                         ids=["rounded", "empty_array"])
def test_a_root_with_zeros_after_it_may_grow(shop, members):
    report = try_root(shop, members, "", "int score = 0", "long score = 0")
    assert outcome(report) == ("differs", 80) and not report["possible_difference"], report


def test_padding_behind_a_plain_pointer_hides_no_later_difference(shop):
    game = world("Shot* shots = (Shot*)calloc(16, sizeof(Shot)); int score = 0;", """
        if (n == 60) memset(shots + 3, 0xff, sizeof(Shot)), shots[3].kind = 1, shots[3].x = 2;
        if (n == 80) score = 1;""", "struct Shot { char kind; double x; };", ["cstdlib", "cstring"])
    assert outcome(shop.try_patch(game, "0xff", "0", "score = 1", "score = 2")) == ("differs", 80)
