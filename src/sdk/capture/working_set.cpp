#include "sdk/capture/working_set.hpp"

#include <algorithm>
#include <bit>

namespace tickrec::capture {
namespace {

using namespace std::chrono_literals;
using Kind = Guard::Kind;

// ---- The bound ----

// A step's faults and the escape that ends them. The rest of 2 ms is for the log, the listing, and
// a game that has become slower by losing its huge pages.
constexpr Duration kMostWithEscape = 1400us;
// The same for a step that does not escape, of 1.5 ms.
constexpr Duration kMostInFaults = 950us;
// On a full core, which has no time to hash what is left open. There is no bound there.
constexpr Duration kMostLiftOnFullCore = 2ms;
constexpr int64_t kFaultsOnFullCore = 448;
// Each may show, by a fault, pages that are written but never change. So they come few at a time.
constexpr size_t kRegionsChangedPerStep = 2;
// A step that fills more new pages than this needs idle time for its hash anyway, and escaping
// spares it the alarm.
constexpr size_t kMostNewPages = 2048;

// ---- When it is worth having ----

// Below this, marks are the cheaper: listing and protecting pages takes about as long.
constexpr Duration kDearMarks = 250us;
// On top of that, for each page that a step opens: its fault, protecting it, and hashing it whole.
constexpr Duration kCostOfOpenedPage = 5us;
// A room whose steps would have more keeps its marks. So does one that writes more pages.
constexpr int64_t kMostUsualFaults = 224;
constexpr size_t kMostOpenPages = 2048;
constexpr uint32_t kMostCrowdedSteps = 32;
// Hashing these after every step takes a tenth of a core.
constexpr size_t kMostRegionsLeftOut = 20;
// It starts at the second step of 32 that outlasts its marks, and ends after 256 that would not,
// unless it protects the whole world.
constexpr uint32_t kDebtOfEscape = 32;
constexpr uint32_t kMostShortSteps = 256;
// After giving up, in steps. It doubles each time, so that vain attempts cost a few scans a minute.
constexpr uint32_t kFirstWait = 16;
constexpr uint32_t kLongestWait = 2048;
// On average, while it is off.
constexpr size_t kBlocksLookedAtPerStep = 1024;
// Costs that are measured as a room starts are often too high, and would keep it to marks for life.
// So it goes by the usual ones, and only a far slower machine is left out.
constexpr int kMostTimesSlower = 3;

// ---- What it protects ----

// A page is remembered for one or two spans. A fault and a call to protect cost as much as hashing
// it eleven times. With idle time, the first span is only watched.
constexpr uint32_t kStepsPerSpan = 10;
// A step must hash all of a range that was being protected as it began.
constexpr size_t kMostRangePages = kHugePagePages / 2;
// Hashing fewer than this once more costs less than waking a thread to protect them.
constexpr size_t kPagesWorthProtecting = 192;
// A step whose hash had to wait for the next has no time left, but must keep the open pages few.
constexpr Duration kLeastTimeToProtect = 300us;
// A lift is timed in one step of so many, and more often until it has a price.
constexpr uint32_t kStepsPerTiming = 128;

constexpr size_t kRegionBlocks = kHugePagePages / kBlockPages;

Duration cost_of(size_t faults) { return TrackingCosts::usual().fault * faults; }

// What two steps in a row wrote in a block, the later first. This step is one of them, unless it
// escaped from its marks.
std::pair<PageSet, PageSet> last_two_steps(const PageHashes& hashes, size_t block) {
  if (hashes.stale_pages() < hashes.pages()) return {hashes.stale(block), hashes.changed(block)};
  return {hashes.changed(block), hashes.changed_before(block)};
}

}  // namespace

WorkingSet::WorkingSet(const Memory& memory, BoundedTracker& idle)
    : tracker_(idle.writes()),
      faults_(idle.faults()),
      faults_are_slow_(idle.costs().fault > kMostTimesSlower * TrackingCosts::usual().fault),
      capacity_pages_(memory.capacity() / kPageBytes),
      ring_([this] { on_alarm(); }),
      blocks_(block_count(memory.pages())),
      protector_(memory.pages(), std::bind_front(&WriteTracker::protect, &tracker_)),
      next_wait_(kFirstWait) {
  for (size_t first = 0; first < memory.pages(); first += kHugePagePages) {
    const size_t pages = std::min(kHugePagePages, memory.pages() - first);
    const bool is_unused = is_zeroes({&memory.bytes()[first * kPageBytes], pages * kPageBytes});
    const Kind huge = is_unused ? Kind::kUnused : Kind::kHuge;
    guard_.set_kind(guard_.regions(), idle.was_huge(first) ? huge : Kind::kSmall);
  }
}

WorkingSet::~WorkingSet() {
  faults_.end_step();
  lift_all();
}

void WorkingSet::begin_step() {
  cost_with_escape_ = 0s;
  new_pages_ = 0;
  if (!is_on_) return;
  protector_.begin_step();
  faults_.begin_step(ring_);
}

Duration WorkingSet::end_step() {
  if (!faults_.end_step()) return cost_with_escape_;
  return cost_of(added_faults());
}

// A job's thread may have taken the faults for the new pages.
size_t WorkingSet::added_faults() const {
  const size_t faults = faults_.so_far();
  return faults - std::min<size_t>(faults, new_pages_);
}

// The first touch of a page that the world has just grown by is a fault in any game.
void WorkingSet::on_alarm() {
  if (added_faults() <= most_faults_) return;
  new_pages_ = tracker_.count_touched(tracker_.pages(), capacity_pages_, kMostNewPages);
  if (added_faults() > most_faults_) escape();
}

void WorkingSet::escape() {
  faults_.end_step();
  const Duration start = thread_cpu_time();
  lift_all();
  cost_with_escape_ = cost_of(added_faults()) + (thread_cpu_time() - start);
  ++escapes_;
}

void WorkingSet::lift_all() const {
  guard_.for_each_run([&](size_t first, size_t end) {
    tracker_.lift(first * kHugePagePages, std::min(end * kHugePagePages, tracker_.pages()));
  });
}

void WorkingSet::collect(PageHashes& hashes, const StepTimes& times, bool has_idle_time,
                         Deadline deadline) {
  const Duration most_lift = has_idle_time ? kMostLift : kMostLiftOnFullCore;
  if (!is_on_) {
    if (!is_worth_starting(hashes, times, most_lift)) return;
    start(hashes);
    replaces_marks_ = has_idle_time;
    return fit_guard(/*has_idle_time=*/true, most_lift);
  }
  if (cost_with_escape_.load() > 0s) {
    if (replaces_marks_) hashes.mark_stale(0, hashes.pages());
    return give_up();
  }

  const bool is_covered = cover(hashes);
  const size_t open_pages = list_open_pages();
  if (replaces_marks_) {
    for (size_t block = 0; block < blocks_.size(); ++block)
      hashes.mark_stale_in(block, blocks_[block].open);
    hashes.mark_stale(tracker_.pages(), hashes.pages());
    protector_.mark_doubtful(hashes);
  }
  if (!is_covered || !is_worth_keeping(times, open_pages, most_lift)) {
    lift_all();
    return give_up();
  }

  // A full core has no time for scans, so marks go on there until what is guarded is protected.
  // Before its first step, nothing was guarded.
  replaces_marks_ = has_idle_time || (steps_on_ > 0 && open_pages <= kMostOpenPages);
  ++steps_on_;
  fit_guard(has_idle_time, most_lift);
  if (plan_to_protect(hashes) >= kPagesWorthProtecting)
    protector_.carry_out_plan(Deadline(std::max(deadline.left(), kLeastTimeToProtect)));
}

// With idle time, it takes over from marks that do not last, and from those that cost more.
bool WorkingSet::is_worth_starting(const PageHashes& hashes, const StepTimes& times,
                                   Duration most_lift) {
  steps_to_wait_ -= std::min(steps_to_wait_, 1U);
  escape_debt_ -= std::min(escape_debt_, 1U);
  // Two steps, since one alone may be a level that loads.
  const bool is_outlasted = times.outlasted_marks_at > 0s && escape_debt_ > 0;
  if (times.outlasted_marks_at > 0s) escape_debt_ = kDebtOfEscape;
  const Duration sure = times.is_rough ? 0s : times.by_marks;
  const Duration by_marks = std::min(std::exchange(last_by_marks_, sure), sure);
  if (faults_are_slow_ || steps_to_wait_ > 0 || (!is_outlasted && by_marks < kDearMarks))
    return false;

  steps_to_wait_ = hashes.blocks() / kBlocksLookedAtPerStep;
  if (!cover(hashes)) return false;
  const size_t left_out = guard_.least_left_out(most_lift);
  const Duration hashing = kUsualPageHash * kHugePagePages * left_out;
  if (left_out > kMostRegionsLeftOut || (!is_outlasted && by_marks < kDearMarks + hashing))
    return false;
  long_step_ = is_outlasted ? times.outlasted_marks_at : times.game / 2;
  return has_steady_writes(hashes, is_outlasted ? Duration::max() : by_marks);
}

bool WorkingSet::has_steady_writes(const PageHashes& hashes, Duration by_marks) const {
  size_t open = 0;
  int64_t faults = 0;
  for (size_t block = 0; block < hashes.blocks(); ++block) {
    const auto [later, earlier] = last_two_steps(hashes, block);
    open += std::popcount(later | earlier);
    faults += std::popcount(later & ~earlier);
  }
  // The estimate is too rough to keep any other room waiting, whose long steps would escape.
  const bool is_sweep = std::cmp_greater(3 * faults, open);
  if (is_sweep && by_marks < kDearMarks + kCostOfOpenedPage * faults) return false;
  return open <= kMostOpenPages && faults <= kMostUsualFaults;
}

void WorkingSet::start(const PageHashes& hashes) {
  is_on_ = true;
  steps_on_ = crowded_steps_ = short_steps_ = 0;
  for (size_t block = 0; block < blocks_.size(); ++block) {
    const auto [later, earlier] = last_two_steps(hashes, block);
    blocks_[block] = {.was_open = ~PageSet{0}};
    blocks_[block].regular.add(later | earlier);
  }
}

bool WorkingSet::is_worth_keeping(const StepTimes& times, size_t open_pages, Duration most_lift) {
  crowded_steps_ = open_pages <= kMostOpenPages ? 0 : crowded_steps_ + 1;
  const size_t left_out = guard_.least_left_out(most_lift);
  short_steps_ = left_out > 0 && times.game < long_step_ ? short_steps_ + 1 : 0;
  return crowded_steps_ <= kMostCrowdedSteps && short_steps_ <= kMostShortSteps &&
         left_out <= kMostRegionsLeftOut;
}

void WorkingSet::give_up() {
  faults_.rest();
  for (size_t region = 0; region < guard_.regions(); ++region) guard_.set(region, false);
  is_on_ = replaces_marks_ = false;
  last_by_marks_ = 0s;
  if (steps_on_ > kLongestWait) next_wait_ = kFirstWait;
  steps_to_wait_ = std::exchange(next_wait_, std::min(2 * next_wait_, kLongestWait));
}

bool WorkingSet::cover(const PageHashes& hashes) {
  const size_t before = tracker_.pages();
  if (before < hashes.pages()) {
    if (!tracker_.grow(hashes.pages())) return false;
    blocks_.resize(hashes.blocks());
    for (size_t region = before / kHugePagePages; region * kHugePagePages < hashes.pages();)
      guard_.set_kind(region++, Kind::kSmall);
  }
  for (size_t block = 0; block < hashes.blocks(); ++block) {
    const size_t region = block / kRegionBlocks;
    if (guard_.kind(region) == Kind::kUnused && hashes.has_ever_changed(block))
      guard_.set_kind(region, Kind::kSmall);
  }
  return true;
}

size_t WorkingSet::list_open_pages() {
  for (const PageMap::Run& run : tracker_.written(PageMap::Then::kLeaveOpen)) {
    for (size_t block = run.first / kBlockPages; block < block_count(run.end); ++block)
      blocks_[block].open |= pages_between(block, run.first, run.end);
  }
  busy_pages_.assign(guard_.regions(), 0);
  open_pages_.assign(guard_.regions(), 0);
  size_t written = 0;
  for (size_t index = 0; index < blocks_.size(); ++index) {
    const size_t region = index / kRegionBlocks;
    busy_pages_[region] += std::popcount(blocks_[index].regular.all());
    open_pages_[region] += std::popcount(blocks_[index].open);
  }
  for (size_t region = 0; region < guard_.regions(); ++region) {
    written += (guard_.has(region) ? open_pages_ : busy_pages_)[region];
    // A write of zeroes has split it, though nothing changed.
    if (guard_.kind(region) == Kind::kUnused && open_pages_[region] % kHugePagePages != 0)
      guard_.set_kind(region, Kind::kSmall);
  }
  return written;
}

void WorkingSet::fit_guard(bool has_idle_time, Duration most_lift) {
  for (size_t region = 0; region < guard_.regions(); ++region) {
    if (guard_.kind(region) == Kind::kUnused) guard_.set(region, true);
  }
  const bool is_watching = has_idle_time && steps_on_ < kStepsPerSpan;
  const size_t most_changes = is_watching ? 0 : has_idle_time ? kRegionsChangedPerStep : SIZE_MAX;
  for (size_t changes = 0; changes < most_changes; ++changes) {
    const std::optional<size_t> best = guard_.best_to_add(most_lift, busy_pages_);
    if (!best) break;
    guard_.set(*best, true);
  }
  if (!is_watching) time_a_lift();
  // Only what has just been used, grown or repriced can be too much, or a core that was full.
  for (size_t drops = 0; drops < kRegionsChangedPerStep && lift_time() > most_lift; ++drops) {
    if (const auto worst = guard_.best_to_drop(busy_pages_)) drop(*worst);
  }
  const Duration for_faults = std::min(kMostInFaults, kMostWithEscape - lift_time());
  const int64_t faults = most_lift > kMostLift ? kFaultsOnFullCore : for_faults / cost_of(1);
  most_faults_ = std::max<int64_t>(faults - FaultAlarm::kPeriod, kQuietStepFaults);
}

// The region is then guarded again, if it is still the best.
void WorkingSet::time_a_lift() {
  if (steps_on_ % kStepsPerTiming != 0 && !guard_.lacks_timings()) return;
  for (size_t tries = 0; tries < guard_.regions(); ++tries) {
    const size_t region = (next_timed_ + tries) % guard_.regions();
    const bool is_typical =
        guard_.kind(region) == Kind::kHuge && open_pages_[region] < kHugePagePages / 4;
    if (!is_typical || !guard_.has(region)) continue;
    const Duration start = thread_cpu_time();
    drop(region);
    guard_.note_lift(thread_cpu_time() - start);
    next_timed_ = region + 1;
    return;
  }
}

void WorkingSet::drop(size_t region) {
  tracker_.lift(region * kHugePagePages, std::min((region + 1) * kHugePagePages, tracker_.pages()));
  guard_.set(region, false);
}

// A page stays open for the step after a write. If that write found it protected only lately, it
// stays for as long as writes keep coming. Blocks take turns to forget, to spread the work.
PageSet WorkingSet::pages_to_protect(size_t index, PageSet changed) {
  Block& block = blocks_[index];
  if ((steps_on_ + index) % kStepsPerSpan == 0) {
    block.lately_open.forget_older();
    block.regular.forget_older();
  }
  const PageSet open = std::exchange(block.open, 0);
  if (!guard_.has(index / kRegionBlocks)) {
    block.regular.add(changed);
    block.was_open = ~PageSet{0};
    return 0;
  }
  const PageSet opened = open & ~std::exchange(block.was_open, open);
  block.regular.add((opened & block.lately_open.all()) | (changed & block.regular.all()));
  block.lately_open.add(open & (opened | changed));
  return open & ~(opened | changed | block.regular.all());
}

// A range runs on over pages that are protected already, since a call costs more than they do. A
// huge page that is in use is protected in halves, which splits it now and not in a step.
size_t WorkingSet::plan_to_protect(const PageHashes& hashes) {
  std::vector<Protector::Range>& plan = protector_.new_plan();
  size_t pages = 0;
  bool may_extend = false;
  for (size_t block = 0; block < blocks_.size(); ++block) {
    const PageSet open = blocks_[block].open;
    const PageSet closing = pages_to_protect(block, hashes.changed(block));
    if (!guard_.has(block / kRegionBlocks)) continue;
    pages += std::popcount(closing);
    const bool is_unused = guard_.kind(block / kRegionBlocks) == Kind::kUnused;
    const size_t most = is_unused ? kHugePagePages : kMostRangePages;
    for_each_page(block, open, [&](size_t page) {
      const bool closes = (closing >> page % kBlockPages & 1) != 0;
      if (closes && may_extend && page / most == plan.back().first / most) {
        plan.back().end = page + 1;
      } else if (closes) {
        plan.push_back({page, page + 1});
      }
      may_extend = closes;
    });
  }
  return pages;
}

}  // namespace tickrec::capture
