#include "rerun/bisect/bisect.hpp"

#include "base/text.hpp"

namespace tickrec::rerun {
namespace {

using enum Finding::Outcome;

bool is_the_commits_fault(const Error& error) {
  return error.cause() == Cause::kInvalid || error.cause() == Cause::kNotFound ||
         dynamic_cast<const GameDidNotStart*>(&error) != nullptr;
}

class Search {
 public:
  Search(WindowPlays plays, const BisectOptions& options)
      : plays_(std::move(plays)), options_(options) {}

  Bisection run() && {
    if (try_ends() && narrow()) examine_last_bad();
    return std::move(result_);
  }

 private:
  struct Built {
    Commit commit;
    Bytes library;
    WindowPlay play;
  };

  // False unless the recording tells them apart.
  bool try_ends() {
    const Commit good = tree_.find(options_.good), bad = tree_.find(options_.bad);
    if (good.id == bad.id || !tree_.between({bad.id}, good.id).empty()) {
      fail(Cause::kInvalid, "--good must be an ancestor of --bad, and {} is none of {}",
           printable(options_.good), printable(options_.bad));
    }
    if (const auto outcome = try_commit(bad); outcome != kBad) {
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
    const Bytes bad_library = bad_.library;
    const auto outcome = try_commit(good);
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
      const auto id_of = [](const TriedCommit& one) { return one.commit.id; };
      const Commit parent = tree_.find(id);
      if (std::ranges::count(result_.tried, id, id_of) == 0 && try_commit(parent) == kBad) {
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

  Finding::Outcome try_commit(const Commit& commit) {
    tree_.check_out(commit);
    TriedCommit tried{commit};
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
    if (attempt(tried.build_time, "built", [&] { built.library = options_.build(commit); }) &&
        attempt(tried.play_time, "tried", [&] { built.play = plays_.play(built.library); })) {
      const Report& report = built.play.report;
      if (!result_.symptom) result_.symptom = symptom_of(report);
      tried.finding = look_for(*result_.symptom, report);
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
      bad_ = std::move(built);
    } else if (tried.finding.outcome == kGood) {
      if (built.play.converted) built.play.converted->world.reset();  // It may be large.
      good_.emplace(commit.id, std::move(built));
    }
    return tried.finding.outcome;
  }

  WindowPlays plays_;
  const BisectOptions& options_;
  WorkTree tree_;
  Built bad_;  // The earliest so far.
  std::map<std::string, Built> good_;
  Bisection result_;
};

}  // namespace

Bisection bisect(const WindowPlays& plays, const BisectOptions& options) {
  return Search(plays, options).run();
}

}  // namespace tickrec::rerun
