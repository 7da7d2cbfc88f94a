// The check that a mark keeps among its edits, which makes it a regression test. docs/checks.md
#pragma once

#include "protocol/edit_keys.hpp"
#include "rerun/checks/check.hpp"

namespace tickrec::rerun {

std::optional<CheckSource> kept_check(const protocol::EditValues& edits);
// The edits by which a mark keeps it. Throws kInvalid if it is too long for that, or is not UTF-8.
protocol::EditValues edits_to_keep(const CheckSource& check);

}  // namespace tickrec::rerun
