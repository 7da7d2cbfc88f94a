#include "rerun/doctor/game_process.hpp"

#include <fcntl.h>
#include <fmt/ranges.h>

#include <filesystem>

#include "base/text.hpp"
#include "game/runtime/exchange.hpp"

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
      setting == GameProcess::Setting::kJobsBackwards ? "find-races" : "1";
  return options;
}

}  // namespace

GameProcess::GameProcess(const types::Program& program, Setting setting, os::Duration step_timeout,
                         const std::vector<std::string>& allowed)
    : program_(program), player_(options_for(setting, step_timeout, allowed)) {
  player_.load(program.file().bytes());
}

void GameProcess::create(uint64_t seed, BytesView config, Readings readings) {
  Order order;
  give(readings, order);
  order.set_kind(Order::MEASURE);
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
  player_.send_readings(readings_);
}

void GameProcess::take(const rerun::Answer& answer) {
  step_ms_ = answer.step_ms();
  readings_.append(answer.readings());
  obstacle_ = printable(answer.obstacle());
  messages_ = answer.messages();
  hash_ = answer.hash();
  digest_ = answer.digest();
}

void GameProcess::step(Step step, BytesView actions, Readings readings, bool then_draw) {
  Order order;
  give(readings, order);
  order.set_kind(Order::STEP);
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
  return read_memory(ingame::kWorldAddress, player_.world().view().size());
}

Bytes GameProcess::stack() const {
  constexpr size_t kBytes = 128 << 10;
  return read_memory(ingame::kStackTopAddress - kBytes, kBytes);
}

uint64_t GameProcess::race_address() const {
  const uint64_t place = ingame::kExchangeAddress + offsetof(ingame::Exchange, race_address);
  return ByteReader(read_memory(place, sizeof(uint64_t))).fixed<uint64_t>();
}

// Not by process_vm_readv(), which a room's container forbids.
Bytes GameProcess::read_memory(uint64_t address, size_t size) const {
  constexpr std::string_view kDoing = "read the memory of the game's process";
  const Fd memory(open(fmt::format("/proc/{}/mem", pid()).c_str(), O_RDONLY | O_CLOEXEC), kDoing);
  Bytes copy(size, '\0');
  for (size_t done = 0; done < size;) {
    const ssize_t read =
        pread(memory.get(), copy.data() + done, size - done, static_cast<off_t>(address + done));
    if (read == 0) errno = ESRCH;
    if (read <= 0) fail_errno(kDoing);
    done += read;
  }
  return copy;
}

uint64_t GameProcess::threads() const {
  using Entries = std::filesystem::directory_iterator;
  return std::distance(Entries(fmt::format("/proc/{}/task", pid())), Entries());
}

}  // namespace tickrec::doctor
