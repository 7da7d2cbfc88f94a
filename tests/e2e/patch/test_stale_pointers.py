"""A pointer that has outlived its target reads another object by a wrong type."""
import itertools

import pytest

from workshop import Workshop, edited, world

# All have one size of block, so that `live` gets the memory of `stale`.
STALE = {"numbers": "int color, size; float weight; short a, b;",
         "double": "double weight, height;",
         "text": "char name[16];",
         "nodes": "Node* root; long count;"}
LIVE = {"code": "void (*call)() = tick; const char* name = \"hook\";",
        "heap": "Hook* hook = new Hook; long* count = new long(3);",
        "numbers": "long id = 5; long hp = 100;"}
PATCHES = {"moves_code": ("/* before */", "int calls; void count() { ++calls; }",
                          "/* tick */", "count();"),
           "moves_heap": ("/* first */", "char* added = new char[200]();"),
           "reorders_live": ("FIRST; SECOND;", "SECOND; FIRST;")}


@pytest.fixture(scope="module")
def shop(tmp_path_factory):
    return Workshop(tmp_path_factory.mktemp("shop"))


def game_of(stale, live, *edits):
    first, second, _ = LIVE[live].split(";")
    source = world("""/* first */
        Stale* stale = [] { auto* volatile gone = new Stale{}; delete gone; return +gone; }();
        Live* live = new Live;
        int hp = 0;""", "tick(); /* more */", f"""/* before */
        int frames;
        [[gnu::noipa]] void tick() {{ ++frames; /* tick */ }}
        struct Node {{ int color, size; }};
        struct Hook {{ void (*call)() = tick; }};
        struct Stale {{ {STALE[stale]} }};
        struct Live {{ FIRST; SECOND; }};""")
    return edited(edited(source, *edits), "FIRST", first, "SECOND", second)


@pytest.mark.parametrize("stale, live, patch", [
    ("nodes", "heap", "moves_code"), ("numbers", "code", "moves_code"),
    ("double", "code", "moves_code"), ("text", "code", "moves_code"),
    ("numbers", "heap", "moves_heap"), ("nodes", "heap", "reorders_live"),
    ("numbers", "numbers", "reorders_live"), ("double", "numbers", "reorders_live")])
def test_it_makes_no_harmless_patch_differ_and_hides_no_difference(shop, stale, live, patch):
    game, harmless, harmful = shop.build_all(
        game_of(stale, live), game_of(stale, live, *PATCHES[patch]),
        game_of(stale, live, *PATCHES[patch], "/* more */", "hp += n == 15;"))
    rerun = "rerun", shop.play(game, 20), "--build"
    report = shop.json(*rerun, harmless, code=None)
    assert report["verdict"] == ("inconclusive" if patch == "reorders_live" else "equivalent")
    assert shop.json(*rerun, harmful, code=None)["first_difference"]["step"] == 15


def test_a_change_to_the_object_that_has_its_memory_now_still_differs(shop):
    report = shop.try_patch(game_of("numbers", "numbers"), "/* more */", "live->hp -= n == 70;")
    assert (report["verdict"], report["first_difference"]["step"]) == ("differs", 70)


def test_nor_does_it_show_a_value_that_is_ignored(shop):
    report = shop.try_patch(game_of("double", "numbers"), "/* more */", "live->hp -= n == 70;",
                            flags=["--ignore", "live.hp"])
    assert report["verdict"] != "differs"


def test_nor_does_an_untyped_one_whose_memory_only_the_patch_has_used_again(shop):
    def game(deletions):
        return world("void* sent{}; Note *kept{}, *walls[2]{};", f"""if (n == 70) {{
            Note* volatile first = new Note{{}}; walls[0] = new Note{{}};
            Note* volatile second = new Note{{}}; walls[1] = new Note{{}};
            sent = first, {deletions}, kept = new Note{{7}}; }}""", "struct Note { long a, b; };")
    builds = shop.build_all(game("delete first, delete second"),
                            game("delete second, delete first"))
    for original, patch in itertools.permutations(builds):
        report = shop.json("rerun", shop.play(original, 80), "--build", patch, code=None)
        assert report["verdict"] == "inconclusive" and "freed memory" in report["reason"]


CASTS = {"its_start": ("float a, b;", "float x, y; /* field */ int hp;", "unit"),
         "other_types": ("long both;", "int x, y; /* field */ int hp;", "unit"),
         "padded": ("char tag; double a;", "char kind; double x; /* field */ int hp;", "unit"),
         "its_middle": ("float a, b;", "int hp; /* field */ float x, y;", "&unit->x"),
         "the_changed_value": ("int a, b;", "int x, hp; /* field */", "unit")}


@pytest.mark.parametrize("cast", CASTS)
def test_a_struct_that_is_cast_is_not_taken_for_one(shop, cast):
    place, unit, address = CASTS[cast]
    game = world(f"Unit* unit = new Unit{{}}; Place* place = (Place*){address};", "/* more */",
                 f"struct Place {{ {place} }}; struct Unit {{ {unit} }};")
    reshaped = edited(game, "/* field */", "long mp = 5;")
    original, harmless, harmful = shop.build_all(
        game, reshaped, edited(reshaped, "/* more */", "unit->hp += n == 70;"))
    rerun = "rerun", shop.play(original, 100), "--build"
    assert shop.json(*rerun, harmless, code=None)["verdict"] == "equivalent"
    assert shop.json(*rerun, harmful, code=None)["first_difference"]["step"] == 70


def test_but_one_that_reads_a_new_field_of_the_object_there_makes_no_difference(shop):
    game = edited(game_of("double", "numbers"), "long id = 5;", "int id = 5;", "long hp = 100;",
                  "int hp = 100; /* field */")
    assert shop.try_patch(game, "/* field */", "long mp = 7;")["verdict"] != "differs"


@pytest.mark.parametrize("container", ["string", "vector<char>", "vector<int>"])
def test_nor_does_one_that_reads_a_containers_buffer(shop, container):
    game = world(f"Node* stale{{}}; std::{container} name;", """if (n == 60) {
        Node* volatile gone = new Node{}; stale = gone; delete gone;
        name = decltype(name)(23 / sizeof name[0], 0);
        std::iota(name.begin(), name.end(), 'a'); } /* more */""",
                 "struct Node { /* field */ int a, b, c, d; };", ["numeric", "string", "vector"])
    reshaped = edited(game, "/* field */", "int added;")
    original, harmless, harmful = shop.build_all(
        game, reshaped, edited(reshaped, "/* more */", "if (n == 70) ++name[3];"))
    rerun = "rerun", shop.play(original, 100), "--build"
    assert "freed and used again" in shop.json(*rerun, harmless, code=None)["reason"]
    assert shop.json(*rerun, harmful, code=None)["first_difference"]["step"] == 70
