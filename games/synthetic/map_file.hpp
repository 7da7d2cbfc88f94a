#pragma once

#include <filesystem>
#include <string>

#include "synthetic/rules.hpp"

namespace tickrec::synthetic {

// Writes the first map of `game` into `folder`, unless another room has. Returns what follows the
// Config for the build that loads it.
std::string prepare_map_file(const Config& game, MapLoading loading,
                             const std::filesystem::path& folder);

}  // namespace tickrec::synthetic
