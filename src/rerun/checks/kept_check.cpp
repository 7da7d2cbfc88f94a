#include "rerun/checks/kept_check.hpp"

#include "base/limits.hpp"
#include "base/text.hpp"

namespace tickrec::rerun {

std::optional<CheckSource> kept_check(const protocol::EditValues& edits) {
  CheckSource check{protocol::value_of(edits, protocol::kCheckNameKey),
                    protocol::value_of(edits, protocol::kCheckKey)};
  return check.lua.empty() ? std::nullopt : std::optional(std::move(check));
}

protocol::EditValues edits_to_keep(const CheckSource& check) {
  check_text("a check that a mark keeps", check.lua, limits::kNoteBytes);
  check_text("the check's name", check.name, limits::kNameBytes);
  return {{protocol::kCheckKey, check.lua}, {protocol::kCheckNameKey, check.name}};
}

}  // namespace tickrec::rerun
