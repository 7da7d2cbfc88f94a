#pragma once

#include "gateway/index/mark.hpp"

// A mark as bytes. What Marks works out from the rest, such as its state, is left out.
namespace tickrec::gateway {

// One of the processes that have used an index. Steady times mean nothing to the next.
struct Run {
  uint64_t number = 0;
  os::Time started;
};

Bytes encode(const Mark& mark, const Run& run);

// Into an empty `mark`. It leaves out the copies that their recorders have been found to lack, and
// returns whether there were any. Holds of an earlier run are as a listing would give them.
bool decode(BytesView bytes, Fleet& fleet, const Run& run, Mark& mark);

}  // namespace tickrec::gateway
