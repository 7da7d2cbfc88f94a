"""Each of these shows a known issue of engines that own their memory."""
import pytest

from workshop import Workshop, edited, engine

pytestmark = pytest.mark.xfail(strict=True, reason="journal/bugs/engines-and-take-overs.md")

FILES = """#include <cstdio>
    #include <cstdlib>
    int byte_at(const char* path, long offset = 0) {
      FILE* file = fopen(path, "r");
      if (file == nullptr) return -1;
      fseek(file, offset, SEEK_SET);
      const int byte = getc(file);
      return fclose(file), byte;
    }
    void put(const char* path, char byte) {
      FILE* file = fopen(path, "w");
      putc(byte, file), fclose(file);
    }
"""
# What a step does in order to fill the cache, and what load() does.
CACHES = {
    "second_level_of_a_pack": ('if (n == 1 || n == 9) cache = byte_at("pack", n * 50000);',
                               'byte_at("pack", 450000)'),
    "edited_file": ("""if (n == 5) put("rules", 'b');
                       if (n == 1 || n == 9) cache = byte_at("rules");""", 'byte_at("rules")'),
    "own_file": ("""if (n == 1) put("own", 'c'), cache = byte_at("own");""", 'byte_at("own")')}


@pytest.fixture
def shop(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "pack").write_text("x" * 300_000 + "y" * 300_000)
    (tmp_path / "rules").write_text("a")
    return Workshop(tmp_path)


def play(shop, source):
    return shop.play(shop.build(source, options=["--tickrec-own-memory"]), 100, lead=50)


@pytest.mark.parametrize("cache", CACHES)
def test_load_reads_what_the_room_last_read(shop, cache):
    fill, refill = CACHES[cache]
    source = edited(engine("int cache = 0;", fill + "drops = {cache};", FILES), "return loaded;",
                    f"if (!bytes.empty()) loaded->cache = {refill}; return loaded;")
    shop.tickrec("inspect", play(shop, source))


def test_a_global_may_be_made_from_a_variable(shop):
    shop.env["SPEED"] = "4"
    file = play(shop, engine("", "drops = {speed};",
                             FILES + 'const int speed = getenv("SPEED") != nullptr;'))
    del shop.env["SPEED"]
    shop.tickrec("rerun", file)
