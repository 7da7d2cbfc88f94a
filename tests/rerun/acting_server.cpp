// Plays the actions that standard input lists, one "step kind client text" to a line. It presses F8
// at its last step, and prints the answer.
#include <fmt/format.h>
#include <poll.h>
#include <unistd.h>

#include <iostream>
#include <map>
#include <tickrec/room.hpp>

namespace {

// Not for the game: the room stands still until the file that the text names exists.
constexpr uint16_t kPause = 65535;
// Nor this: the step before is marked, so that a checkpoint is kept a moment before that.
constexpr uint16_t kMark = 65534;

struct Action {
  uint16_t kind = 0;
  uint32_t client = 0;
  std::string text;
};

tickrec::Room::Answer mark(tickrec::Room& room, uint32_t client, uint32_t lead_steps) {
  room.mark({.client = client, .step = room.step_number(), .lead_steps = lead_steps});
  std::optional<tickrec::Room::Answer> answer;
  while (!(answer = room.next_answer())) {
    pollfd readable{room.answer_fd(), POLLIN, 0};
    poll(&readable, 1, -1);
  }
  if (answer->outcome == TICKREC_REFUSED) throw std::runtime_error(answer->text);
  return *answer;
}

}  // namespace

int main(int argc, char** argv) try {
  if (argc != 5 && argc != 6)
    throw std::runtime_error("usage: acting-server GAME.so FOLDER STEPS LEAD_STEPS [WORLD_FILE]");
  std::multimap<uint64_t, Action> actions;
  uint64_t step = 0;
  for (Action action; std::cin >> step >> action.kind >> action.client >> action.text;)
    actions.emplace(step, action);

  tickrec::Room::Options options{.game = argv[1], .seed = 7, .folder = argv[2], .unpaced = true};
  if (argc == 6) options.world_file = argv[5];
  tickrec::Room room(options);
  for (step = 1; step <= std::stoull(argv[3]); ++step) {
    for (auto [at, end] = actions.equal_range(step); at != end; ++at) {
      const auto& [kind, client, text] = at->second;
      if (kind < kMark) room.add(kind, client, step, text);
      if (kind == kMark) mark(room, client, 1);
      while (kind == kPause && access(text.c_str(), F_OK) != 0) poll(nullptr, 0, 10);
    }
    room.step();
  }
  const tickrec::Room::Answer answer = mark(room, 1, std::stoul(argv[4]));
  fmt::print(stderr, "{}\n", answer.text);
  fmt::print("{}\n", answer.mark);
  return room.finish(std::chrono::minutes(2)) ? 0 : 1;
} catch (const std::exception& error) {
  fmt::print(stderr, "acting-server: {}\n", error.what());
  return 2;
}
