#include "gateway/gateway.hpp"

#include "gateway/changes/revocation_quorum.hpp"
#include "gateway/index/fresh_reports.hpp"
#include "gateway/index/timing.hpp"
#include "gateway/query/search.hpp"
#include "gateway/query/summaries.hpp"
#include "gateway/query/warnings.hpp"
#include "protocol/authority.hpp"

namespace tickrec::gateway {

using namespace protocol;

namespace {

// For each token. A search reads the whole index, and counts as several requests.
constexpr double kRequestsPerSecond = 5000;
constexpr double kRequestsInBurst = 20'000;
constexpr unsigned kSearchCost = 50;
// A gateway that is behind has news wait this many times longer, which is about a heartbeat.
constexpr unsigned kGapWhenBehind = 3;

}  // namespace

template <typename... Requests>
void Gateway::serve_people() {
  const auto answer = [this](Caller caller, auto request) {
    return this->ask(std::move(caller), std::move(request));
  };
  (server_.on<Requests>(kAnyone, answer), ...);
}

Gateway::Gateway(os::Host& host, const GatewayOptions& options, Gatekeeper& gatekeeper)
    : host_(host),
      gatekeeper_(gatekeeper),
      index_(host.loop, options.copies, options.tombstone_recency),
      readiness_(host.loop, index_, [this] { return server_.is_behind(); }),
      peers_(host, index_, options.advertise.empty() ? options.listen : options.advertise,
             options.peers),
      placement_(host, index_),
      old_releases_(host, index_, readiness_),
      tombstone_sweeper_(host, index_, readiness_),
      locator_(host, index_, readiness_),
      repairer_(host, index_, readiness_),
      editor_(host, index_, locator_, locks_, repairer_.history(), tombstone_sweeper_,
              agreed_clock_),
      workers_(host.loop, index_),
      rate_limit_(host.loop, kRequestsPerSecond, kRequestsInBurst),
      server_(host, gatekeeper, options.listen) {
  index_.watchers = {
      .mark_changed =
          [this](const Mark& mark) {
            repairer_.review(mark.id);
            workers_.review(mark);
          },
      .history_lost = std::bind_front(&HistoryRepairer::replace, &repairer_.history()),
      .token_revoked = [&gatekeeper](const std::string& token_id) { gatekeeper.revoke(token_id); }};

  server_.on_upkeep<Inventory>(kServers, std::bind_front(&Gateway::hear, this));
  server_.on<Roster>(kServers, [this](const Caller&, const Roster& request) {
    return peers_.answer(request, caught_up());
  });
  server_.on<Enlist>(kServers, [this](const Caller&, const Enlist& request) {
    Enlist::Reply reply = workers_.enlist(request);
    reply.set_agreed_unix_ms(agreed_clock_.unix_ms());
    peers_.name_gateways(reply);
    return reply;
  });
  server_.on<ListWorkers>(
      kReaders, [this](const Caller& caller, const ListWorkers&) { return list_workers(caller); });
  server_.on<ListForgotten>(kServers, [this](const Caller&, const ListForgotten& request) {
    return list_forgotten(request);
  });
  server_.on<Place>(kAnyone, std::bind_front(&Gateway::place, this));
  server_.on<SearchMarks>(kAnyone, std::bind_front(&Gateway::ask_serialised, this));
  serve_people<LocateMark, LocateSteps, DescribeMark, SearchSessions, DescribeSession, ReleaseMarks,
               ReleaseMatching, EditMark, GetStatus, Drain, RevokeToken>();
}

Inventory::Reply Gateway::hear(const Inventory& inventory) {
  const os::Address namesake = duplicate_ids_.hear(inventory);
  Inventory::Reply reply = index_.hear(inventory, caught_up());
  reply.set_namesake(namesake);
  reply.set_agreed_unix_ms(agreed_clock_.unix_ms());
  gatekeeper_.hear_agreed_time(reply.agreed_unix_ms());
  reply.set_gateway_boot(peers_.boot());
  if (server_.is_behind()) reply.set_news_gap_ms(kGapWhenBehind * reply.news_gap_ms());
  old_releases_.qualify(reply);
  workers_.diverged_builds().name_in(reply);
  peers_.name_gateways(reply);
  return reply;
}

// Neighbours chain all recorders together, so a gateway that hears all it knows of knows all.
ListForgotten::Reply Gateway::list_forgotten(const ListForgotten& request) const {
  ListForgotten::Reply reply;
  const bool hears_all = readiness_.trusts_view() && index_.fleet().silent() == 0;
  for (const RecorderInfo& recorder : request.recorders()) {
    const auto is_there = [&](const auto& known) {
      return known.second.info.address() == recorder.address();
    };
    if (hears_all && std::ranges::none_of(index_.fleet().all(), is_there)) {
      reply.add_addresses(recorder.address());
    } else if (!index_.drain_state(RecorderId(recorder.id())).empty()) {
      reply.add_drained(recorder.address());
    }
  }
  return reply;
}

os::Task<Place::Reply> Gateway::place(Caller caller, Place request) {
  co_await readiness_.wait_for_zones();
  gatekeeper_.require_unrevoked(caller.token_id);
  co_return placement_.place(request);
}

os::Task<ListWorkers::Reply> Gateway::list_workers(Caller caller) {
  co_await readiness_.warm_up();
  gatekeeper_.require_unrevoked(caller.token_id);
  co_return workers_.list();
}

// Catching up also brings the revocations and the time, so the caller is checked again afterwards.
os::Task<> Gateway::admit(const Caller& caller, Roles roles, std::string_view action,
                          unsigned cost) {
  screen(caller, roles, action, cost);
  co_await readiness_.catch_up();
  gatekeeper_.require_good(caller);
}

os::Task<> Gateway::confirm_unrevoked(const Caller& caller) {
  co_await learn_revocations(host_, index_);
  gatekeeper_.require_good(caller);
}

void Gateway::screen(const Caller& caller, Roles roles, std::string_view action, unsigned cost) {
  caller.require(roles, action);
  gatekeeper_.require_unrevoked(caller.token_id);
  if (!rate_limit_.admit(caller.token_id, cost)) {
    fail(Cause::kUnavailable, "this token has made too many requests; slow down");
  }
}

os::Task<LocateMark::Reply> Gateway::ask(Caller caller, LocateMark request) {
  // A re-run should not wait seconds for this index to be rebuilt.
  if (!caught_up() && !peers_.caught_up().empty()) {
    screen(caller, kReaders, "read marks", 1);
    Gateways peers(host_, peers_.caught_up());
    os::Outcome<LocateMark::Reply> located = co_await os::attempt(peers.call(request, kPatience));
    if (located) co_return std::move(*located);
  }
  co_await admit(caller, kReaders, "read marks");
  co_return co_await locator_.locate(std::move(request));
}

os::Task<LocateSteps::Reply> Gateway::ask(Caller caller, LocateSteps request) {
  co_await admit(caller, kReaders, "read sessions");
  co_return co_await locator_.locate(std::move(request));
}

os::Task<Bytes> Gateway::ask_serialised(Caller caller, SearchMarks request) {
  co_await admit(caller, kReaders, "read marks", kSearchCost);
  // To agree on the time reads every recorder's clock, and only a filter by age needs it.
  const bool by_age = request.filter().older_than_ms() > 0 || request.filter().newer_than_ms() > 0;
  const AgreedTime now = by_age ? agreed_now(index_.fleet(), host_.loop) : AgreedTime();
  const SearchSize size = size_of(index_, request);
  co_return co_await search_turns_.take(caller, size,
                                        old_releases_.search(std::move(request), now));
}

os::Task<DescribeMark::Reply> Gateway::ask(Caller caller, DescribeMark request) {
  co_await admit(caller, kReaders, "read marks");
  const MarkRef mark = co_await locator_.find_mark(request.mark());
  FreshReports reports(host_, index_);
  if (request.fresh()) co_await reports.ask_about(mark);
  co_return describe(*mark);
}

os::Task<SearchSessions::Reply> Gateway::ask(Caller caller, SearchSessions request) {
  co_await admit(caller, kReaders, "read sessions", kSearchCost);
  const SearchSize size = size_of(index_, request);
  co_return co_await search_turns_.take(caller, size, search_sessions(std::move(request)));
}

os::Task<SearchSessions::Reply> Gateway::search_sessions(SearchSessions request) {
  co_return search(index_, request);
}

os::Task<DescribeSession::Reply> Gateway::ask(Caller caller, DescribeSession request) {
  co_await admit(caller, kReaders, "read sessions");
  const SessionId id = co_await locator_.find_session(request.session());
  DescribeSession::Reply reply;
  *reply.mutable_summary() = summarize(*index_.sessions().find(id));
  co_return reply;
}

os::Task<ReleaseMarks::Reply> Gateway::ask(Caller caller, ReleaseMarks request) {
  co_await admit(caller, kPeople, "release marks");
  if (!request.dry_run()) co_await confirm_unrevoked(caller);
  co_return co_await releaser_.release(caller.name, std::move(request));
}

os::Task<ReleaseMatching::Reply> Gateway::ask(Caller caller, ReleaseMatching request) {
  co_await admit(caller, kPeople, "release marks");
  co_await confirm_unrevoked(caller);
  co_return co_await releaser_.release(caller.name, std::move(request));
}

os::Task<EditMark::Reply> Gateway::ask(Caller caller, EditMark request) {
  co_await admit(caller, kReaders, "edit marks");
  co_return co_await editor_.edit(caller.name, std::move(request));
}

os::Task<GetStatus::Reply> Gateway::ask(Caller caller, GetStatus /*request*/) {
  caller.require(kReaders, "read the cluster's status");
  co_await readiness_.warm_up();
  // With no recorder to catch up with, that is the status to report.
  if (!index_.fleet().all().empty()) co_await admit(caller, kReaders, "read the cluster's status");
  co_return status();
}

os::Task<Drain::Reply> Gateway::ask(Caller caller, Drain request) {
  co_await admit(caller, kOperators, "drain a recorder");
  // Or a minority could make itself the majority.
  if (request.change() == Drain::LOST &&
      !is_consent_to_loss(request.consent(), caller, request.recorder(), gatekeeper_.authority())) {
    const os::Outcome<> confirmed = co_await os::attempt(confirm_unrevoked(caller));
    if (!confirmed && confirmed.error().cause() == Cause::kUnavailable) {
      fail(Cause::kUnavailable,
           "{}. If so many are gone for good, give 'tickrec drain --lost' the cluster's key with "
           "--dir",
           confirmed.error().what());
    }
    if (!confirmed) throw Error(confirmed.error());
  }
  co_return co_await editor_.drain(caller.name, std::move(request));
}

os::Task<RevokeToken::Reply> Gateway::ask(Caller caller, RevokeToken request) {
  co_await admit(caller, kOperators, "revoke a token");
  const std::string token_id = parse_token_id(request.token_id(), gatekeeper_.authority());
  RevokeToken::Reply reply = co_await editor_.revoke(caller.name, token_id);
  for (const os::Address& peer : co_await peers_.unaware_of_revocation(token_id))
    reply.add_unconfirmed_gateways(peer);
  co_return reply;
}

GetStatus::Reply Gateway::status() const {
  GetStatus::Reply status = summarize(index_, host_.loop.now());
  *status.mutable_repair() = repairer_.progress();
  peers_.name_gateways(status);
  warn_of_tokens(status, index_, gatekeeper_, host_.loop.unix_ms());
  warn_of_calendars(status, index_, host_.loop);
  duplicate_ids_.warn(status);
  address_check_.warn(status);
  if (server_.is_behind())
    status.add_warnings("this gateway is overloaded: its news is late, and it orders no repairs");
  const ListWorkers::Reply workers = workers_.list();
  for (const ListWorkers::Worker& worker : workers.workers()) status.add_workers(worker.address());
  return status;
}

}  // namespace tickrec::gateway
