#include "rerun/source/recording.hpp"

#include <algorithm>
#include <set>

#include "base/cut_readings.hpp"
#include "base/limits.hpp"
#include "format/log.hpp"
#include "format/stored_readings.hpp"
#include "format/stripes.hpp"

namespace tickrec::rerun {
namespace {

// As far as a mark's lead-up reaches. Commands look no further from a step unless they are told to.
constexpr uint64_t kNearSeconds = 600;
// A session has a checkpoint about every 30 s, so asking it then saves at least a third.
constexpr uint64_t kFarSeconds = 45;
constexpr os::Duration kLongestSplitWait = std::chrono::milliseconds(600);
// With dear steps, even the chance of a nearer one is worth a look.
constexpr os::Duration kLongCatchUp = std::chrono::seconds(2);
// From a local file, with its SHA-256 and zstd.
constexpr os::Duration kTimeToReadByte = std::chrono::nanoseconds(2);

bool names(const format::Piece& piece, const ObjectId& id) {
  return std::ranges::find(piece.objects(), id.view()) != piece.objects().end();
}

bool is_run_of(const format::Piece& piece, StepRange steps) {
  return piece.kind() == format::Piece::LOG && format::to_range(piece.steps()) == steps;
}

// Which of a step's records got furthest: the room may have come out of a hang only to crash later.
// Readings are compared once `load` has put them in place of their objects' names.
size_t furthest_of(const std::vector<StepRecord>& records, const auto& load) {
  const auto finished = std::ranges::find_if(
      records, [](const StepRecord& record) { return record.messages.has_value(); });
  if (finished != records.end()) return finished - records.begin();
  if (records.size() == 1) return 0;
  std::vector<std::pair<size_t, size_t>> progress;
  for (const StepRecord& record : records) {
    Bytes readings = record.readings;
    load(readings);
    progress.push_back(progress_of(readings));
  }
  return std::ranges::max_element(progress) - progress.begin();
}

}  // namespace

void Recording::choose_mark(std::vector<format::Hold> holds, std::vector<format::Fact> facts) {
  holds_.clear();
  points_.clear();
  facts_ = std::move(facts);
  for (format::Hold& hold : holds) add_hold(std::move(hold));
}

void Recording::add_hold(format::Hold hold) {
  session_ = hold.session();
  if (hold.purpose() == format::Hold::SPLITS) {
    if (splits() != nullptr) return;
    points_ = format::points_of(hold);
    pieces_.insert(pieces_.end(), points_.begin(), points_.end());
  } else {
    pieces_.insert(pieces_.end(), hold.pieces().begin(), hold.pieces().end());
  }
  pieces_.insert(pieces_.end(), hold.hints().begin(), hold.hints().end());
  holds_.push_back(std::move(hold));
}

void Recording::add_arriving_shortcut(const format::Piece& shortcut) {
  pieces_.push_back(shortcut);
  for (format::Hold& hold : holds_) {
    if (hold.has_late_shortcut()) *hold.add_hints() = shortcut;
    hold.clear_late_shortcut();
  }
}

bool Recording::is_an_excerpt() const {
  return mark() != nullptr && mark()->origin() == format::MarkInfo::IMPORT &&
         !mark()->is_from_a_recording();
}

std::vector<Step> Recording::split_points(StepRange steps) const {
  std::set<Step> found;
  for (const format::Piece& piece : pieces_) {
    if (piece.kind() == format::Piece::BASE || piece.kind() == format::Piece::SHORTCUT)
      found.emplace(piece.steps().first());
  }
  std::erase_if(found, [&](Step step) { return step <= steps.first || step >= steps.last; });
  return {found.begin(), found.end()};
}

const format::Hold* Recording::splits() const {
  const auto found = std::ranges::find(holds_, format::Hold::SPLITS, &format::Hold::purpose);
  return found != holds_.end() ? &*found : nullptr;
}

bool Recording::has_split_points() const {
  return splits() != nullptr || !late_split_points().empty();
}

bool Recording::is_split_point(const format::Piece& checkpoint) const {
  return std::ranges::any_of(points_, [&](const format::Piece& point) {
    return !point.objects().empty() && point.objects(0) == checkpoint.objects(0);
  });
}

std::vector<Step> Recording::late_split_points() const {
  std::set<Step> steps;
  if (settled_ || has_awaited_splits_ || splits() != nullptr) return {};
  for (const format::Hold& hold : holds_) {
    for (const uint64_t step : hold.split_steps()) steps.emplace(step);
  }
  return {steps.begin(), steps.end()};
}

void Recording::await_split_points(StepRange steps) {
  const auto is_of_use = [&](Step point) { return point < steps.last; };
  if (std::ranges::none_of(late_split_points(), is_of_use)) return;
  has_awaited_splits_ = true;
  // Four parts save three quarters of the play, so points that come within half of it still gain.
  const os::Duration patience = std::min(time_to_play(window().count()) / 2, kLongestSplitWait);
  look_for_splits(patience);
}

os::Duration Recording::time_to_fetch(const std::vector<protocol::Wanted>& wanted) const {
  os::Duration time{};
  for (const protocol::Wanted& object : wanted) time += kTimeToReadByte * object.bytes;
  return time;
}

StepRange Recording::window() const {
  TICKREC_ASSERT(mark() != nullptr);
  const std::optional<format::MarkWindow> window = format::window_of(holds_);
  if (!window) {
    fail(Cause::kUnavailable, "no recorder that holds the window of mark {} is in reach",
         MarkId(mark()->id()));
  }
  return window->steps;
}

StepRange Recording::steps(const StepChoice& choice) {
  const std::optional<uint64_t> last = choice.to ? choice.to : choice.step;
  if (choice.to && choice.step) fail(Cause::kInvalid, "give --step or --to, not both");
  if (last && (choice.from || choice.step || !mark())) {
    return {Step(choice.from.value_or(*last)), Step(*last)};
  }
  StepRange steps = mark() ? window() : last_stretch();
  if (last) steps = {std::min(steps.first, Step(*last)), Step(*last)};
  if (choice.from) steps.first = Step(*choice.from);
  return steps;
}

// A level may have gigabytes, so its parts are fetched some at a time, and dropped once they are
// read.
void Recording::with_objects_of(BytesView readings,
                                const std::function<void(const format::ContentOf&)>& use) {
  constexpr ptrdiff_t kPartsAtOnce = 64;
  const std::vector<ObjectId> first = format::objects_of_readings(readings);
  using Objects = std::map<ObjectId, format::Object>;
  const auto fetch_into = [this](Objects& objects, std::span<const ObjectId> ids) {
    std::vector<protocol::Wanted> wanted;
    for (const ObjectId& id : std::set(ids.begin(), ids.end())) {
      if (!objects.contains(id)) wanted.push_back({id, limits::kObjectBytes / 2});
    }
    const auto keep = [&](format::Object object) { objects.emplace(object.id(), object); };
    if (!wanted.empty()) fetch_all(std::move(wanted), keep, "the files that the room read");
  };
  Objects named, unread;
  fetch_into(named, first);
  std::vector<ObjectId> parts;
  std::optional<format::Object> last;
  const format::ContentOf content_of = [&](const ObjectId& id) -> BytesView {
    if (named.contains(id)) return named.at(id).content();
    if (!unread.contains(id)) {
      const auto from = std::ranges::find(parts, id);
      fetch_into(unread, {from, from + std::min(kPartsAtOnce, parts.end() - from)});
    }
    return last.emplace(std::move(unread.extract(id).mapped())).content();
  };
  parts = format::further_objects_of_readings(readings, content_of);
  use(content_of);
}

void Recording::load_readings(Bytes& readings) {
  if (format::objects_of_readings(readings).empty()) return;
  with_objects_of(readings, [&](const format::ContentOf& content_of) {
    readings = format::load_readings(readings, content_of);
  });
}

const SetUp& Recording::set_up() {
  if (!set_up_) {
    with_objects_of(session_.set_up_readings(), [this](const format::ContentOf& content_of) {
      set_up_.emplace(session_.set_up_readings(), content_of);
    });
  }
  return set_up_.value();
}

format::Object Recording::fullest_twin_of(format::Object run) {
  std::vector<StepRecord> records{format::decode_run(run.content()).back()};
  if (records[0].messages) return run;
  const StepRange steps{records[0].step, records[0].step};
  std::vector<protocol::Wanted> wanted;
  for (const format::Piece& piece : pieces_around(steps)) {
    if (is_run_of(piece, steps) && !names(piece, run.id()))
      wanted.push_back({ObjectId(piece.objects(0)), piece.bytes()});
  }
  std::vector<format::Object> runs{std::move(run)};
  const auto take = [&](format::Object twin) {
    records.push_back(format::decode_run(twin.content()).back());
    runs.push_back(std::move(twin));
  };
  fetch(std::move(wanted), take, {});
  return runs[furthest_of(records, [this](Bytes& readings) { load_readings(readings); })];
}

// The log is asked, and not the mark's origin, which an import replaces. The mark's first window
// is asked first, since a hang's mark is of the step as it was stuck, even if it ended later.
const std::optional<StepRecord>& Recording::unfinished_step() {
  if (mark() == nullptr || std::exchange(has_read_last_step_, true)) return unfinished_;
  const Step last = window().last;
  std::vector<format::Piece> held;
  for (const format::Hold& hold : holds_) {
    if (hold.purpose() == format::Hold::WINDOW)
      held.insert(held.end(), hold.pieces().begin(), hold.pieces().end());
  }
  format::WindowPlan own = format::plan_window(held, {last, last});
  if (!own.whole()) own = plan({last, last});
  std::vector<protocol::Wanted> wanted{
      {ObjectId(own.log.back().objects(0)), own.log.back().bytes()}};
  for (const format::Piece& twin : own.twins) {
    if (is_run_of(twin, {last, last})) wanted.push_back({ObjectId(twin.objects(0)), twin.bytes()});
  }
  std::vector<StepRecord> records;
  const auto read = [&](const format::Object& run) {
    for (const StepRecord& record : format::decode_run(run.content())) {
      if (record.step == last) records.push_back(record);
    }
  };
  fetch_all(wanted, read, fmt::format("the log of step {}", last));
  if (records.empty()) return unfinished_;
  StepRecord& fullest =
      records[furthest_of(records, [this](Bytes& readings) { load_readings(readings); })];
  if (!fullest.messages) unfinished_ = std::move(fullest);
  return unfinished_;
}

const StepRecord* Recording::unfinished_step_after(Step step) {
  if (mark() == nullptr || step + 1 != window().last || !unfinished_step()) return nullptr;
  return &*unfinished_;
}

StepRange Recording::finished_steps(StepChoice choice) {
  if (!choice.step && !choice.to && unfinished_step()) choice.to = (unfinished_->step - 1).number();
  return steps(choice);
}

Step Recording::one_step_of(StepRange steps, const StepChoice& choice) const {
  if (mark() == nullptr || choice.step || choice.to) return steps.last;
  return std::min(steps.last, Step(mark()->step()));
}

std::optional<Step> Recording::newest_logged_step() const {
  std::optional<Step> last;
  for (const format::Piece& piece : pieces_) {
    if (piece.kind() == format::Piece::LOG)
      last = std::max(last.value_or(Step()), Step(piece.steps().last()));
  }
  return last;
}

StepRange Recording::last_stretch() {
  return runnable_end_of({Step(session_.first_step()), newest_logged_step().value_or(Step())});
}

StepRange Recording::with_lead_up(StepRange steps) {
  return runnable_end_of({steps.first - kNearSeconds * session_.steps_per_second(), steps.last});
}

Step Recording::log_end_after(Step step) {
  const StepRange steps{step, step + kNearSeconds * session_.steps_per_second()};
  const std::vector<StepRange> gaps = format::plan_window(pieces_around(steps), steps).gaps;
  return gaps.empty() ? steps.last : std::max(step, gaps.front().first - 1);
}

// True if that brought in a holder that was not known before.
bool Recording::add_pieces(StepRange steps) {
  const auto covers = [&](StepRange wider) {
    return wider.contains(steps.first) && wider.contains(steps.last);
  };
  if (std::ranges::any_of(looked_for_, covers)) return false;
  looked_for_.push_back(steps);
  Found found = look_for(steps);
  out_of_reach_ |= !found.is_all;
  std::ranges::move(found.pieces, std::back_inserter(pieces_));
  return found.new_holders;
}

const std::vector<format::Piece>& Recording::pieces_around(StepRange steps) {
  add_pieces(steps);
  std::erase_if(pieces_, [&](const format::Piece& piece) {
    return std::ranges::any_of(unfetchable_, [&](const ObjectId& id) { return names(piece, id); });
  });
  return pieces_;
}

format::WindowPlan Recording::plan(StepRange steps) {
  if (steps.last < steps.first) {
    fail(Cause::kInvalid, "the first step, {}, is after the last, {}", steps.first, steps.last);
  }
  format::WindowPlan plan = format::plan_window(pieces_, steps);
  if (!plan.whole()) {
    plan = format::plan_window(pieces_around(steps), steps);
  } else if (const uint64_t before = steps.first - Step(plan.checkpoint().steps().first());
             (before > kFarSeconds * session_.steps_per_second() ||
              time_to_play(before) > kLongCatchUp) &&
             !late_shortcut()) {
    // A hold keeps one checkpoint, however long its log is.
    plan = format::plan_window(pieces_around({steps.first, steps.first}), steps);
  }
  if (plan.whole()) return plan;

  if (out_of_reach_ || !unfetchable_.empty()) {
    // Not the plan's shortfall, which would say that they are gone.
    const std::string lacking = !plan.build         ? "the build"
                                : plan.gaps.empty() ? "a checkpoint and the log since"
                                                    : fmt::format("the log of {}", plan.gaps[0]);
    fail(Cause::kUnavailable,
         "cannot re-run {} now: no intact copy of {} is in reach. `tickrec status` shows which "
         "recorders are down",
         steps, lacking);
  }
  // Whether any log follows tells a gap from the log's end.
  pieces_around({steps.last, steps.last + kNearSeconds * session_.steps_per_second()});
  plan = format::plan_window(pieces_, steps, log_account_);
  if (plan.whole()) return plan;
  fail(Cause::kRefused, "cannot re-run {}: {}{}", steps, plan.shortfall,
       plan.runnable ? fmt::format(". Try --from {}", plan.runnable->first) : "");
}

StepSet Recording::unhashed(StepRange steps) {
  StepSet found;
  if (!reaches(steps)) return found;
  for (const StepRange range : format::plan_window(pieces_, steps).unhashed) found.add(range);
  return found;
}

bool Recording::reaches(StepRange steps) {
  return format::plan_window(pieces_, steps).whole() || look_for_runnable(steps) == steps;
}

std::optional<StepRange> Recording::look_for_runnable(StepRange steps) {
  const auto runnable = format::plan_window(pieces_around(steps), steps).runnable;
  if (out_of_reach_ && !is_an_excerpt())
    has_missed_steps_ |= format::is_cut_by_eviction(pieces_, steps, session_, log_account_);
  return runnable;
}

StepRange Recording::runnable_end_of(StepRange steps) {
  const auto runnable = look_for_runnable(steps);
  return runnable ? *runnable : plan(steps).asked;
}

void Recording::fetch_all(std::vector<protocol::Wanted> wanted, const protocol::Fetcher::Take& take,
                          std::string_view what) {
  const std::vector<ObjectId> missing = fetch(std::move(wanted), take, {});
  if (missing.empty()) return;
  fail(Cause::kUnavailable, "no intact copy of {} is in reach (object {})", what, missing.front());
}

bool Recording::is_on_its_way(const format::Piece& piece) const {
  return !settled_ && !has_waited_ && is_only_a_hint(piece);
}

bool Recording::is_only_a_hint(const format::Piece& piece) const {
  const auto among = [&](const auto& pieces) {
    return std::ranges::any_of(pieces, [&](const format::Piece& other) {
      return names(other, ObjectId(piece.objects(0)));
    });
  };
  return std::ranges::any_of(holds_, [&](const auto& hold) { return among(hold.hints()); }) &&
         std::ranges::none_of(holds_, [&](const auto& hold) { return among(hold.pieces()); });
}

std::optional<Step> Recording::late_shortcut() const {
  if (settled_ || format::find_shortcut_hold(holds_) != nullptr) return std::nullopt;
  std::optional<Step> step;
  for (const format::Hold& hold : holds_) {
    if (hold.has_late_shortcut()) step = Step(hold.late_shortcut());
  }
  return step;
}

os::Duration Recording::time_to_play(uint64_t steps) const {
  uint32_t step_us = 0;
  for (const format::Hold& hold : holds_) step_us = std::max(step_us, hold.step_cpu_us());
  return std::chrono::microseconds(steps * std::max(step_us, kUsualStepUs));
}

void Recording::do_without(const std::vector<ObjectId>& missing, StepRange steps) {
  has_waited_ = true;
  if (add_pieces(steps)) return;
  unfetchable_.insert(unfetchable_.end(), missing.begin(), missing.end());
  pieces_around(steps);
}

}  // namespace tickrec::rerun
