#include "sdk/capture/working_set.hpp"

#include <algorithm>
#include <numeric>

namespace tickrec::capture {
namespace {

using namespace std::chrono_literals;

// Below this, marks are the cheaper: listing and protecting pages takes about as long.
constexpr Duration kDearMarks = 250us;
// On top of that, for each page that a step opens: its fault, protecting it, and hashing it whole.
constexpr Duration kCostOfOpenedPage = 5us;
// A step's faults and the escape that ends them. The rest of 2 ms is for the log and the alarm.
constexpr Duration kMostWithEscape = 1850us;
// Even where that leaves no time for them. A room whose steps would have more keeps its marks.
constexpr int64_t kFaultsAlwaysAllowed = 224;
// A step that fills more new pages than this needs idle time for its hash anyway, and escaping
// spares it the alarm.
constexpr size_t kMostNewPages = WorkingSet::kMostOpenPages;
// A world that takes longer keeps its marks. This admits 48 MB without huge pages, whose sudden
// rewrite then adds 2.6 ms, where marks would add as much to each step of 16 ms.
constexpr Duration kMostLiftTime = 2ms;
// A room with no idle time needs about ten steps to protect its world.
constexpr uint32_t kMostCrowdedSteps = 32;
// After giving up, in steps. It doubles each time, so that vain attempts cost a scan a minute.
constexpr uint32_t kFirstWait = 16;
constexpr uint32_t kLongestWait = 2048;
// On average, while it is off.
constexpr size_t kBlocksLookedAtPerStep = 1024;
// A step must hash all of a range that was being protected as it began.
constexpr size_t kMostRangePages = kHugePagePages / 2;

// A page is remembered for one or two spans. A fault and a call to protect cost as much as hashing
// it eleven times.
constexpr uint32_t kStepsPerSpan = 10;
// A step whose hash had to wait for the next has no time left, but must keep the open pages few.
constexpr Duration kLeastTimeToProtect = 300us;
// Costs that are measured as a room starts are often too high, and would keep it to marks for life.
// So these are the usual ones, with cold caches, and only a far slower machine is left out.
constexpr Duration kUsualFaultCost = 2200ns;
constexpr Duration kMostFaultCost = 3 * kUsualFaultCost;
// Lifting a page that was allocated as part of a huge one, and any other.
constexpr Duration kHugeLift = 68ns;
constexpr Duration kSmallLift = 170ns;

constexpr size_t kHugePageBlocks = kHugePagePages / kBlockPages;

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
      faults_are_slow_(idle.costs().fault > kMostFaultCost),
      capacity_pages_(memory.capacity() / kPageBytes),
      ring_([this] { on_alarm(); }),
      blocks_(block_count(memory.pages())),
      protector_(memory.pages(), std::bind_front(&WriteTracker::protect, &tracker_)),
      next_wait_(kFirstWait) {
  for (size_t first = 0; first < memory.pages(); first += kHugePagePages) {
    const size_t pages = std::min(kHugePagePages, memory.pages() - first);
    const bool is_huge = tracker_.is_huge(first);
    const bool is_unused = is_zeroes({&memory.bytes()[first * kPageBytes], pages * kPageBytes});
    lift_costs_.push_back(pages * (!is_huge ? kSmallLift : is_unused ? 0ns : kHugeLift));
  }
}

WorkingSet::~WorkingSet() {
  faults_.end_step();
  if (is_on_) tracker_.lift(0, tracker_.pages());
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
  return kUsualFaultCost * added_faults();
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
  tracker_.lift(0, tracker_.pages());
  cost_with_escape_ = kUsualFaultCost * added_faults() + (thread_cpu_time() - start);
  ++escapes_;
}

void WorkingSet::collect(PageHashes& hashes, Duration added_by_marks, Deadline deadline) {
  if (cost_with_escape_.load() > 0s) {
    if (replaces_marks_) hashes.mark_stale(0, hashes.pages());
    return give_up();
  }
  if (!is_on_ && !is_worth_starting(hashes, added_by_marks)) return;
  const bool is_affordable = cover(hashes);
  if (!is_on_ && !is_affordable) return give_up();
  if (!is_on_) start(hashes);

  const size_t open_pages = list_open_pages();
  if (replaces_marks_) {
    for (size_t block = 0; block < blocks_.size(); ++block)
      hashes.mark_stale_in(block, blocks_[block].open);
    hashes.mark_stale(tracker_.pages(), hashes.pages());
    protector_.mark_doubtful(hashes);
  }

  replaces_marks_ = open_pages <= kMostOpenPages;
  crowded_steps_ = replaces_marks_ ? 0 : crowded_steps_ + 1;
  if (!is_affordable || crowded_steps_ > kMostCrowdedSteps) {
    tracker_.lift(0, tracker_.pages());
    return give_up();
  }
  plan_to_protect(hashes);
  protector_.carry_out_plan(Deadline(std::max(deadline.left(), kLeastTimeToProtect)));
}

bool WorkingSet::is_worth_starting(const PageHashes& hashes, Duration added_by_marks) {
  steps_to_wait_ -= std::min(steps_to_wait_, 1U);
  // In two steps in a row. One alone may be a level that loads.
  const Duration by_marks = std::min(std::exchange(last_by_marks_, added_by_marks), added_by_marks);
  if (faults_are_slow_ || steps_to_wait_ > 0 || by_marks < kDearMarks) return false;
  steps_to_wait_ = hashes.blocks() / kBlocksLookedAtPerStep;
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
  return open <= kMostOpenPages && faults <= kFaultsAlwaysAllowed;
}

void WorkingSet::start(const PageHashes& hashes) {
  is_on_ = true;
  for (size_t block = 0; block < blocks_.size(); ++block) {
    const auto [later, earlier] = last_two_steps(hashes, block);
    blocks_[block] = {.was_open = ~PageSet{0}};
    blocks_[block].regular.add(later | earlier);
  }
}

size_t WorkingSet::list_open_pages() {
  ++step_;
  size_t count = 0;
  for (const PageMap::Run& run : tracker_.written(PageMap::Then::kLeaveOpen)) {
    count += run.end - run.first;
    for (size_t block = run.first / kBlockPages; block < block_count(run.end); ++block)
      blocks_[block].open |= pages_between(block, run.first, run.end);
  }
  return count;
}

bool WorkingSet::cover(const PageHashes& hashes) {
  const size_t before = tracker_.pages();
  if (before < hashes.pages()) {
    if (!tracker_.grow(hashes.pages())) return false;
    blocks_.resize(hashes.blocks());
    lift_costs_.resize((hashes.pages() + kHugePagePages - 1) / kHugePagePages);
    for (size_t page = before; page < hashes.pages(); ++page)
      lift_costs_[page / kHugePagePages] += kSmallLift;
  }
  for (size_t block = 0; block < hashes.blocks(); ++block) {
    Duration& cost = lift_costs_[block / kHugePageBlocks];
    if (cost == 0s && hashes.changed(block) != 0) cost = kSmallLift * kHugePagePages;
  }
  const Duration lift_time = std::reduce(lift_costs_.begin(), lift_costs_.end());
  const int64_t faults_that_fit = (kMostWithEscape - lift_time) / kUsualFaultCost;
  most_faults_ = std::max(faults_that_fit - FaultAlarm::kPeriod, kFaultsAlwaysAllowed);
  return lift_time <= kMostLiftTime;
}

// A page stays open for the step after a write. If that write found it protected only lately, it
// stays for as long as writes keep coming. Blocks take turns to forget, to spread the work.
PageSet WorkingSet::pages_to_protect(size_t index, PageSet changed) {
  Block& block = blocks_[index];
  if ((step_ + index) % kStepsPerSpan == 0) {
    block.lately_open.forget_older();
    block.regular.forget_older();
  }
  const PageSet opened = block.open & ~block.was_open;
  block.regular.add((opened & block.lately_open.all()) | (changed & block.regular.all()));
  block.lately_open.add(block.open & (opened | changed));
  block.was_open = std::exchange(block.open, 0);
  return block.was_open & ~(opened | changed | block.regular.all());
}

// A range runs on over pages that are protected already, since a call costs more than they do. A
// huge page that is in use is protected in halves, which splits it now and not in a step.
void WorkingSet::plan_to_protect(const PageHashes& hashes) {
  std::vector<Protector::Range>& plan = protector_.new_plan();
  bool may_extend = false;
  for (size_t block = 0; block < blocks_.size(); ++block) {
    const PageSet open = blocks_[block].open;
    const PageSet closing = pages_to_protect(block, hashes.changed(block));
    const size_t most =
        lift_costs_[block / kHugePageBlocks] == 0s ? kHugePagePages : kMostRangePages;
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
}

void WorkingSet::give_up() {
  faults_.rest();
  is_on_ = replaces_marks_ = false;
  last_by_marks_ = 0s;
  crowded_steps_ = 0;
  steps_to_wait_ = std::exchange(next_wait_, std::min(2 * next_wait_, kLongestWait));
}

}  // namespace tickrec::capture
