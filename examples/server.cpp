// The smallest game server: it plays ten seconds with two scripted players, recording to a folder,
// and presses F8 at the end.
#include <poll.h>

#include <tickrec/game.h>
#include <iostream>
#include <tickrec/room.hpp>

int main(int argc, char** argv) try {
  if (argc != 3) {
    std::cerr << "usage: example-server GAME.so FOLDER\n";
    return 2;
  }
  // A real server steps by its clock, and leaves out `unpaced`.
  tickrec::Room room({.game = argv[1], .seed = 7, .folder = argv[2], .unpaced = true});

  for (uint32_t tick = 1; tick <= 300; ++tick) {
    room.add(TICKREC_ACTION_INPUT, 1, tick, tick % 50 < 20 ? "left" : "right");
    room.add(TICKREC_ACTION_INPUT, 2, tick, tick % 7 < 4 ? "left" : "right");
    for (const tickrec::Room::Message& message : room.step()) {
      if (tick == 300) std::cout << "to client " << message.client << ": " << message.data << '\n';
    }
  }

  // A real client says which step and session it saw, since it may have outlived an earlier room.
  room.mark({.client = 1,
             .step = room.step_number(),
             .lead_steps = 150,
             .note = "it looks odd",
             .session = room.session()});
  std::optional<tickrec::Room::Answer> answer;
  while (!(answer = room.next_answer())) {
    pollfd readable{room.answer_fd(), POLLIN, 0};
    poll(&readable, 1, -1);
  }
  if (answer->outcome == TICKREC_REFUSED) throw std::runtime_error(answer->text);
  room.finish();
  std::cout << "saved mark " << answer->mark << " in " << argv[2] << '/' << room.session()
            << ".tickrec\n";
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
