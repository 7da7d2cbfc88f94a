#pragma once

#include <string>
#include <vector>

#include "state/types/program.hpp"

namespace tickrec::rerun {

struct ChangedAsset {
  std::string name;
  bool is_new = false;
};

// The assets that a patch edits or adds.
std::vector<ChangedAsset> changed_assets(const types::Program& original,
                                         const types::Program& patched);

// In a process that has `patched` loaded: it finds the original's bytes for each asset that both
// have, for as long as `original` lives.
void serve_old_assets(const types::Program& original, const types::Program& patched);

}  // namespace tickrec::rerun
