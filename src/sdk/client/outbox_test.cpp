#include "sdk/client/outbox.hpp"

#include <gmock/gmock.h>

#include "base/limits.hpp"

namespace tickrec::client {
namespace {

using Kind = Upload::Kind;
using testing::ElementsAre;

std::vector<Upload> send_all(Outbox& outbox) {
  std::vector<Upload> sent;
  while (const auto upload = outbox.send_next()) sent.push_back(*upload);
  return sent;
}

std::vector<Kind> kinds(const std::vector<Upload>& uploads) {
  std::vector<Kind> found(uploads.size());
  std::ranges::transform(uploads, found.begin(), [](auto& upload) { return upload.header.kind; });
  return found;
}

void add_frame(Outbox& outbox, uint64_t step) {
  outbox.add_frames(std::vector<format::Frame>{{.number = step, .shown = Step(step)}});
}

TEST(Outbox, SmallThingsGoFirstAndThenTheImageOfAnF8) {
  Outbox outbox(1);
  outbox.add_screenshot(Step(1), "routine", false);
  outbox.add_screenshot(Step(2), "pressed", true);
  add_frame(outbox, 3);
  const std::vector<Upload> sent = send_all(outbox);
  ASSERT_THAT(kinds(sent), ElementsAre(Kind::kScreenshot, Kind::kMarkScreenshot, Kind::kFrames,
                                       Kind::kImagePart, Kind::kImagePart));
  EXPECT_EQ(sent[3].body, "pressed");
}

TEST(Outbox, AClientThatLeavesSendsTheFramesThatWaitedForReceipts) {
  Outbox outbox(1);
  for (uint64_t step = 0; step < Outbox::kMaxSentBatches + 5; ++step) add_frame(outbox, step);
  EXPECT_EQ(send_all(outbox).size(), Outbox::kMaxSentBatches);
  outbox.prepare_to_leave();
  EXPECT_EQ(send_all(outbox).size(), 5);
}

TEST(Outbox, FramesPassAnImageThatIsUnderWay) {
  Outbox outbox(1);
  outbox.add_screenshot(Step(1), Bytes(2 * kMaxBodyBytes, 'x'), false);
  outbox.send_next();
  ASSERT_EQ(outbox.send_next()->header.kind, Kind::kImagePart);
  add_frame(outbox, 2);
  EXPECT_THAT(kinds(send_all(outbox)),
              ElementsAre(Kind::kFrames, Kind::kImagePart, Kind::kImagePart));
}

TEST(Outbox, TheNoticeOfAnAnnouncedScreenshotHasItsNumber) {
  Outbox outbox(40);
  outbox.add_screenshot(Step(1), "announced", false);
  outbox.send_next();
  outbox.add_screenshot(Step(2), "not announced", false);
  outbox.drop_unsent_screenshots();
  const std::vector<Upload> sent = send_all(outbox);
  ASSERT_THAT(kinds(sent), ElementsAre(Kind::kScreenshotsDropped, Kind::kScreenshotsDropped));
  EXPECT_EQ(sent[0].header.number, 40);
  EXPECT_EQ(sent[0].header.count, 1);
}

TEST(Outbox, ASlowLinkDropsTheOldestRoutineScreenshotsAndSaysWhich) {
  Outbox outbox(1);
  outbox.add_screenshot(Step(0), "pressed", true);
  for (uint64_t step = 1; step <= 100; ++step) {
    outbox.add_screenshot(Step(step), "routine", false);
    if (step % 10 == 0) add_frame(outbox, step);
  }
  const std::vector<Upload> sent = send_all(outbox);
  const Upload& notice = sent.at(1);
  EXPECT_EQ(notice.header.kind, Kind::kScreenshotsDropped);
  EXPECT_EQ(notice.header.count, 93);
  EXPECT_EQ(notice.header.steps, (StepRange{Step(1), Step(93)}));
  EXPECT_EQ(notice.body, kClientLink);
  EXPECT_THAT(kinds(sent), testing::Contains(Kind::kMarkScreenshot));

  for (const Upload& upload : sent) outbox.settle({upload.header.number});
  const tickrec_client_status status = outbox.status();
  EXPECT_EQ(status.screenshots.stored, 8);
  EXPECT_EQ(status.screenshots.dropped, 93);
  EXPECT_EQ(status.frames.stored, 10);
  EXPECT_EQ(status.last_drop_cause, kClientLink);
  EXPECT_TRUE(outbox.empty());
}

TEST(Outbox, WhatMayHaveArrivedIsSentAgainAndNeverDroppedHere) {
  Outbox outbox(1);
  outbox.add_screenshot(Step(1), "first", false);
  const uint64_t number = send_all(outbox).at(0).header.number;
  outbox.connection_lost();
  outbox.drop_unsent_screenshots();
  EXPECT_EQ(send_all(outbox).at(0).header.number, number);

  outbox.settle({number, "buffer_full"});
  outbox.settle({number, "buffer_full"});
  EXPECT_EQ(outbox.status().screenshots.dropped, 1);
  EXPECT_STREQ(outbox.status().last_drop_cause, "buffer_full");
}

TEST(Outbox, FramesAreDroppedOnlyAfterTwentyMinutes) {
  Outbox outbox(1);
  for (uint64_t step = 0; step < Outbox::kMaxWaitingBatches + 5; ++step) add_frame(outbox, step);
  EXPECT_EQ(outbox.status().frames.dropped, 5);
  const std::vector<Upload> sent = send_all(outbox);
  EXPECT_EQ(sent.size(), 1 + Outbox::kMaxSentBatches);
  EXPECT_EQ(sent.front().header.steps, (StepRange{Step(0), Step(4)}));
  EXPECT_EQ(sent.at(1).header.steps.first, Step(5));
}

TEST(Outbox, AScreenshotPastTheLimitIsACountedDrop) {
  Outbox outbox(1);
  outbox.add_screenshot(Step(1), Bytes(limits::kScreenshotBytes + 1, 'x'), true);
  EXPECT_EQ(outbox.status().screenshots.dropped, 1);
  EXPECT_EQ(send_all(outbox).at(0).body, kTooLarge);
}

}  // namespace
}  // namespace tickrec::client
