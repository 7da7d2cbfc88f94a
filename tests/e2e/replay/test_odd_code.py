"""Code that write marks find hard to follow re-runs as it ran."""
from workshop import Workshop, world

SWITCH = """[[gnu::noinline]] void upgrade(unsigned level, long* stats) {
  switch (level) {
    case 5: stats[5] += 11;
    case 4: stats[4] ^= 7;
    case 3: stats[3] += 5;
    case 2: stats[2] -= 3;
    case 1: stats[1] += 2;
    case 0: stats[0] += 1;
  }
}"""
INTERPRETER = """
static ucontext_t game, script;
static uint64_t cells[100000], dice = 88172645463325252;
static uint64_t roll() { dice ^= dice << 13; dice ^= dice >> 7; return dice ^= dice << 17; }
static void interpret() {
#define AT(label) int(static_cast<char*>(&&label) - static_cast<char*>(&&add))
#define NEXT goto *(static_cast<char*>(&&add) + table[roll() % 3])
  static const int table[] = {AT(add), AT(set), AT(wait)};
  NEXT;
  add: ++cells[roll() % 100000]; NEXT;
  set: cells[roll() % 100000] = dice; NEXT;
  wait: swapcontext(&script, &game); NEXT;
}"""
RESUME = """if (n == 1) {
    getcontext(&script);
    script.uc_stack = {.ss_sp = new char[1 << 16], .ss_size = 1 << 16};
    makecontext(&script, interpret, 0);
  }
  swapcontext(&game, &script);"""


def test_a_switch_of_the_large_code_model(tmp_path):
    shop = Workshop(tmp_path)
    game = shop.build(world("long stats[6] = {};", "upgrade(n % 7, stats);", SWITCH),
                      options=["-O2", "-mcmodel=large"])
    assert shop.json("rerun", shop.play(game, 30))["verdict"] == "identical"


def test_a_fibre_that_waits_in_a_function_with_no_marks(tmp_path):
    shop = Workshop(tmp_path)
    game = shop.build(world("", RESUME, INTERPRETER, ["ucontext.h"]))
    assert shop.json("rerun", shop.play_without_start(game, 3000))["verdict"] == "identical"
