#pragma once

#include <sys/types.h>

#include "base/bytes.hpp"

namespace tickrec::rerun {

// A child's memory, up to the first byte that it has not mapped. Throws kSystem if this process may
// not read it at all. It goes by /proc, since a room's container forbids process_vm_readv().
Bytes read_mapped_memory(pid_t pid, uint64_t address, size_t size);

// The same, but it throws unless all is there.
Bytes read_memory(pid_t pid, uint64_t address, size_t size);

}  // namespace tickrec::rerun
