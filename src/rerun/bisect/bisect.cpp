#include "rerun/bisect/bisect.hpp"

#include "base/text.hpp"

namespace tickrec::rerun {
namespace {

using enum Finding::Outcome;

bool is_the_commits_fault(const Error& error) {
  return error.cause() == Cause::kInvalid || error.cause() == Cause::kNotFound ||
         dynamic_cast<const GameDidNotStart*>(&error) != nullptr;
}

// They are looked up once, since a name such as HEAD~6 changes its meaning with each checkout.
struct Ends {
  Commit good, bad;
};

// One search, in which every commit plays the same steps.
class CommitSearch {
 public:
  CommitSearch(WindowPlays plays, const BisectOptions& options, const Ends& ends, WorkTree& tree)
      : plays_(std::move(plays)), options_(options), ends_(ends), tree_(tree) {}

  Bisection run() && {
    if (try_ends() && narrow()) examine_last_bad();
    if (result_.first_bad && plays_.steps().first != Step(0)) confirm();
    if (result_.first_bad) look_for_older_bug();
    return std::move(result_);
  }

 private:
  struct Built {
    Commit commit;
    SharedBytes library;
    WindowPlay play;
  };

  // False unless the recording tells them apart.
  bool try_ends() {
    const auto& [good, bad] = ends_;
    if (good.id == bad.id || !tree_.between({bad.id}, good.id).empty()) {
      fail(Cause::kInvalid, "--good must be an ancestor of --bad, and {} is none of {}{}",
           printable(options_.good), printable(options_.bad),
           tree_.is_shallow() ? " in this shallow clone; try `git fetch --unshallow`" : "");
    }
    if (const auto outcome = outcome_of(bad.id); outcome != kBad) {
      result_.reason = outcome == kGood ? "The bad commit does not show the bug in these steps."
                                        : "The bad commit could not be judged.";
      return false;
    }
    const Step first = plays_.steps().first;
    if (first != Step(0) && bad_.play.report.original.first_failure() == first) {
      result_.reason = fmt::format(
          "The check already fails in the recorded world of step {}, from which every commit "
          "starts. Give --from 0, or any step in which it holds.",
          first);
      return false;
    }
    const SharedBytes bad_library = bad_.library;
    const auto outcome = outcome_of(good.id);
    if (outcome == kSkipped) {
      result_.reason = "The good commit could not be judged.";
    } else if (outcome == kBad && bad_.library == bad_library) {
      result_.reason = "Both commits gave the same library. See that --make builds --build.";
    } else if (outcome == kBad) {
      result_.reason = fmt::format(
          "The good commit is bad too. Give an earlier one, or a --check that tells them apart.{}",
          plays_.steps().first == Step(0)
              ? ""
              : " If the harm was done before these steps, or in set-up, add --from 0.");
    }
    return outcome == kGood;
  }

  // False if skipped commits leave more than one suspect.
  bool narrow() {
    for (size_t offset = 0;;) {
      std::vector<std::string> good_ids;
      for (const auto& [id, built] : good_) good_ids.push_back(id);
      const std::vector<std::string> suspects = tree_.between(good_ids, bad_.commit.id);
      std::vector<std::string> untried = suspects;
      for (const TriedCommit& one : result_.tried) std::erase(untried, one.commit.id);
      if (suspects.size() == 1) return true;
      if (untried.empty()) {
        result_.reason = "Skipped commits hide it. It is one of these:";
        for (const std::string& id : suspects) result_.suspects.push_back(tree_.find(id));
        return false;
      }
      // A commit that does not build often has neighbours that do not either.
      const auto outcome = try_commit(tree_.find(untried[offset % untried.size()]));
      offset = outcome == kSkipped ? 2 * offset + 2 : 0;
    }
  }

  // The search has only assumed that a good commit's ancestors are good.
  void examine_last_bad() {
    const Built culprit = bad_;
    for (const std::string& id : culprit.commit.parents) {
      const auto outcome = tree_.has(id) ? outcome_of(id) : kSkipped;
      const Commit parent{id};
      if (outcome != kGood && culprit.commit.is_edge_of_clone) {
        result_.reason = fmt::format(
            "This clone is shallow, and its history ends at {}, which is bad. Run `git fetch "
            "--unshallow`, and try again.",
            culprit.commit.short_id());
      } else if (outcome == kBad) {
        result_.reason = fmt::format("The bug comes and goes: {} is bad, and a later one is good.",
                                     parent.short_id());
      } else if (good_.contains(id)) {
        examine_parent(good_.at(id), culprit);
      } else {
        result_.caveats.push_back(fmt::format("Its parent {} was skipped.", parent.short_id()));
      }
      if (!result_.reason.empty()) return result_.caveats.clear();
    }
    for (const std::string& clause : plays_.other_set_up(culprit.play)) {
      result_.caveats.push_back(
          fmt::format("In its converted world, {}. If that matters, add --from 0.", clause));
    }
    result_.first_bad = culprit.commit;
  }

  void confirm() {
    const Step first = plays_.steps().first;
    std::optional<WindowPlays> whole =
        plays_.is_first_step_chosen() ? std::nullopt : plays_.from_step_0();
    if (!whole) {
      return result_.caveats.push_back(fmt::format(
          "The steps before {} {}, so a commit that does its harm there cannot be seen.", first,
          plays_.is_first_step_chosen() ? "were not played" : "are not kept"));
    }
    CommitSearch again(*std::move(whole), options_, ends_, tree_);
    again.is_confirmation_ = true;
    again.result_.symptom = result_.symptom;
    again.libraries_.emplace(bad_.commit.id, bad_.library);
    for (const auto& [id, built] : good_) again.libraries_.emplace(id, built.library);
    const Commit culprit = *result_.first_bad;
    const auto outcome = again.try_commit(culprit);
    bool is_contradicted = outcome == kGood, is_untested = outcome == kSkipped;
    for (const std::string& id : culprit.parents) {
      if (is_contradicted || !good_.contains(id) || again.outcome_of(id) != kBad) continue;
      (again.fails_before(id, first) ? is_untested : is_contradicted) = true;
    }
    const bool tells_ends_apart = is_contradicted && again.try_ends();
    if (tells_ends_apart && again.narrow()) again.result_.suspects = {again.bad_.commit};
    result_.confirmations = again.result_.tried;
    std::erase_if(again.result_.suspects, [&](const Commit& one) { return one.id == culprit.id; });
    if (!again.result_.suspects.empty()) return name_neither(again.result_.suspects);
    if (!tells_ends_apart && (is_contradicted || is_untested)) {
      result_.caveats.push_back(fmt::format(
          "Plays from step 0 do not tell good commits from bad, so this rests on the recorded "
          "world of step {}.",
          first));
    }
  }

  // The recorded inputs may reach an older bug only since the culprit tuned the game. Its parent
  // then fails on other inputs, which the good end passes.
  void look_for_older_bug() {
    const Commit culprit = *result_.first_bad;
    const std::optional<Step> failure = bad_.play.report.original.first_failure();
    if (!failure || culprit.parents.size() != 1 || culprit.parents[0] == ends_.good.id ||
        !good_.contains(culprit.parents[0]))
      return;
    const Built& parent = good_.at(culprit.parents[0]);
    const std::optional<FailedPlay> play = plays_.find_failing_variation(parent.library, *failure);
    if (!play || plays_.fails(good_.at(ends_.good.id).library, *play) != false) return;

    std::vector<std::string> passing{ends_.good.id}, suspects;
    for (std::string failing = parent.commit.id;;) {
      suspects = tree_.between(passing, failing);
      const auto next =
          std::ranges::find_if(suspects, [&](const std::string& id) { return id != failing; });
      const std::optional<bool> fails =
          next != suspects.end() ? fails_variation(*next, *play) : std::nullopt;
      if (!fails) break;
      if (*fails) {
        failing = *next;
      } else {
        passing.push_back(*next);
      }
    }
    result_.first_bad.reset();
    result_.caveats.clear();
    result_.reason = fmt::format(
        "On the recorded inputs, {} is the first to show the bug. But on others its parent {}, and "
        "the good commit does not. It is one of these:",
        culprit.short_id(), play->ending.how);
    for (const std::string& id : suspects) result_.suspects.push_back(tree_.find(id));
    result_.suspects.push_back(culprit);
  }

  std::optional<bool> fails_variation(const std::string& id, const FailedPlay& play) {
    if (good_.contains(id)) return plays_.fails(good_.at(id).library, play);
    const Commit commit = tree_.find(id);
    tree_.check_out(commit);
    try {
      return plays_.fails(options_.build(commit), play);
    } catch (const Error& error) {
      if (!is_the_commits_fault(error)) throw;
      return std::nullopt;
    }
  }

  // If so, that is another failure than the one that is looked for.
  bool fails_before(const std::string& id, Step step) const {
    const auto failure = failures_.find(id);
    return failure != failures_.end() && failure->second < step;
  }

  // Nothing says whether one brought the bug and the other the occasion for it, or the reverse.
  void name_neither(const std::vector<Commit>& from_step_0) {
    const Commit on_window = *std::exchange(result_.first_bad, {});
    result_.reason = fmt::format(
        "On the recorded world of step {}, {} is the first to show the bug. With --from 0, where "
        "each commit makes its own world, {} is. It is one of these:",
        plays_.steps().first, on_window.short_id(),
        from_step_0.size() == 1 ? from_step_0[0].short_id() : "another");
    result_.suspects = from_step_0;
    result_.suspects.push_back(on_window);
    result_.caveats.clear();
  }

  // Only if both play from the same bytes is the commit sure to be what tells them apart.
  void examine_parent(const Built& parent, const Built& culprit) {
    const std::string name = parent.commit.short_id();
    if (const auto step = parent.play.report.first_departure();
        step && step < plays_.steps().first) {
      result_.caveats.push_back(
          fmt::format("Its parent {} plays otherwise from step {}, so it may only miss the moment.",
                      name, *step));
    }
    if (!culprit.play.converted && !parent.play.converted) return;
    const std::optional<Report> report =
        culprit.play.converted ? plays_.play_on(*culprit.play.converted, parent.library)
                               : std::nullopt;
    const auto outcome = report ? look_for(*result_.symptom, *report).outcome : kSkipped;
    if (outcome == kBad) {
      result_.reason = fmt::format(
          "{} is good on its own converted world, but bad on that of {}. Add --from 0, which "
          "converts nothing.",
          name, culprit.commit.short_id());
    } else if (outcome == kSkipped) {
      result_.caveats.push_back(fmt::format(
          "Its parent {} cannot play from the same world, so converting that may be what tells "
          "them apart. With --from 0 nothing is converted.",
          name));
    }
  }

  Finding::Outcome outcome_of(const std::string& id) {
    const auto earlier =
        std::ranges::find(result_.tried, id, [](const TriedCommit& one) { return one.commit.id; });
    return earlier != result_.tried.end() ? earlier->finding.outcome : try_commit(tree_.find(id));
  }

  Finding::Outcome try_commit(const Commit& commit) {
    const auto library = libraries_.extract(commit.id);
    if (!library) tree_.check_out(commit);
    TriedCommit tried{.commit = commit, .is_confirmation = is_confirmation_};
    Built built{commit};
    const auto attempt = [&](os::Duration& time, std::string_view what, const auto& work) {
      const os::Time start = std::chrono::steady_clock::now();
      try {
        work();
      } catch (const Error& error) {
        if (!is_the_commits_fault(error)) throw;
        tried.finding.reason = fmt::format("It could not be {}: {}", what, printable(error.what()));
      }
      time = std::chrono::steady_clock::now() - start;
      return tried.finding.reason.empty();
    };
    const auto build = [&] { built.library = library ? library.mapped() : options_.build(commit); };
    if (attempt(tried.build_time, "built", build) &&
        attempt(tried.play_time, "tried", [&] { built.play = plays_.play(built.library); })) {
      const Report& report = built.play.report;
      if (!result_.symptom) result_.symptom = symptom_of(report);
      tried.finding = look_for(*result_.symptom, report);
      if (const auto step = report.subject().first_failure()) failures_[commit.id] = *step;
      const bool needs_no_difference =
          result_.symptom == Symptom::kFailsCheck || result_.symptom == Symptom::kStops;
      if (needs_no_difference && tried.finding.outcome != kSkipped &&
          report.steps == plays_.steps())
        plays_.stop_comparing(report.original);
      if (report.method)
        tried.method = built.play.converted ? "converted" : name_of(*report.method);
    }
    options_.on_tried(result_.tried.emplace_back(tried));
    if (tried.finding.outcome == kBad) {
      // The ends of a confirmation are tried after commits that lie between them.
      if (bad_.commit.id.empty() || !is_confirmation_ ||
          !tree_.between({commit.id}, bad_.commit.id).empty())
        bad_ = std::move(built);
    } else if (tried.finding.outcome == kGood) {
      if (built.play.converted) built.play.converted->world.reset();  // It may be large.
      good_.emplace(commit.id, std::move(built));
    }
    return tried.finding.outcome;
  }

  WindowPlays plays_;
  const BisectOptions& options_;
  const Ends& ends_;
  WorkTree& tree_;
  bool is_confirmation_ = false;
  std::map<std::string, SharedBytes> libraries_;  // That an earlier search has built, by commit.
  Built bad_;                                     // The earliest so far.
  std::map<std::string, Built> good_;
  std::map<std::string, Step> failures_;  // Where each first failed its check or stopped.
  Bisection result_;
};

}  // namespace

Bisection bisect(const WindowPlays& plays, const BisectOptions& options) {
  WorkTree tree;
  const Ends ends{tree.find(options.good), tree.find(options.bad)};
  Bisection result = CommitSearch(plays, options, ends, tree).run();
  result.is_put_back = tree.put_back();
  return result;
}

}  // namespace tickrec::rerun
