#pragma once

#include <map>

#include "state/types/program.hpp"

namespace tickrec::types {

// Finds the guard of a function's static.
class Guards {
 public:
  explicit Guards(const Program& program) {
    for (const elf::Symbol& global : program.globals()) {
      if (is_guard(global))
        addresses_[{global.name.substr(kGuardPrefix.size()), global.source}] = global.address;
    }
  }

  // Zero if it has none, or is no such static.
  uint64_t of(const elf::Symbol& global) const {
    if (!is_function_static(global)) return 0;
    const auto guard = addresses_.find({global.name.substr(kPrefix.size()), global.source});
    return guard != addresses_.end() ? guard->second : 0;
  }

 private:
  static constexpr std::string_view kGuardPrefix = "_ZGV", kPrefix = "_Z";
  std::map<std::pair<std::string_view, std::string_view>, uint64_t> addresses_;
};

}  // namespace tickrec::types
