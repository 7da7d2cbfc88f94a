#pragma once

#include <cstdint>
#include <filesystem>

namespace tickrec {

// Removes the files that changed longest ago, until the rest have at most `bytes`.
void trim_folder(const std::filesystem::path& folder, uint64_t bytes);

}  // namespace tickrec
