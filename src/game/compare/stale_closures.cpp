#include "game/compare/stale_closures.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/text.hpp"

namespace tickrec::types {

void StaleClosures::note(lua::Value original, lua::Value patched) {
  if (original == patched) return kept_.push_back(original);
  old_code_.merge(original_.code_hashes_within(original));
  new_code_.merge(patched_.code_hashes_within(patched));
  // A table or a function that was made again is compared with its old self, wherever that is kept.
  for (const lua::Variable& variable : original_.upvalues(original)) {
    if (variable.value.sort <= lua::Sort::kString) old_variables_.insert(variable.cell);
  }
}

std::optional<std::string> StaleClosures::find() const {
  if (old_code_.empty()) return std::nullopt;
  for (const lua::Value closure : kept_) {
    const auto name = [&] { return printable(std::get<std::string>(original_.scalar(closure))); };
    const uint64_t code = original_.code_hash(closure);
    if (old_code_.contains(code) && !new_code_.contains(code))
      return fmt::format("the world keeps the old script's {}, which the patch edits", name());
    for (const lua::Variable& variable : original_.upvalues(closure)) {
      if (!old_variables_.contains(variable.cell)) continue;
      return fmt::format("the world keeps the old script's {}, which has its own copy of '{}'",
                         name(), printable(variable.name));
    }
  }
  return std::nullopt;
}

}  // namespace tickrec::types
