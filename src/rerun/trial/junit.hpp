#pragma once

#include "rerun/trial/batch.hpp"

namespace tickrec::rerun {

// Well-formed XML, whatever bytes the cases hold.
std::string to_junit(const std::vector<Case>& cases);

}  // namespace tickrec::rerun
