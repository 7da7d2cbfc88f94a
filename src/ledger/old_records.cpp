#include <algorithm>
#include <cctype>

#include "ledger/judging.hpp"

// Reads the facts and tombstones that recorders stored before there was a ledger. Each is on
// several recorders, which import them in any order.
namespace tickrec::ledger {
namespace {

// Facts about the cluster have a mark id of all zeros, and one of these keys with an id after it.
constexpr std::string_view kRevokedKey = "revoked/";
constexpr std::string_view kDrainingKey = "draining/";
constexpr std::string_view kForgottenKey = "forgotten/";

// A request could reach two gateways, and each made a fact of it whose id starts with its nonce.
// Only the first counts, since the other may have been numbered after later edits.
bool repeats(const EditRow& edit, const EditRow& first) {
  constexpr size_t kNonceBytes = sizeof(uint64_t);
  return edit.fact_id().size() >= 2 * kNonceBytes && edit.fact_counter() > first.fact_counter() &&
         first.fact_id().starts_with(BytesView(edit.fact_id()).substr(0, kNonceBytes)) &&
         edit.key() == first.key() && edit.value() == first.value();
}

// Keeps the fact among others under `prefix`, in the order in which they win, without repeats.
void put_in_order(TypedTable& rows, const Bytes& prefix, const format::Fact& fact) {
  const Bytes key = prefix + rank_of(fact);
  if (rows.has(key)) return;
  const EditRow edit = edit_in(fact);
  for (const auto& [other_key, other] : rows.under<EditRow>(prefix + kImported)) {
    if (repeats(edit, other)) return;
    if (repeats(other, edit)) rows.erase(other_key);
  }
  rows.put(key, edit);
}

MemberRow::State state_named(const std::string& value) {
  if (value.empty()) return MemberRow::ACTIVE;
  if (value == "done") return MemberRow::DRAINED;
  return value == "lost" ? MemberRow::LOST : MemberRow::DRAINING;
}

void import_member_fact(TypedTable& rows, const format::Fact& fact) {
  constexpr BytesView kMemberFactRows = "j/m/";  // The fact's key, and its rank: EditRow.
  const std::string hex = fact.key().substr(fact.key().find('/') + 1);
  const auto is_digit = [](unsigned char letter) { return std::isxdigit(letter) != 0; };
  if (hex.size() != 2 * RecorderId::kSize || !std::ranges::all_of(hex, is_digit)) return;
  const Bytes prefix = row_key(kMemberFactRows, fact.key());
  put_in_order(rows, prefix, fact);
  const std::string value = rows.under<EditRow>(prefix).back().second.value();

  const RecorderId id = RecorderId::parse(hex);
  MemberRow member = rows.get<MemberRow>(member_key(id)).value_or(MemberRow());
  member.mutable_recorder()->set_id(id.bytes());
  if (fact.key().starts_with(kForgottenKey)) {
    if (!member.joined()) member.set_absent(!value.empty());
  } else if (member.version() == 0) {
    member.set_state(state_named(value));
  }
  rows.put(member_key(id), member);
}

void import_revocation(Judging& judging, const std::string& token_id) {
  if (token_id.empty()) return;
  Revoke revoke;
  revoke.add_token_ids(token_id);
  apply(judging, revoke);
}

// It is enrolled, and so stays listed.
void import_loss(Judging& judging, const format::Fact& fact) {
  Enrol enrol;
  MarkRow& mark = *enrol.add_marks();
  format::Hold& window = *mark.add_windows()->mutable_hold() = fact.lost();
  mark.set_allocated_mark(window.release_mark());
  mark.set_allocated_session(window.release_session());
  mark.mutable_mark()->set_id(fact.mark());
  apply(judging, enrol);
}

void import_fact(Judging& judging, const format::Fact& fact) {
  const MarkId id(fact.mark());
  const std::string& key = fact.key();
  if (id == MarkId()) {
    if (key.starts_with(kRevokedKey)) import_revocation(judging, key.substr(kRevokedKey.size()));
    if (key.starts_with(kDrainingKey) || key.starts_with(kForgottenKey))
      import_member_fact(judging.rows, fact);
  } else if (fact.has_lost()) {
    import_loss(judging, fact);
  } else if (!judging.rows.has(purge_key(id))) {
    put_in_order(judging.rows, edits_prefix(id), fact);
  }
}

}  // namespace

void apply(Judging& judging, const Import& import) {
  TypedTable& rows = judging.rows;
  const Bytes key = member_key(RecorderId(import.recorder()));
  if (!rows.get<MemberRow>(key).value_or(MemberRow()).joined())
    return judging.refuse(Answer::NO_SUCH_MEMBER, "a recorder joins before it imports");
  for (const std::string& token_id : import.revoked_tokens()) import_revocation(judging, token_id);
  for (const format::Tombstone& tombstone : import.tombstones()) {
    // A release that only a latecomer has was never acknowledged. It does not take a mark that
    // people have gone on using.
    const std::optional<MarkRow> mark = rows.get<MarkRow>(mark_key(MarkId(tombstone.mark())));
    if (!mark || mark->version() == 0 || !tombstone.hold().empty()) end_holds(judging, tombstone);
  }
  for (const format::Fact& fact : import.facts()) import_fact(judging, fact);
  if (!import.last()) return;
  MemberRow member = rows.get<MemberRow>(key).value_or(MemberRow());
  member.set_awaited(false);
  rows.put(key, member);
}

}  // namespace tickrec::ledger
