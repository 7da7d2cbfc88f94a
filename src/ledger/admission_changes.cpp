#include <set>

#include "ledger/judging.hpp"

// The addresses at which a server belongs to the cluster, whatever its disk (rule 30).
namespace tickrec::ledger {
namespace {

constexpr BytesView kAdmissionsToEnd = "j/d/";
// With no mark to show it, a set-up is over once no server has been added for this long.
constexpr uint64_t kLongestPauseInSetUpMs = 3'600'000;

bool is_in_use(const Judging& judging) {
  return judging.context.is_in_use || judging.rows.totals().in_use();
}

void end_set_up(TypedTable& rows) {
  TotalsRow totals = rows.totals();
  totals.set_in_use(true);
  rows.put(kTotalsKey, totals);
}

}  // namespace

bool may_join(const Judging& judging, std::string_view address) {
  return !is_in_use(judging) || judging.rows.has(admission_key(address));
}

void admit(Judging& judging, std::string_view address) {
  if (address.empty() || judging.rows.has(admission_key(address))) return;
  AdmissionRow row;
  *row.mutable_stamp() = judging.stamp();
  judging.rows.put(admission_key(address), row);
  TotalsRow totals = judging.rows.totals();
  totals.set_last_admission_time_ms(judging.context.time_ms);
  judging.rows.put(kTotalsKey, totals);
}

void apply(Judging& judging, const Admit& admit) {
  if (is_in_use(judging) && judging.change.token_id().empty()) return;
  if (admit.by_recorder() && judging.rows.totals().upgraded_unix_ms() != 0) return;
  for (const std::string& address : admit.addresses()) ledger::admit(judging, address);
  if (admit.ends_set_up()) end_set_up(judging.rows);
}

void end_admission(Judging& judging, std::string_view address, uint64_t after_ms) {
  judging.rows.schedule(kAdmissionsToEnd, judging.context.time_ms + after_ms, address);
}

void tend_admissions(TypedTable& rows, const Context& context) {
  // An upgraded cluster waits for a gateway to be upgraded too, which then admits the others.
  if (const TotalsRow totals = rows.totals();
      !totals.in_use() && totals.upgraded_unix_ms() == 0 &&
      context.time_ms > totals.last_admission_time_ms() + kLongestPauseInSetUpMs)
    end_set_up(rows);

  const std::vector<Bytes> due = rows.take_due(kAdmissionsToEnd, context.time_ms);
  if (due.empty()) return;
  std::set<Bytes> unused(due.begin(), due.end());
  for (const auto& [key, member] : rows.under<MemberRow>(kMemberRows)) {
    if (!member.absent() && !is_retired(member)) unused.erase(member.recorder().address());
  }
  for (const Bytes& address : unused) rows.erase(admission_key(address));
}

}  // namespace tickrec::ledger
