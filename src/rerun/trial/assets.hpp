#pragma once

#include <string>
#include <vector>

#include "state/types/program.hpp"

namespace tickrec::rerun {

// The names of those that both builds have, with other contents.
std::vector<std::string> edited_assets(const types::Program& original,
                                       const types::Program& patched);

}  // namespace tickrec::rerun
