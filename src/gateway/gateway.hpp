#pragma once

#include <vector>

#include "gateway/address_check.hpp"
#include "gateway/changes/admitter.hpp"
#include "gateway/changes/drainer.hpp"
#include "gateway/changes/editor.hpp"
#include "gateway/changes/proof_enroller.hpp"
#include "gateway/changes/releaser.hpp"
#include "gateway/diverged_builds.hpp"
#include "gateway/hooks/hooks.hpp"
#include "gateway/index/bundles.hpp"
#include "gateway/index/index.hpp"
#include "gateway/index/readiness.hpp"
#include "gateway/index/roll_call.hpp"
#include "gateway/index/saver.hpp"
#include "gateway/peers.hpp"
#include "gateway/placement.hpp"
#include "gateway/query/locator.hpp"
#include "gateway/query/search_turns.hpp"
#include "gateway/repair/repairer.hpp"
#include "gateway/unproved.hpp"
#include "gateway/workers.hpp"
#include "protocol/directory.pb.h"
#include "protocol/rate_limit.hpp"
#include "protocol/rpc.hpp"
#include "protocol/rules.pb.h"
#include "protocol/sign_in.pb.h"

namespace tickrec::sign_in {
class SignIn;
}

namespace tickrec::gateway {

struct GatewayOptions {
  os::Address listen;
  os::Address advertise;           // How others reach it. Empty: `listen`.
  std::vector<os::Address> peers;  // Some of the other gateways. This one may be among them.
  os::Path data;  // For its index and its note of the ledger. Empty: it keeps none.
  unsigned copies = 3;
  os::Duration tombstone_recency = protocol::kTombstoneRecency;  // As the recorders'. For tests.
  std::vector<os::Address> seeds;      // Recorders to introduce itself to, if none finds it.
  os::Address by_number;               // For those that cannot resolve its name. May be empty.
  sign_in::SignIn* sign_in = nullptr;  // If there is one, it must outlive the gateway.
  MemoryLimits memory;

  const os::Address& advertised() const { return advertise.empty() ? listen : advertise; }
};

// Hears every recorder, follows the ledger, answers questions, proposes changes and orders repairs.
// It serves from when it is made until it is destroyed. Gateways are equals, and losing all of them
// loses nothing.
class Gateway {
 public:
  Gateway(os::Host& host, const GatewayOptions& options, protocol::Gatekeeper& gatekeeper);

  os::Address address() const { return server_.address(); }
  bool caught_up() const { return readiness_.caught_up(); }
  bool hears_ledger() const { return feed_.is_in_touch(); }
  bool knows_revocations() const { return caught_up() || !peers_.caught_up().empty(); }
  protocol::Server& server() { return server_; }
  Hooks& hooks() { return hooks_; }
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
  os::Task<protocol::RestoreMarks::Reply> ask(protocol::Caller caller,
                                              protocol::RestoreMarks request);
  os::Task<protocol::GetVersion::Reply> ask(protocol::Caller caller, protocol::GetVersion request);
  os::Task<protocol::NoteSaved::Reply> ask(protocol::Caller caller, protocol::NoteSaved request);
  os::Task<protocol::Find::Reply> ask(protocol::Caller caller, protocol::Find request);
  os::Task<protocol::EditMark::Reply> ask(protocol::Caller caller, protocol::EditMark request);
  os::Task<protocol::GetStatus::Reply> ask(protocol::Caller caller, protocol::GetStatus request);
  os::Task<protocol::Drain::Reply> ask(protocol::Caller caller, protocol::Drain request);
  os::Task<protocol::RevokeToken::Reply> ask(protocol::Caller caller,
                                             protocol::RevokeToken request);
  os::Task<protocol::ListRules::Reply> ask(protocol::Caller caller, protocol::ListRules request);
  os::Task<protocol::ChangeRule::Reply> ask(protocol::Caller caller, protocol::ChangeRule request);
  os::Task<protocol::ListHooks::Reply> ask(protocol::Caller caller, protocol::ListHooks request);
  os::Task<protocol::ChangeHook::Reply> ask(protocol::Caller caller, protocol::ChangeHook request);
  os::Task<protocol::TestHook::Reply> ask(protocol::Caller caller, protocol::TestHook request);
  os::Task<protocol::ListQuotas::Reply> ask(protocol::Caller caller, protocol::ListQuotas request);
  os::Task<protocol::SetQuota::Reply> ask(protocol::Caller caller, protocol::SetQuota request);

  // These two are for callers who have no token yet.
  os::Task<> learn_revocations();
  os::Task<protocol::RenewToken::Reply> renew(protocol::RenewToken request);

  // Those checks alone. Throws kDenied or kUnavailable.
  os::Task<> admit(const protocol::Caller& caller, protocol::Roles roles, std::string_view action,
                   unsigned cost = 1);

  // Throws kDenied if its token has ended since it was admitted.
  void require_good(const protocol::Caller& caller) const { gatekeeper_.require_good(caller); }

  // What GetStatus says, at once, even if the gateway has not caught up.
  protocol::GetStatus::Reply status() const;
  size_t diverged_marks() const { return diverged_builds_.mark_count(); }

 private:
  template <typename... Requests>
  void serve_people();
  template <typename Request, typename Reply = typename Request::Reply>
  using Reading = os::Task<Reply> (Gateway::*)(protocol::Caller, Request);
  template <typename Request, typename Reply>
  os::Task<Reply> read(Reading<Request, Reply> reading, protocol::Caller caller, Request request);
  template <typename... Requests>
  void serve_readers();
  void screen(const protocol::Caller& caller, protocol::Roles roles, std::string_view action,
              unsigned cost);
  // As admit(), and then brings the index up to date with the ledger, if it can.
  os::Task<protocol::AsOf> admit_reader(const protocol::Caller& caller, std::string_view action,
                                        unsigned cost = 1);
  os::Task<Receipt> admit_change(protocol::Caller caller, protocol::Roles roles,
                                 std::string_view action);
  bool is_behind() const { return server_.is_behind() || bundles_.is_behind(); }
  protocol::Inventory::Reply hear(Index::Way way, const protocol::Inventory& inventory);
  protocol::WorkerNews::Reply hear_of_workers(const Recorder& from, BytesView serialised);
  protocol::Attend::Reply attend(const protocol::Attend& request);
  protocol::Enlist::Reply enlist(const protocol::Enlist& request);
  template <typename Reply>
  Reply greet_worker(const protocol::WorkerState& state);
  protocol::ListForgotten::Reply list_forgotten(const protocol::ListForgotten& request) const;
  os::Task<protocol::SearchSessions::Reply> search_sessions(protocol::SearchSessions request);
  os::Task<Bytes> search_marks(protocol::Caller caller, protocol::SearchMarks request,
                               protocol::AsOf& as_of);
  os::Task<protocol::DescribeMark::Reply> find_and_describe(std::string id, protocol::AsOf& as_of);
  os::Task<protocol::Place::Reply> place(protocol::Caller caller, protocol::Place request);
  os::Task<protocol::ListWorkers::Reply> list_workers(protocol::Caller caller,
                                                      protocol::ListWorkers request);

  os::Host& host_;
  protocol::Gatekeeper& gatekeeper_;
  sign_in::SignIn* const sign_in_;
  Index index_;
  LedgerFeed feed_;
  Readiness readiness_;
  Peers peers_;
  Locator locator_{host_, index_, readiness_, feed_};
  Repairer repairer_;
  Proposer proposer_{host_, index_, feed_};
  Admitter admitter_;
  Enroller enroller_{host_, index_, proposer_};
  Releaser releaser_{host_, index_, locator_, proposer_, enroller_};
  Editor editor_{locator_, proposer_, enroller_};
  Drainer drainer_{host_, index_, readiness_, proposer_, repairer_};
  Hooks hooks_{host_, index_, proposer_, admitter_};
  RollCall roll_call_;
  Workers workers_{host_, index_.fleet()};
  Unproved unproved_{host_.loop, index_, workers_};
  ProofEnroller proofs_{host_, index_, proposer_, enroller_};
  DivergedBuilds diverged_builds_;
  AddressCheck address_check_{host_.loop, index_.fleet(), workers_};
  Bundles bundles_{host_.loop, std::bind_front(&Gateway::hear, this, Index::Way::kThroughDelegate)};
  SearchTurns search_turns_{host_.loop};
  Saver saver_{host_.loop, index_, feed_};
  protocol::RateLimit rate_limit_;
  protocol::Server server_;
};

}  // namespace tickrec::gateway
