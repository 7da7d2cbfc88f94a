#pragma once

#include "base/ids.hpp"
#include "base/text.hpp"
#include "format/records.hpp"
#include "ledger/state.pb.h"

// The keys of the ledger's table. Each is one of these prefixes, and then raw bytes.
namespace tickrec::ledger {

constexpr BytesView kClusterRows = "c/";        // The next five. Every server follows them.
constexpr BytesView kAdmissionRows = "c/a/";    // A server's address: AdmissionRow.
constexpr BytesView kMemberRows = "c/m/";       // A recorder's id: MemberRow.
constexpr BytesView kTokenRows = "c/t/";        // A token's id: RevocationRow.
constexpr BytesView kCertificateRows = "c/c/";  // A certificate's digest: RevocationRow.
constexpr BytesView kQuotasKey = "c/q/";        // protocol::Quotas.
constexpr BytesView kMarkRows = "m/";           // A mark's id: MarkRow.
constexpr BytesView kEditRows = "e/";           // A mark's id, and the edit's rank: EditRow.
constexpr BytesView kBinRows = "b/";            // A mark's id: BinRow.
constexpr BytesView kPurgeRows = "p/";          // A mark's id: PurgeRow.
constexpr BytesView kWithdrawalRows = "w/";     // A mark's id, and a hold's: PurgeRow.
constexpr BytesView kFilterRows = "f/";         // A block's number: FilterRow.
constexpr BytesView kRuleRows = "r/";           // A rule's id: RuleRow.
constexpr BytesView kTurnRows = "t/";           // A rule's id: TurnRow.
constexpr BytesView kTotalsKey = "n/";          // TotalsRow.
constexpr BytesView kJudgeRows = "j/";          // The judge's own answers and timetables.

inline Bytes row_key(BytesView prefix, BytesView rest) { return Bytes(prefix).append(rest); }
inline Bytes admission_key(std::string_view address) { return row_key(kAdmissionRows, address); }
inline Bytes member_key(const RecorderId& id) { return row_key(kMemberRows, id.view()); }
inline Bytes token_key(std::string_view token_id) { return row_key(kTokenRows, token_id); }
inline Bytes certificate_key(BytesView digest) { return row_key(kCertificateRows, digest); }
inline Bytes mark_key(const MarkId& id) { return row_key(kMarkRows, id.view()); }
inline Bytes edits_prefix(const MarkId& id) { return row_key(kEditRows, id.view()); }
inline Bytes bin_key(const MarkId& id) { return row_key(kBinRows, id.view()); }
inline Bytes purge_key(const MarkId& id) { return row_key(kPurgeRows, id.view()); }
inline Bytes rule_key(BytesView id) { return row_key(kRuleRows, id); }
inline Bytes turn_key(BytesView id) { return row_key(kTurnRows, id); }

// Of a key under kMarkRows, kEditRows, kBinRows, kPurgeRows or kWithdrawalRows.
inline MarkId mark_in(BytesView key) { return MarkId(key.substr(kMarkRows.size(), MarkId::kSize)); }
inline RecorderId member_in(BytesView key) { return RecorderId(key.substr(kMemberRows.size())); }

// The first key after all that start with `prefix`, which must have a byte below 0xff.
inline Bytes end_of(BytesView prefix) {
  Bytes end(prefix.substr(0, prefix.find_last_not_of('\xff') + 1));
  TICKREC_ASSERT(!end.empty());
  end.back() = static_cast<char>(static_cast<uint8_t>(end.back()) + 1);
  return end;
}

// Keys that hold numbers in this form are in the numbers' order.
inline Bytes big_endian(uint64_t number) {
  Bytes bytes;
  ByteWriter(bytes).fixed(__builtin_bswap64(number));
  return bytes;
}

// The rank of an edit from before the ledger starts with this byte, so all later ones win over it.
constexpr char kImported = 0;
inline Bytes rank_of(const format::Fact& fact) {
  return kImported + big_endian(fact.counter()) + fact.id();
}

inline EditRow edit_in(const format::Fact& fact) {
  EditRow edit;
  edit.set_key(fact.key());
  edit.set_value(fact.value());
  edit.mutable_stamp()->set_by(fact.by());
  edit.mutable_stamp()->set_unix_ms(fact.unix_ms());
  edit.set_fact_id(fact.id());
  edit.set_fact_counter(fact.counter());
  return edit;
}

// Throws kDamaged.
template <typename Row>
Row parse_row(BytesView value) {
  return format::parse<Row>(value, "a row of the ledger");
}

// What a row under kPurgeRows or kWithdrawalRows means to a recorder.
inline format::Tombstone tombstone_in(BytesView key, const PurgeRow& row) {
  format::Tombstone tombstone;
  tombstone.set_mark(mark_in(key).bytes());
  if (key.starts_with(kWithdrawalRows))
    tombstone.set_hold(HoldId(key.substr(kWithdrawalRows.size() + MarkId::kSize)).bytes());
  tombstone.set_by(row.by());
  tombstone.set_unix_ms(row.unix_ms());
  return tombstone;
}

// Who put a mark in the bin, and when.
inline format::Tombstone release_in(const MarkId& id, const BinRow& row) {
  format::Tombstone release;
  release.set_mark(id.bytes());
  release.set_by(row.released().by());
  release.set_unix_ms(row.released().unix_ms());
  return release;
}

// Whether an edit's key is one of those in which workers say how a re-run went.
inline bool is_proof_key(std::string_view key) { return key.starts_with("proof"); }

// Before there was a ledger, a holder stored one if its calendar differed from the maker's. It is
// no edit: its stamp says when the holder got the mark.
inline bool is_calendar_note(const EditRow& row) {
  return row.key() == "received_at" && !row.fact_id().empty();
}

inline bool is_retired(const MemberRow& member) {
  return member.state() == MemberRow::DRAINED || member.state() == MemberRow::LOST;
}

// Whether it is expected to go on holding copies.
inline bool is_at_work(const MemberRow& member) {
  return member.state() == MemberRow::ACTIVE && !member.absent() &&
         !member.recorder().address().empty();
}

// Whether changes to marks wait for it to import its records.
inline bool holds_up_changes(const MemberRow& member) {
  return member.awaited() && !member.absent() && !is_retired(member);
}

inline std::string why_awaited(const protocol::RecorderInfo& recorder) {
  return fmt::format(
      "the recorder at {} has yet to be upgraded; if it is gone for good, run 'tickrec drain {} "
      "--lost'",
      printable(recorder.address()), to_hex(recorder.id()));
}

}  // namespace tickrec::ledger
