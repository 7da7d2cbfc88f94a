#include <algorithm>

#include "ledger/hook_rows.hpp"
#include "ledger/judging.hpp"
#include "protocol/restored_edits.hpp"

// Takes over what a superseded ledger knew: one that was founded apart, or from before a rebuild.
// Its versions and times mean nothing here. Nothing is purged on its word.
namespace tickrec::ledger {
namespace {

// Recorders that start together may found several ledgers. One that is met later may be a drill's.
constexpr uint64_t kSetUpMs = std::chrono::milliseconds(std::chrono::hours(1)).count();

// Keepers at this cluster's own addresses are its machines, on replaced disks.
bool may_be_a_drill(const Judging& judging, const Absorb& absorb) {
  const auto is_admitted = [&](const std::string& address) {
    return judging.rows.has(admission_key(address));
  };
  return judging.context.time_ms >= kSetUpMs &&
         (absorb.keepers().empty() || !std::ranges::all_of(absorb.keepers(), is_admitted));
}

void take_member(Judging& judging, const Bytes& key, MemberRow member) {
  const auto has_its_address = [&](const auto& other) {
    return other.second.recorder().address() == member.recorder().address();
  };
  if (member.recorder().id() != key.substr(kMemberRows.size()) ||
      !may_join(judging, member.recorder().address()))
    return;
  member.clear_version();
  member.clear_version_time_ms();
  member.clear_awaited();
  if (std::ranges::any_of(judging.rows.under<MemberRow>(kMemberRows), has_its_address))
    member.set_absent(true);
  judging.rows.put(key, member);
}

void take_mark(Judging& judging, MarkRow mark) {
  const auto is_whole = [](const MarkRow::Window& window) {
    return window.hold().id().size() == HoldId::kSize;
  };
  if (mark.mark().id().size() != MarkId::kSize || !std::ranges::all_of(mark.windows(), is_whole))
    return;
  Enrol enrol;
  mark.clear_age_ms();
  mark.clear_saved_after_unix_ms();
  *enrol.add_marks() = std::move(mark);
  apply(judging, enrol);
}

void put_edit(Judging& judging, const MarkId& id, const Bytes& key, EditRow edit) {
  if (judging.rows.has(purge_key(id)) || judging.rows.has(key)) return;
  edit.mutable_stamp()->set_version(judging.context.entry);
  edit.mutable_stamp()->set_time_ms(judging.context.time_ms);
  edit.clear_blind_since_ms();
  add_edit(judging, id, key, edit);
}

// When a person set that value, which for a recovered one was before its backup.
int64_t time_of(const MarkId& id, const EditRow& edit) {
  const std::optional<uint64_t> as_of = protocol::restored_as_of(id.view(), edit.nonce());
  return as_of ? static_cast<int64_t>(*as_of) : edit.stamp().unix_ms();
}

// All that was edited since the rebuild outranks it. But `recover` may have put an older value back
// since, and then it is repeated after that. Such a repeat has this ledger's own origin.
void take_edit_of_own_past(Judging& judging, const MarkId& id, const Bytes& key, EditRow edit) {
  if (judging.rows.has(key)) return;
  put_edit(judging, id, key, edit);
  const auto edits = judging.rows.under<EditRow>(edits_prefix(id));
  const auto last = std::find_if(edits.rbegin(), edits.rend(),
                                 [&](const auto& row) { return row.second.key() == edit.key(); });
  if (last == edits.rend() || last->first == key) return;
  const EditRow& winner = last->second;
  const bool is_a_copy = winner.origin() == judging.context.origin ||
                         protocol::restored_as_of(id.view(), winner.nonce());
  if (!is_a_copy || time_of(id, winner) >= time_of(id, edit)) return;
  edit.set_origin(judging.context.origin);
  const Bytes later = next_rank(judging.context, id, edits.size()) + edit.key();
  put_edit(judging, id, later, std::move(edit));
}

// Only calendars can order it among this ledger's edits. Those of its own come in their order.
void take_edit_made_apart(Judging& judging, const MarkId& id, EditRow edit) {
  const auto edits = judging.rows.under<EditRow>(edits_prefix(id));
  edit.set_origin(judging.change.absorb().origin());
  const auto is_no_older = [&](const auto& row) {
    const EditRow& other = row.second;
    if (other.key() != edit.key()) return false;
    if (other.origin() != edit.origin()) return time_of(id, other) >= time_of(id, edit);
    return other.stamp().unix_ms() == edit.stamp().unix_ms() && other.nonce() == edit.nonce() &&
           other.value() == edit.value();
  };
  if (std::ranges::any_of(edits, is_no_older)) return;
  const Bytes key = next_rank(judging.context, id, edits.size()) + edit.key();
  put_edit(judging, id, key, std::move(edit));
}

template <typename Row>
std::optional<Row> row_under(BytesView prefix, size_t id_bytes, const protocol::LedgerRow& row) {
  Row parsed;
  const bool fits = row.key().starts_with(prefix) && row.key().size() >= prefix.size() + id_bytes &&
                    row.has_value() && parsed.ParseFromString(row.value());
  return fits ? std::optional(std::move(parsed)) : std::nullopt;
}

}  // namespace

void apply(Judging& judging, const Absorb& absorb) {
  constexpr size_t kWithdrawalIdBytes = MarkId::kSize + HoldId::kSize;
  const bool is_own_past = absorb.origin() != 0 && absorb.origin() == judging.context.origin;
  const bool takes_releases = !is_own_past && !may_be_a_drill(judging, absorb);
  for (const protocol::LedgerRow& row : absorb.rows()) {
    const Bytes& key = row.key();
    if (auto mark = row_under<MarkRow>(kMarkRows, MarkId::kSize, row)) {
      take_mark(judging, std::move(*mark));
    } else if (auto edit = row_under<EditRow>(kEditRows, MarkId::kSize, row)) {
      is_own_past ? take_edit_of_own_past(judging, mark_in(key), key, std::move(*edit))
                  : take_edit_made_apart(judging, mark_in(key), std::move(*edit));
    } else if (judging.rows.has(key)) {
      continue;
    } else if (auto bin = row_under<BinRow>(kBinRows, MarkId::kSize, row)) {
      if (takes_releases) presume_released(judging, mark_in(key), bin->released().by());
    } else if (auto purge = row_under<PurgeRow>(kPurgeRows, MarkId::kSize, row)) {
      if (takes_releases) presume_released(judging, mark_in(key), purge->by());
    } else if (auto rule = row_under<RuleRow>(kRuleRows, 1, row)) {
      if (takes_releases) judging.rows.put(key, *rule);
    } else if (auto hook = row_under<HookRow>(kHookRows, kHookIdBytes, row)) {
      if (takes_releases) adopt_hook(judging, key.substr(kHookRows.size(), kHookIdBytes), *hook);
    } else if (auto quotas = row_under<protocol::Quotas>(kQuotasKey, 0, row)) {
      for (protocol::Quota& quota : *quotas->mutable_quotas())
        quota.set_version(judging.context.entry);
      if (takes_releases) judging.rows.put(key, *quotas);
    } else if (key.starts_with(kAdmissionRows)) {
      // One that was founded apart may be a drill's.
      const std::string address = key.substr(kAdmissionRows.size());
      if (is_own_past || may_join(judging, address)) admit(judging, address);
    } else if (auto member = row_under<MemberRow>(kMemberRows, RecorderId::kSize, row)) {
      take_member(judging, key.substr(0, kMemberRows.size() + RecorderId::kSize), *member);
    } else if (auto ended = row_under<PurgeRow>(kWithdrawalRows, kWithdrawalIdBytes, row)) {
      end_holds(judging,
                tombstone_in(key.substr(0, kWithdrawalRows.size() + kWithdrawalIdBytes), *ended));
    } else if (key.starts_with(kTokenRows) || key.starts_with(kCertificateRows)) {
      RevocationRow revocation;
      *revocation.mutable_stamp() = judging.stamp();
      judging.rows.put(key, revocation);
    }
  }
}

}  // namespace tickrec::ledger
