// diary-room GAME STEPS [STEP:KIND:DATA...] plays those actions, all from one client with one
// sequence number, and marks the last step. A checkpoint falls on every tenth step.
#include <iostream>
#include <span>
#include <tickrec/room.hpp>

int main(int argc, char** argv) try {
  const std::span<char*> words(argv, argc);
  tickrec::Room room({.game = words[1], .unpaced = true, .checkpoint_steps = 10});
  const uint64_t steps = std::stoull(words[2]);
  for (uint64_t step = 1; step <= steps; ++step) {
    for (const std::string action : words.subspan(3)) {
      if (std::stoull(action) != step) continue;
      room.add(std::stoi(action.substr(action.find(':') + 1)), 1, 1,
               action.substr(action.rfind(':') + 1));
    }
    room.step();
  }
  room.mark({.client = 1, .step = steps, .lead_steps = 10});
  room.finish(std::chrono::minutes(2));
  std::cout << R"({"session": ")" << room.session() << R"(", "mark": ")"
            << room.next_answer().value().mark << "\"}\n";
  return 0;
} catch (const std::exception& error) {
  std::cerr << "diary-room: " << error.what() << '\n';
  return 2;
}
