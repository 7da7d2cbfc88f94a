#include "gateway/index/saver.hpp"

#include "base/log.hpp"

namespace tickrec::gateway {
namespace {

using namespace std::chrono_literals;

// Each save writes the whole map of pages, so a larger index is saved less often.
constexpr os::Duration kPeriod = 5s;
constexpr uint64_t kBytesForEachSecondMore = 500'000'000;
// If no mark or session has changed. The keepers' log must still reach back that far.
constexpr os::Duration kIdlePeriod = 5min;
constexpr os::Duration kWorkAheadPeriod = 500ms;
constexpr size_t kWritesInTurn = 100;
// Then the rest are written at once, in case changes come as fast as turns do.
constexpr size_t kMostTurns = 300;

}  // namespace

void Saver::start() {
  index_.database().on_failure = [this] { failed_.notify(); };
  feed_.recall(index_.recall());
  tasks_.spawn(keep_saving());
  tasks_.spawn(keep_working_ahead());
}

os::Task<> Saver::keep_working_ahead() {
  for (;;) {
    const bool has_more = index_.work_ahead();
    co_await os::sleep(loop_, has_more ? os::Duration(1ms) : kWorkAheadPeriod);
  }
}

os::Task<> Saver::keep_saving() {
  cache::Database& database = index_.database();
  uint64_t saved_changes = database.changes();
  os::Time saved_at = loop_.now();
  bool is_failing = false;
  for (;;) {
    const auto more = static_cast<int64_t>(database.bytes() / kBytesForEachSecondMore) * 1s;
    if (!database.has_failed()) co_await failed_.wait_for(kPeriod + more);
    for (size_t turns = 0; turns < kMostTurns && index_.write_some(kWritesInTurn); ++turns) {
      database.write_behind();
      co_await os::sleep(loop_, 1ms);
    }
    if (database.has_failed()) {
      log::warning("the index will be built again");
      index_.start_afresh();
      feed_.start_over();
      continue;
    }
    if (database.changes() == saved_changes && loop_.now() < saved_at + kIdlePeriod) continue;
    index_.write_all(feed_.saved());
    const uint64_t changes = database.changes();
    const os::Outcome<> saved = co_await os::attempt(database.save(loop_));
    if (!saved && !is_failing)
      log::warning("could not save the index", "why", saved.error().what());
    is_failing = !saved;
    if (is_failing) continue;
    saved_changes = changes;
    saved_at = loop_.now();
  }
}

}  // namespace tickrec::gateway
