#pragma once

#include <functional>
#include <vector>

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

struct SweptRoom {
  struct Uncovered {
    StepRange steps;
    std::string why;
  };

  format::SessionInfo session;
  google::protobuf::RepeatedPtrField<Incident> incidents;  // In order.
  uint64_t exercised = 0;
  // Each step of the session, up to the last that is known, is in one of these three.
  StepSet covered;
  std::vector<Uncovered> uncovered;
  StepSet not_kept;
  StepSet unverified;  // Covered, but the live room has no hash of them.
};

// A result for each session, in order. `slots` is how many pieces can be searched at once. If all
// can be searched, it changes nothing but the time: pieces count only if each began with the
// check's variables as the one before left them, and otherwise their steps are searched in one.
std::vector<SweptRoom> sweep(const std::vector<protocol::SessionSummary>& sessions, size_t slots,
                             const SearchPieces& search);

uint64_t step_count(const StepSet& steps);

}  // namespace tickrec::rerun
