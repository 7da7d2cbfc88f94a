#pragma once

#include <map>
#include <set>

#include "ledger/agreement.pb.h"
#include "recorder/recorder.hpp"
#include "sim/storage.hpp"

namespace tickrec::simulation {

// What a recorder's folder really has.
struct Remains {
  std::map<HoldId, MarkId> holds;             // Those whose every object can be read.
  std::map<HoldId, MarkId> notes;             // Of packs, that can be read and cover a wanted hold.
  std::vector<protocol::Keep> note_contents;  // Each of those, with its objects.
  std::set<MarkId> released;
  std::set<HoldId> withdrawn;
  bool knows_a_ledger = false;
};

// Finds out by starting the production recorder on `disk`, in a universe of its own. Only holds
// that are `wanted` are read.
Remains autopsy(sim::Storage disk, recorder::RecorderOptions options,
                const std::function<bool(const HoldId&)>& wanted);

struct LedgerRemains {
  ledger::Head head;
  bool is_whole = false;
  ledger::Ballot promise;
  bool has_vote = false;
};

// The same for its copy of the ledger.
LedgerRemains ledger_autopsy(sim::Storage disk, const recorder::RecorderOptions& options);

// Whether one is under way. Its recorder's log has no place in a trace.
bool in_autopsy();

}  // namespace tickrec::simulation
