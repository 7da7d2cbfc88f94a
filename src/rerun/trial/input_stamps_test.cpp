#include "rerun/trial/input_stamps.hpp"

#include <gtest/gtest.h>

#include <functional>

#include "tickrec/game.h"

namespace tickrec::rerun {
namespace {

using Format = std::function<Bytes(uint64_t stamp, char button)>;

// An input in each step. Its stamp starts again after `lap` steps.
std::deque<StepRecord> inputs(const Format& format, uint64_t steps, uint64_t lap) {
  std::deque<StepRecord> records(1);
  for (uint64_t index = 0; index < steps; ++index) {
    const Bytes data = format(990 + index % lap, "axb"[index % 3]);
    records.push_back({.step = Step(index + 1)});
    append_action(records.back().actions,
                  {.kind = TICKREC_ACTION_INPUT, .client = 1, .data = data});
  }
  return records;
}

TEST(InputStamps, GoOnCountingInTextAndInEitherByteOrder) {
  const Format formats[] = {
      [](uint64_t stamp, char button) { return fmt::format("7 {} tick={}", button, stamp); },
      [](uint64_t stamp, char button) {
        return Bytes{button, static_cast<char>(stamp), static_cast<char>(stamp >> 8), 0, 0, button};
      },
      [](uint64_t stamp, char button) {
        return Bytes{button, static_cast<char>(stamp >> 8), static_cast<char>(stamp), button};
      }};
  for (const Format& format : formats) {
    const InputStamps stamps(inputs(format, 60, 60));
    EXPECT_TRUE(stamps.renewed(inputs(format, 600, 60)) == inputs(format, 600, 600));
  }
}

TEST(InputStamps, AreNotWhatGoesDownAgain) {
  const Format format = [](uint64_t stamp, char) { return std::to_string(stamp); };
  EXPECT_TRUE(InputStamps(inputs(format, 60, 30)).empty());
}

}  // namespace
}  // namespace tickrec::rerun
