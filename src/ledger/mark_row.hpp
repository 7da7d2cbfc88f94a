#pragma once

#include "ledger/state.pb.h"

namespace tickrec::ledger {

// What is enrolled of a mark and its session. Its windows and its age are yet to be added.
inline MarkRow new_mark_row(const format::MarkInfo& mark, const format::SessionInfo& session) {
  MarkRow row;
  *row.mutable_mark() = mark;
  row.mutable_mark()->clear_backtrace();
  row.mutable_mark()->clear_obstacle();
  *row.mutable_session() = session;
  row.mutable_session()->clear_set_up_readings();
  return row;
}

}  // namespace tickrec::ledger
