#include "rerun/doctor/game_process.hpp"

#include <fmt/ranges.h>

#include <filesystem>

#include "base/text.hpp"
#include "game/loader/job_scheduler.hpp"
#include "game/runtime/exchange.hpp"
#include "rerun/process/process_memory.hpp"

namespace tickrec::doctor {
namespace {

using rerun::Order;

// With no padding and a low threshold, malloc maps each block by itself, at falling addresses.
constexpr const char* kOtherMachine =
    "glibc.cpu.hwcaps=-AVX512F,-AVX2,-FMA,-FMA4,-AVX:"
    "glibc.malloc.mmap_threshold=0:glibc.malloc.top_pad=0:glibc.malloc.perturb=165";

rerun::PlayerOptions options_for(GameProcess::Setting setting, os::Duration step_timeout,
                                 const std::vector<std::string>& allowed) {
  rerun::PlayerOptions options{.step_timeout = step_timeout};
  if (setting == GameProcess::Setting::kLive) {
    options.sandboxed = false;
  } else {
    options.environment = {{"GLIBC_TUNABLES", kOtherMachine}};
  }
  options.environment["TICKREC_ALLOW_IMPORTS"] = fmt::to_string(fmt::join(allowed, ","));
  options.environment["TICKREC_JOB_THREADS"] =
      setting == GameProcess::Setting::kJobsBackwards ? "find-races"
      : setting == GameProcess::Setting::kLive ? fmt::format("time-{}", game::job_threads_of_room())
                                               : "1";
  return options;
}

}  // namespace

GameProcess::GameProcess(const types::Program& program, Setting setting, os::Duration step_timeout,
                         const std::vector<std::string>& allowed)
    : program_(program), player_(options_for(setting, step_timeout, allowed)) {
  player_.load(program.file().shared_bytes());
}

void GameProcess::create(uint64_t seed, BytesView config, Readings readings) {
  Order order;
  order.set_kind(Order::MEASURE);
  give(readings, order);
  order.set_seed(seed);
  order.set_config(Bytes(config));
  player_.send(order);
  player_.file().clear(player_.receive("while sizing its world").world_bytes());
  order.set_kind(Order::CREATE);
  order.set_with_world(true);
  start(order);
}

void GameProcess::restore(BytesView world) {
  player_.file().clear(world.size());
  player_.file().write(0, world);
  Order order;
  order.set_kind(Order::RESUME);
  start(order);
}

void GameProcess::start(const Order& order) {
  player_.send(order);
  take(player_.receive("while starting"));
}

void GameProcess::give(Readings readings, Order& order) {
  readings_ = readings.value_or("");
  order.set_reads_machine(!readings);
  order.kind() == Order::STEP ? player_.send_readings(readings_) : player_.send_set_up(readings_);
}

void GameProcess::take(const rerun::Answer& answer) {
  step_work_ = std::chrono::microseconds(answer.step_work_us());
  readings_.append(answer.readings());
  obstacle_ = printable(answer.obstacle());
  messages_ = answer.messages();
  hash_ = answer.hash();
  digest_ = answer.digest();
}

void GameProcess::step(Step step, BytesView actions, Readings readings, bool then_draw) {
  Order order;
  order.set_kind(Order::STEP);
  give(readings, order);
  order.set_step(step.number());
  order.set_actions(Bytes(actions));
  order.set_with_hash(true);
  order.set_with_world(true);
  order.set_with_shapes(then_draw);
  player_.send(order);
  take(player_.receive_step(step));
}

bool GameProcess::agrees_with(const GameProcess& other) const {
  return hash_ == other.hash_ && sent_the_same_as(other);
}

Bytes GameProcess::world_now() const {
  return rerun::read_memory(pid(), ingame::kWorldAddress, player_.world().view().size());
}

Bytes GameProcess::stack() const {
  constexpr size_t kBytes = 128 << 10;
  return rerun::read_memory(pid(), ingame::kStackTopAddress - kBytes, kBytes);
}

uint64_t GameProcess::race_address() const {
  const uint64_t place = ingame::kExchangeAddress + offsetof(ingame::Exchange, race_address);
  return ByteReader(rerun::read_memory(pid(), place, sizeof(uint64_t))).fixed<uint64_t>();
}

uint64_t GameProcess::threads() const {
  using Entries = std::filesystem::directory_iterator;
  return std::distance(Entries(fmt::format("/proc/{}/task", pid())), Entries());
}

}  // namespace tickrec::doctor
