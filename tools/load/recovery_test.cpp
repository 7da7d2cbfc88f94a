#include "load/recovery.hpp"

#include <gtest/gtest.h>

namespace tickrec::load {
namespace {

TEST(Recovery, ATimeCountsOnlyWellClearOfEveryEvent) {
  Workload workload;
  workload.events = {
      {.at_s = 60, .for_s = 10},
      {.at_s = 120, .kind = Kind::kPause, .target = Target::kAnyGateway, .for_s = 30}};
  const std::map<double, std::string> phases{
      {9, ""},           {10, "before"},     {59, "before"},           {60, ""},
      {99, ""},          {100, "recovered"}, {120, "gateways_paused"}, {150, ""},
      {180, "recovered"}};
  for (const auto& [at_s, phase] : phases) EXPECT_EQ(phase_at(workload, at_s), phase) << at_s;
}

TEST(Recovery, APressBelongsToTheLastEventThatBeganOrToItsGroup) {
  Workload workload;
  workload.events = {{.at_s = 60, .kind = Kind::kCrash, .for_s = 30},
                     {.at_s = 65, .kind = Kind::kMarkBurst, .for_s = 1}};
  const std::map<double, std::string> stretches{{9, ""},
                                                {59, "quiet, group 2"},
                                                {60, "with the crash at 60 s"},
                                                {75, "with the mark_burst at 65 s"},
                                                {76, "with the crash at 60 s"},
                                                {91, ""},
                                                {120, "quiet, group 2"}};
  for (const auto& [at_s, stretch] : stretches) EXPECT_EQ(stretch_at(workload, at_s, 1), stretch);
}

}  // namespace
}  // namespace tickrec::load
