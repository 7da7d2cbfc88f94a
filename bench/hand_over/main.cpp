// Times each part of a patched re-run that is not the game's own work:
//
//   build/bin/hand-over-bench build/games/ashfall/ashfall.so
//   build/games/ashfall/ashfall_shield_fix.so
#include <algorithm>
#include <chrono>
#include <map>

#include "base/error.hpp"
#include "base/files.hpp"
#include "game/loader/private_room.hpp"
#include "rerun/doctor/examination.hpp"
#include "state/compare/comparison.hpp"
#include "state/hand_over/hand_over.hpp"

namespace tickrec {
namespace {

using ingame::kPageBytes;

constexpr uint64_t kHandOverStep = 300;
constexpr uint64_t kComparedSteps = 100;

class Timings {
 public:
  template <typename Work>
  void time(const std::string& name, const Work& work) {
    const auto start = std::chrono::steady_clock::now();
    work();
    samples_ms_[name].push_back(
        std::chrono::duration<double, std::milli>(std::chrono::steady_clock::now() - start)
            .count());
  }

  void print() {
    for (auto& [name, samples] : samples_ms_) {
      std::ranges::sort(samples);
      fmt::print("{:34} median {:8.3f} ms, worst {:8.3f} ms, of {}\n", name,
                 samples[samples.size() / 2], samples.back(), samples.size());
    }
  }

 private:
  std::map<std::string, std::vector<double>> samples_ms_;
};

using Pages = std::map<uint32_t, Bytes>;

// Makes `copy` equal to `world`, and returns the pages that it had to change.
Pages catch_up(Bytes& copy, BytesView world) {
  Pages changed;
  for (uint64_t at = 0; at < world.size(); at += kPageBytes) {
    const BytesView page = world.substr(at, kPageBytes);
    if (page == BytesView(copy).substr(at, kPageBytes)) continue;
    page.copy(&copy[at], kPageBytes);
    changed.emplace(at / kPageBytes, page);
  }
  return changed;
}

struct Original {
  Bytes world;  // At the hand-over.
  std::vector<std::pair<Bytes, Pages>> later_steps;
};

Original play_original(const std::string& library) {
  game::PrivateRoom room(library);
  room.create(1, "");
  const auto made_up = doctor::made_up_steps(1, Step(2 * kHandOverStep));
  Step step;
  while (++step <= Step(kHandOverStep)) room.game().step(step, made_up(step).actions);
  Original original{Bytes(room.world())};
  for (Bytes copy = original.world; original.later_steps.size() < kComparedSteps; ++step) {
    const Bytes applied = made_up(step).actions;
    room.game().step(step, applied);
    original.later_steps.emplace_back(applied, catch_up(copy, room.world()));
  }
  return original;
}

uint64_t differing_words(BytesView first, BytesView second) {
  uint64_t count = 0;
  for (uint64_t at = 0; at < first.size(); at += 8)
    count += first.substr(at, 8) != second.substr(at, 8) ? 1 : 0;
  return count;
}

void measure(const std::string& original_library, const std::string& patched_library) {
  Original original = play_original(original_library);
  Timings timings;
  std::optional<types::Program> before, after;
  std::optional<types::HandOver> hand_over;
  timings.time("1. read a build", [&] { before.emplace(read_file(original_library)); });
  timings.time("1. read a build", [&] { after.emplace(read_file(patched_library)); });
  timings.time("2. compare the builds' types", [&] { hand_over.emplace(*before, *after); });
  game::PrivateRoom room(patched_library);
  room.map(hand_over->world_bytes(original.world), original.world);
  timings.time("3. hand over", [&] { hand_over->carry_out(original.world, room.game()); });
  fmt::print("World of {} bytes; {} raw words differ straight after the hand-over.\n",
             original.world.size(), differing_words(original.world, room.world()));

  types::Comparison whole({*before, original.world}, {*after, room.world()});
  types::Comparison incremental({*before, original.world}, {*after, room.world()});
  incremental.compare();
  Bytes copy(room.world());
  Step step(kHandOverStep);
  uint64_t differing_steps = 0;
  for (const auto& [actions, pages] : original.later_steps) {
    room.game().step(++step, actions);
    std::vector<uint32_t> changed;
    for (const auto& [page, bytes] : catch_up(copy, room.world())) changed.push_back(page);
    for (const auto& [page, bytes] : pages) {
      bytes.copy(&original.world[page * kPageBytes], kPageBytes);
      changed.push_back(page);
    }
    timings.time("4. compare a step, changed pages", [&] {
      differing_steps += incremental.compare(types::whole_pages(changed)).values.empty() ? 0 : 1;
    });
    timings.time("5. compare a step, every page", [&] { whole.compare(); });
  }
  fmt::print("{} of {} steps differ by value.\n", differing_steps, kComparedSteps);
  timings.print();
}

}  // namespace
}  // namespace tickrec

int main(int argc, char** argv) try {
  if (argc != 3)
    tickrec::fail(tickrec::Cause::kInvalid, "usage: hand-over-bench ORIGINAL.so PATCHED.so");
  tickrec::measure(argv[1], argv[2]);
} catch (const tickrec::Error& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 2;
}
