// Runs a room as studios' servers do, odd habits included. It takes an order a line, with tabs
// between the words, and answers each with a line. Its arguments are KEY=VALUE:
//   game, config, folder, rate, unpaced   the room's options
//   global       the room is a global, which exit() destroys
//   loader       a thread opens the room and ends, and then the tick thread starts
//   hasty        it gives a heavy step no time for its hash
//   echo         on_hash adds an action
//   throw        on_hash throws at that step
//   reaper       SIGCHLD is ignored
//   locked       all memory is locked
//   term         a handler of SIGTERM calls exit(0)
//   urgent       a handler of SIGURG, from before or after the room opens, ends the server
//   fault        a handler of SIGSEGV, from before the room, does this: recover, escape (which
//                leaves the signal blocked), nest (which never blocks it) or finish
#include <dlfcn.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/mman.h>
#include <tickrec/game.h>
#include <unistd.h>

#include <boost/algorithm/string.hpp>
#include <csetjmp>
#include <csignal>
#include <iostream>
#include <map>
#include <random>
#include <semaphore>
#include <span>
#include <thread>
#include <tickrec/room.hpp>

#include "game/runtime/layout.hpp"

namespace {

using Words = std::vector<std::string>;
using std::chrono::milliseconds;

std::map<std::string, std::string> settings;
tickrec::Room* room = nullptr;
std::unique_ptr<tickrec::Room> global_room;
uint64_t added = 0;
sigjmp_buf recovery;

uint64_t number(const std::string& text) { return text.empty() ? 0 : std::stoull(text); }
bool has(const char* key) { return !settings[key].empty(); }

void add(uint16_t kind, std::string_view data) {
  room->add(kind, 1, 0, data);
  ++added;
}

void on_hash(uint64_t step, std::optional<uint64_t> /*hash*/) {
  if (has("echo") && room != nullptr) add(TICKREC_ACTION_BACKEND, "echo");
  if (has("throw") && step == number(settings["throw"])) throw std::runtime_error("no hash log");
}

void open_room() {
  room = new tickrec::Room({.game = settings["game"],
                            .config = settings["config"],
                            .steps_per_second = static_cast<uint32_t>(number(settings["rate"])),
                            .folder = settings["folder"],
                            .unpaced = has("unpaced"),
                            .on_hash = on_hash});
  if (has("global")) global_room.reset(room);
}

// Each has `actions` inputs of `bytes` that do not compress, and any `errand`.
void play(uint64_t steps, uint64_t actions, uint64_t bytes, const std::string& errand) {
  static std::mt19937_64 random(std::random_device{}());
  std::vector<uint64_t> noise(bytes / sizeof(uint64_t) + 1);
  for (; steps > 0; --steps) {
    for (uint64_t count = 0; count < actions; ++count) {
      std::ranges::generate(noise, std::ref(random));
      add(TICKREC_ACTION_INPUT, {reinterpret_cast<const char*>(noise.data()), bytes});
    }
    if (!errand.empty()) add(TICKREC_ACTION_ADMIN, errand);
    room->step();
    if (!has("hasty")) room->await_hash(std::chrono::seconds(60));
  }
}

std::string next_answer(milliseconds patience) {
  const auto end = std::chrono::steady_clock::now() + patience;
  do {
    if (const auto answer = room->next_answer()) {
      const char* outcome = answer->outcome == TICKREC_SAVED     ? "saved"
                            : answer->outcome == TICKREC_REFUSED ? "refused"
                                                                 : "shortened";
      return fmt::format("{} {} {}", outcome, answer->reason, answer->mark);
    }
    pollfd readable{room->answer_fd(), POLLIN, 0};
    poll(&readable, 1, 20);
  } while (std::chrono::steady_clock::now() < end);
  return "pending";
}

std::string describe() {
  const tickrec_room_stats stats = room->stats();
  return fmt::format(R"({{"session": "{}", "step": {}, "added": {}, "unlogged": {}, )"
                     R"("unhashed": {}, "over_2ms": {}, "uplink": {}, "restarts": {}, )"
                     R"("full_core": {}, "hurried": {}, "hurried_us": {}}})",
                     room->session(), room->step_number(), added, stats.unlogged_steps,
                     stats.unhashed_steps, stats.steps_over_2ms, stats.uplink_pid,
                     stats.uplink_restarts, stats.full_core_steps, stats.hurried_steps,
                     stats.hurried_total_us);
}

void fault() {
  void* const forbidden = mmap(nullptr, 1, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (sigsetjmp(recovery, settings["fault"] != "escape") == 0)
    *static_cast<volatile char*>(forbidden) = 1;
}

void fault_on_lasting_thread() {
  static std::binary_semaphore survived(0);
  std::thread([] {
    sigset_t stop;  // It is for the tick thread.
    sigemptyset(&stop);
    sigaddset(&stop, SIGTERM);
    pthread_sigmask(SIG_BLOCK, &stop, nullptr);
    fault();
    survived.release();
    while (true) pause();
  }).detach();
  survived.acquire();
}

// Flips the unused byte just below the world's heap, behind the game's back.
void poke() {
  const auto& header =
      *reinterpret_cast<tickrec::ingame::WorldHeader*>(tickrec::ingame::kWorldAddress);
  *reinterpret_cast<char*>(header.heap_begin - 1) ^= 1;
}

std::string obey(const Words& words) {
  const std::string& order = words[0];
  if (order == "play") play(number(words[1]), number(words[2]), number(words[3]), words[4]);
  if (order == "act") add(TICKREC_ACTION_ADMIN, words[1]);
  if (order == "press") {
    room->mark({.client = 1,
                .number = number(words[1]),
                .step = room->step_number(),
                .lead_steps = static_cast<uint32_t>(number(words[2])),
                .session = words.size() > 3 ? words[3] : ""});
  }
  if (order == "answer") return next_answer(milliseconds(number(words[1])));
  if (order == "describe") return describe();
  if (order == "finish") return room->finish(milliseconds(number(words[1]))) ? "true" : "false";
  if (order == "close") delete std::exchange(room, nullptr);
  if (order == "open") open_room();
  if (order == "chdir" && chdir(words[1].c_str()) != 0) return "error";
  if (order == "setuid" && setuid(number(words[1])) != 0) return "error";
  if (order == "dlopen" && dlopen(settings["game"].c_str(), RTLD_NOW | RTLD_NOLOAD) == nullptr)
    return "error";
  if (order == "poke") poke();
  if (order == "fault") fault();
  if (order == "fault-elsewhere") fault_on_lasting_thread();
  return "ok";
}

void say(const std::function<std::string()>& work) {
  try {
    std::cout << work() << '\n' << std::flush;
  } catch (const std::exception& error) {
    std::cout << "error " << error.what() << '\n' << std::flush;
  }
}

void serve() {
  for (std::string line; std::getline(std::cin, line);) {
    Words words;
    boost::split(words, line, boost::is_any_of("\t"));
    words.resize(5);
    say([&] { return obey(words); });
  }
}

void handle(int signal, void (*handler)(int), int flags = 0) {
  struct sigaction action{};
  action.sa_handler = handler;
  action.sa_flags = SA_ONSTACK | flags;
  sigaction(signal, &action, nullptr);
}

// NOLINTBEGIN(bugprone-signal-handler,cert-err52-cpp)
void take_up_habits() {
  if (has("reaper")) handle(SIGCHLD, SIG_IGN);
  if (has("locked") && mlockall(MCL_CURRENT | MCL_FUTURE | MCL_ONFAULT) != 0) _exit(3);
  if (settings["urgent"] == "before") handle(SIGURG, _exit);
  if (has("term")) handle(SIGTERM, [](int) { std::exit(0); });
  const int flags = settings["fault"] == "nest" ? SA_NODEFER : 0;
  if (has("fault")) handle(SIGSEGV, [](int) { siglongjmp(recovery, 1); }, flags);
  if (settings["fault"] == "finish") handle(SIGSEGV, [](int) { _exit(room->finish() ? 4 : 5); });
  if (settings["fault"] != "report") return;
  handle(SIGSEGV, [](int) {
    std::cout << "reporting\n" << std::flush;
    while (true) pause();
  });
}
// NOLINTEND(bugprone-signal-handler,cert-err52-cpp)

}  // namespace

int main(int argc, char** argv) {
  for (const std::string argument : std::span(argv, argc).subspan(1))
    settings[argument.substr(0, argument.find('='))] = argument.substr(argument.find('=') + 1);
  take_up_habits();
  const auto open = [] { say([] { return obey({"open"}); }); };
  if (has("loader")) {
    std::thread(open).join();
    std::thread(serve).join();
  } else {
    open();
    if (settings["urgent"] == "after") handle(SIGURG, _exit);
    serve();
  }
}
