#include "world/tray.hpp"

#include <gmock/gmock.h>

namespace tickrec::world {
namespace {

using testing::ElementsAre;

// Each page of the world is filled with its own number.
class TrayTest : public testing::Test {
 protected:
  TrayTest() {
    for (size_t at = 0; at < world_.size(); ++at) world_[at] = static_cast<char>(at / kPageBytes);
  }

  std::vector<char> fetch_last_bytes(const std::vector<uint32_t>& pages, bool keep_waiting) {
    const std::span<const char> bytes = tray_->fetch(pages, [&] { return keep_waiting; });
    std::vector<char> last;
    for (size_t end = kPageBytes; end <= bytes.size(); end += kPageBytes)
      last.push_back(bytes[end - 1]);
    return last;
  }

  std::vector<char> world_ = std::vector<char>(10 * kPageBytes);
  std::unique_ptr<Tray> tray_ = std::make_unique<Tray>();
};

TEST_F(TrayTest, HandsOverThePagesInTheOrderAsked) {
  const Errand room = tray_->serve(world_);
  EXPECT_THAT(fetch_last_bytes({9, 0, 4}, true), ElementsAre(9, 0, 4));
  EXPECT_THAT(fetch_last_bytes({}, true), ElementsAre());
}

TEST_F(TrayTest, ALateAnswerIsNotTakenForTheNextRequests) {
  EXPECT_THAT(fetch_last_bytes({1, 2}, false), ElementsAre());
  EXPECT_THAT(fetch_last_bytes({3, 4}, false), ElementsAre());
  const Errand room = tray_->serve(world_);
  EXPECT_THAT(fetch_last_bytes({5, 6}, true), ElementsAre(5, 6));
}

}  // namespace
}  // namespace tickrec::world
