#pragma once

#include "rerun/remote/trial_request.pb.h"
#include "rerun/trial/trial.hpp"

namespace tickrec::rerun {

// Plays a trial that has a check and no patch, and lists its incidents from step `from` on. The
// steps before that only fill the check's variables. What stops it is reported, not thrown.
SearchedPiece search_piece(Recording& recording, Trial trial, Step from);

// For a piece of which nothing was searched.
SearchedPiece unsearched_piece(const Error& why);

// Appends `later`, or makes it part of the last one if no more than a second lies between them.
void add_incident(google::protobuf::RepeatedPtrField<Incident>& incidents, Incident later,
                  const format::SessionInfo& session);

// "found", "not_found" or "never_exercised".
std::string_view verdict_of_search(CheckResult::Outcome outcome);

}  // namespace tickrec::rerun
