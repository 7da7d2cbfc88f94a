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

struct Action {
  uint16_t kind = 0;
  uint32_t client = 0;
  std::string text;
};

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
      if (kind != kPause) room.add(kind, client, step, text);
      while (kind == kPause && access(text.c_str(), F_OK) != 0) poll(nullptr, 0, 10);
    }
    room.step();
  }
  room.mark({.client = 1,
             .step = room.step_number(),
             .lead_steps = static_cast<uint32_t>(std::stoul(argv[4]))});
  std::optional<tickrec::Room::Answer> answer;
  while (!(answer = room.next_answer())) {
    pollfd readable{room.answer_fd(), POLLIN, 0};
    poll(&readable, 1, -1);
  }
  if (answer->outcome == TICKREC_REFUSED) throw std::runtime_error(answer->text);
  fmt::print(stderr, "{}\n", answer->text);
  fmt::print("{}\n", answer->mark);
  return room.finish(std::chrono::minutes(2)) ? 0 : 1;
} catch (const std::exception& error) {
  fmt::print(stderr, "acting-server: {}\n", error.what());
  return 2;
}
