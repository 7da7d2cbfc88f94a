"""Things that share a name, an address or a first letter are not taken for each other."""
import pytest

from harness import CHECK_FAILED
from workshop import Workshop, edited, world

CLANG = "clang++-19"


@pytest.fixture
def shop(tmp_path):
    return Workshop(tmp_path)


def departs_in_step_80(report):
    if report["verdict"] == "inconclusive":
        return "step 80" in report["reason"]
    return report["verdict"] == "differs" and report["first_difference"]["step"] == 80


@pytest.mark.parametrize("handle", ["state*", "void*"])
def test_an_opaque_struct_is_not_read_as_its_namesake(shop, tmp_path, handle):
    game = world("state* door = (state*)open_door();", "blow(); turn(door, n);",
                 f"struct state; {handle} open_door(); void turn({handle}, int); void blow();")
    air = tmp_path / "air.cpp"
    air.write_text("struct state { char kind; int wind; } air; void blow() { ++air.wind; }")
    builds = []
    for angle in (90, 45):
        door = tmp_path / "door.cpp"
        door.write_text(f"""struct state {{ short id, angle; int uses; }};
            {handle} open_door() {{ return (state*)__builtin_calloc(1, sizeof(state)); }}
            void turn({handle} it, int n) {{ if (n == 80) ((state*)it)->angle = {angle}; }}""")
        builds.append(shop.build(game, options=[air, door]))
    report = shop.json("rerun", shop.play(builds[0], 100, lead=50), "--build", builds[1], code=None)
    assert departs_in_step_80(report), report
    assert handle == "void*" or report["first_difference"]["fields"][0]["path"] == "door.angle"


@pytest.mark.parametrize("scope, static, compiler", [
    ("namespace", "", "g++"), ("namespace", "", CLANG), ("struct", "static", "g++")])
def test_functions_of_a_scope_say_which_struct_is_meant(shop, tmp_path, scope, static, compiler):
    def declared(name):
        return f"""struct state; {scope} {name} {{
            {static} state* open(); {static} void turn(state*, int); }};"""

    door, air = tmp_path / "door.cpp", tmp_path / "air.cpp"
    door.write_text(declared("doors") + """struct state { short id, angle; int uses; };
        state* doors::open() { return new state(); }
        void doors::turn(state* it, int n) { if (n == 80) it->angle = 90; }""")
    air.write_text(declared("winds") + """struct state { char kind; int wind; } air;
        state* winds::open() { return &air; }
        void winds::turn(state* it, int n) { it->wind = n; }
        void (*turn)(state*, int) = winds::turn;
        void blow() { turn(winds::open(), 1); }""")
    game = world("state* door = doors::open();", "blow(); doors::turn(door, n);",
                 declared("doors") + "void blow();")
    file = shop.play(shop.build(game, compiler=compiler, options=[air, door]), 100)
    found = shop.json("find", file, *shop.check("expect(w.door.angle ~= 90)"), code=CHECK_FAILED)
    assert found["step"] == 80


@pytest.mark.parametrize("linkage", ["", 'extern "C"'])
def test_functions_that_are_inlined_across_files_say_it_too(shop, tmp_path, linkage):
    door, air = tmp_path / "door.cpp", tmp_path / "air.cpp"
    door.write_text(f"""struct state {{ short id, angle; int uses; }};
        {linkage} state* open_door() {{ return new state(); }}
        {linkage} void turn(state* it, int n) {{ if (n == 80) it->angle = 90; }}""")
    air.write_text("""struct state { char kind; int wind; } air;
        extern "C" { static void turn(state* it, int n) { it->wind += n; } }
        void blow() { turn(&air, 1); }""")
    game = world("state* door = open_door();", "blow(); turn(door, n);", f"""struct state;
        {linkage} state* open_door(); {linkage} void turn(state*, int); void blow();""")
    file = shop.play(shop.build(game, options=["-O2", "-flto", air, door]), 100)
    found = shop.json("find", file, *shop.check("expect(w.door.angle ~= 90)"), code=CHECK_FAILED)
    assert found["step"] == 80


@pytest.mark.parametrize("member, old, new", [
    ("int (*kept)(int)", "patrol", "flee"), ("Loot* kept", "new Gold", "new Junk"),
    ("const int* kept", "kSlow", "kFast")], ids=["function", "class", "table"])
def test_what_takes_the_place_of_an_unlinked_symbol_is_not_that(shop, member, old, new):
    game = world(f"{member} = nullptr;", f"if (n == 80) kept = {old};", """
        static int patrol(int x) { return x + 1; }
        static int flee(int x) { return x - 9; }
        static const int kSlow[] = {1, 2}, kFast[] = {3, 4};
        struct Loot { virtual int worth() = 0; };
        struct Gold : Loot { int worth() { return 100; } };
        struct Junk : Loot { int worth() { return 1; } };""")
    report = shop.try_patch(game, f"= {old}", f"= {new}")
    assert departs_in_step_80(report), report


@pytest.mark.parametrize("letter, start", [
    ("wchar_t", 'L"'), ("char16_t", 'u"'), ("char", '"a\\0')])
def test_a_literal_is_compared_whole(shop, letter, start):
    game = world(f"const {letter}* goal = nullptr;", f'goal = {start}hunt";')
    report = shop.try_patch(game, "goal = " + start, f'goal = n >= 80 ? {start}hide" : {start}')
    assert departs_in_step_80(report), report


@pytest.mark.parametrize("target", ["unsigned char", "void"])
def test_a_letter_does_not_differ_by_the_letters_beside_it(shop, target):
    game = world(f"const {target}* grade = nullptr; const char* others[4] = {{}};", f"""
        if (n == 99999) tickrec_fail("PAD");
        if (n == 80) grade = (const {target}*)"A";
        if (n == 99998) others[0] = "B", others[1] = "C", others[2] = "D", others[3] = "";""")
    # One of these puts the letters at an even address, as a 16-bit text has.
    reports = [shop.try_patch(edited(game, "PAD", pad), '"B"', '"E"', compiler=CLANG,
                              options=["-O2"]) for pad in ("z", "xz")]
    assert {report["verdict"] for report in reports} == {"identical"}, reports


def test_a_graft_finds_a_wide_literal_whole(shop):
    game = world("const wchar_t* goal = nullptr; int total = 0;", """/* log */
        if (n == 10) goal = L"hunt";
        if (goal) total += goal[1];
        if (n == 80) total += 1;""", "", ["cstdio"])
    report = shop.try_patch(game, "/* log */", 'if (total < 0) printf("%p", L"help");',
                            "+= 1", "+= 2")
    assert report["first_difference"]["step"] == 80 and report["first_step"] > 0, report


@pytest.mark.parametrize("options", [[], ["-O0"]], ids=["inlined", "called"])
def test_swapped_lambdas_of_one_size_are_not_taken_for_each_other(shop, options):
    one, other = "auto open = [] { ++opened; };", "auto close = [] { ++closed; };"
    game = world("std::vector<void (*)()> calls; int score = 0;", one + other + """
        if (n == 10) calls = {open, open, close};
        for (auto call : calls) call();
        if (n == 80) score += 1;""", "int opened, closed;", ["vector"])
    patch = edited(game, one + other, other + one, "+= 1", "+= 2")
    original, patched = shop.build_all(game, patch, options=options)
    report = shop.json("rerun", shop.play(original, 100, lead=50), "--build", patched, code=None)
    assert departs_in_step_80(report) or "reorders lambdas" in (report["reason"] or ""), report


ALIKE = """#include <map>
#include <memory>
#include <set>
#include <unordered_set>
#include <vector>
struct Enemy { int health = 100; };"""
TEMPORARY = """std::string line(20 + n * 37 % 200, 'x');
               asm volatile("" ::"r"(line.data()) : "memory");"""


def report_on_lookalikes(shop, table, step, old, new):
    game = world(f"std::vector<std::shared_ptr<Enemy>> all; {table} alerted;",
                 "/*a*/ if (n >= 60) { auto it = std::make_shared<Enemy>(); " + step + " }", ALIKE)
    original, patch = shop.build(game), shop.build(edited(game, old, new))
    return shop.json("rerun", shop.play(original, 100, lead=50), "--build", patch, code=None)


@pytest.mark.parametrize("table, addition", [
    ("std::unordered_set<Enemy*>", "alerted.insert(it.get());"),
    ("std::set<std::shared_ptr<Enemy>>", "alerted.insert(it);"),
    ("std::map<std::weak_ptr<Enemy>, int, std::owner_less<>>", "alerted[it] = n;")])
def test_keys_that_look_alike_are_paired_as_their_owners_are(shop, table, addition):
    report = report_on_lookalikes(shop, table, "all.push_back(it); " + addition, "/*a*/", TEMPORARY)
    assert report["verdict"] == "equivalent", report


@pytest.mark.parametrize("step, old, new", [
    ("all.push_back(it); if (n == 80) alerted[&*all[0]] = alerted[&*all[1]] = 1;", "[1]", "[2]"),
    ("all.push_back(it); alerted[it.get()] = n == 80 ? 1 : 0;", "? 1", "? 2")])
def test_a_change_among_keys_that_look_alike_is_seen(shop, step, old, new):
    report = report_on_lookalikes(shop, "std::map<Enemy*, int>", step, old, new)
    assert (report["verdict"], report["first_difference"]["step"]) == ("differs", 80), report


def test_keys_that_nothing_tells_apart_make_no_false_difference(shop):
    report = report_on_lookalikes(shop, "std::map<std::shared_ptr<Enemy>, int>", "alerted[it] = n;",
                                  "/*a*/", TEMPORARY)
    assert report["verdict"] in ("equivalent", "inconclusive"), report


QUEUED = ALIKE + """
    struct Unit { int team = 0; Enemy body; };
    const Enemy kKinds[3] = {};
    struct ByHealth { bool operator()(Enemy* a, Enemy* b) const { return a->health < b->health; } };
    struct Event {
      int time, who;
      bool operator<(const Event& other) const { return time < other.time; }
    };"""


@pytest.mark.parametrize("table, first, second", [
    ("std::multiset<Enemy*, ByHealth>", "&units[0].body", "&units[1].body"),
    ("std::multiset<Event>", "Event{5, 1}", "Event{5, 2}")])
def test_the_order_of_a_queues_equal_keys_is_state(shop, table, first, second):
    game = world(f"std::vector<Unit> units{{3}}; {table} queue;",
                 f"if (n == 80) queue = {{{first}, {second}}};", QUEUED)
    report = shop.try_patch(game, f"{first}, {second}", f"{second}, {first}")
    assert (report["verdict"], report["first_difference"]["step"]) == ("differs", 80), report


@pytest.mark.parametrize("members, step, old, new", [
    ("std::vector<Unit> units{3}; std::set<Enemy*> seen;",
     "if (n == 80) seen = {&units[0].body, &units[1].body};", "[1]", "[2]"),
    ("std::set<const Enemy*> seen;", "if (n == 80) seen = {&kKinds[0], &kKinds[1]};", "[1]", "[2]"),
    ("std::map<std::shared_ptr<Enemy>, int> seen;",
     "if (n >= 60 && n < 70) seen[std::make_shared<Enemy>()];"
     "if (n == 80) for (auto& entry : seen) entry.second = 1;",
     "second = 1", "second = 2")],
    ids=["members", "constants", "values"])
def test_a_difference_that_no_pairing_would_remove_is_named(shop, members, step, old, new):
    report = shop.try_patch(world(members, "/*a*/" + step, QUEUED), old, new, "/*a*/", TEMPORARY)
    assert (report["verdict"], report["first_difference"]["step"]) == ("differs", 80), report


def try_litter(shop, before, members, step, *edits, flags=()):
    """The patch also allocates otherwise."""
    game = world(members, f"/* litter */ if (n >= 60 && n < 90) {{ {step} }}",
                 "struct Foe { int hp = 0; };" + before,
                 ["map", "memory", "set", "string", "variant", "vector"])
    litter = "std::string line(20 + n * 37 % 200, 'x'); char* volatile kept = line.data();"
    return shop.try_patch(game, "/* litter */", litter, *edits, flags=flags)


def test_an_order_by_a_pointer_within_a_key_settles_nothing(shop):
    report = try_litter(
        shop, "struct Ref { Foe* foe; auto operator<=>(const Ref&) const = default; };",
        "std::vector<std::shared_ptr<Foe>> all; std::multimap<Ref, int> seen;",
        "all.push_back(std::make_shared<Foe>(int(n))); seen.emplace(Ref{&*all.back()}, n);")
    assert report["verdict"] in ("equivalent", "inconclusive"), report


@pytest.mark.parametrize("queued, edit", [
    (0, ("n + 500", "n + 600")), (0, ('"spawn"', '"leave"')), (3, ("n + 500", "n + 600")),
    (3, ('"spawn", 5', '"spawn", 6')), pytest.param(3, ('"spawn"', '"old"'), marks=(
        pytest.mark.xfail(strict=True, reason="journal/bugs/event-queue-doubted.md")))],
    ids=["delay", "pointer", "among_others", "payload", "pointer_among_others"])
def test_another_event_in_a_queue_differs_though_it_has_a_pointer(shop, queued, edit):
    game = world("std::multiset<Event> queue;",
                 f'if (n <= {queued}) queue.insert({{n, "old"}});'
                 'if (n == 80) queue.insert({n + 500, "spawn", 5});', """struct Event {
                   uint64_t at;
                   const char* what;
                   std::optional<int> damage;
                   bool operator<(const Event& other) const { return at < other.at; }
                 };""", ["optional", "set"])
    report = shop.try_patch(game, *edit)
    assert (report["verdict"], report["first_difference"]["step"]) == ("differs", 80), report


@pytest.mark.xfail(strict=True, reason="journal/bugs/event-queue-doubted.md")
def test_so_does_another_payload_if_the_patch_also_allocates(shop):
    report = try_litter(
        shop, """struct Event {
          uint64_t at;
          std::shared_ptr<Foe> foe;
          std::variant<int, float> damage;
          bool operator<(const Event& other) const { return at < other.at; }
        };""", "std::multiset<Event> queue;",
        "queue.insert({n, std::make_shared<Foe>(), n == 80 ? 5 : 1});", "? 5", "? 6")
    assert report["verdict"] == "differs" and report["first_difference"]["step"] == 80, report


def test_an_ignored_field_does_not_pair_lookalikes(shop):
    report = try_litter(
        shop, "struct Note { int born, debug; };", "std::map<std::shared_ptr<Foe>, Note> seen;",
        "seen[std::make_shared<Foe>()] = {int(n), 1};", ", 1}", ", 2}",
        flags=["--ignore", "seen[].second.debug"])
    assert report["verdict"] in ("equivalent", "inconclusive"), report


def test_a_wide_text_that_is_kept_as_bytes_is_not_its_first_letter(shop):
    game = world("const uint8_t* order = nullptr;",
                 'if (n == 80) order = (const uint8_t*)u"Attack";')
    assert shop.try_patch(game, "Attack", "Abort!")["verdict"] in ("differs", "inconclusive")
