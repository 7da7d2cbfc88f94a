#pragma once

#include <vector>

#include "gateway/address_check.hpp"
#include "gateway/changes/drain_finisher.hpp"
#include "gateway/changes/editor.hpp"
#include "gateway/changes/loss_notes.hpp"
#include "gateway/changes/releaser.hpp"
#include "gateway/index/agreed_clock.hpp"
#include "gateway/index/duplicate_ids.hpp"
#include "gateway/index/index.hpp"
#include "gateway/index/readiness.hpp"
#include "gateway/peers.hpp"
#include "gateway/placement.hpp"
#include "gateway/query/locator.hpp"
#include "gateway/query/old_releases.hpp"
#include "gateway/query/search_turns.hpp"
#include "gateway/repair/repairer.hpp"
#include "gateway/repair/tombstone_sweeper.hpp"
#include "gateway/workers.hpp"
#include "protocol/directory.pb.h"
#include "protocol/rate_limit.hpp"
#include "protocol/rpc.hpp"

namespace tickrec::gateway {

struct GatewayOptions {
  os::Address listen;
  os::Address advertise;           // How others reach it. Empty: `listen`.
  std::vector<os::Address> peers;  // Some of the other gateways. This one may be among them.
  unsigned copies = 3;
  os::Duration tombstone_recency = protocol::kTombstoneRecency;  // As the recorders'. For tests.
};

// Hears every recorder, answers questions about the cluster, and orders repairs. It serves from
// when it is made until it is destroyed. Gateways are equals, and losing all of them loses nothing.
class Gateway {
 public:
  Gateway(os::Host& host, const GatewayOptions& options, protocol::Gatekeeper& gatekeeper);

  os::Address address() const { return server_.address(); }
  bool caught_up() const { return readiness_.caught_up(); }
  bool knows_revocations() const { return caught_up() || !peers_.caught_up().empty(); }
  const Index& index() const { return index_; }
  const Workers& workers() const { return workers_; }

  // The calls of protocol/gateway.proto that people make, for the HTTP API to make too. Each checks
  // the caller's role, and waits for the gateway to catch up.
  os::Task<protocol::LocateMark::Reply> ask(protocol::Caller caller, protocol::LocateMark request);
  os::Task<protocol::LocateSteps::Reply> ask(protocol::Caller caller,
                                             protocol::LocateSteps request);
  os::Task<Bytes> ask_serialised(protocol::Caller caller, protocol::SearchMarks request);
  os::Task<protocol::DescribeMark::Reply> ask(protocol::Caller caller,
                                              protocol::DescribeMark request);
  os::Task<protocol::SearchSessions::Reply> ask(protocol::Caller caller,
                                                protocol::SearchSessions request);
  os::Task<protocol::DescribeSession::Reply> ask(protocol::Caller caller,
                                                 protocol::DescribeSession request);
  os::Task<protocol::ReleaseMarks::Reply> ask(protocol::Caller caller,
                                              protocol::ReleaseMarks request);
  os::Task<protocol::ReleaseMatching::Reply> ask(protocol::Caller caller,
                                                 protocol::ReleaseMatching request);
  os::Task<protocol::EditMark::Reply> ask(protocol::Caller caller, protocol::EditMark request);
  os::Task<protocol::GetStatus::Reply> ask(protocol::Caller caller, protocol::GetStatus request);
  os::Task<protocol::Drain::Reply> ask(protocol::Caller caller, protocol::Drain request);
  os::Task<protocol::RevokeToken::Reply> ask(protocol::Caller caller,
                                             protocol::RevokeToken request);

  // Those checks alone. Throws kDenied or kUnavailable.
  os::Task<> admit(const protocol::Caller& caller, protocol::Roles roles, std::string_view action,
                   unsigned cost = 1);

  // What GetStatus says, at once, even if the gateway has not caught up.
  protocol::GetStatus::Reply status() const;

 private:
  template <typename... Requests>
  void serve_people();
  void screen(const protocol::Caller& caller, protocol::Roles roles, std::string_view action,
              unsigned cost);
  // For what cannot be undone. Throws kDenied or kUnavailable.
  os::Task<> confirm_unrevoked(const protocol::Caller& caller);
  protocol::Inventory::Reply hear(const protocol::Inventory& inventory);
  protocol::ListForgotten::Reply list_forgotten(const protocol::ListForgotten& request) const;
  os::Task<protocol::SearchSessions::Reply> search_sessions(protocol::SearchSessions request);
  os::Task<protocol::Place::Reply> place(protocol::Caller caller, protocol::Place request);
  os::Task<protocol::ListWorkers::Reply> list_workers(protocol::Caller caller);

  os::Host& host_;
  protocol::Gatekeeper& gatekeeper_;
  Index index_;
  DuplicateIds duplicate_ids_{host_.loop, index_.fleet()};
  AddressCheck address_check_{host_, index_.fleet()};
  AgreedClock agreed_clock_{index_.fleet(), host_.loop};
  Readiness readiness_;
  Peers peers_;
  Placement placement_;
  OldReleases old_releases_;
  TombstoneSweeper tombstone_sweeper_;
  Locator locator_;
  Repairer repairer_;
  MarkLocks locks_{host_, index_};
  Releaser releaser_{host_, index_, locator_, locks_};
  Editor editor_;
  DrainFinisher drain_finisher_{host_, index_, readiness_, editor_};
  LossNotes loss_notes_{host_, index_, readiness_};
  Workers workers_;
  SearchTurns search_turns_{host_.loop};
  protocol::RateLimit rate_limit_;
  protocol::Server server_;
};

}  // namespace tickrec::gateway
