#pragma once

#include <memory>

#include "os/disk.hpp"
#include "os/loop.hpp"

namespace tickrec::os {

// This machine's files. Syncs run on the loop's other threads.
std::unique_ptr<Disk> make_real_disk(Loop& loop);

}  // namespace tickrec::os
