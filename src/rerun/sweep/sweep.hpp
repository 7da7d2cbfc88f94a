#pragma once

#include <functional>
#include <map>
#include <vector>

#include "base/bytes.hpp"
#include "base/error.hpp"
#include "base/step_set.hpp"
#include "protocol/gateway.pb.h"
#include "rerun/remote/trial_request.pb.h"

// Runs one check over the history of many rooms, in pieces. See docs/sweeps.md.
namespace tickrec::rerun {

struct SweepPiece {
  const format::SessionInfo* session = nullptr;
  Step lead_in;  // The check starts here, but counts only in `steps`.
  StepRange steps;
};
// Gives an answer for each piece, in order.
using SearchPieces = std::function<std::vector<SearchedPiece>(const std::vector<SweepPiece>&)>;

// Where a check stands in a session, so that a later sweep can go on as if they were one.
struct CheckState {
  Step began;
  Step next;        // The first step that it has not seen. If that is `began`, it has seen none.
  Bytes variables;  // As SearchedPiece's.
};

struct SweptRoom {
  struct Uncovered {
    StepRange steps;
    std::string why;
    Cause cause = Cause::kUnavailable;
  };

  format::SessionInfo session;
  google::protobuf::RepeatedPtrField<Incident> incidents;  // In order.
  uint64_t exercised = 0;
  // Each step of the session, up to the last that is known, is in one of these three.
  StepSet covered;
  std::vector<Uncovered> uncovered;
  StepSet not_kept;
  StepSet unverified;  // Covered, but the live room has no hash of them.
  CheckState check;    // After the last step that is kept.
};

// A result for each session, in order. `slots` is how many pieces can be searched at once. If all
// can be searched, it changes nothing but the time: pieces count only if each began with the
// check's variables as the one before left them, and otherwise their steps are searched in one.
// `earlier` has, by session, where the check was left by a sweep of the steps before these.
std::vector<SweptRoom> sweep(const std::vector<protocol::SessionSummary>& sessions, size_t slots,
                             const SearchPieces& search,
                             const std::map<Bytes, CheckState>& earlier = {});

// Of why a piece was not searched.
bool may_work_elsewhere(Cause cause);

// As in SweptRoom.
StepSet steps_not_kept(const protocol::SessionSummary& summary);

uint64_t step_count(const StepSet& steps);

}  // namespace tickrec::rerun
