#pragma once

#include "load/gates.hpp"

namespace tickrec::load {

// One screen: the gates, then each figure beside its target.
std::string summary(const Json& report, const std::vector<Gate>& gates);

}  // namespace tickrec::load
