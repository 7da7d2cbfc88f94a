#include "ledger/leases.hpp"

#include <algorithm>

#include "ledger/rows.hpp"
#include "protocol/edit_keys.hpp"

namespace tickrec::ledger {
namespace {

bool adds_a_widening(const MarkRow& before, const MarkRow& after) {
  return std::ranges::any_of(after.windows(), [&](const MarkRow::Window& window) {
    const auto is_same = [&](const auto& known) { return known.hold().id() == window.hold().id(); };
    return window.hold().purpose() == format::Hold::WIDENED &&
           std::ranges::none_of(before.windows(), is_same);
  });
}

// An enrolment or a withdrawal is not. Nobody is told of those as done, and a look-up that has
// missed one only searches further.
bool is_reason_to_recall(const Table& before, const Bytes& key, const Bytes& value) {
  if (key.starts_with(kBinRows) || key.starts_with(kPurgeRows)) return true;
  if (key.starts_with(kEditRows)) return parse_row<EditRow>(value).key() == protocol::kLostHoldsKey;
  return key.starts_with(kMarkRows) &&
         adds_a_widening(parse_row<MarkRow>(before.get(key).value_or("")),
                         parse_row<MarkRow>(value));
}

}  // namespace

Lease lease_until(os::Time until, int64_t until_unix_ms, os::Time asked) {
  Lease lease;
  if (until > asked) lease.set_left_ms((until - asked) / std::chrono::milliseconds(1));
  lease.set_until_unix_ms(until_unix_ms);
  return lease;
}

std::set<MarkId> marks_to_recall(const Rows& before, const Table::Writes& writes) {
  const Table table(before);
  std::set<MarkId> marks;
  for (const auto& [key, value] : writes) {
    // Nobody vouches for one that is in the bin.
    if (value && is_reason_to_recall(table, key, *value) && !table.get(bin_key(mark_in(key))))
      marks.insert(mark_in(key));
  }
  return marks;
}

}  // namespace tickrec::ledger
