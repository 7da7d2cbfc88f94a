#pragma once

#include "ledger/state.pb.h"

namespace tickrec::ledger {

// The most marks, or other things, that one change names.
constexpr int kMostInChange = 5000;

// Throws kInvalid unless the change has a kind, whole ids, and nothing past a limit.
void check_form(const Change& change);

// Calls `visitor` with the change's kind, if it has one.
template <typename Visitor>
void visit(const Change& change, Visitor visitor) {
  switch (change.kind_case()) {
      // clang-format off
    case Change::kJoin:       return visitor(change.join());
    case Change::kJoins:      return visitor(change.joins());
    case Change::kMove:       return visitor(change.move());
    case Change::kSetDrain:   return visitor(change.set_drain());
    case Change::kNoteSilence: return visitor(change.note_silence());
    case Change::kRevoke:     return visitor(change.revoke());
    case Change::kEnrol:      return visitor(change.enrol());
    case Change::kEdit:       return visitor(change.edit());
    case Change::kProve:      return visitor(change.prove());
    case Change::kRelease:    return visitor(change.release());
    case Change::kRestore:    return visitor(change.restore());
    case Change::kPurgeEarly: return visitor(change.purge_early());
    case Change::kOldRecords: return visitor(change.old_records());
    case Change::kAbsorb:     return visitor(change.absorb());
    case Change::kAdmit:      return visitor(change.admit());
    case Change::kRecognise:  return visitor(change.recognise());
    case Change::kRule:       return visitor(change.rule());
    case Change::kHook:       return visitor(change.hook());
    case Change::kDeliver:    return visitor(change.deliver());
    case Change::kSetQuota:   return visitor(change.set_quota());
    case Change::KIND_NOT_SET: return;
      // clang-format on
  }
}

}  // namespace tickrec::ledger
