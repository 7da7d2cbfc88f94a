#include "simulation/referee.hpp"

#include <algorithm>

#include "base/log.hpp"

namespace tickrec::simulation {
namespace {

using namespace std::chrono_literals;
using format::Piece;
using Outcome = shared_memory::Answer::Outcome;

constexpr uint64_t kWindowSteps = Studio::kWindowSeconds * FakeRoom::kStepsPerSecond;
// Longer than any request is in flight, so a reply cannot rest on what was harmed earlier.
constexpr auto kHarmMemory = 60s;

bool logs(const format::Hold& hold, Step step) {
  return std::ranges::any_of(hold.pieces(), [&](const Piece& piece) {
    return piece.kind() == Piece::LOG && format::to_range(piece.steps()).contains(step);
  });
}

// Worked out afresh, since the product's own planner is among the things on trial.
bool can_rerun(const format::Hold& hold, StepRange steps) {
  std::optional<Step> start;
  for (const Piece& piece : hold.pieces()) {
    const Step step(piece.steps().first());
    const bool checkpoint = piece.kind() == Piece::BASE || piece.kind() == Piece::SHORTCUT;
    if (checkpoint && step <= steps.first) start = std::max(start.value_or(step), step);
  }
  if (!start || std::ranges::count(hold.pieces(), Piece::BUILD, &Piece::kind) == 0) return false;
  for (Step step = *start; step <= steps.last; ++step) {
    if (!logs(hold, step)) return false;
  }
  return true;
}

}  // namespace

void Referee::violate(const std::string& text) {
  const std::chrono::duration<double> time = studio_.universe.now().time_since_epoch();
  verdict.violations.push_back(fmt::format("at {:.3f} s: {}", time.count(), text));
}

void Referee::on_answer(const FakeRoom& room, const shared_memory::Press& press,
                        const shared_memory::Answer& answer) {
  if (answer.outcome == Outcome::kRefused) return on_refusal(room, press, answer);
  const bool saved = answer.outcome == Outcome::kSaved;
  reach(saved ? "saved" : "shortened: " + answer.reason);
  const StepRange asked{press.step - kWindowSteps, press.step};
  require(saved == (answer.steps == asked), "rule 9: mark {} asked for {} and got {}", press.mark,
          asked, answer.steps);
  // After a lost record, a window can start only from the next checkpoint.
  require(saved || !room.flawless({asked.first - kWindowSteps, asked.last}),
          "mark {} of {} was shortened: {}", press.mark, room.start().session, answer.text);

  format::Hold claim;
  claim.mutable_mark()->set_id(press.mark.bytes());
  *claim.mutable_asked() = format::to_steps(asked);
  *claim.mutable_steps() = format::to_steps(answer.steps);
  if (!saved) claim.set_shortened(answer.text);
  const SeenHold* seen = on_acknowledged(room, claim);
  if (seen == nullptr) return;
  const StepRange window = format::to_range(seen->hold.window());
  require(window == asked || !room.unbroken({asked.first - kWindowSteps, asked.last}),
          "rule 9: mark {} opens only {} of {}", press.mark, window, asked);
  for (Step step = asked.first; step <= asked.last; ++step) {
    if (room.is_lost(step) || logs(seen->hold, step)) continue;
    return violate(fmt::format("rule 9: mark {} does not hold step {}, which exists: {}",
                               press.mark, step, answer.text));
  }
}

void Referee::on_refusal(const FakeRoom& room, const shared_memory::Press& press,
                         const shared_memory::Answer& answer) {
  ++refusals;
  reach("refused: " + answer.reason);
  if (answer.reason != "share_full" && answer.reason != "shares_uneven" &&
      answer.reason != "flooding" && answer.reason != "over_quota") {
    return require(!room.unbroken({press.step - kWindowSteps, press.step}),
                   "a press at step {} of {} was refused: {}", press.step, room.start().session,
                   answer.text);
  }
  const auto met_a_full_share = [&](const auto& entry) {
    return entry.second.hold.mark().id() == press.mark.view() && !entry.second.full.empty();
  };
  require(std::ranges::any_of(holds, met_a_full_share),
          "rule 13: mark {} was refused, but no share was full", press.mark);
}

const SeenHold* Referee::on_acknowledged(const FakeRoom& room, const format::Hold& claim) {
  const MarkId mark(claim.mark().id());
  const StepRange steps = format::to_range(claim.steps());
  const os::Time now = studio_.universe.now();
  Promise& promise =
      promises.try_emplace(mark, Promise{.room = &room, .first_held = now, .acknowledged = now})
          .first->second;
  for (const auto& [id, seen] : holds) {
    if (seen.hold.mark().id() == mark.view())
      promise.first_held = std::min(promise.first_held, seen.first_asked);
  }
  std::vector<StepRange>& windows = promise.windows;
  require(room.flawless(steps), "rule 9: mark {} promises flawed {}", mark, steps);
  require(claim.shortened().empty() == (steps == format::to_range(claim.asked())),
          "rule 9: mark {} got {} of {}, and was told \"{}\"", mark, steps,
          format::to_range(claim.asked()), claim.shortened());

  for (auto& [id, seen] : holds) {
    // An answer has no hold's id. An earlier attempt at the same steps gave another reason.
    const bool named =
        claim.id().empty() ? claim.shortened() == seen.hold.shortened() : claim.id() == id.view();
    if (!named || seen.hold.mark().id() != mark.view() || seen.hold.purpose() != claim.purpose())
      continue;
    if (seen.withdrawn || !spread_enough(seen.confirmed) || !can_rerun(seen.hold, steps)) continue;
    const StepRange window = format::to_range(seen.hold.window());
    require(
        window.first <= steps.first && steps.last <= window.last && can_rerun(seen.hold, window),
        "rule 9: mark {} promises {}, but opens {}", mark, steps, window);
    windows.push_back(window);
    seen.acknowledged = true;
    return &seen;
  }
  windows.push_back(steps);
  violate(fmt::format("rule 8: no whole hold of mark {} is on enough machines and zones", mark));
  return nullptr;
}

void Referee::on_harm(const std::string& machine) {
  harmed_[machine] = studio_.universe.now();
  check_budgets();  // A new disk forgets its peak.
}

bool Referee::has_hidden_rot(const os::Address& recorder) const {
  const auto rot = rotted_.find(studio_.recorder_at(recorder).machine);
  return rot != rotted_.end() && rot->second >= studio_.booted.at(recorder);
}

bool Referee::recently_harmed(const os::Address& recorder) const {
  const std::string& machine = studio_.recorder_at(recorder).machine;
  const auto recent = [&](const std::map<std::string, os::Time>& times) {
    return times.contains(machine) && times.at(machine) > studio_.universe.now() - kHarmMemory;
  };
  return recent(harmed_) || recent(rotted_) || has_hidden_rot(recorder);
}

bool Referee::was_ever_harmed(const os::Address& recorder) const {
  const std::string& machine = studio_.recorder_at(recorder).machine;
  return harmed_.contains(machine) || ever_rotted_.contains(machine);
}

bool Referee::spread_enough(const std::set<os::Address>& recorders, unsigned zones,
                            unsigned in_stores) const {
  std::set<std::string> on_machines;
  std::set<std::string> in_zones;
  for (const os::Address& recorder : recorders) {
    if (studio_.is_clone(studio_.recorder_at(recorder).machine)) continue;  // Rule 30.
    on_machines.insert(studio_.recorder_at(recorder).machine);
    in_zones.insert(studio_.recorder_at(recorder).zone);
  }
  return on_machines.size() + in_stores >= kCopies &&
         in_zones.size() + in_stores >= std::min(zones, studio_.shape.zones);
}

bool Referee::may_be_released(const MarkId& mark) const {
  return promises.contains(mark) &&
         promises.at(mark).releases_asked > promises.at(mark).releases_refused;
}

bool Referee::may_be_purged(const MarkId& mark) const {
  return (promises.contains(mark) && promises.at(mark).purge_proposed) ||
         (ballast.contains(mark) && ballast.at(mark).purge_proposed);
}

void Referee::record(const MarkId& mark, Operation operation) {
  record(fmt::format("mark {}", mark), std::move(operation));
}

void Referee::record(const std::string& subject, Operation operation) {
  operation.ended = std::max(operation.ended, studio_.universe.now());
  log::info(operation.answered ? "ANSWERED" : "UNANSWERED", "about", subject, "what",
            operation.text, "after_ms", (operation.ended - operation.began) / 1ms);
  histories_[subject].push_back(std::move(operation));
}

void Referee::check_histories() {
  for (const auto& [subject, history] : histories_) {
    if (const std::optional<std::string> unexplained = find_unexplained(history))
      violate(
          fmt::format("rule 27: no order explains the answers on {}: {}", subject, *unexplained));
  }
}

void Referee::check_budgets() {
  for (unsigned number = 0; number < studio_.shape.recorder_machines; ++number) {
    const std::string& machine = studio_.recorder_machines[number];
    const uint64_t recorders = number < studio_.shape.doubled_machines ? 2 : 1;
    const uint64_t peak = studio_.universe.storage(machine).peak_bytes;
    require(peak <= recorders * studio_.shape.budget_bytes,
            "rule 13: {} used {} bytes, past its budget", machine, peak);
  }
}

}  // namespace tickrec::simulation
