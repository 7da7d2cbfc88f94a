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

}  // namespace
}  // namespace tickrec::load
