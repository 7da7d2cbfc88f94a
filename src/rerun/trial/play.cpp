#include "rerun/trial/play.hpp"

#include "base/text.hpp"
#include "rerun/trial/busy_threads.hpp"
#include "rerun/trial/server_inputs.hpp"

namespace tickrec::rerun {
namespace {

using enum Ending::Kind;

// Lanes take turns at a lock for it.
constexpr uint64_t kStepsBetweenReports = 64;

Snapshot start_of(const Play& play, Snapshot start) {
  start.step = play.records.front().step;
  start.log_cursor = LogCursor(with_packets_as_actions(play.records));
  if (play.seed) {
    start.world = nullptr;
    start.seed = *play.seed;
  }
  return start;
}

void run_counters_out(Replay& replay, const Play& play) {
  for (const Counter& counter : play.run_out) {
    if (const auto last = counter.run_out_in(replay.world()))
      replay.write(last->first, last->second);
  }
  replay.go_on();
}

// Nothing if it passes. A failure stands even if the check errs afterwards, as in its message.
std::optional<Ending> test(Check& check, const Sight& sight, std::string_view where, bool is_last) {
  const Step step = sight.record.step;
  std::string problem;
  try {
    check.look_at(sight);
    if (!check.result().first_failure || (check.may_take_failures_back() && !is_last))
      return std::nullopt;
    problem = check.result().message;
  } catch (const Error& error) {
    if (error.cause() != Cause::kInvalid) throw;
    problem = error.what();
  }
  if (!check.result().first_failure)
    return Ending{kCheckErred, step, fmt::format("cannot be checked {} ({})", where, problem)};
  return Ending{kFailedCheck, step,
                fmt::format("fails the check in step {} {} ({})", step, where, problem)};
}

Ending play_steps(Replay& replay, const Contender& build, const Play& play, Check* check,
                  const std::function<void()>& keep_going) {
  Ending ending{kFinished};
  BusyThreads busy;
  uint64_t hashes = 0;
  try {
    for (;; replay.advance()) {
      ending.step = replay.step();
      if (ending.step.number() % kStepsBetweenReports == 0) keep_going();
      busy.note(replay);
      if (const std::optional<Stop> hang = busy.overdue(replay.player().options().step_timeout))
        return {kStopped, hang->step, fmt::format("{} {}", hang->how, play.where)};
      if (ending.step == replay.steps().first) run_counters_out(replay, play);
      if (build.watch && ending.step >= play.first_checked) {
        build.watch(replay.world());
        hashes = add_print(hashes, replay.answer().hash());
      }
      if (check == nullptr) {
        ending.last_tested = ending.step;
      } else if (ending.step >= play.first_checked) {
        if (auto failure =
                test(*check, replay.sight(), play.where, replay.at_end() || replay.exit()))
          return *std::move(failure);
        if (check->result().exercised > 0) ending.last_tested = check->result().last_exercised;
      }
      if (ending.last_tested == ending.step && ending.step != play.records.front().step)
        ++ending.steps_passed;
      if (!replay.at_end() && !replay.exit()) continue;
      ending.exit = replay.exit();
      if (!build.watch) return ending;
      ending.hash = StateHash{replay.answer().hash()};
      ending.hashes = StateHash{hashes};
      return ending;
    }
  } catch (const Unrecorded& unrecorded) {
    const auto* const call = dynamic_cast<const UnrecordableCall*>(&unrecorded);
    return {kCutShort,          ending.step + 1,     unrecorded.what_it_does(),
            ending.last_tested, ending.steps_passed, call != nullptr ? call->import() : ""};
  } catch (const Stopped& stopped) {
    if (stopped.stop().trap != 0) {
      return {kCutShort, stopped.stop().step, "returns to code that the patch replaces",
              ending.last_tested, ending.steps_passed};
    }
    return {kStopped, stopped.stop().step, fmt::format("{} {}", stopped.stop().how, play.where)};
  }
}

}  // namespace

Ending play_out(const format::SessionInfo& session, const PlayerOptions& player, Contender& build,
                const Play& play, const CheckSource* source,
                const std::function<void()>& keep_going) {
  std::optional<Check> check;
  if (source != nullptr) check.emplace(*source);
  const bool counts = build.watch || !play.run_out.empty(), watches = check || counts;
  const Step first = play.records.front().step;
  PlayerOptions own = player.silent();
  own.files = build.files;
  std::unique_ptr<Replay> replay;
  try {
    replay = std::make_unique<Replay>(
        session, start_of(play, build.start),
        StepRange{std::max(first, play.first_checked), play.records.back().step},
        ReplayOptions{.player = std::move(own),
                      .watch = watches,
                      .side_globals = counts ? build.side_globals : decltype(build.side_globals)(),
                      .wait_at_first_step = !play.run_out.empty(),
                      .verify = false});
  } catch (const Unrecorded& unrecorded) {
    return {kCutShort, first, unrecorded.what_it_does()};
  } catch (const GameDidNotStart& error) {
    return {kStopped, first,
            fmt::format("cannot start {} ({})", play.where, printable(error.what()))};
  }
  return play_steps(*replay, build, play, check ? &*check : nullptr, keep_going);
}

}  // namespace tickrec::rerun
