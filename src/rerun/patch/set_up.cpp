#include "rerun/patch/set_up.hpp"

#include "base/text.hpp"
#include "game/types/global_kinds.hpp"
#include "game/types/heap_blocks.hpp"
#include "game/types/relocation.hpp"
#include "rerun/patch/assets.hpp"
#include "rerun/patch/departure.hpp"
#include "rerun/patch/side_by_side.hpp"

namespace tickrec::rerun {
namespace {

using ingame::kPageBytes;
using ingame::kWorldAddress;

// The first steps that are tried, times the bytes in use. A larger world takes longer to step: this
// is 50 steps of one of 40 MB, and most of a session for a small game.
constexpr uint64_t kFirstStepsBudget = 2'000'000'000;
constexpr uint64_t kFewestFirstSteps = 10;
// Only these are set-up for certain. No more are tried if the user chose where the patch starts, or
// if they must be played with no actions, for want of a log.
constexpr uint64_t kSetUpSteps = 30;

Doubt doubt_of(std::string_view change) { return {fmt::format("the patch changes {}.", change)}; }

std::optional<std::string> first_of(const types::Differences& found) {
  if (!found.values.empty()) {
    const types::Difference& first = found.values.front();
    return fmt::format("{} is {} and not {}", first.path, first.patched, first.original);
  }
  if (!found.redefined.empty()) return found.redefined.front() + " differs";
  return found.unsettled;
}

// A hand-over has all of the patch's set-up if it makes the original's new world into the patch's.
std::optional<std::string> left_out_by_hand_over(const Replay& original, const Replay& patched,
                                                 const format::SessionInfo& session,
                                                 const Trial& trial) {
  Replay start(session, original.snapshot(Step(0)), Step(0),
               {.player = trial.player.silent(),
                .watch = true,
                .wait_at_first_step = true,
                .hands_over_step_0 = true},
               &patched.library());
  Replay handed(start, patched.library());
  try {
    const types::HandOver::Outcome outcome = handed.take_over(start);
    if (!outcome.doubts.empty()) return outcome.doubts.front();
  } catch (const Error& error) {
    if (error.cause() != Cause::kRefused) throw;
    return printable(error.what());
  }
  return first_of(
      types::Comparison(handed.world(), patched.world(), trial.ignored_paths).compare());
}

uint64_t bytes_in_use(const types::WorldView& world) {
  uint64_t bytes = world.program().definition().globals_bytes + world.header().saved_bytes;
  if (world.program().definition().owns_its_memory) return bytes;
  const types::HeapBlocks blocks(world);
  for (const auto& block : blocks.all()) bytes += block.in_use ? block.size : 0;
  return bytes;
}

Tape idle_tape(Step last) {
  std::deque<StepRecord> records;
  for (Step step; step <= last; ++step) records.push_back({step});
  return Tape(std::move(records));
}

}  // namespace

Doubt cannot_open_a_room(const Error& error) {
  return {fmt::format("the recorded build does not open its room again from the seed ({}), so a "
                      "change to set-up cannot be tried.",
                      printable(error.what())),
          "Let it read nothing but its config and assets. `tickrec doctor` finds what else it "
          "reads."};
}

Stop stop_at_step_0(const Error& error) {
  return {Stop::Kind::kCrashed, Step(0),
          fmt::format("cannot open a room ({})", printable(error.what()))};
}

SetUpTest::SetUpTest(Recording& recording, const Replay& original, const Trial& trial)
    : recording_(recording),
      session_(recording.session()),
      trial_(trial),
      creation_(std::async(std::launch::async, &SetUpTest::create_both, this, original.library())) {
}

SetUpTest::Creation SetUpTest::create_both(Bytes library) const {
  std::optional<Replay> original, patched;
  try {
    original.emplace(session_, NewRoom{session_.seed(), std::move(library), idle_tape(Step(0))},
                     Step(0), ReplayOptions{.player = trial_.player.silent(), .watch = true},
                     &*trial_.patched);
    patched.emplace(*original, *trial_.patched).take_over(*original);
  } catch (const Error& error) {
    if (error.cause() != Cause::kRefused) throw;
    if (!original) return {.doubt = cannot_open_a_room(error)};
    return {.stop = stop_at_step_0(error)};
  }

  Creation creation;
  for (const elf::Symbol& global : types::globals_of(original->program())) {
    if (types::is_guard(global) && types::is_as_linked(original->world(), global))
      creation.unbuilt_statics.push_back(global.address);
  }
  SideBySide both(*original, *patched, trial_.ignored_paths);
  const types::Differences found = both.compare();
  std::optional<std::string> change = first_of(found);
  const bool may_be_applied =
      change ? found.values.empty()
             : !both.not_compared().empty() ||
                   !changed_assets(original->program(), patched->program()).empty();
  if (may_be_applied) change = left_out_by_hand_over(*original, *patched, session_, trial_);
  if (change) creation.doubt = doubt_of("how a room is set up: " + *change);
  return creation;
}

void SetUpTest::note_hand_over(const Replay& original) {
  handed_over_ = original.snapshot(original.step());
}

void SetUpTest::vouch_for(Report& report) {
  if (report.verdict() == Verdict::kDiverged) return;
  const Creation creation = creation_.get();
  if (creation.stop) {
    report.steps.first = Step(0);
    report.from_step_0 = "the patched build cannot open a room.";
    report.patched = Side{creation.stop};
    report.first_difference.reset();
    report.doubt.reset();
    return;
  }
  if (!report.doubt) report.doubt = creation.doubt;
  if (report.doubt) return;

  const std::optional<Step> departure = report.first_departure();
  std::optional<std::string> change =
      change_to_statics(creation.unbuilt_statics, departure ? *departure - 1 : report.steps.last);
  if (!change && !departure) change = change_to_first_steps();
  if (change) report.doubt = doubt_of(*change);
}

// The statics that were built between step 0 and the hand-over are built again, by both builds,
// which had agreed as far as `last`. One that is not reached by then has no effect by then.
std::optional<std::string> SetUpTest::change_to_statics(const std::vector<uint64_t>& guards,
                                                        Step last) const {
  Snapshot start = handed_over_.value();
  const BytesView world = start.world.file->view();
  std::map<uint64_t, Bytes> pages;
  for (const uint64_t guard : guards) {
    const uint64_t offset = guard - kWorldAddress;
    if (world[offset] == 0) continue;
    const uint64_t page = offset / kPageBytes;
    Bytes& bytes =
        pages.try_emplace(page, world.substr(page * kPageBytes, kPageBytes)).first->second;
    bytes[offset % kPageBytes] = 0;
  }
  if (pages.empty() || last <= start.step) return std::nullopt;

  TICKREC_ASSERT(start.world.overwrites.empty());
  Order& order = start.world.overwrites.emplace_back();
  order.set_kind(Order::OVERWRITE);
  for (const auto& [page, bytes] : pages) {
    order.add_pages(page);
    order.mutable_contents()->append(bytes);
  }
  Replay original(session_, std::move(start), last,
                  {.player = trial_.player.silent(),
                   .watch = true,
                   .wait_at_first_step = true,
                   .verify = false},
                  &*trial_.patched);
  const auto departure = first_departure(original, *trial_.patched, trial_.ignored_paths);
  if (!departure) return std::nullopt;
  return "a static's initialiser: with statics built again, it " + departure->what;
}

// A level that the first step loads, or the health with which a player joins.
std::optional<std::string> SetUpTest::change_to_first_steps() const {
  const Snapshot& window = handed_over_.value();
  const uint64_t bytes = bytes_in_use({*window.program, window.world.file->view()});
  Step last = std::min(window.step, Step(kFewestFirstSteps + kFirstStepsBudget / (bytes + 1)));
  const bool is_logged = can_replay_from_step_0(recording_, trial_.steps.last);
  if (!is_logged || trial_.first_step_is_chosen) last = std::min(last, Step(kSetUpSteps));

  NewRoom room{session_.seed(), window.library,
               is_logged ? Tape(recording_, recording_.plan({Step(0), last})) : idle_tape(last),
               window.program};
  Replay original(session_, std::move(room), last,
                  {.player = trial_.player.silent(), .watch = true, .verify = false},
                  &*trial_.patched);
  const auto departure = first_departure(original, *trial_.patched, trial_.ignored_paths);
  if (!departure) return std::nullopt;
  return fmt::format("nothing in {}, but it does change the room's start: it {}", trial_.steps,
                     departure->what);
}

}  // namespace tickrec::rerun
