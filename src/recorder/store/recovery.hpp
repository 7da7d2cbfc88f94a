#pragma once

#include "os/task.hpp"

namespace tickrec::recorder {

class Store;

// Rebuilds a new Store's memory from its folder. Entries mean the same in any order, and any of
// them may be missing or appear twice, so there is no journal to replay and no state to get wrong.
os::Task<> recover(Store& store);

}  // namespace tickrec::recorder
