// For tests that need the same mark every time. It records a match of 64 bots until one finds that
// its shots do nothing, presses F8 for it, and prints JSON lines.
#include <fmt/format.h>

#include "bots/match.hpp"
#include "wire/console.hpp"
#include "wire/udp.hpp"

namespace ashfall {
namespace {

constexpr uint32_t kPlayers = 64;
constexpr Console kConsole{.json = true};

void report_hash(uint64_t step, std::optional<uint64_t> hash) {
  kConsole.report(
      {{"event", "step"}, {"step", step}, {"hash", fmt::format("{:016x}", hash.value())}});
}

void press_f8(tickrec::Room& room, const Match::Witness& witness, uint32_t lead_s) {
  room.mark(
      {.client = witness.client, .step = witness.step, .lead_steps = lead_s * kStepsPerSecond});
  std::optional<tickrec::Room::Answer> answer;
  while (!(answer = room.next_answer()))
    wait_readable(std::array{room.answer_fd()}, Clock::now() + std::chrono::seconds(1));
  if (answer->outcome != TICKREC_SAVED) throw std::runtime_error(answer->text);
  kConsole.report({{"event", "answered"},
                   {"mark", answer->mark},
                   {"session", room.session()},
                   {"client", witness.client},
                   {"step", witness.step}});
}

}  // namespace
}  // namespace ashfall

int main(int argc, char** argv) try {
  using namespace ashfall;
  if (argc != 4) throw std::runtime_error("usage: ashfall-match GAME.so CONFIG LEAD_S");
  Match match(
      {.game = argv[1], .seed = 1, .config = argv[2], .unpaced = true, .on_hash = report_hash},
      kPlayers);
  while (!match.complaints().contains(kNoDamage.tag)) {
    match.room().add(TICKREC_ACTION_BACKEND, 0, 0, "news from the backend");
    match.play(1);
  }
  press_f8(match.room(), match.complaints().at(kNoDamage.tag), std::stoul(argv[3]));
  return match.room().finish() ? 0 : 1;
} catch (const std::exception& error) {
  fmt::print(stderr, "ashfall-match: {}\n", error.what());
  return 2;
}
