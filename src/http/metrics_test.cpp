#include "http/metrics.hpp"

#include <gtest/gtest.h>

#include <cmath>

namespace tickrec::http {
namespace {

TEST(Metrics, KeepsFamiliesTogetherAndEscapesLabels) {
  Metrics metrics;
  metrics.gauge("used_bytes", "Disk", 500e9, {{"machine", "a\"\n"}, {"zone", "z"}});
  metrics.counter("calls", "Calls", 3);
  metrics.gauge("used_bytes", "Disk", 0.5, {{"machine", "b"}});
  EXPECT_EQ(metrics.text(), R"(# HELP tickrec_calls_total Calls
# TYPE tickrec_calls_total counter
tickrec_calls_total 3
# HELP tickrec_used_bytes Disk
# TYPE tickrec_used_bytes gauge
tickrec_used_bytes{machine="a\"\\n",zone="z"} 500000000000
tickrec_used_bytes{machine="b"} 0.5
)");
}

TEST(Metrics, AHistogramsBucketsAddUp) {
  Metrics metrics;
  metrics.histogram("wait_seconds", "Waits", {{0.025, 2}, {1, 0}, {INFINITY, 1}}, 7.5);
  EXPECT_EQ(metrics.text(), R"(# HELP tickrec_wait_seconds Waits
# TYPE tickrec_wait_seconds histogram
tickrec_wait_seconds_bucket{le="0.025"} 2
tickrec_wait_seconds_bucket{le="1"} 2
tickrec_wait_seconds_bucket{le="+Inf"} 3
tickrec_wait_seconds_sum 7.5
tickrec_wait_seconds_count 3
)");
}

}  // namespace
}  // namespace tickrec::http
