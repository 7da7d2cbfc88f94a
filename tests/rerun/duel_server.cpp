// Plays 200 steps as fast as it can, presses F8 on the last 100, and prints JSON lines. Every fifth
// step hits a fighter. Started by `tickrec rerun --serve`, it replays or plays on instead.
#include <fmt/format.h>
#include <poll.h>
#include <tickrec/game.h>

#include <tickrec/room.hpp>

namespace {

constexpr uint64_t kSteps = 200;
constexpr uint64_t kStepsToNextBase = 3700;  // A waypoint comes sooner, but is not promised.
constexpr uint32_t kLeadSteps = 100;

void print_hash(uint64_t step, std::optional<uint64_t> hash) {
  fmt::print(R"({{"event": "step", "step": {}, "hash": "{:016x}"}})"
             "\n",
             step, hash.value());
}

void play(tickrec::Room& room, uint64_t steps) {
  for (; steps > 0; --steps) {
    const uint64_t step = room.step_number() + 1;
    room.add(TICKREC_ACTION_INPUT, 1, step,
             step % 5 == 0 ? fmt::format("hit {}", step % 4) : "wait");
    room.step();
  }
}

void press_f8(tickrec::Room& room) {
  room.mark({.client = 1, .step = room.step_number(), .lead_steps = kLeadSteps, .tags = {"duel"}});
  std::optional<tickrec::Room::Answer> answer;
  while (!(answer = room.next_answer())) {
    pollfd readable{room.answer_fd(), POLLIN, 0};
    poll(&readable, 1, -1);
  }
  if (answer->outcome != TICKREC_SAVED) throw std::runtime_error(answer->text);
  fmt::print(R"({{"event": "answer", "mark": "{}", "session": "{}"}})"
             "\n",
             answer->mark, room.session());
}

}  // namespace

int main(int argc, char** argv) try {
  if (argc != 4 && argc != 5)
    throw std::runtime_error("usage: duel-server GAME.so QUIRK FOLDER [STEPS]");
  std::setvbuf(stdout, nullptr, _IOLBF, 0);  // The game may crash.
  tickrec::Room room({.game = argv[1],
                      .config = argv[2],
                      .folder = argv[3],
                      .unpaced = true,
                      .checkpoint_steps = 30,
                      .on_hash = print_hash});
  play(room, room.replay_steps_left().value_or(argc == 5 ? std::stoull(argv[4]) : kSteps));
  if (!room.replay_steps_left()) press_f8(room);
  const std::string_view quirk = argv[2];
  if (quirk == "nondeterministic") play(room, kStepsToNextBase);
  for (; quirk == "restless"; play(room, 10)) poll(nullptr, 0, 50);
  return room.finish(std::chrono::minutes(2)) ? 0 : 1;
} catch (const std::exception& error) {
  fmt::print(stderr, "duel-server: {}\n", error.what());
  return 2;
}
