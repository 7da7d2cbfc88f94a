#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

namespace tickrec::rerun {

// Confines this process for good, before it loads a stored build. From then on it can compute,
// manage its memory and use the descriptors that it has. It cannot reach the network, start or
// signal another process, or open anything but `readable`. Other paths lead to pretended_disk.hpp,
// and other system calls fail with EPERM.
// `memory_bytes` bounds its address space. Needs no privilege. Throws kSystem.
// If it `is_supervised`, it is the parent that gives EPERM for the noted_calls().
void enter_sandbox(const std::vector<std::string>& readable, uint64_t memory_bytes,
                   bool is_supervised);

// Refused calls that hardly ever fail in a room, so that a game may count on them.
std::span<const int> noted_calls();

}  // namespace tickrec::rerun
