#include "cli/rule_sessions.hpp"

#include "cli/session_choice.hpp"

namespace tickrec::cli {
namespace {

using Listing = rerun::RuleTally::Listing;

void add_newest(Listing& listing, Context& context, const SessionChoice& choice, int most) {
  protocol::SearchSessions::Reply found = choice.read_newest(context, most + 1);
  // It never goes back, or sessions that have been forgotten would pass for new.
  if (found.sessions_size() > most) {
    listing.horizon_unix_ms = std::max(listing.horizon_unix_ms.value_or(INT64_MIN),
                                       found.sessions(most).session().started_unix_ms());
  }
  uint64_t within = 0;
  for (protocol::SessionSummary& summary : *found.mutable_sessions()) {
    if (summary.session().started_unix_ms() <= listing.horizon_unix_ms) break;
    ++within;
    if (choice.wants(summary.session())) listing.sessions[summary.session().id()].Swap(&summary);
  }
  if (std::cmp_less(within, found.sessions_size()))
    listing.past_horizon = std::max<uint64_t>(found.total(), found.sessions_size()) - within;
  listing.is_whole = listing.is_whole && found.silent_recorders() == 0;
}

void add_live(Listing& listing, Context& context, SessionChoice choice) {
  choice.live = true;
  protocol::SearchSessions::Reply found = choice.search(context);
  for (protocol::SessionSummary& summary : *found.mutable_sessions())
    listing.sessions[summary.session().id()].Swap(&summary);
  listing.is_whole = listing.is_whole && found.silent_recorders() == 0;
}

void add_unfinished(Listing& listing, Context& context, const protocol::RuleProgress& progress) {
  for (const protocol::RuleProgress::Session& session : progress.sessions()) {
    if (listing.sessions.contains(session.id()) || (!session.live() && session.waiting().empty()))
      continue;
    protocol::DescribeSession request;
    request.set_session(to_hex(session.id()));
    auto found = context.run(os::attempt(context.gateways().call(request)));
    if (found) {
      listing.sessions[session.id()] = found->summary();
    } else if (found.error().cause() != Cause::kNotFound) {
      listing.is_whole = false;
    }
  }
}

}  // namespace

Listing list_sessions_for(Context& context, const protocol::Rule& rule,
                          const protocol::RuleProgress& progress) {
  SessionChoice choice;
  for (const auto& [name, value] : choice.names()) {
    if (rule.filters().contains(name)) *value = rule.filters().at(name);
  }
  Listing listing;
  if (progress.has_horizon_unix_ms()) listing.horizon_unix_ms = progress.horizon_unix_ms();
  add_newest(listing, context, choice, static_cast<int>(rule.most_sessions()));
  if (listing.past_horizon > 0) {
    add_live(listing, context, choice);
    add_unfinished(listing, context, progress);
  }
  return listing;
}

int64_t evicted_until(Context& context) {
  int64_t until_unix_ms = 0;
  const protocol::GetStatus::Reply status = context.ask(protocol::GetStatus());
  for (const protocol::RecorderStatus& recorder : status.recorders())
    until_unix_ms = std::max(until_unix_ms, recorder.usage().evicted_until_unix_ms());
  return until_unix_ms;
}

}  // namespace tickrec::cli
