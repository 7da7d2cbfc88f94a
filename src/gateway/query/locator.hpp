#pragma once

#include <string>

#include "gateway/index/ledger_feed.hpp"
#include "gateway/index/readiness.hpp"
#include "os/host.hpp"
#include "protocol/seeds.hpp"

namespace tickrec::gateway {

// Finds marks and sessions by the ids that people type. Inventories may be seconds old, so the
// index is only a head start: what it lacks is looked up among the recorders, as a command would.
// It says kNotFound only when every recorder has just said so, and otherwise kUnavailable.
class Locator {
 public:
  Locator(os::Host& host, Index& index, const Readiness& readiness, LedgerFeed& feed)
      : host_(host), index_(index), readiness_(readiness), feed_(feed) {}

  // The mark may be in any state.
  os::Task<MarkRef> find_mark(std::string hex);
  // It is in the index until the next wait, as its recorders have it now.
  os::Task<SessionId> find_session(std::string hex);

  // What the index and the ledger know, as a protocol::Catalogue.
  os::Task<protocol::Findings> find_in_catalogue(protocol::Subject subject);

  os::Task<protocol::LocateMark::Reply> locate(protocol::LocateMark request);
  os::Task<protocol::LocateSteps::Reply> locate(protocol::LocateSteps request);
  // How many recorders may have some of it and cannot say. One that has come up since `began`
  // counts too, unless it was `asked`.
  unsigned unheard_of(const SessionId& session, os::Time began = os::kNever,
                      const std::set<os::Address>& asked = {}) const;

 private:
  protocol::Seeds any_recorders() const;
  // Nothing, if the index does not know it.
  std::optional<protocol::Match> from_index(const protocol::Subject& subject) const;
  bool is_whole(const std::optional<protocol::Match>& known) const;
  // It has one match.
  os::Task<protocol::Findings> find(protocol::Seeds& seeds, protocol::Subject subject);
  os::Task<size_t> hear_from(const protocol::Match& match);
  os::Task<protocol::GetStanding::Reply> standing_of(MarkId id);

  os::Host& host_;
  Index& index_;
  const Readiness& readiness_;
  LedgerFeed& feed_;
};

}  // namespace tickrec::gateway
