// Obeys its arguments after the game's path, in order, and then waits for a signal:
//   play N             steps until step N
//   join               client 1 joins
//   press TESTER NOTE  client 1 presses, as if for the first time, and the answer is printed
//   wait               goes on at a SIGUSR1
//   chain              handles SIGTERM by calling the handler that was there before
#include <fmt/format.h>
#include <poll.h>
#include <tickrec/game.h>
#include <unistd.h>

#include <csignal>
#include <tickrec/room.hpp>

namespace {

struct sigaction earlier;

void print(std::string_view event, std::string_view fields) {
  fmt::print(R"({{"event": "{}", {}}}{})", event, fields, '\n');
  std::fflush(stdout);
}

void press(tickrec::Room& room, const char* tester, const char* note) {
  room.mark({.client = 1, .number = 1, .step = room.step_number(), .note = note, .tester = tester});
  std::optional<tickrec::Room::Answer> answer;
  while (!(answer = room.next_answer())) {
    pollfd readable{room.answer_fd(), POLLIN, 0};
    poll(&readable, 1, -1);
  }
  print("answer", fmt::format(R"("mark": "{}")", answer->mark));
}

void chain() {
  struct sigaction action{};
  action.sa_flags = SA_SIGINFO;
  action.sa_sigaction = [](int signal, siginfo_t* info, void* context) {
    if (earlier.sa_handler != SIG_DFL) earlier.sa_sigaction(signal, info, context);
  };
  sigaction(SIGTERM, &action, &earlier);
}

}  // namespace

int main(int argc, char** argv) try {
  sigset_t go_on;
  sigemptyset(&go_on);
  sigaddset(&go_on, SIGUSR1);
  sigprocmask(SIG_BLOCK, &go_on, nullptr);

  tickrec::Room room({.game = argv[1], .unpaced = true});
  const std::string state =
      fmt::format(R"("session": "{}", "uplink": {})", room.session(), room.stats().uplink_pid);
  print("started", state);
  for (int at = 2; at < argc; ++at) {
    const std::string_view order = argv[at];
    if (order == "play") {
      for (const uint64_t last = std::stoull(argv[++at]); room.step_number() < last;) room.step();
    } else if (order == "join") {
      room.add(TICKREC_ACTION_JOIN, 1, 0, "");
    } else if (order == "press") {
      press(room, argv[at + 1], argv[at + 2]);
      at += 2;
    } else if (order == "chain") {
      chain();
    } else {
      print("waiting", state);
      int signal = 0;
      sigwait(&go_on, &signal);
    }
  }
  print("done", state);
  while (true) pause();
} catch (const std::exception& error) {
  fmt::print(stderr, "scripted-server: {}\n", error.what());
  return 2;
}
