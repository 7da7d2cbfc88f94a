// server GAME.so FOLDER SEED COME_AND_GO STEPS PRESS_EVERY
// Records the bots' session, prints its messages and marks its last step. Any earlier presses only
// have it keep checkpoints.
#include <poll.h>

#include <iostream>
#include <tickrec/room.hpp>

#include "bots.h"

int main(int /*count*/, char** arguments) try {
  Bots bots{.random = std::stoull(arguments[3]), .come_and_go = arguments[4][0] == '1'};
  tickrec::Room room(
      {.game = arguments[1], .seed = bots.random, .folder = arguments[2], .unpaced = true});
  const auto press = [&room](uint32_t client, uint32_t lead_steps) {
    room.mark(
        {.client = client, .step = room.step_number(), .lead_steps = lead_steps, .note = "there"});
    for (pollfd answer{room.answer_fd(), POLLIN, 0}; !room.next_answer();) poll(&answer, 1, 1000);
  };
  const uint32_t press_every = std::stoul(arguments[6]);
  for (uint32_t step = 1; step <= std::stoul(arguments[5]); ++step) {
    if (press_every != 0 && step % press_every == 0) press(step, 1);
    for (uint32_t client = 1; client <= BOTS; ++client) {
      const int kind = bots_act(&bots, client);
      if (kind >= 0) room.add(kind, client, step, {reinterpret_cast<char*>(bots.keys[client]), 3});
    }
    for (const auto& message : room.step()) std::cout << '>' << message.data << '\n';
    std::cout.flush();
  }
  press(1, 0);
  room.finish();
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
