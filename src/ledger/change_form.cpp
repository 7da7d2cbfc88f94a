#include "ledger/change_form.hpp"

#include <algorithm>
#include <set>

#include "base/ids.hpp"
#include "base/limits.hpp"
#include "base/text.hpp"
#include "ledger/hook_rows.hpp"
#include "protocol/quotas.hpp"

namespace tickrec::ledger {
namespace {

void check_count(int count) {
  if (count > kMostInChange) fail(Cause::kInvalid, "a change names up to {} things", kMostInChange);
}

template <typename IdType>
void check_ids(const google::protobuf::RepeatedPtrField<Bytes>& ids) {
  check_count(ids.size());
  for (const Bytes& id : ids) std::ignore = IdType(id);
}

void check_name(std::string_view what, const std::string& name) {
  if (name.empty()) fail(Cause::kInvalid, "{} is empty", what);
  limits::check_bytes(what, name.size(), limits::kNoteBytes);
}

void check(const protocol::RecorderInfo& recorder) {
  std::ignore = RecorderId(recorder.id());
  check_name("a recorder's address", recorder.address());
}

void check(const Join& join) {
  check(join.recorder());
  check_count(join.others_size());
  for (const protocol::RecorderInfo& other : join.others()) std::ignore = RecorderId(other.id());
}

void check(const Joins& joins) {
  check_count(joins.joins_size());
  for (const Join& join : joins.joins()) {
    check(join);
    if (join.has_old_records()) fail(Cause::kInvalid, "a recorder with old records joins alone");
  }
}

void check(const Admit& admit) {
  check_count(admit.addresses_size());
  for (const std::string& address : admit.addresses()) check_name("an address", address);
}

void check(const Move& move) {
  std::ignore = RecorderId(move.recorder());
  check_name("the address", move.address());
}

void check(const SetDrain& drain) {
  std::ignore = RecorderId(drain.recorder());
  if (!MemberRow::State_IsValid(drain.state())) fail(Cause::kInvalid, "that state is not known");
}

void check(const NoteSilence& note) {
  for (const auto* ids : {&note.absent(), &note.accounted_for(), &note.heard_again()})
    check_ids<RecorderId>(*ids);
}

void check(const Revoke& revoke) {
  check_count(revoke.token_ids_size() + revoke.certificates_size());
  for (const std::string& id : revoke.token_ids()) check_name("a token's id", id);
  for (const Bytes& digest : revoke.certificates()) check_name("a certificate's digest", digest);
}

void check(const Enrol& enrol) {
  check_count(enrol.marks_size() + enrol.withdrawals_size());
  for (const MarkRow& mark : enrol.marks()) {
    std::ignore = MarkId(mark.mark().id());
    for (const MarkRow::Window& window : mark.windows()) std::ignore = HoldId(window.hold().id());
  }
  for (const format::Tombstone& withdrawal : enrol.withdrawals())
    std::ignore = std::pair(MarkId(withdrawal.mark()), HoldId(withdrawal.hold()));
}

void check(const Recognise& recognise) {
  check_count(recognise.marks_size());
  for (const MarkRow& mark : recognise.marks()) std::ignore = MarkId(mark.mark().id());
}

void check(const Edit& edit) {
  const auto allowed = [](char letter) {
    return letter == '_' || (letter >= 'a' && letter <= 'z');
  };
  std::ignore = MarkId(edit.mark());
  check_count(edit.values_size());
  std::set<std::string_view> keys;
  for (const Edit::Value& value : edit.values()) {
    const std::string& key = value.key();
    limits::check_bytes("the key", key.size(), limits::kNameBytes);
    if (key.empty() || !std::ranges::all_of(key, allowed))
      fail(Cause::kInvalid, "'{}' is not a key, which has only a to z and _", printable(key));
    if (!keys.insert(key).second) fail(Cause::kInvalid, "the {} is set twice", key);
    const bool is_name = key == "owner" || key == "status";
    limits::check_bytes("the " + key, value.value().size(),
                        is_name ? limits::kNameBytes : limits::kNoteBytes);
  }
}

void check(const Prove& prove) {
  check_count(prove.edits_size());
  for (const Edit& edit : prove.edits()) check(edit);
}

void check(const Release& release) {
  check_ids<MarkId>(release.marks());
  check_count(release.ruled_out_size());
  check_count(release.unconfirmed_size());
}

void check(const Restore& restore) { check_ids<MarkId>(restore.marks()); }
void check(const PurgeEarly& early) { check_ids<MarkId>(early.marks()); }

void check(const protocol::ChangeRule& change) {
  check_name("a rule's id", change.id());
  limits::check_bytes("the rule", change.add().ByteSizeLong(), limits::kRuleBytes);
  limits::check_bytes("the rule's progress", change.progress().ByteSizeLong(), 4 * limits::kMiB);
  if (change.add().most_marks() > limits::kRuleMarks)
    fail(Cause::kInvalid, "a rule makes up to {} marks", limits::kRuleMarks);
  if (change.add().most_sessions() > limits::kRuleSessions)
    fail(Cause::kInvalid, "a rule looks at up to {} sessions", limits::kRuleSessions);
}

void check(const protocol::ChangeHook& change) {
  if (change.id().size() != kHookIdBytes) fail(Cause::kInvalid, "that is not a hook's id");
  limits::check_bytes("the hook", change.add().ByteSizeLong(), limits::kNoteBytes);
}

void check(const Deliver& deliver) {
  check_count(deliver.delivered_size() + deliver.failures_size());
  check_count(static_cast<int>(std::min<uint32_t>(deliver.wants(), INT32_MAX)));
  for (const Deliver::Failure& failure : deliver.failures())
    limits::check_bytes("a failure's reason", failure.why().size(), limits::kNoteBytes);
}

void check(const protocol::SetQuota& change) { protocol::check_quota(change.quota()); }

// A row that is malformed is passed over.
void check(const Absorb& /*absorb*/) {}

void check(const Import& import) {
  std::ignore = RecorderId(import.recorder());
  check_count(import.facts_size() + import.tombstones_size());
  for (const format::Fact& fact : import.facts()) {
    std::ignore = MarkId(fact.mark());
    if (fact.has_lost()) std::ignore = HoldId(fact.lost().id());
  }
  for (const format::Tombstone& tombstone : import.tombstones()) {
    std::ignore = MarkId(tombstone.mark());
    if (!tombstone.hold().empty()) std::ignore = HoldId(tombstone.hold());
  }
}

}  // namespace

void check_form(const Change& change) {
  if (change.kind_case() == Change::KIND_NOT_SET)
    fail(Cause::kInvalid, "the ledger does not know that change; check the servers' versions");
  limits::check_bytes("the request's id", change.request().size(), limits::kNameBytes);
  limits::check_bytes("the name", change.by().size(), limits::kNoteBytes);
  visit(change, [](const auto& kind) { check(kind); });
}

}  // namespace tickrec::ledger
