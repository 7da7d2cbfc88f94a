// Makes a game of a program: its main() is the first of the threads that each step runs.
#include <cstdlib>
#include <vector>

#include "game/runtime/process.hpp"
#include "game/server/config.hpp"
#include "game/server/events.hpp"
#include "game/server/lasting.hpp"
#include "game/server/loading.hpp"
#include "game/server/scheduler.hpp"
#include "game/server/settings.hpp"

extern "C" {
extern const char tickrec_server_name[];  // From tickrec-link.
extern uint64_t tickrec_servers_canary;   // In enter.S.
int tickrec_servers_main(int count, char** arguments, char** variables) asm("main");

// Variables are recorded one by one, as getenv() is asked for them, so this list is empty.
char* tickrec_no_variables[1];
char** __wrap_environ = tickrec_no_variables;
char* __wrap_program_invocation_name;
char* __wrap_program_invocation_short_name;
[[gnu::alias("__wrap_environ")]] extern char** __wrap___environ;
[[gnu::alias("__wrap_program_invocation_short_name")]] extern char* __wrap___progname;
}

namespace tickrec::ingame {

uint32_t steps_per_second = wire::kUsualStepsPerSecond;
const char* program_path = tickrec_server_name;
// A check finds the root's fields beside the server's globals, so they must hide none of those.
constinit struct ServerRoot {
  wire::Ports tickrec_ports;
} server_root;
constinit wire::Ports& ports = server_root.tickrec_ports;

namespace {

Lasting<std::vector<char*>> program_arguments;

void take_config(const wire::Config& config) {
  ports.steps_per_second = steps_per_second = config.steps_per_second;
  if (!config.program.empty()) program_path = strdup(config.program.c_str());
  for (const std::string& word : config.arguments)
    program_arguments->push_back(strdup(word.c_str()));
  if (program_arguments->empty()) program_arguments->push_back(strdup(program_path));
  program_arguments->push_back(nullptr);
}

void run_program() {
  __wrap_program_invocation_name = program_arguments->front();
  __wrap_program_invocation_short_name = basename(program_arguments->front());
  set_up_libraries();
  run_constructors();
  std::exit(tickrec_servers_main(static_cast<int>(program_arguments->size() - 1),
                                 program_arguments->data(), __wrap_environ));
}

// Its threads' stacks hold the canary from step to step, so it is the session's, and in the world.
// The frames that are open here were made with the usual one.
[[gnu::noinline, gnu::no_stack_protector]] void run_threads_with_own_canary() {
  uint64_t usual = 0;
  asm volatile("mov %%fs:0x28, %0" : "=r"(usual));
  const uint64_t own = world_header().stack_canary;
  tickrec_servers_canary = own != 0 ? own : usual;
  asm volatile("mov %0, %%fs:0x28" : : "r"(tickrec_servers_canary) : "memory");
  run_threads();
  asm volatile("mov %0, %%fs:0x28" : : "r"(usual) : "memory");
}

void* create(uint64_t seed, const char* config, size_t config_size) {
  world_header().stack_canary = seed << 8;  // As in glibc's, a zero stops string copies.
  take_config(wire::Config::unpack({config, config_size}));
  start_main_thread(run_program);
  run_threads_with_own_canary();
  end_network_step();
  return &server_root;
}

void take_action(const tickrec_action& action) {
  std::string_view data(static_cast<const char*>(action.data), action.size);
  switch (const auto event = static_cast<wire::Event>(action.kind)) {
    case wire::Event::kConsole:
      return take_console_input(data);
    case wire::Event::kSignal:
      return take_signal(wire::take<int32_t>(data));
    case wire::Event::kAnswer: {
      const auto player = wire::take<uint32_t>(data);
      return take_answer(player, data);
    }
    default:
      return take_network_event(event, action.client, data);
  }
}

void step(void* /*state*/, uint64_t /*number*/, const tickrec_action* actions, size_t count) {
  fill_slots();
  begin_network_step();
  wake_all(&outside_events);
  offer_pending_signals();
  std::for_each_n(actions, count, take_action);
  run_threads_with_own_canary();
  end_network_step();
  keep_untaken_inputs();
}

}  // namespace
}  // namespace tickrec::ingame

const tickrec_game tickrec_game_definition{
    .interface_version = TICKREC_GAME_INTERFACE,
    .name = tickrec_server_name,
    .steps_per_second = tickrec::server_wire::kUsualStepsPerSecond,
    .create = tickrec::ingame::create,
    .step = tickrec::ingame::step};
