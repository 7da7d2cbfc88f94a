#include "ledger/judging.hpp"

namespace tickrec::ledger {
namespace {

Bytes timetable_key(BytesView timetable, uint64_t time_ms, BytesView what) {
  return row_key(timetable, big_endian(time_ms)).append(what);
}

}  // namespace

void TypedTable::schedule(BytesView timetable, uint64_t time_ms, BytesView what) {
  table_.put(timetable_key(timetable, time_ms, what), "");
}

void TypedTable::unschedule(BytesView timetable, uint64_t time_ms, BytesView what) {
  table_.erase(timetable_key(timetable, time_ms, what));
}

std::vector<Bytes> TypedTable::take_due(BytesView timetable, uint64_t time_ms) {
  const Bytes end = timetable_key(timetable, time_ms + 1, "");
  std::vector<Bytes> due;
  for (const auto& [key, value] : table_.scan(timetable, end, kDueAtOnce)) {
    due.push_back(key.substr(end.size()));
    table_.erase(key);
  }
  return due;
}

Stamp Judging::stamp() const {
  Stamp stamp;
  stamp.set_by(change.by());
  stamp.set_version(context.entry);
  stamp.set_time_ms(context.time_ms);
  stamp.set_unix_ms(context.unix_ms);
  return stamp;
}

bool require_room(Judging& judging) {
  if (judging.context.is_on_reserve) {
    judging.refuse(Answer::FULL,
                   "nothing was changed: the disk of one of the ledger's keepers is full, and has "
                   "room only for releases; free some, and see 'tickrec status'");
    return false;
  }
  if (!judging.context.is_full) return true;
  judging.refuse(Answer::FULL,
                 "nothing was changed: the ledger is full; purge some marks with 'tickrec release "
                 "--now', or raise the recorders' budgets");
  return false;
}

}  // namespace tickrec::ledger
