"""An engine that owns its memory is grafted only if it reads the saved bytes as the room did."""
from pathlib import Path

import pytest

from harness import DIFFERS
from workshop import Workshop, edited, world

GAME = world("""
    std::unique_ptr<Entity> unit;
    static uint64_t heap_bytes(std::string_view) { return 1 << 20; }
    void save() const {
      int fields[2];
      if (unit) unit->exchange(fields, true), tickrec_save(fields, sizeof fields);
    }
    static World* load(std::string_view bytes) {
      World* loaded = new World(0, "");
      int fields[2];
      if (bytes.copy((char*)fields, sizeof fields))
        loaded->unit.reset(spawn()), loaded->unit->exchange(fields, false);
      return loaded;
    }""", "if (n == 10) unit.reset(spawn()); if (unit) unit->think(n);", """
    extern const int kPlaces[] = {0, 1};
    [[gnu::noinline]] int place(volatile int field) { return kPlaces[field]; }
    struct Entity {
      virtual ~Entity() = default;
      virtual void exchange(int* fields, bool saves) = 0;
      virtual void think(int n) = 0;
    };
    struct Unit : Entity {
      int hp = 100, mana = 3;
      void exchange(int* fields, bool saves) override {
        int &a = fields[place(0)], &b = fields[place(1)];
        if (saves) a = hp, b = mana; else hp = a, mana = b;
      }
      void think(int n) override {
        if (n == 80) hp -= 5;
        tickrec::send_message(0, std::to_string(hp));
      }
    };
    Entity* (*volatile spawn)() = []() -> Entity* { return new Unit; };""", ["memory", "string"])
OTHER_ORDERS = [
    ("true), tickrec_save", "true), std::swap(fields[0], fields[1]), tickrec_save",
     "loaded->unit.reset", "std::swap(fields[0], fields[1]), loaded->unit.reset"),
    ("&a = fields[place(0)], &b", "&b = fields[place(0)], &a"), ("{0, 1}", "{1, 0}")]


@pytest.mark.parametrize("compiler", ["g++", "clang++-19"])
def test_a_patch_that_loads_in_another_order_makes_its_own_world(tmp_path: Path,
                                                                 compiler: str) -> None:
    shop, fix = Workshop(tmp_path), edited(GAME, "hp -= 5", "hp -= 7")
    original, *patches = shop.build_all(GAME, fix, *(edited(fix, *edit) for edit in OTHER_ORDERS),
                                        compiler=compiler, options=["--tickrec-own-memory"])
    file = shop.play(original, 100, lead=50)
    reports = [shop.json("rerun", file, "--build", patch, code=DIFFERS) for patch in patches]
    assert [(report["method"], report["first_difference"]["step"]) for report in reports] == [
        ("graft", 80), *[("from_step_0", 80)] * len(OTHER_ORDERS)]
