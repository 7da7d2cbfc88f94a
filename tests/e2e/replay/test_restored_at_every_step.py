"""A fresh process that is given the world of any step plays the next as the live room does."""
import pytest

from workshop import Workshop, world

# In so short a play the doctor restores a new process after each step, and compares whole worlds.
STEPS = 9
OPTIONS = [("g++", "-O0"), ("g++", "-O3 -fstack-protector-all"), ("g++", "-Os -mcmodel=large"),
           ("clang++-19", "-O2")]
GAME = world("""
    struct Crate { uint64_t cells[300]; };
    std::vector<Crate> crates{40};
    std::map<uint64_t, std::string> names;
    double tiny = 1e-300;""", """
    for (const tickrec_action& action : actions) names[action.client] += tickrec::data_of(action);
    crates[rand() % 40].cells[rand() % 300] = n;
    crates[rand() % 40] = crates[n % 40];
    if (n % 3 == 0) names.erase(names.begin(), names.lower_bound(rand() % 4));
    try { tiny /= crates.at(n * 9).cells[0] + 1e5; } catch (const std::exception&) { tiny *= 3; }
    """, headers=["cstdlib", "map", "string", "vector"])
SERVER = """
#include <tickrec/background.h>
#include <tickrec/server.h>
#include <unistd.h>
#include <atomic>
#include <cstdlib>
#include <thread>
#include <vector>
std::atomic<int> frame;
std::atomic<double> total;
void square(const void* input, size_t, void* result, size_t) {
  const std::vector<int> sides(100, *static_cast<const int*>(input));
  *static_cast<int*>(result) = sides[3] * sides[99];
}
int main() {
  std::thread([] {
    for (int side = 0, area = 0;; side = rand() % 100, total = total + area, usleep(20000))
      tickrec_run_outside(square, &side, sizeof side, &area, sizeof area);
  }).detach();
  std::thread([] {
    thread_local std::vector<int> seen;
    for (;; usleep(7000)) seen.push_back(frame);
  }).detach();
  for (;; tickrec_end_step(), usleep(33333)) ++frame;
}"""


@pytest.mark.parametrize("compiler, options", OPTIONS)
def test_of_a_game(tmp_path, compiler, options):
    shop = Workshop(tmp_path)
    game = shop.build(GAME, compiler=compiler, options=options.split())
    for seed in (1, 2):
        shop.tickrec("doctor", game, "--steps", STEPS, "--seed", seed)


@pytest.mark.parametrize("compiler, options", OPTIONS[::3])
def test_of_a_server(servers, compiler, options):
    server = servers.build_text("server.cpp", SERVER, *options.split(), compiler=compiler)
    servers.tickrec("doctor", server, "--steps", STEPS)
