#include "sdk/capture/page_hashes.hpp"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "sdk/capture/bytes_processed.hpp"

namespace tickrec::capture {
namespace {

// Stops the first thread that reads a page of zeroes, for as long as a test likes.
class Trap {
 public:
  explicit Trap(char* page) : range_{reinterpret_cast<uint64_t>(page), kPageBytes} {
    uffdio_api api{.api = UFFD_API};
    uffdio_register missing{.range = range_, .mode = UFFDIO_REGISTER_MODE_MISSING};
    is_set_ = call(UFFDIO_API, &api) && call(UFFDIO_REGISTER, &missing) &&
              madvise(page, kPageBytes, MADV_DONTNEED) == 0;
  }
  bool is_set() const { return is_set_; }

  // Other threads may then use the page.
  void wait_for_reader() {
    uffd_msg fault{};
    ASSERT_GT(read(faults_.get(), &fault, sizeof fault), 0);
    uffdio_zeropage zeroes{.range = range_, .mode = UFFDIO_ZEROPAGE_MODE_DONTWAKE};
    ASSERT_TRUE(call(UFFDIO_ZEROPAGE, &zeroes));
  }
  void let_reader_go() { ASSERT_TRUE(call(UFFDIO_WAKE, &range_)); }

 private:
  bool call(unsigned long request, void* data) { return ioctl(faults_.get(), request, data) == 0; }

  Fd faults_{static_cast<int>(syscall(SYS_userfaultfd, O_CLOEXEC | UFFD_USER_MODE_ONLY))};
  uffdio_range range_;
  bool is_set_ = false;
};

// A world whose steps write the last quarter of each page, and which has come to keep sums.
class ScannedSumsTest : public testing::Test {
 protected:
  static constexpr uint32_t kPages = 256;
  static constexpr size_t kHalfOfTheBytes = kPages * kPageBytes / 2;

  void SetUp() override {
    for (uint32_t page = 0; page < kPages; ++page) written_.push_back({page, 0b1000});
    for (uint64_t bytes = UINT64_MAX; bytes > kHalfOfTheBytes;) {
      const uint64_t before = bytes_processed;
      hashes_.mark_stale(written_);
      hashes_.refresh({});
      bytes = bytes_processed - before;
    }
  }

  void write_last_quarter(size_t page) { ++world_[(page + 1) * kPageBytes - kQuarterBytes]; }
  // Returns how many bytes it read.
  uint64_t scan() {
    const uint64_t before = bytes_scanned_;
    const uint32_t rung = scanned_.count();
    hashes_.start_scan(Step());
    while (scanned_.count() == rung) scanned_.wait(rung);
    hashes_.end_scan();
    return bytes_scanned_ - before;
  }

  Mapping memory_{(kPages + 1) * kPageBytes};
  // Each last quarter lies across two pages of memory, so a Trap can stop a scanner inside it.
  std::span<char> world_ = memory_.bytes().subspan(kQuarterBytes / 2, kPages* kPageBytes);
  std::vector<WrittenPage> written_;
  std::unique_ptr<CaptureFeed> capture_feed_ = std::make_unique<CaptureFeed>();
  Bell scanned_;
  std::atomic<uint64_t> bytes_scanned_ = 0;
  PageHashes hashes_{world_, *capture_feed_, [this](Step) {
                       bytes_scanned_ = bytes_processed;
                       scanned_.ring();
                     }};
};

TEST_F(ScannedSumsTest, AScanReadsOnlyTheWrittenQuartersAndKeepsTheirSums) {
  for (size_t step = 0; step < 2 * kPageQuarters; ++step) {
    const size_t quarter = step % kPageQuarters;
    for (WrittenPage& page : written_) {
      ++world_[page.page * kPageBytes + quarter * kQuarterBytes];
      page.quarters = 1 << quarter;
    }
    hashes_.mark_stale(written_);
    EXPECT_LT(scan(), kHalfOfTheBytes);
    EXPECT_EQ(hashes_.hash(), hash_from_scratch(world_));
  }
}

TEST_F(ScannedSumsTest, ASumThatAScannerIsAStepLateWithIsNeverUsed) {
  Trap trap(&memory_.bytes()[kPageBytes]);
  if (!trap.is_set()) GTEST_SKIP() << "userfaultfd is not allowed";
  hashes_.mark_stale(written_);
  hashes_.start_scan(Step());
  trap.wait_for_reader();
  hashes_.end_scan();

  write_last_quarter(0);
  hashes_.mark_stale(written_);
  hashes_.refresh({});
  EXPECT_EQ(hashes_.hash(), hash_from_scratch(world_));
  trap.let_reader_go();
  scan();  // Of nothing, but the scanner must finish its last one first.

  ++world_[0];
  hashes_.mark_stale(std::array{WrittenPage{0, 0b0001}});
  hashes_.refresh({});
  EXPECT_EQ(hashes_.hash(), hash_from_scratch(world_));
}

}  // namespace
}  // namespace tickrec::capture
