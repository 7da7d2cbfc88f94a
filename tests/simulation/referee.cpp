#include "simulation/referee.hpp"

#include <xxhash.h>

#include <algorithm>

#include "protocol/rpc.hpp"
#include "simulation/autopsy.hpp"

namespace tickrec::simulation {
namespace {

using namespace std::chrono_literals;
using Outcome = link::Answer::Outcome;

constexpr size_t kCopies = 3;
constexpr uint64_t kWindowSteps = 8 * FakeRoom::kStepsPerSecond;
// Longer than any request is in flight, so a reply cannot rest on what was harmed earlier.
constexpr auto kHarmMemory = 60s;

}  // namespace

Referee::Referee(Studio& studio) : studio_(studio) {
  studio.universe.wires.on_reply = std::bind_front(&Referee::on_reply, this);
}

void Referee::violate(const std::string& text) {
  const std::chrono::duration<double> time = studio_.universe.now().time_since_epoch();
  verdict.violations.push_back(fmt::format("at {:.3f} s: {}", time.count(), text));
}

void Referee::on_reply(const sim::Wires::Request& request, const Bytes& reply) {
  const uint64_t time = studio_.universe.now().time_since_epoch().count();
  verdict.fingerprint = XXH3_64bits_withSeed(request.to.data(), request.to.size(),
                                             verdict.fingerprint ^ time ^ (reply.size() << 40));
  if (reply.front() != 0) return;
  if (const auto keep = protocol::request_in<protocol::Keep>(request.payload)) {
    on_keep(request.to, *keep,
            format::parse<protocol::Keep::Reply>(protocol::detail::open_reply(reply), "a reply"));
  } else if (const auto drop = protocol::request_in<protocol::DropSpares>(request.payload)) {
    on_spare_dropped(MarkId(drop->mark()));
  }
}

void Referee::on_keep(const os::Address& recorder, const protocol::Keep& keep,
                      const protocol::Keep::Reply& reply) {
  if (reply.answer() == protocol::Keep::Reply::SHARE_FULL) reach("a share was full");
  if (reply.answer() != protocol::Keep::Reply::HELD) return;
  if (keep.repair()) reach("a hold was repaired");
  if (keep.hold().purpose() != format::Hold::WINDOW) return;
  const MarkId mark(keep.hold().mark().id());
  const HoldId hold(keep.hold().id());
  const recorder::RecorderOptions& options = studio_.recorder_at(recorder);
  // Asked again, a recorder rightly repeats its answer, whatever repair has added since.
  const bool admitted = !keep.repair() && confirmed_[mark][hold].insert(options.machine).second;
  require(!admitted || reply.held_bytes() <= reply.share_bytes(),
          "rule 13: {} took mark {} while past its share", recorder, mark);
  // Damage since its last check is more than a recorder can know.
  if (harmed_.contains(options.machine) && harmed_.at(options.machine) == os::kNever) return;
  const Remains remains = autopsy(studio_.universe.storage(options.machine), options, mark);
  require(remains.holds.contains(hold) || remains.released.contains(mark),
          "rule 10: {} said that it held mark {}, but a power loss would take it", recorder, mark);
}

void Referee::on_answer(const FakeRoom& room, const link::Press& press,
                        const link::Answer& answer) {
  const StepRange asked{press.step - kWindowSteps, press.step};
  // After a lost record, a window can start only from the next checkpoint.
  const bool flawless = room.flawless({asked.first - kWindowSteps, asked.last});
  if (answer.outcome == Outcome::kRefused) {
    reach("refused: " + answer.reason);
    require(answer.reason == "share_full" || !flawless, "a press at step {} of {} was refused: {}",
            press.step, room.start().session, answer.text);
    return;
  }
  reach(answer.outcome == Outcome::kSaved ? "saved" : "shortened: " + answer.reason);
  promises.insert({press.mark, {&room, answer.steps}});
  require(room.flawless(answer.steps), "rule 9: mark {} promises flawed {}", press.mark,
          answer.steps);
  require((answer.outcome == Outcome::kSaved) == (answer.steps == asked),
          "rule 9: mark {} asked for {} and got {}", press.mark, asked, answer.steps);
  require(answer.outcome == Outcome::kSaved || !flawless, "mark {} of {} was shortened: {}",
          press.mark, room.start().session, answer.text);
  const size_t zones_needed = std::min(studio_.shape.zones, 2U);
  require(std::ranges::any_of(confirmed_[press.mark],
                              [&](const auto& hold) {
                                return hold.second.size() >= kCopies &&
                                       zones_of(hold.second) >= zones_needed;
                              }),
          "rule 8: mark {} was acknowledged on too few machines or zones", press.mark);
}

void Referee::on_spare_dropped(const MarkId& mark) {
  reach("a spare copy was dropped");
  const auto promise = promises.find(mark);
  if (promise == promises.end() || promise->second.release != Promise::Release::kNever) return;
  const size_t copies = durable_copies(mark).size();
  require(copies + recently_harmed() >= kCopies, "rule 14: a drop left mark {} with {} copies",
          mark, copies);
}

void Referee::on_released(const MarkId& mark) {
  reach("released");
  promises.at(mark).release = Promise::Release::kAcknowledged;
  std::set<std::string> machines;
  for (const auto& [address, options] : studio_.recorder_options) {
    if (machines.size() >= kCopies) break;
    const sim::Storage& disk = studio_.universe.storage(options.machine);
    if (autopsy(disk, options, mark).released.contains(mark)) machines.insert(options.machine);
  }
  require(machines.size() + recently_harmed() >= kCopies,
          "rule 12: the release of {} was acknowledged with {} synced tombstones", mark,
          machines.size());
}

void Referee::on_harm(const std::string& machine, bool silent) {
  harmed_[machine] = silent ? os::kNever : std::max(harmed_[machine], studio_.universe.now());
}

size_t Referee::recently_harmed() const {
  return std::ranges::count_if(harmed_, [&](const auto& harm) {
    return harm.second > studio_.universe.now() - kHarmMemory;
  });
}

std::set<std::string> Referee::durable_copies(const MarkId& mark) const {
  std::set<std::string> machines;
  for (const auto& [address, options] : studio_.recorder_options) {
    const Remains remains = autopsy(studio_.universe.storage(options.machine), options, mark);
    for (const auto& [id, hold] : remains.holds) {
      if (hold.purpose() == format::Hold::WINDOW) machines.insert(options.machine);
    }
  }
  return machines;
}

size_t Referee::zones_of(const std::set<std::string>& machines) const {
  std::set<std::string> zones;
  for (const std::string& machine : machines)
    zones.insert(studio_.recorder_at(machine + ":7410").zone);
  return zones.size() - zones.count("");
}

void Referee::check_budgets() {
  for (unsigned number = 0; number < studio_.shape.recorder_machines; ++number) {
    const std::string& machine = studio_.recorder_machines[number];
    const uint64_t recorders = number < studio_.shape.doubled_machines ? 2 : 1;
    const uint64_t peak = studio_.universe.storage(machine).peak_bytes;
    require(peak <= recorders * studio_.shape.budget_bytes, "{} used {} bytes, past its budget",
            machine, peak);
  }
}

}  // namespace tickrec::simulation
