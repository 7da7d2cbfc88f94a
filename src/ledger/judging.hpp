#pragma once

#include <optional>
#include <vector>

#include "format/records.hpp"
#include "ledger/rows.hpp"
#include "ledger/table.hpp"
#include "protocol/edit_keys.hpp"

// What the parts of judge() share. Each `apply` gets a well-formed change, and refuses it before it
// writes anything, or not at all.
namespace tickrec::ledger {

// The most rows of one kind that a tick deals with.
constexpr size_t kDueAtOnce = 500;

// The table, with its rows parsed.
class TypedTable {
 public:
  explicit TypedTable(Table& table) : table_(table) {}

  template <typename Row>
  std::optional<Row> get(BytesView key) const {
    const std::optional<Bytes> value = table_.get(key);
    if (!value) return std::nullopt;
    return parse_row<Row>(*value);
  }
  template <typename Row>
  std::vector<std::pair<Bytes, Row>> under(BytesView prefix, BytesView first = {},
                                           size_t limit = SIZE_MAX) const {
    std::vector<std::pair<Bytes, Row>> rows;
    for (auto& [key, value] : table_.scan(std::max(prefix, first), end_of(prefix), limit))
      rows.emplace_back(std::move(key), parse_row<Row>(value));
    return rows;
  }
  bool has(BytesView key) const { return table_.get(key).has_value(); }
  void put(BytesView key, const google::protobuf::MessageLite& row) {
    table_.put(key, row.SerializeAsString());
  }
  void erase(BytesView key) { table_.erase(key); }
  TotalsRow totals() const { return get<TotalsRow>(kTotalsKey).value_or(TotalsRow()); }

  // A timetable has a row for each thing that falls due, in order of ledger time.
  void schedule(BytesView timetable, uint64_t time_ms, BytesView what);
  void unschedule(BytesView timetable, uint64_t time_ms, BytesView what);
  // Removes the first few that are due by `time_ms`, and returns them.
  std::vector<Bytes> take_due(BytesView timetable, uint64_t time_ms);

 private:
  Table& table_;
};

// One change, at its place in the ledger.
struct Judging {
  TypedTable rows;
  const Context& context;
  const Change& change;
  Answer answer;
  std::vector<EventRow> events;  // For the hooks, once it has been judged.

  Stamp stamp() const;
  template <typename... Args>
  void refuse(Answer::Refusal refusal, fmt::format_string<Args...> why, Args&&... args) {
    answer.set_refusal(refusal);
    answer.set_why(fmt::format(why, std::forward<Args>(args)...));
  }
};

// False, with a refusal, if the ledger is full.
bool require_room(Judging& judging);

// admission_changes.cpp
void apply(Judging& judging, const Admit& admit);
// Whether a server at this address needs no operator's word.
bool may_join(const Judging& judging, std::string_view address);
void admit(Judging& judging, std::string_view address);
// After this much ledger time, unless a member has the address then.
void end_admission(Judging& judging, std::string_view address, uint64_t after_ms);
// Ends the admissions that are due, and a set-up that has long been idle.
void tend_admissions(TypedTable& rows, const Context& context);

// member_changes.cpp
void apply(Judging& judging, const Join& join);
void apply(Judging& judging, const Joins& joins);
void apply(Judging& judging, const Move& move);
void apply(Judging& judging, const SetDrain& drain);
void apply(Judging& judging, const NoteSilence& note);
void apply(Judging& judging, const Revoke& revoke);
// False, with a refusal, while a member may have edits or releases that the ledger lacks.
bool require_upgraded(Judging& judging);

// mark_changes.cpp
void apply(Judging& judging, const Enrol& enrol);
void apply(Judging& judging, const Recognise& recognise);
void apply(Judging& judging, const Edit& edit);
void apply(Judging& judging, const Prove& prove);
void apply(Judging& judging, const Release& release);
void apply(Judging& judging, const Restore& restore);
void apply(Judging& judging, const PurgeEarly& early);
// Purges a mark, or withdraws a hold.
void end_holds(Judging& judging, const format::Tombstone& tombstone);
// Puts it in the bin, where only a person can end it, unless this ledger has decided otherwise.
void presume_released(Judging& judging, const MarkId& id, const std::string& by);
// Purges what is due. After a rebuild it first restores all, since their restores may be lost.
void tend_bin(TypedTable& rows, const Context& context);
// How the key starts of an edit that follows so many others.
Bytes next_rank(const Context& context, const MarkId& id, size_t edits);
void add_edit(Judging& judging, const MarkId& id, const Bytes& key, const EditRow& edit);

// events.cpp
void announce(Judging& judging, protocol::EventType type, const MarkId& mark);
void announce_saved(Judging& judging, const MarkId& mark);
void announce_edit(Judging& judging, const Edit& edit, const protocol::EditValues& before);
void announce_incidents(Judging& judging, BytesView id, const RuleRow& before,
                        const protocol::RuleProgress& after);
void queue_events(Judging& judging);

// hook_changes.cpp
void apply(Judging& judging, const protocol::ChangeHook& change);
void apply(Judging& judging, const Deliver& deliver);
// From a superseded ledger, if it can be added here. Its events stay behind.
void adopt_hook(Judging& judging, BytesView id, const HookRow& row);

// rule_changes.cpp
void apply(Judging& judging, const protocol::ChangeRule& change);
// quota_changes.cpp
void apply(Judging& judging, const protocol::SetQuota& change);
// old_records.cpp
void apply(Judging& judging, const Import& import);
// other_lineage.cpp
void apply(Judging& judging, const Absorb& absorb);

}  // namespace tickrec::ledger
