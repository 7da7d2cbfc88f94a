#include "gateway/gateway.hpp"

#include "gateway/changes/quotas.hpp"
#include "gateway/changes/revoker.hpp"
#include "gateway/changes/rules.hpp"
#include "gateway/index/timing.hpp"
#include "gateway/query/purged_marks.hpp"
#include "gateway/query/search.hpp"
#include "gateway/query/summaries.hpp"
#include "gateway/query/warnings.hpp"
#include "gateway/sign_in/sign_in.hpp"
#include "schedule/roster.hpp"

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
  (server_.on<Requests>(kRoomsAndReaders, answer), ...);
}

// A request that finds the index damaged waits for the new one, like those that come after it.
template <typename Request, typename Reply>
os::Task<Reply> Gateway::read(Reading<Request, Reply> reading, Caller caller, Request request) {
  const bool was_caught_up = caught_up();
  const uint64_t fresh_starts = index_.fresh_starts();
  os::Outcome<Reply> first = co_await os::attempt((this->*reading)(caller, request));
  const bool met_damage = !index_.is_sound() || index_.fresh_starts() != fresh_starts;
  if (first || !was_caught_up || !met_damage) co_return std::move(*first);
  co_return co_await (this->*reading)(std::move(caller), std::move(request));
}

template <typename... Requests>
void Gateway::serve_readers() {
  (server_.on<Requests>(kRoomsAndReaders,
                        std::bind_front(&Gateway::read<Requests, typename Requests::Reply>, this,
                                        Reading<Requests>(&Gateway::ask))),
   ...);
}

Gateway::Gateway(os::Host& host, const GatewayOptions& options, Gatekeeper& gatekeeper)
    : host_(host),
      gatekeeper_(gatekeeper),
      sign_in_(options.sign_in),
      index_(host.loop, options.copies, options.tombstone_recency,
             {&host.disk, options.data,
              ledger::folder_seed(gatekeeper.authority(), options.advertised())},
             options.memory),
      feed_(host, index_, {host, options.data, gatekeeper.authority(), options.advertised()}),
      readiness_(host.loop, index_, [this] { return is_behind(); }),
      peers_(host, index_, options.advertised(), options.peers),
      repairer_(host, index_, readiness_),
      admitter_(host, index_, readiness_, proposer_, std::bind_front(&Peers::up, &peers_),
                options.peers),
      roll_call_(host, index_, {peers_.boot(), options.advertised(), options.by_number},
                 options.seeds),
      rate_limit_(host.loop, kRequestsPerSecond, kRequestsInBurst),
      server_(host, gatekeeper, options.listen) {
  index_.watchers = {
      .mark_changed =
          [this](const Mark& mark) {
            repairer_.review(mark);
            unproved_.review(mark);
            diverged_builds_.review(mark);
            enroller_.review(mark);
          },
      .group_changed =
          [this](const Mark& likeness) {
            repairer_.review_group(likeness);
            unproved_.review_group(likeness);
            diverged_builds_.review_group(likeness);
            enroller_.review_group(likeness);
          },
      .history_lost = std::bind_front(&HistoryRepairer::replace, &repairer_.history()),
      .token_revoked = [&gatekeeper](const std::string& token_id) { gatekeeper.revoke(token_id); },
      .certificate_revoked = [&host](const Bytes& digest) { host.network.distrust(digest); }};
  feed_.recall_revocations();
  saver_.start();

  server_.on_upkeep<Inventory>(kServers,
                               std::bind_front(&Gateway::hear, this, Index::Way::kDirectly));
  server_.on<Bundle>(kServers, [this](const Caller& caller, Bundle bundle) {
    return bundles_.answer(std::move(bundle), caller.gives_up);
  });
  server_.on<Roster>(kServers, [this](const Caller&, const Roster& request) {
    return peers_.answer(request, caught_up());
  });
  server_.on<Attend>(kServers,
                     [this](const Caller&, const Attend& request) { return attend(request); });
  server_.on<Enlist>(kServers,
                     [this](const Caller&, const Enlist& request) { return enlist(request); });
  server_.on<ListWorkers>(kReaders, [this](const Caller& caller, const ListWorkers& request) {
    return list_workers(caller, request);
  });
  server_.on<ListForgotten>(kServers, [this](const Caller&, const ListForgotten& request) {
    return list_forgotten(request);
  });
  server_.on<ledger::AdmitServer>(kOperators,
                                  [this](const Caller& caller, const ledger::AdmitServer&) {
                                    return admitter_.admit_self(caller);
                                  });
  server_.on<ledger::NameWitnesses>(
      kServers, [this](const Caller&, const ledger::NameWitnesses&) { return feed_.witnesses(); });
  server_.on<Place>(kAnyone, std::bind_front(&Gateway::place, this));
  server_.on<SearchMarks>(kRoomsAndReaders, std::bind_front(&Gateway::read<SearchMarks, Bytes>,
                                                            this, &Gateway::ask_serialised));
  server_.on<RenewToken>({Role::kSigner}, [this](const Caller&, RenewToken request) {
    return renew(std::move(request));
  });
  serve_readers<LocateMark, LocateSteps, DescribeMark, SearchSessions, DescribeSession, Find>();
  serve_people<ReleaseMarks, ReleaseMatching, RestoreMarks, GetVersion, NoteSaved, EditMark,
               GetStatus, Drain, RevokeToken, ListRules, ChangeRule, ListHooks, ChangeHook,
               TestHook, ListQuotas, SetQuota>();
}

Inventory::Reply Gateway::hear(Index::Way way, const Inventory& inventory) {
  const std::optional<Inventory> amended = admitter_.amend(inventory);
  Inventory::Reply reply = index_.hear(amended ? *amended : inventory, caught_up(), way);
  admitter_.put_right(inventory);
  admitter_.omit_strangers(reply);
  reply.set_admitted_to(admitter_.admitted_to(inventory));
  reply.set_agreed_unix_ms(feed_.agreed_unix_ms());
  gatekeeper_.hear_agreed_time(reply.agreed_unix_ms());
  reply.set_gateway_boot(peers_.boot());
  if (is_behind()) reply.set_news_gap_ms(kGapWhenBehind * reply.news_gap_ms());
  // In a large fleet some mark is nearly always short, and a count by all would be dear.
  if (way == Index::Way::kThroughDelegate && repairer_.is_dependable())
    reply.set_marks_are_short(false);
  diverged_builds_.catch_up(index_.marks());
  diverged_builds_.name_in(reply);
  peers_.name_gateways(reply);
  const Recorder& from = *index_.fleet().find(RecorderId(inventory.recorder().id()));
  address_check_.hear(from, inventory);
  reply.set_workers(hear_of_workers(from, inventory.workers()).SerializeAsString());
  return reply;
}

WorkerNews::Reply Gateway::hear_of_workers(const Recorder& from, BytesView serialised) {
  const auto news = format::parse<WorkerNews>(serialised, "the news of workers");
  WorkerNews::Reply reply;
  workers_.hear(from, news, reply);
  if (!from.up()) return reply;
  for (const Proof& proof : news.proofs()) proofs_.take(proof);
  // Until then, marks that have been proved seem not to be, or their proofs could not be stored.
  if (caught_up() && feed_.is_loaded() && feed_.is_in_touch()) unproved_.name(from, news, reply);
  return reply;
}

template <typename Reply>
Reply Gateway::greet_worker(const WorkerState& state) {
  Reply reply;
  reply.set_heartbeat_ms(workers_.hear_directly(state) / 1ms);
  reply.mutable_revoked_tokens()->Add(index_.revoked_tokens().begin(),
                                      index_.revoked_tokens().end());
  reply.mutable_revoked_certificates()->Add(index_.revoked_certificates().begin(),
                                            index_.revoked_certificates().end());
  reply.set_agreed_unix_ms(feed_.agreed_unix_ms());
  peers_.name_gateways(reply);
  return reply;
}

Attend::Reply Gateway::attend(const Attend& request) {
  auto reply = greet_worker<Attend::Reply>(request.worker());
  reply.set_better(workers_.home_for(request.worker().load()));
  if (reply.better().empty())
    reply.mutable_enlist_with()->Add(reply.gateways().begin() + 1, reply.gateways().end());
  return reply;
}

Enlist::Reply Gateway::enlist(const Enlist& request) {
  WorkerState state;
  *state.mutable_load() = request.load();
  state.mutable_load()->set_address(request.address());
  state.mutable_load()->set_slots(request.slots());
  state.set_trouble(request.trouble());
  return greet_worker<Enlist::Reply>(state);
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
    } else if (index_.member(RecorderId(recorder.id())).state() != ledger::MemberRow::ACTIVE) {
      reply.add_drained(recorder.address());
    }
  }
  return reply;
}

os::Task<Place::Reply> Gateway::place(Caller caller, Place request) {
  co_await readiness_.wait_for_zones();
  gatekeeper_.require_unrevoked(caller.token_id);
  co_return name_recorders(index_, std::move(request), host_.random);
}

os::Task<ListWorkers::Reply> Gateway::list_workers(Caller caller, ListWorkers request) {
  co_await readiness_.warm_up();
  gatekeeper_.require_unrevoked(caller.token_id);
  ListWorkers::Reply reply;
  for (WorkerLoad& worker :
       schedule::most_promising(workers_.list(), schedule::how_many(request), host_.random))
    *reply.add_workers() = std::move(worker);
  co_return reply;
}

// Catching up also brings the revocations and the time, so the caller is checked again afterwards.
os::Task<> Gateway::admit(const Caller& caller, Roles roles, std::string_view action,
                          unsigned cost) {
  screen(caller, roles, action, cost);
  co_await readiness_.catch_up();
  gatekeeper_.require_good(caller);
}

os::Task<AsOf> Gateway::admit_reader(const Caller& caller, std::string_view action, unsigned cost) {
  co_await admit(caller, kReaders, action, cost);
  const AsOf as_of = co_await feed_.refresh();
  gatekeeper_.hear_agreed_time(feed_.agreed_unix_ms());
  gatekeeper_.require_good(caller);
  co_return as_of;
}

// The ledger judges the token again, at the change's place.
os::Task<Receipt> Gateway::admit_change(Caller caller, Roles roles, std::string_view action) {
  const Receipt receipt = proposer_.receive(caller);
  co_await admit(caller, roles, action);
  co_return receipt;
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
    Gateways peers(host_, peers_.caught_up(), protocol::Hedging::kNever);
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
  AsOf as_of = co_await admit_reader(caller, "read marks", kSearchCost);
  const std::function<os::Task<Bytes>()> search = [&] {
    return search_marks(caller, request, as_of);
  };
  Bytes found = co_await feed_.read(as_of, search);
  SearchMarks::Reply dated;
  *dated.mutable_as_of() = as_of;
  dated.AppendToString(&found);
  co_return found;
}

os::Task<Bytes> Gateway::search_marks(Caller caller, SearchMarks request, AsOf& as_of) {
  const Now now{host_.loop.now(), feed_.clock()};
  const SearchSize size = size_of(index_, request);
  Bytes found = co_await search_turns_.take(
      caller, size, search_with_purged(index_, feed_, std::move(request), now));
  const AsOf dating = co_await enroller_.confirm_widenings(as_of);
  as_of = dating;
  co_return found;
}

os::Task<DescribeMark::Reply> Gateway::ask(Caller caller, DescribeMark request) {
  AsOf as_of = co_await admit_reader(caller, "read marks");
  const std::function<os::Task<DescribeMark::Reply>()> find = [&] {
    return find_and_describe(request.mark(), as_of);
  };
  DescribeMark::Reply reply = co_await feed_.read(as_of, find);
  *reply.mutable_as_of() = as_of;
  co_return reply;
}

os::Task<DescribeMark::Reply> Gateway::find_and_describe(std::string id, AsOf& as_of) {
  const MarkRef mark = co_await locator_.find_mark(std::move(id));
  DescribeMark::Reply reply = describe(*mark);
  // A change that names it must not be refused for an edit that is shown here.
  // Halfway through a snapshot, no version fits what is shown.
  feed_.is_loaded() ? as_of.set_version(feed_.version()) : as_of.set_confirmed(false);
  const AsOf dating = co_await enroller_.confirm_widenings(as_of);
  as_of = dating;
  co_return reply;
}

os::Task<Find::Reply> Gateway::ask(Caller caller, Find request) {
  co_await admit(caller, kReaders, "read marks");
  Find::Reply reply;
  *reply.mutable_findings() = co_await locator_.find_in_catalogue(request.subject());
  if (const auto& found = reply.findings().matches(); found.size() == 1 && is_session(found[0]))
    reply.set_unheard(locator_.unheard_of(SessionId(found[0].id())));
  co_return reply;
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
  const KnownSession* const session = index_.sessions().find(id);
  if (session == nullptr) fail(Cause::kUnavailable, "session {} has just gone; try again", id);
  *reply.mutable_summary() = summarize(*session);
  co_return reply;
}

os::Task<GetVersion::Reply> Gateway::ask(Caller caller, GetVersion request) {
  GetVersion::Reply reply;
  if (request.for_marks()) {
    co_await admit(caller, kReaders, "change marks");
    co_await proposer_.prepare_for_marks();
    reply.mutable_as_of()->set_version(feed_.version());
    reply.mutable_as_of()->set_confirmed(true);
  } else {
    *reply.mutable_as_of() = co_await admit_reader(caller, "read the ledger");
  }
  if (request.with_revocations()) {
    protocol::Revocations& revoked = *reply.mutable_revocations();
    revoked.mutable_tokens()->Add(index_.revoked_tokens().begin(), index_.revoked_tokens().end());
    revoked.mutable_certificates()->Add(index_.revoked_certificates().begin(),
                                        index_.revoked_certificates().end());
  }
  co_return reply;
}

os::Task<NoteSaved::Reply> Gateway::ask(Caller caller, NoteSaved request) {
  co_await admit(caller, kEditors, "make marks");
  co_await enroller_.note_saved(std::move(request));
  co_return NoteSaved::Reply();
}

os::Task<ReleaseMarks::Reply> Gateway::ask(Caller caller, ReleaseMarks request) {
  const Receipt receipt = co_await admit_change(caller, kPeople, "release marks");
  if (!request.dry_run()) co_await admitter_.require_admitted();
  co_return co_await releaser_.release(receipt, std::move(request));
}

os::Task<ReleaseMatching::Reply> Gateway::ask(Caller caller, ReleaseMatching request) {
  const Receipt receipt = co_await admit_change(caller, kPeople, "release marks");
  co_await admitter_.require_admitted();
  co_return co_await releaser_.release(receipt, std::move(request));
}

os::Task<RestoreMarks::Reply> Gateway::ask(Caller caller, RestoreMarks request) {
  const Receipt receipt = co_await admit_change(caller, kPeople, "restore marks");
  co_return co_await releaser_.restore(receipt, std::move(request));
}

os::Task<EditMark::Reply> Gateway::ask(Caller caller, EditMark request) {
  const Receipt receipt = co_await admit_change(caller, kEditors, "edit marks");
  co_return co_await editor_.edit(receipt, std::move(request));
}

os::Task<GetStatus::Reply> Gateway::ask(Caller caller, GetStatus /*request*/) {
  caller.require(kReaders, "read the cluster's status");
  co_await readiness_.warm_up();
  AsOf as_of;
  // With no recorder to catch up with, that is the status to report.
  if (!index_.fleet().all().empty())
    as_of = co_await admit_reader(caller, "read the cluster's status");
  GetStatus::Reply reply = status();
  *reply.mutable_as_of() = as_of;
  co_return reply;
}

os::Task<Drain::Reply> Gateway::ask(Caller caller, Drain request) {
  const Receipt receipt = co_await admit_change(caller, kOperators, "drain a recorder");
  co_return co_await drainer_.drain(receipt, std::move(request));
}

os::Task<RevokeToken::Reply> Gateway::ask(Caller caller, RevokeToken request) {
  co_await admit(caller, kOperators, "revoke a token");
  const std::string token_id = parse_token_id(request.token_id(), gatekeeper_.authority());
  ledger::Revoke credentials;
  credentials.add_token_ids(token_id);
  if (!request.certificate().empty()) credentials.add_certificates(request.certificate());
  RevokeToken::Reply reply = co_await revoke(host_, index_, proposer_, caller, credentials);
  for (const os::Address& peer : co_await peers_.unaware_of_revocation(token_id))
    reply.add_unconfirmed_gateways(peer);
  co_return reply;
}

os::Task<ListRules::Reply> Gateway::ask(Caller caller, ListRules /*request*/) {
  co_await admit(caller, kReaders, "read rules");
  co_return co_await list_rules(feed_.client());
}

os::Task<ChangeRule::Reply> Gateway::ask(Caller caller, ChangeRule request) {
  const Roles roles = request.has_turn() ? kServers : kPeople;
  const std::string_view action = request.has_turn() ? "run rules" : "change rules";
  co_await admit(caller, roles, action);
  co_await admitter_.require_admitted();
  co_return co_await change_rule(proposer_, caller, std::move(request));
}

os::Task<ListHooks::Reply> Gateway::ask(Caller caller, ListHooks /*request*/) {
  co_await admit(caller, kOperators, "list hooks");
  co_return co_await hooks_.list();
}

os::Task<ChangeHook::Reply> Gateway::ask(Caller caller, ChangeHook request) {
  co_await admit(caller, kOperators, "change hooks");
  co_return co_await hooks_.change(caller, std::move(request));
}

os::Task<TestHook::Reply> Gateway::ask(Caller caller, TestHook request) {
  co_await admit(caller, kOperators, "test hooks");
  co_return co_await hooks_.test(caller, std::move(request));
}

os::Task<ListQuotas::Reply> Gateway::ask(Caller caller, ListQuotas /*request*/) {
  co_await admit(caller, kReaders, "read quotas");
  co_return co_await list_quotas(feed_.client(), index_.fleet());
}

os::Task<SetQuota::Reply> Gateway::ask(Caller caller, SetQuota request) {
  const Receipt receipt = co_await admit_change(caller, kOperators, "set quotas");
  co_await admitter_.require_admitted();
  co_return co_await set_quota(host_, index_.fleet(), proposer_, receipt, std::move(request));
}

// Not for long: people must be able to sign in and see why no recorder is heard.
os::Task<> Gateway::learn_revocations() {
  if (!knows_revocations()) co_await readiness_.warm_up();
}

os::Task<RenewToken::Reply> Gateway::renew(RenewToken request) {
  if (sign_in_ == nullptr) fail(Cause::kUnavailable, "this gateway lacks the setting 'sign_in'");
  if (request.renewal().empty()) co_return RenewToken::Reply();
  co_await learn_revocations();
  co_return co_await sign_in_->renew(std::move(request));
}

GetStatus::Reply Gateway::status() const {
  GetStatus::Reply status = summarize(index_, host_.loop.now());
  *status.mutable_repair() = repairer_.progress();
  warn_of_refused_copies(status, index_, repairer_.marks_without_room().size());
  peers_.name_gateways(status);
  warn_of_tokens(status, index_, gatekeeper_, host_.loop.unix_ms());
  warn_of_calendars(status, index_, host_.loop, feed_.clock().unix_ms());
  warn_of_ledger(status, index_, feed_);
  for (const RecorderInfo& seat : feed_.keepers().seats()) status.add_keepers(seat.address());
  address_check_.warn(status);
  workers_.warn(status);
  hooks_.warn(status);
  if (sign_in_ != nullptr && !sign_in_->warning().empty()) status.add_warnings(sign_in_->warning());
  admitter_.name_waiting(status);
  if (is_behind())
    status.add_warnings("this gateway is overloaded: its news is late, and it orders no repairs");
  for (const WorkerLoad& worker : workers_.list()) status.add_workers(worker.address());
  return status;
}

}  // namespace tickrec::gateway
