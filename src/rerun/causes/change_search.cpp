#include "rerun/causes/change_search.hpp"

#include <mutex>
#include <set>

#include "base/limits.hpp"
#include "rerun/causes/path_state.hpp"

namespace tickrec::rerun {
namespace {

// Each part keeps a copy of its world, which takes about a tenth of this time to make.
constexpr os::Duration kSnapshotSpacing = std::chrono::milliseconds(300);
constexpr uint64_t kLargestSnapshotBytes = 64 * limits::kMiB;

// What the parts have found. Any thread.
class Findings {
 public:
  explicit Findings(uint64_t most) : most_(most) {}

  void add_change(Step step, const std::shared_ptr<const Snapshot>& before) {
    const std::scoped_lock lock(mutex_);
    ++count_;
    latest_.insert(step);
    if (latest_.size() > most_) latest_.erase(latest_.begin());
    if (step == *latest_.rbegin()) before_last_ = before;
  }
  void set_value(std::string text) {
    const std::scoped_lock lock(mutex_);
    value_ = std::move(text);
  }
  ChangedSteps result() {
    const std::scoped_lock lock(mutex_);
    ChangedSteps found{count_, {latest_.begin(), latest_.end()}, value_};
    if (latest_.size() == 1 && before_last_) found.shortly_before = *before_last_;
    return found;
  }

 private:
  const uint64_t most_;
  std::mutex mutex_;
  uint64_t count_ = 0;
  std::set<Step> latest_;
  std::shared_ptr<const Snapshot> before_last_;
  std::optional<std::string> value_;
};

// Is shown each step of one part. A change in its first step is the earlier part's to find.
class PartSearch {
 public:
  PartSearch(const std::string& path, Step last, Findings& findings)
      : path_(types::parse_path(path)), follower_(path), last_(last), findings_(findings) {}

  void operator()(Replay& part) {
    const types::WorldView world = part.world();
    if (follower_.has_changed(world, part.record())) {
      // What a pointer or a table leads to may have changed alone.
      Bytes now =
          follow_path(world, types::Value::root(world), path_, Targets::kByAddress).identity;
      if (identity_ && now != *identity_) findings_.add_change(part.step(), snapshot_);
      identity_ = std::move(now);
    }
    if (part.step() == last_ && follower_.value()) findings_.set_value(follower_.value()->text());
    if (!part.at_end() && world.world().size() <= kLargestSnapshotBytes) take_snapshot_if_due(part);
  }

 private:
  void take_snapshot_if_due(Replay& part) {
    if (snapshot_due_ && std::chrono::steady_clock::now() < *snapshot_due_) return;
    if (snapshot_due_) snapshot_ = std::make_shared<const Snapshot>(part.snapshot());
    snapshot_due_ = std::chrono::steady_clock::now() + kSnapshotSpacing;
  }

  std::vector<types::PathPart> path_;
  Follower follower_;
  Step last_;
  Findings& findings_;
  std::optional<Bytes> identity_;
  std::optional<os::Time> snapshot_due_;
  std::shared_ptr<const Snapshot> snapshot_;
};

}  // namespace

ChangedSteps find_changed_steps(ShownBuild& build, StepRange steps, const std::string& path,
                                uint64_t most, const Progress& progress) {
  TICKREC_ASSERT(most > 0);
  Findings findings(most);
  PartSearch first_part(path, steps.last, findings);
  const auto replay =
      build.replay(steps, {.uses_spare_cores = true, .later_parts_watcher = first_part});
  if (replay->program().definition().owns_its_memory)
    fail(Cause::kRefused,
         "this game owns its memory, so a path leads only to what it saved; use `tickrec debug`");
  StepSet unverified;
  for (;; replay->advance()) {
    if (!replay->is_in_later_part()) first_part(*replay);
    if (!replay->record().hash) unverified.add({replay->step(), replay->step()});
    progress(replay->step(), steps);
    if (replay->at_end()) break;
  }
  ChangedSteps found = findings.result();
  found.unverified = std::move(unverified);
  return found;
}

}  // namespace tickrec::rerun
