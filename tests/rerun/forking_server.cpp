// Plays 100 steps, forks half way, and presses F8. Its last argument says what the child does:
//   leaves    returns from main, which closes its copy of the room
//   meddles   tries to use the room
//   lingers   outlives the server, which crashes in place of the press
#include <fmt/format.h>
#include <sys/wait.h>
#include <tickrec/game.h>
#include <unistd.h>

#include <tickrec/room.hpp>

namespace {

void play_until(tickrec::Room& room, uint64_t last) {
  while (room.step_number() < last) {
    room.add(TICKREC_ACTION_INPUT, 1, room.step_number(), "wait");
    room.step();
  }
}

void meddle(tickrec::Room& room) {
  const auto attempt = [](const auto& call) {
    try {
      call();
    } catch (const tickrec::RoomError& error) {
      fmt::print(stderr, "child: {}\n", error.what());
    }
  };
  attempt([&] { room.step(); });
  attempt([&] { room.mark({.client = 2, .step = 1}); });
  room.finish();
}

void await_success(pid_t child) {
  int status = 0;
  if (waitpid(child, &status, 0) != child || status != 0)
    throw std::runtime_error(fmt::format("the child ended with status {}", status));
}

}  // namespace

int main(int argc, char** argv) try {
  if (argc != 4) throw std::runtime_error("usage: forking-server GAME.so FOLDER CHILD");
  const std::string_view child_does = argv[3];
  tickrec::Room room({.game = argv[1], .folder = argv[2], .unpaced = true});
  play_until(room, 50);

  const pid_t child = fork();
  if (child == 0) {
    if (child_does == "meddles") meddle(room);
    if (child_does == "lingers") pause();
    return 0;
  }
  if (child_does != "lingers") await_success(child);
  play_until(room, 100);
  if (child_does == "lingers") std::abort();

  room.mark({.client = 1, .step = room.step_number()});
  return room.finish(std::chrono::minutes(1)) && room.next_answer() ? 0 : 1;
} catch (const std::exception& error) {
  fmt::print(stderr, "forking-server: {}\n", error.what());
  return 2;
}
