#pragma once

#include "cli/command.hpp"
#include "rerun/sweep/rule_tally.hpp"

namespace tickrec::cli {

// Asks for the sessions that a rule must look at: those that match, among the cluster's newest
// `most_sessions`, the live ones, and those that `progress` has not finished.
rerun::RuleTally::Listing list_sessions_for(Context& context, const protocol::Rule& rule,
                                            const protocol::RuleProgress& progress);

// The latest time, in Unix milliseconds, at which a log arrived that some recorder has evicted.
int64_t evicted_until(Context& context);

}  // namespace tickrec::cli
