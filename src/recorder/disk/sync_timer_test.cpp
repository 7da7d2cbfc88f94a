#include "recorder/disk/sync_timer.hpp"

#include <gmock/gmock.h>

#include "sim/universe.hpp"

namespace tickrec::recorder {
namespace {

using namespace std::chrono_literals;

// Whether a disk counts as slow after twenty syncs that each take 300 ms for so many bytes.
bool is_slow_for(uint64_t bytes) {
  sim::Universe universe;
  sim::Process process(universe, "recorder");
  universe.storage("recorder").added_to_syncs = 300ms;
  const auto file = process.host().disk.open("file", os::Disk::IfMissing::kCreate);
  SyncTimer timer(process.host().loop);
  for (int sync = 0; sync < 20; ++sync) {
    timer.note_written(bytes);
    process.run(timer.sync(*file));
  }
  return timer.is_slow();
}

TEST(SyncTimer, ADiskThatHasMuchToWriteIsBusyAndNotSlow) {
  EXPECT_TRUE(is_slow_for(1'000'000));
  EXPECT_FALSE(is_slow_for(10'000'000));
}

}  // namespace
}  // namespace tickrec::recorder
