#include "format/window.hpp"

#include <algorithm>
#include <map>
#include <ranges>
#include <set>

#include "base/step_set.hpp"
#include "format/missing_log.hpp"

namespace tickrec::format {
namespace {

using PieceList = std::vector<const Piece*>;

Step first_of(const Piece* piece) { return Step(piece->steps().first()); }
Step last_of(const Piece* piece) { return Step(piece->steps().last()); }

// The pieces of one kind that start at or before `last`, in order, each of which adds some steps.
PieceList in_order(const std::vector<Piece>& pieces, Piece::Kind kind, Step last) {
  PieceList sorted;
  for (const Piece& piece : pieces) {
    if (piece.kind() == kind && first_of(&piece) <= std::min(last, last_of(&piece)))
      sorted.push_back(&piece);
  }
  std::ranges::stable_sort(sorted, [](const Piece* left, const Piece* right) {
    return std::pair(first_of(left), last_of(right)) < std::pair(first_of(right), last_of(left));
  });
  PieceList useful;
  for (const Piece* piece : sorted) {
    if (useful.empty() || last_of(piece) > last_of(useful.back())) useful.push_back(piece);
  }
  return useful;
}

// Those of `pieces` that have the one step of a run of `log`, in another object.
std::vector<Piece> twins_of(const std::vector<Piece>& log, const std::vector<Piece>& pieces) {
  const auto is_one_step = [](const Piece& piece) {
    return piece.kind() == Piece::LOG && first_of(&piece) == last_of(&piece) &&
           !piece.objects().empty();
  };
  std::map<Step, std::set<Bytes>> known;
  for (const Piece& run : log | std::views::filter(is_one_step))
    known[first_of(&run)].insert(run.objects(0));
  std::vector<Piece> twins;
  for (const Piece& run : pieces | std::views::filter(is_one_step)) {
    const auto step = known.find(first_of(&run));
    if (step != known.end() && step->second.insert(run.objects(0)).second) twins.push_back(run);
  }
  return twins;
}

const Piece* last_within(const PieceList& checkpoints, StepRange steps) {
  const auto after = std::ranges::upper_bound(checkpoints, steps.last, {}, first_of);
  if (after == checkpoints.begin() || first_of(after[-1]) < steps.first) return nullptr;
  return after[-1];
}

class Planner {
 public:
  Planner(const std::vector<Piece>& pieces, StepRange asked, const LogAccount& account)
      : pieces_(pieces),
        account_(account),
        runs_(in_order(pieces, Piece::LOG, asked.last)),
        bases_(in_order(pieces, Piece::BASE, asked.last)),
        shortcuts_(in_order(pieces, Piece::SHORTCUT, asked.last)),
        plan_{.asked = asked} {
    for (const Piece& piece : pieces) {
      if (piece.kind() == Piece::BUILD && !has_first_answers(piece) && !plan_.build)
        plan_.build = piece;
      if (piece.kind() == Piece::LOG) newest_ = std::max(newest_.value_or(Step()), last_of(&piece));
    }
  }

  WindowPlan plan() && {
    find_gaps();
    if (const std::optional<StepRange> unbroken = unbroken_log(); unbroken && plan_.build)
      choose_start(*unbroken);
    if (plan_.runnable) find_guarantee(*plan_.runnable);
    if (!plan_.whole()) collect_remains();
    plan_.shortfall = shortfall();
    return std::move(plan_);
  }

 private:
  void find_gaps() {
    Step next = plan_.asked.first;
    for (const Piece* run : runs_) {
      if (first_of(run) > next) plan_.gaps.push_back({next, first_of(run) - 1});
      if (last_of(run) >= plan_.asked.last) return;
      next = std::max(next, last_of(run) + 1);
    }
    plan_.gaps.push_back({next, plan_.asked.last});
  }

  // The steps that lead to the last one with no gap.
  std::optional<StepRange> unbroken_log() const {
    if (runs_.empty() || last_of(runs_.back()) < plan_.asked.last) return std::nullopt;
    size_t run = runs_.size() - 1;
    while (run > 0 && last_of(runs_[run - 1]) + 1 >= first_of(runs_[run])) --run;
    return StepRange{first_of(runs_[run]), plan_.asked.last};
  }

  // A checkpoint counts only if its own step is logged, since that is how it is verified.
  void choose_start(StepRange unbroken) {
    std::optional<Step> earliest;
    for (const PieceList* checkpoints : {&bases_, &shortcuts_}) {
      const auto found = std::ranges::lower_bound(*checkpoints, unbroken.first, {}, first_of);
      if (found != checkpoints->end() && (!earliest || first_of(*found) < *earliest))
        earliest = first_of(*found);
    }
    if (!earliest) return;

    const StepRange lead_in{*earliest, std::max(*earliest, plan_.asked.first)};
    plan_.runnable = StepRange{lead_in.last, plan_.asked.last};
    const Piece* base = last_within(bases_, lead_in);
    const Piece* shortcut = last_within(shortcuts_, lead_in);
    if (base != nullptr) plan_.base = *base;
    if (shortcut != nullptr && (base == nullptr || first_of(shortcut) > first_of(base)))
      plan_.shortcut = *shortcut;

    const Step start = first_of(base != nullptr ? base : shortcut);
    for (const Piece* run : runs_) {
      if (last_of(run) >= start) plan_.log.push_back(*run);
    }
    plan_.twins = twins_of(plan_.log, pieces_);
    collect_first_answers(last_of(runs_.back()));
  }

  void collect_first_answers(Step last) {
    std::map<Step, const Piece*> found;
    for (const Piece& piece : pieces_) {
      if (has_first_answers(piece) && last_of(&piece) <= last) found[last_of(&piece)] = &piece;
    }
    for (const auto& [step, piece] : found) plan_.first_answers.push_back(*piece);
  }

  void find_guarantee(StepRange runnable) {
    for (const Piece& run : plan_.log) {
      for (const Steps& steps : run.unhashed()) add_unhashed(to_range(steps), runnable);
      for (const Piece& twin : plan_.twins) {
        if (first_of(&twin) == first_of(&run) && !twin.unhashed().empty())
          add_unhashed(to_range(twin.steps()), runnable);
      }
    }
    plan_.guaranteed = plan_.guaranteed_for(runnable.last);
  }

  void add_unhashed(StepRange steps, StepRange within) {
    if (!steps.overlaps(within)) return;
    steps = {std::max(steps.first, within.first), std::min(steps.last, within.last)};
    if (plan_.unhashed.empty() || plan_.unhashed.back().last + 1 < steps.first) {
      plan_.unhashed.push_back(steps);
    } else {
      plan_.unhashed.back().last = std::max(plan_.unhashed.back().last, steps.last);
    }
  }

  void collect_remains() {
    const Piece* base = last_within(bases_, {Step(0), plan_.asked.first});
    const Step from = base != nullptr ? first_of(base) : plan_.asked.first;
    const Step until = plan_.log.empty() ? plan_.asked.last + 1 : first_of(&plan_.log.front());
    for (const PieceList* pieces : {&bases_, &runs_}) {
      for (const Piece* piece : *pieces) {
        if (last_of(piece) >= from && first_of(piece) < until) plan_.remains.push_back(*piece);
      }
    }
  }

  std::string shortfall() {
    if (!plan_.build && newest_) return "the build is no longer stored";
    std::vector<std::string> reasons;
    if (!plan_.gaps.empty()) {
      reasons.push_back(why_missing(plan_.gaps));
    } else if (!plan_.whole()) {
      reasons.push_back(why_no_start());
    }
    if (!plan_.unhashed.empty())
      reasons.push_back("there is no live hash for " + name_some(plan_.unhashed));
    return fmt::format("{}", fmt::join(reasons, "; "));
  }

  // The window's own log is whole, but nothing leads to its first step.
  std::string why_no_start() {
    const Step logged = unbroken_log().value().first;
    const bool earlier_checkpoint = !bases_.empty() && first_of(bases_.front()) < logged;
    if (!earlier_checkpoint) {
      plan_.evicted = logged > Step(account_.from()) &&
                      explain_missing({{logged - 1, logged - 1}}, newest_, account_).evicted;
      return fmt::format("no checkpoint at or before step {} is stored", plan_.asked.first);
    }
    Step missing = first_of(bases_.front());
    for (const Piece* run : runs_) {
      if (last_of(run) < logged) missing = std::max(missing, last_of(run) + 1);
    }
    return fmt::format("{}, and there is no checkpoint between that and step {}",
                       why_missing({{missing, logged - 1}}), plan_.asked.first);
  }

  std::string why_missing(const std::vector<StepRange>& steps) {
    MissingLog missing = explain_missing(steps, newest_, account_);
    plan_.evicted = missing.evicted;
    return std::move(missing.why);
  }

  const std::vector<Piece>& pieces_;
  const LogAccount& account_;
  std::optional<Step> newest_;  // Of all the log, not only of `runs_`.
  PieceList runs_;
  PieceList bases_;
  PieceList shortcuts_;
  WindowPlan plan_;
};

}  // namespace

std::optional<StepRange> WindowPlan::guaranteed_for(Step step) const {
  if (!runnable) return std::nullopt;
  StepSet all;
  StepSet without_hash;
  all.add(*runnable);
  for (const StepRange steps : unhashed) without_hash.add(steps);
  const StepSet hashed = all.without(without_hash);
  std::optional<StepRange> nearest;
  for (const StepRange stretch : hashed.ranges()) {
    if (!nearest || stretch.first <= step) nearest = stretch;
  }
  return nearest;
}

std::vector<Piece> WindowPlan::pieces() const& { return WindowPlan(*this).pieces(); }

std::vector<Piece> WindowPlan::pieces() && {
  std::vector<Piece> all;
  all.reserve(2 + first_answers.size() + remains.size() + log.size() + twins.size());
  if (build) all.push_back(std::move(*build));
  std::ranges::move(first_answers, std::back_inserter(all));
  std::ranges::move(remains, std::back_inserter(all));
  if (runnable) all.push_back(std::move(base ? *base : shortcut.value()));
  std::ranges::move(log, std::back_inserter(all));
  std::ranges::move(twins, std::back_inserter(all));
  return all;
}

WindowPlan plan_window(const std::vector<Piece>& pieces, StepRange asked,
                       const LogAccount& account) {
  if (asked.last < asked.first)
    fail(Cause::kInvalid, "step {} comes after step {}", asked.first, asked.last);
  return Planner(pieces, asked, account).plan();
}

bool is_cut_by_eviction(const std::vector<Piece>& pieces, StepRange asked,
                        const SessionInfo& session, const LogAccount& account) {
  const std::optional<StepRange> runnable = plan_window(pieces, asked).runnable;
  if (runnable && runnable->first <= std::max(asked.first, Step(session.first_step())))
    return false;
  const Step lacking = runnable ? runnable->first - 1 : asked.last;
  return plan_window(pieces, {lacking, asked.last}, account).evicted;
}

Hold hold_for(WindowPlan plan) {
  if (!plan.runnable)
    fail(Cause::kRefused, "step {} cannot be re-run: {}", plan.asked.last, plan.shortfall);
  TICKREC_ASSERT(plan.build && !plan.log.empty() && plan.runnable->last == plan.asked.last);
  TICKREC_ASSERT(first_of(&plan.checkpoint()) <= plan.runnable->first);
  Hold hold;
  const StepRange nothing{plan.asked.last + 1, plan.asked.last};
  *hold.mutable_steps() = to_steps(plan.guaranteed.value_or(nothing));
  *hold.mutable_window() = to_steps(*plan.runnable);
  *hold.mutable_asked() = to_steps(plan.asked);
  hold.set_shortened(plan.shortfall);
  for (Piece& piece : std::move(plan).pieces()) *hold.add_pieces() = std::move(piece);
  return hold;
}

std::string obstacle_of(const Hold& hold, const MarkInfo& mark) {
  if (!mark.obstacle().empty()) return mark.obstacle();
  const auto found = std::ranges::find_if(hold.pieces(), [&](const Piece& piece) {
    return !piece.obstacle().empty() && piece.obstacle_step() <= hold.window().last();
  });
  return found != hold.pieces().end() ? found->obstacle() : "";
}

void withhold_guarantee(Hold& hold, const MarkInfo& mark) {
  const std::string obstacle = obstacle_of(hold, mark);
  if (obstacle.empty()) return;
  hold.mutable_steps()->set_first(hold.steps().last() + 1);
  hold.set_shortened("it is kept, but cannot be re-run: " + obstacle);
}

StepRange window_of(const Hold& hold) {
  if (hold.has_window()) return to_range(hold.window());
  // An older hold names only the steps that it guarantees, though it keeps the unhashed ones too.
  const StepRange guaranteed = to_range(hold.steps());
  if (hold.shortened().empty()) return guaranteed;
  const StepRange asked = to_range(hold.asked()).spanning(guaranteed);
  if (hold.purpose() == Hold::AFTERMATH) return asked;  // Only what was logged was asked for.
  if (!is_window(hold.purpose())) return guaranteed;
  const std::vector<Piece> pieces(hold.pieces().begin(), hold.pieces().end());
  const std::vector<StepRange> gaps = plan_window(pieces, {guaranteed.last, asked.last}).gaps;
  const Step last = gaps.empty() ? asked.last : std::max(guaranteed.last, gaps.front().first - 1);
  return plan_window(pieces, {asked.first, last}).runnable.value_or(guaranteed);
}

MarkWindow join_windows(std::vector<MarkWindow> windows) {
  TICKREC_ASSERT(!windows.empty());
  std::ranges::stable_sort(windows, std::greater(), [](const MarkWindow& window) {
    return std::pair(!window.guaranteed.empty(), window.steps.count());
  });
  MarkWindow joined = windows.front();
  for (const auto& [steps, guaranteed] : windows) {
    if (guaranteed.empty() != joined.guaranteed.empty() || !steps.overlaps(joined.steps)) continue;
    joined.steps = joined.steps.spanning(steps);
    if (!guaranteed.empty() && guaranteed.overlaps(joined.guaranteed))
      joined.guaranteed = joined.guaranteed.spanning(guaranteed);
  }
  return joined;
}

std::optional<MarkWindow> window_of(const std::vector<Hold>& holds) {
  std::vector<MarkWindow> windows;
  for (const Hold& hold : holds) {
    if (is_window(hold.purpose())) windows.push_back({window_of(hold), to_range(hold.steps())});
  }
  if (windows.empty()) return std::nullopt;
  return join_windows(std::move(windows));
}

}  // namespace tickrec::format
