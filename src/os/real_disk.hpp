#pragma once

#include <memory>

#include "base/fd.hpp"
#include "os/disk.hpp"
#include "os/loop.hpp"

namespace tickrec::os {

// This machine's files. Syncs run on the loop's other threads.
std::unique_ptr<Disk> make_real_disk(Loop& loop);
// A file that is open already. `path` only names it in errors.
std::shared_ptr<File> adopt_file(Loop& loop, Path path, Fd fd);

}  // namespace tickrec::os
