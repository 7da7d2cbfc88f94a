#include "rerun/trial/side_by_side.hpp"

#include "base/limits.hpp"
#include "rerun/trial/changed_files.hpp"

namespace tickrec::rerun {
namespace {

// About ten seconds and 1 GB. A small game in Godot has 400,000.
constexpr uint64_t kMostPartsToExplain = 1'000'000;

// Once bytes are unexplained, each comparison walks both worlds whole. This much is walked for each
// step, on average.
constexpr uint64_t kWalkedBytesInStep = 8 * limits::kMiB;
constexpr uint64_t kWalkedPartsInStep =
    4000;  // An engine's small objects cost more than its bytes.

void add_changes(const Replay& replay, types::Changes& changes) {
  const WatchedWorld& world = replay.player().world();
  for (const std::span<char> edit : world.edits()) {
    const auto begin = static_cast<uint64_t>(edit.data() - world.view().data());
    changes.push_back({begin, begin + edit.size()});
  }
}

std::string advice_on(types::Differences::Remedy remedy) {
  using enum types::Differences::Remedy;
  if (remedy == kKeepNumbers)
    return "Add new enumerators and rows last, or in a patch of their own.";
  if (remedy == kKeyByIds) return "Key that table by ids.";
  if (remedy == kJudgeByCheck)
    return "Judge the patch by a check, or move that work into tickrec_run_outside().";
  if (remedy == kKeepStruct)
    return "Keep the struct itself, or leave that string out with --ignore.";
  if (remedy == kIgnoreUnreached)
    return fmt::format("Keep a plain pointer to it. If it is a leak, use --ignore '{}'.",
                       types::kUnreachedPath);
  return "If that value does not matter, leave it out with --ignore.";
}

}  // namespace

bool have_same_values(const types::WorldView& original, const types::WorldView& patched,
                      const types::Comparison::Options& options) {
  const types::Differences found = types::Comparison(original, patched, options).compare();
  return found.values.empty() && !found.unsettled && found.redefined.empty();
}

types::Changes changes_of(const Replay& original, const Replay& patched) {
  types::Changes changes;
  add_changes(original, changes);
  add_changes(patched, changes);
  return changes;
}

SideBySide::SideBySide(const Replay& original, const Replay& patched,
                       const types::Comparison::Options& options, Report& report)
    : original_(original),
      patched_(patched),
      report_(report),
      worlds_(original.world(), patched.world(), options) {
  report.not_compared = worlds_.not_compared();
  report.new_state = worlds_.new_state();
}

bool SideBySide::is_due() const {
  const uint64_t period =
      std::max(patched_.world().world().size() / kWalkedBytesInStep, parts_ / kWalkedPartsInStep) +
      1;
  return patched_.at_end() || (patched_.step() - report_.possible_difference->step) % period == 0;
}

void SideBySide::compare(const std::vector<types::Difference>& other_reasons) {
  if (report_.loaded) {  // Rule 48.
    if (!other_reasons.empty()) report_.first_difference = {patched_.step(), other_reasons};
    return;
  }
  const auto& files = patched_.answer().used_files();
  const bool is_unsettled = report_.possible_difference.has_value();
  if (is_unsettled && other_reasons.empty() && files.empty() && !is_due()) return;
  if (patched_.at_end()) worlds_.expect_end();
  types::Changes changes = changes_of(original_, patched_);
  // Messages come first. Once one differs the verdict stands, and values only explain it.
  const bool only_explains = !other_reasons.empty() && files.empty() && !is_unsettled;
  types::Differences found = only_explains
                                 ? worlds_.name_some(std::move(changes), kMostPartsToExplain)
                             : is_unsettled ? worlds_.compare()
                                            : worlds_.compare(std::move(changes));
  if (found.is_cut_short) {
    report_.not_compared.push_back(
        fmt::format("some of the state in step {}, since a message differs and the world has very "
                    "many objects. "
                    "'tickrec inspect' shows any part of it, with and without the patch",
                    patched_.step()));
  }
  if (is_unsettled) parts_ = found.parts;
  if (!files.empty() && (!found.values.empty() || found.unsettled)) {
    give_up_values(patched_.step(), {files.begin(), files.end()}, std::move(found), report_);
    return compare(other_reasons);
  }

  const Step step = found.since_first_step ? report_.steps.first : patched_.step();
  // A message says more than the rest of a long list.
  found.values.insert(found.more_values ? found.values.begin() : found.values.end(),
                      other_reasons.begin(), other_reasons.end());
  if (!found.values.empty()) {
    report_.first_difference = {step, std::move(found.values), found.more_values};
  } else if (found.unsettled && !is_unsettled) {
    report_.possible_difference = {
        step,
        {Doubt::Kind::kUnexplainedBytes,
         fmt::format("the state may differ in step {}: {}.", step, *found.unsettled),
         advice_on(found.remedy)}};
  } else if (patched_.at_end() && !is_unsettled) {
    note_settings();
  }
}

void SideBySide::note_settings() {
  const auto unlike = worlds_.unlike_setting();
  if (!unlike) return;
  report_.possible_difference = {
      patched_.step(),
      {Doubt::Kind::kSetting,
       fmt::format("after step {} {}, which later steps may depend on.", patched_.step(), *unlike),
       "Nothing else differs in these steps. Change that setting in a patch of its own. If it is a "
       "field that does not matter, leave it out with --ignore."}};
}

}  // namespace tickrec::rerun
