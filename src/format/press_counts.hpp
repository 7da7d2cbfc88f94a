#pragma once

#include <array>
#include <chrono>

#include "format/report.pb.h"

namespace tickrec::format {

// The longest wait of each entry of PressCounts::by_wait but the last. Stored reports rely on them.
inline constexpr std::array kPressWaitsMs{10,   25,   50,   100,   250,  500,
                                          1000, 2000, 5000, 10000, 60000};

// Counts one press's wait, but not its outcome.
void add_wait(PressCounts& counts, std::chrono::microseconds wait);
// Adds what a session has counted between two of its reports. Whatever they say, no total falls.
void add_growth(PressCounts& totals, const PressCounts& before, const PressCounts& after);
// 0 if it has no such entry.
uint64_t count_by_wait(const PressCounts& counts, size_t entry);

}  // namespace tickrec::format
