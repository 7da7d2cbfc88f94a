"""A large build is unpacked and decoded once, and linked once for most edits."""
from harness import BIN, DIFFERS, run
from workshop import Workshop, edited, world

SERVER = """
#include <map>
#include <string>
#include <tickrec/server.h>
struct Enemy { virtual ~Enemy() = default; int health = 100; Enemy* friend_ = this; };
struct Boss : Enemy { std::map<std::string, int> loot{{"gold", 7}}; };
Enemy* boss;
__attribute__((noipa)) void hit(Enemy& enemy, int frame) { enemy.health -= frame == 20 ? 9 : 0; }
int main() {
  Enemy* volatile target = boss = new Boss;
  for (int frame = 0; frame < 30; ++frame) hit(*target, frame), tickrec_end_step();
  tickrec_mark(1, "tester", "");
}"""


def large(servers, source, name):
    with open(servers.folder / "map", "w") as asset:
        asset.truncate(33 << 20)
    return servers.build_text(f"{name}/server.cpp", source, "--tickrec-assets=map")


def test_the_cache_changes_no_answer_even_if_it_is_damaged(servers):
    file = servers.record(large(servers, SERVER, "first")).file
    patches = [large(servers, edited(SERVER, "== 20 ? 9", edit), name)
               for name, edit in (("fix", "== 20 ? 8"), ("harmless", "% 99 == 20 ? 9"))]
    cache = servers.folder / ".cache/tickrec/builds"

    def answers():
        # The first learns nothing of the stacks, which the later ones need.
        values = [servers.json("inspect", file, "--step", 25, path)["value"]
                  for path in ("boss.health", "boss.loot", "main::target")]
        fix, harmless = (servers.json("rerun", file, "--build", patch, code=code)
                         for patch, code in zip(patches, (DIFFERS, 0)))
        return values, fix["first_difference"], fix["method"], harmless["verdict"]

    def kept():
        return {path.name: path.stat().st_ino for path in cache.iterdir()}

    first, files = answers(), kept()
    assert first[0][0] == 91 and first[0][2] == "&boss" and first[2] == "graft"
    assert first[1]["fields"] == [{"path": "boss.health", "original": "91", "patched": "92"}]
    assert {name.startswith("types.") for name in files} == {False, True}
    servers.json("inspect", file, "--step", 25, "main::target")
    assert kept() == files  # So nothing had to be decoded.
    assert answers() == first
    for path in cache.iterdir():
        with open(path, "r+b") as damaged:
            damaged.seek(path.stat().st_size // 2)
            damaged.write(b"damage")
    assert answers() == first


def test_one_link_makes_the_same_library_as_two(servers):
    source = """
        #include <x86intrin.h>
        int main(void) { return __rdtsc() == 0 /* more */; }"""

    def linked(text, room=None):
        program = servers.build_text("server.c", text)
        program.with_suffix(".so").unlink(missing_ok=True)
        if room is not None:
            program.with_suffix(".so.room").write_text(room)
        trace = run("bash", "-xc", 'export SHELLOPTS; exec "$@"', "-", BIN / "tickrec-link",
                    program, env=servers.env).stderr
        return program.with_suffix(".so").read_bytes(), trace.count("+ link\n") > 1

    library, _ = linked(source)
    assert linked(source) == (library, False)
    assert linked(source, "256 48") == linked(source, "rubbish") == (library, True)
    longer = edited(source, "/* more */", "+ __rdtsc()")
    assert linked(longer) == linked(longer, "")


def test_a_message_gives_the_verdict_without_a_walk_of_very_many_objects(tmp_path):
    source = world("Link* first = chain(); int hp = 100;",
                   'if (n == 80) hp -= 2, tickrec_send(0, &hp, sizeof hp);',
                   """struct Link { Link* next; };
                   Link* chain(int links = 1'100'000, Link* last = nullptr) {
                     while (links-- > 0) last = new Link{last};
                     return last;
                   }""")
    report = Workshop(tmp_path).try_patch(source, "hp -= 2", "hp -= 1")
    difference = report["first_difference"]
    assert difference["step"] == 80 and difference["fields"][-1]["path"] == "outgoing message 0"
    assert "since a message differs" in report["not_compared"][0]
