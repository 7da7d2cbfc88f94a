#include "rerun/trial/script_confirmation.hpp"

#include "rerun/trial/graft_method.hpp"
#include "rerun/trial/own_world_methods.hpp"
#include "rerun/trial/patched_pair.hpp"
#include "rerun/trial/play_beside.hpp"
#include "rerun/trial/side_by_side.hpp"

namespace tickrec::rerun {
namespace {

struct SwappedPlay {
  Report report;
  bool has_other_order = false;  // Of the keys that are no objects, in a table that has such too.
};

Report play_own_room(Recording& recording, const Trial& whole) {
  Occasion occasion(recording, whole);
  return run_from(occasion, start_from_step_0(occasion).value()).report;
}

// Nothing unless the swap gives what the patch's own room has.
std::optional<SwappedPlay> play_swap(Recording& recording, const Trial& whole) {
  Occasion occasion(recording, whole);
  std::optional<PatchedStart> swapped = start_by_graft(occasion);
  const std::optional<Snapshot> opened =
      open_room(*whole.patched, recording, occasion.patch_player).get();
  const auto are_alike = [&](bool minds_mixed_orders) {
    return have_same_values(swapped->patched.view(), {*occasion.patched, opened->world->view()},
                            {.ignored_paths = whole.ignored_paths,
                             .minds_orders = true,
                             .minds_mixed_orders = minds_mixed_orders});
  };
  if (!swapped || !opened || !are_alike(false)) return std::nullopt;
  const bool has_other_order = !are_alike(true);
  return SwappedPlay{run_from(occasion, *std::move(swapped)).report, has_other_order};
}

bool passes_as(const Report& window, const std::optional<SwappedPlay>& swapped) {
  return swapped && has_no_difference(swapped->report) && !swapped->report.cut_short &&
         swapped->report.patched->first_failure() == window.patched->first_failure();
}

bool may_come_of_addresses(const Report& own, const Report& window) {
  return !own.cut_short &&
         (own.doubt ? own.doubt->kind == Doubt::Kind::kUnexplainedBytes
                    : own.verdict() == Verdict::kDiffers) &&
         own.patched->first_failure() == window.patched->first_failure();
}

// Whether the patch's own room gets through all the steps, and fails only where the window did.
bool ends_as(const Report& window, Trial whole, Recording& recording, const Progress& progress) {
  whole.progress = progress;
  Occasion occasion(recording, whole);
  const Report alone = play_patch_alone(recording, whole, start_from_step_0(occasion).value(),
                                        occasion.patch_player);
  return !alone.doubt && !alone.patched->stop &&
         alone.patched->first_failure() == window.patched->first_failure();
}

// After a doubt, each comparison walks both worlds whole, and whatever it found would be put down
// to addresses too. So the own room plays alone, beside the swap. Nothing unless both pass.
std::optional<SwappedPlay> play_both_after_a_doubt(Recording& recording, const Trial& whole,
                                                   const Report& window) {
  PlayBeside own_room(recording, std::bind_front(ends_as, std::cref(window), whole));
  std::optional<SwappedPlay> swapped = play_swap(own_room.recording(), whole);
  return passes_as(window, swapped) && own_room.await(whole.progress) ? swapped : std::nullopt;
}

Doubt doubt_about_order(Step parting, const Report& window) {
  return {
      Doubt::Kind::kUnexplainedBytes,
      fmt::format("the patch's own room parts from the original in step {}. Set-up leaves a Lua "
                  "table's keys in another order, which may be the patch's doing, or that of the "
                  "addresses of those keys that are objects.",
                  parting),
      fmt::format("Keep objects and other keys in separate tables. With --from {} the verdict is "
                  "on the window alone.",
                  window.steps.first)};
}

}  // namespace

Report confirm_script_edit(Recording& recording, const Trial& whole, Report& window) {
  Trial until_a_doubt = whole;
  until_a_doubt.stop_at_doubt = true;
  Report own = play_own_room(recording, until_a_doubt);
  std::optional<SwappedPlay> swapped;
  if (own.unplayed && !own.first_difference) {
    swapped = play_both_after_a_doubt(recording, whole, window);
    if (!swapped) own = play_own_room(recording, whole);
  }
  if (!swapped && may_come_of_addresses(own, window)) swapped = play_swap(recording, whole);
  if (!passes_as(window, swapped)) return own;
  const Step parting =
      own.possible_difference ? own.possible_difference->step : own.first_difference.value().step;
  if (swapped->has_other_order) {
    own.doubt = doubt_about_order(parting, window);
    return own;
  }
  window.not_compared.push_back(
      fmt::format("what goes by Lua's addresses or its collector. Loading the edited script moves "
                  "those, which shows in step {}",
                  parting));
  return std::move(swapped->report);
}

}  // namespace tickrec::rerun
