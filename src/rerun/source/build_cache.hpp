#pragma once

#include <filesystem>

#include "base/ids.hpp"
#include "base/shared_bytes.hpp"

// Large builds as they are unpacked, and their decoded types, kept for a user's next command. Any
// number of processes may share or delete the files. Each has a checksum, and nothing about them
// can fail a re-run. The least recently used go first.
namespace tickrec::rerun {

// For the rest of this process. Until then, or if it is empty, nothing is found or kept.
void cache_builds_in(const std::filesystem::path& cache_folder);

// Empty if it is not there.
SharedBytes find_cached_build(const BuildId& id);
void cache_build(const BuildId& id, const SharedBytes& library);

}  // namespace tickrec::rerun
