#include "recorder/recorder.hpp"

#include <algorithm>

#include "base/log.hpp"
#include "base/text.hpp"
#include "ledger/admission.hpp"
#include "os/turnstile.hpp"
#include "protocol/rpc.hpp"
#include "protocol/session_key.hpp"
#include "recorder/awaited_transfers.hpp"
#include "recorder/bulk_senders.hpp"
#include "recorder/cold/cold_desk.hpp"
#include "recorder/directory/directory.hpp"
#include "recorder/directory/path_check.hpp"
#include "recorder/disk/data_disk.hpp"
#include "recorder/member/enroller.hpp"
#include "recorder/member/keepers_note.hpp"
#include "recorder/member/member.hpp"
#include "recorder/repair/bin_thinner.hpp"
#include "recorder/repair/borrower.hpp"
#include "recorder/repair/gatewayless_repair.hpp"
#include "recorder/repair/repairer.hpp"
#include "recorder/repair/start_fetcher.hpp"
#include "recorder/reports/relay.hpp"
#include "recorder/reports/reporters.hpp"
#include "recorder/store/listing.hpp"
#include "recorder/store/requests.hpp"
#include "recorder/store/scrubber.hpp"
#include "recorder/stripe_desk.hpp"
#include "recorder/workers/worker_desk.hpp"

namespace tickrec::recorder {
namespace {

using namespace std::chrono_literals;
using protocol::Caller;

constexpr os::Duration kOpenPatience = 250ms;  // How long a call waits for the folder to be read.
constexpr os::Duration kOwnAddressPeriod = 10s;
constexpr os::Duration kOpenRetryDelay = 1s;
// A large disk takes minutes to read. By then the gateways would be copying all that it holds.
constexpr os::Duration kFirstCheckTime = 3s;
// For a new recorder with many seeds to learn whether it has a delegate. If a large fleet that
// starts all at once reported directly, the first contacts alone would fill the gateways.
constexpr os::Duration kTimeToSizeUp = 5s;
constexpr os::Duration kTimeForSeeds = 30s;
// For each recorder of the fleet. While the ring takes shape, one in eight is somebody's delegate.
constexpr os::Duration kTimeToFormRing = 2ms;
constexpr os::Duration kTimeToGrow = 3s;  // For a fleet that has just seemed smaller.
// Reads share a few threads with syncs, and must leave some free for a mark's.
constexpr size_t kFetchesAtOnce = 4;
constexpr size_t kFetchesWaiting = 1024;
// In a burst of marks, the shortcuts of the first must not fill the disk's queue before the rest
// are answered.
constexpr size_t kFollowUpsAtOnce = 4;
constexpr size_t kFollowUpsWaiting = 256;
constexpr std::chrono::milliseconds kLongestShortcutWait = 1s;
// Those of the last quarter of a minute (protocol::deference_of_mark).
constexpr os::Duration kDeferenceOfNewMarks = 400ms;
constexpr size_t kBulkyBytes = 64 * limits::kKiB;

template <typename Request>
bool is_bulky(const Request& request) {
  return !request.objects().empty() && request.ByteSizeLong() >= kBulkyBytes;
}

RecorderOptions checked(RecorderOptions options) {
  if (options.data.empty()) fail(Cause::kInvalid, "a recorder needs a folder; give it with --data");
  Budget::check(options.budget_bytes);
  return options;
}

}  // namespace

class Recorder::Service {
 public:
  Service(os::Host& host, RecorderOptions options, protocol::Gatekeeper& gatekeeper)
      : host_(host),
        options_(checked(std::move(options))),
        gatekeeper_(gatekeeper),
        identity_(host, options_.data),
        boot_(host.random()),
        opened_(host.loop),
        fetches_(host.loop, "the recorder is too busy with reads; try again", kFetchesAtOnce,
                 kFetchesWaiting),
        follow_ups_(host.loop, "the recorder is too busy with marks; try again", kFollowUpsAtOnce,
                    kFollowUpsWaiting),
        tasks_(host.loop),
        server_(host, gatekeeper, options_.listen) {
    info_.set_id(identity_.id().bytes());
    info_.set_address(options_.advertise ? options_.advertise(server_.address())
                                         : server_.address());
    info_.set_machine(options_.machine);
    info_.set_kernel(options_.kernel);
    info_.set_zone(options_.zone);
    add_routes();
    server_.describe_with([this](os::Condition& condition) {
      if (!ready()) return;
      condition.stalled = store_->volume.health().is_stalled();
      condition.load = directory_->stream_limit().percent_used();
    });
    tasks_.spawn(start());
  }

  const protocol::RecorderInfo& info() const { return info_; }
  bool ready() const { return repairer_.has_value(); }

  protocol::Usage usage() const {
    if (!ready()) return {};
    protocol::Usage usage = describe_usage(*store_);
    usage.set_unix_ms(host_.loop.unix_ms());
    if (const auto origin = member_->standing().admitted_to()) usage.set_admitted_to(*origin);
    if (awaits_admission()) ledger::note_awaited_admission(usage, info_.address());
    if (is_fenced()) {
      usage.set_disk_failing(true);
      usage.set_trouble(member_->standing().why_fenced());
    }
    cold_->describe(usage);
    auto& counters = *usage.mutable_counters();
    counters["received_bytes"] = received_bytes_;
    counters["served_bytes"] = served_bytes_;
    counters["vouches"] = vouches_;
    counters["made_bytes"] = remaker_->made_bytes();
    counters["scrubbed_bytes"] = scrubber_->scrubbed_bytes();
    counters["copied_holds"] = repairer_->copied_holds();
    for (const Caller& caller : gatekeeper_.expiring_within(protocol::kExpiryNotice)) {
      const auto role = static_cast<uint32_t>(caller.role);
      if (protocol::kPeopleAndViewers.has(caller.role) || caller.role == protocol::Role::kSigner ||
          std::ranges::count(usage.expiring(), role, &protocol::ExpiringToken::role) > 0)
        continue;
      protocol::ExpiringToken& token = *usage.add_expiring();
      token.set_name(caller.name);
      token.set_role(role);
      token.set_expires_unix_ms(caller.expires_unix_ms);
    }
    return usage;
  }

  os::Task<> sync() {
    if (!ready()) co_return;
    os::Group<int> syncing(host_.loop);
    syncing.add(0, sync_all());
    for (;;) {
      const auto finished = co_await syncing.next(host_.loop.now() + kOpenPatience);
      if (finished && !finished->outcome) throw Error(finished->outcome.error());
      if (finished) co_return;
      require_working_disk();
    }
  }

 private:
  os::Task<> sync_all() {
    co_await member_->sync();
    co_await store_->volume.sync_all();
  }

  // Rule 30, for a copy that gives out its original's address, and so seems to be at home.
  os::Task<> stop_if_its_original_answers(os::Duration timeout) {
    protocol::Ping question;
    question.set_own_boot(boot_);
    auto reply = co_await os::attempt(protocol::call(host_, info_.address(), question, timeout));
    if (!reply || reply->recorder().id() != identity_.id().view()) co_return;
    fail(Cause::kRefused,
         "this folder is a copy of the recorder that answers at {}; give it an address of its own "
         "with 'advertise'",
         info_.address());
  }
  os::Task<> watch_own_address() {
    for (;;) {
      co_await stop_if_its_original_answers(kOwnAddressPeriod);
      co_await os::sleep(host_.loop, kOwnAddressPeriod);
    }
  }

  os::Task<> start() {
    tasks_.spawn(watch_own_address());
    co_await stop_if_its_original_answers(kOpenPatience);
    for (;;) {
      const os::Outcome<> opened = co_await os::attempt(open());
      if (opened) break;
      log::error("could not read the data folder", "why", opened.error().what());
      co_await os::sleep(host_.loop, kOpenRetryDelay);
    }
    store_->neighbours.take_over(info_, options_.gateways, options_.seeds);
    reporters_.emplace(host_, *store_, std::bind_front(&Service::blank_inventory, this),
                       [this](const os::Address& gateway, const protocol::Inventory::Reply& reply) {
                         workers_->hear(gateway, reply);
                         member_->note_gateway();
                         member_->revocations().hear_from_gateway(reply);
                         if (!is_fenced()) member_->admission().hear_of(reply.admitted_to());
                         gatewayless_repair_->hear_from_gateway(reply);
                         if (reply.caught_up()) diverged_builds_ = reply.diverged_builds();
                       });
    scrubber_.emplace(host_.loop, *store_, identity_);
    directory_.emplace(
        host_, *store_, info_, options_,
        Directory::Owner{reporters_->gateways(),
                         [this] { return draining() || is_fenced() || awaits_admission(); },
                         [this] { return member_->standing().admitted_to(); },
                         [this](const Placer::Load& load) {
                           return ledger::is_stranger(member_->keepers(), load);
                         }});
    path_check_.emplace(host_, [this] { return directory_->follower(); });
    member_->start();
    remaker_.emplace(host_, *store_, info_, [this] { return awaited_.pause(); });
    relay_.emplace(host_, directory_->delegates());
    workers_.emplace(host_, *store_, info_, gatekeeper_, *directory_, *reporters_);
    borrower_.emplace(host_, *store_, *directory_);
    bin_thinner_.emplace(host_, *store_, info_, *directory_, options_.copies);
    enroller_.emplace(host_.loop, *store_, *member_, [this] {
      return reporters_->gateways().empty() || reporters_->all_failing();
    });
    start_fetcher_.emplace(host_, *store_, info_, *directory_);
    cold_.emplace(host_, options_, surroundings_in(*store_, *directory_, *member_));
    store_->on_note_ended = std::bind_front(&ColdDesk::note_end, &*cold_);
    repairer_.emplace(host_, *store_, info_, reporters_->gateways(), *directory_, *remaker_, *cold_,
                      options_.copies);
    gatewayless_repair_.emplace(host_, *store_, info_, *directory_, *repairer_, options_.copies,
                                std::bind_front(&Service::count_holds, this));
    opened_.notify();
    log::info("recorder ready", "id", identity_.id(), "address", info_.address(), "holds",
              store_->holds.size(), "used", format_size(store_->volume.used_bytes()));

    const bool may_be_in_large_fleet =
        directory_->roster().size() == 1 && options_.seeds.size() > options_.small_fleet;
    const os::Time checked_by = host_.loop.now() + kFirstCheckTime;
    co_await scrubber_->first_check(checked_by);
    co_await cold_->first_check(checked_by);
    if (may_be_in_large_fleet) co_await size_up_fleet();
    reporters_->start(directory_->delegates(), info_.address(), options_.gateways);
  }

  // Rule 37: seeds that are slow to answer have thousands of callers, which must not all go to the
  // gateways instead.
  os::Task<> size_up_fleet() {
    Delegates& delegates = directory_->delegates();
    const os::Time began = host_.loop.now();
    const os::Time latest = began + kTimeToSizeUp + host_.random.up_to(kTimeForSeeds);
    while (directory_->roster().size() == 1 && host_.loop.now() < latest)
      co_await os::sleep(host_.loop, kTimeToSizeUp / 8);
    const os::Time known = std::min(host_.loop.now() + kTimeToSizeUp, latest);
    while (delegates.stretches() == 0 && host_.loop.now() < known)
      co_await delegates.changed().wait_until(known);
    size_t size = 0;
    for (os::Time formed = os::kNever; delegates.stretches() > 0 && host_.loop.now() < formed;) {
      if (const size_t seen = directory_->estimated_fleet_size(); 4 * seen > 5 * size) {
        size = seen;
        formed = std::max<os::Time>(began + kTimeToFormRing * size, host_.loop.now() + kTimeToGrow);
      }
      co_await os::sleep(host_.loop, kTimeToSizeUp / 8);
    }
    if (delegates.stretches() > 0) co_await delegates.choose();
  }

  os::Task<> open() {
    keepers_note_.reset();
    member_.reset();
    co_await identity_.save();
    const os::Address saved_home = identity_.home();
    store_.emplace(data_host_, options_.data, options_.budget_bytes, options_.mark_share,
                   options_.tombstone_recency, options_.cores);
    store_->reclaimer.set_start_share(options_.start_share);
    co_await store_->open(options_.paging);
    store_->teams.expect(options_.first_team);
    Member::Others others{[this] { return directory_->others(); },
                          [this] { return directory_->staying(); },
                          [this] {
                            const std::vector<os::Address>& reported_to = reporters_->gateways();
                            return reported_to.empty() ? options_.gateways : reported_to;
                          },
                          [this] { return keepers_note_->recalled(); },
                          [this] { return directory_->answering(); },
                          [this] { return directory_->estimated_fleet_size(); },
                          [this] { return directory_->is_seed(); },
                          [this]() -> Delegates& { return directory_->delegates(); }};
    member_.emplace(data_host_, options_, gatekeeper_, identity_, info_, *store_,
                    std::move(others));
    co_await member_->open();
    keepers_note_.emplace(host_, options_, gatekeeper_.authority(), info_.address(),
                          member_->standing());
    if (identity_.home() != saved_home) co_await identity_.save();
  }

  void add_routes() {
    using protocol::kAnyone;
    using protocol::kReaders;
    using protocol::kServers;
    server_.on<protocol::Ping>(
        protocol::kRoomsAndReaders, [this](const Caller& caller, const protocol::Ping& request) {
          return request.own_boot() == boot_ ? answer_itself()
                                             : when_ready(caller, ping(caller, request));
        });
    route(kAnyone, &Service::store);
    route(kAnyone, &Service::keep);
    route(kAnyone, &Service::borrow);
    route(kAnyone, &Service::offer_stripe);
    route(kAnyone, &Service::remake);
    route(kAnyone, &Service::append);
    route(protocol::kRoomsAndReaders, &Service::fetch);
    route(protocol::kRoomsAndReaders, &Service::pieces);
    route(kReaders, &Service::holds);
    route(kReaders, &Service::weigh);
    route(kReaders, &Service::tombstones);
    route(kReaders, &Service::list_workers);
    route(kServers, &Service::attend);
    route(kServers, &Service::enlist);
    route(kServers, &Service::check_worker);
    route(kServers, &Service::revocations);
    route(kServers, &Service::confirm);
    route(kServers, &Service::which_holds);
    route(kServers, &Service::copy_holds);
    route(kServers, &Service::copy_session);
    route(kServers, &Service::drop_spares);
    route(kServers, &Service::pack_holds);
    route(kServers, &Service::confirm_packs);
    route(kServers, &Service::report_now);
    route(kServers, &Service::report_directly);
    route(kServers, &Service::relay);
    route_to_member<ledger::FindLedger, protocol::ReadLedger, protocol::GetStanding,
                    protocol::AwaitVouch>(kReaders);
    route_to_member<ledger::ConfirmMove, ledger::AdmitServer, ledger::Rebuild>(
        protocol::kOperators);
    route_to_member<ledger::Canvass, ledger::Submit, ledger::Pull, ledger::Watch,
                    protocol::CatchUp>(kServers);
    route_to_member<PassJoin>(kServers);
    route_to_member<ledger::WatchMany, ledger::RelayWatch, ledger::RenewLease>(kServers);
    route_to_directory<protocol::Place>(kAnyone);
    route_to_directory<protocol::Find, protocol::Survey>(kReaders);
    route_to_directory<protocol::Gossip, protocol::Announce, protocol::AskRegistrar,
                       protocol::SurveyArc, protocol::PlaceNear, protocol::GetLoad,
                       protocol::FindDelegates>(kServers);
  }

  template <typename Request>
  using Answer = os::Task<typename Request::Reply>;

  template <typename Request>
  void route(protocol::Roles roles, Answer<Request> (Service::*handler)(Caller, Request)) {
    server_.on<Request>(roles, [this, handler](const Caller& caller, Request request) {
      return when_ready(caller, (this->*handler)(caller, std::move(request)));
    });
  }

  template <typename... Requests>
  void route_to_directory(protocol::Roles roles) {
    (route(roles, &Service::ask_directory<Requests>), ...);
  }
  template <typename Request>
  Answer<Request> ask_directory(Caller, Request request) {
    co_return co_await directory_->answer(std::move(request));
  }

  template <typename... Requests>
  void route_to_member(protocol::Roles roles) {
    (route(roles, &Service::ask_member<Requests>), ...);
  }
  template <typename Request>
  Answer<Request> ask_member(Caller caller, Request request) {
    co_return co_await member_->answer(std::move(caller), std::move(request));
  }

  template <typename Reply>
  os::Task<Reply> when_ready(Caller caller, os::Task<Reply> answering) {
    if (!ready()) co_await opened_.wait_for(kOpenPatience);
    if (!ready()) fail(Cause::kUnavailable, "the recorder is checking its disk; try again soon");
    if (protocol::kPeopleAndViewers.has(caller.role)) co_await member_->revocations().catch_up();
    // The call may have come before that.
    gatekeeper_.require_good(caller, protocol::Gatekeeper::Call::kMayBringTheTime);
    Reply reply = co_await answering;
    if constexpr (requires { reply.recorder(); }) *reply.mutable_recorder() = info_;
    if constexpr (requires { reply.remakes(); }) reply.set_remakes(remaker_->worker().is_there());
    if constexpr (requires { reply.boot(); }) reply.set_boot(boot_ + store_->volume.lost_objects());
    co_return reply;
  }

  static Answer<protocol::Ping> answer_itself() { co_return protocol::Ping::Reply(); }

  Answer<protocol::Ping> ping(Caller, protocol::Ping request) {
    protocol::Ping::Reply reply;
    reply.set_uptime_ms(uptime_ms());
    reply.set_streams(directory_->stream_limit().streams());
    reply.set_disk_stalled(store_->volume.health().is_stalled());
    *reply.mutable_disk() = store_->volume.health().syncs().speed();
    const auto is_here = [this](const ObjectId& id) { return store_->objects.has(id); };
    reply.set_objects_here(std::ranges::count_if(to_ids<ObjectId>(request.objects()), is_here));
    co_return reply;
  }

  Answer<protocol::Store> store(Caller caller, protocol::Store request) {
    check(caller, request);
    const Pager::Use use = co_await store_->pager.use(SessionId(request.session().id()));
    if (draining() && request.ended()) {
      store_->history.end(SessionId(request.session().id()));
    }
    if (member_->admission().is_needed()) co_await member_->admission().settle();
    if (directory_->needs_admission(request))
      co_await directory_->stream_limit().admit(SessionId(request.session().id()));
    receive(request);
    meet_team_of(caller);
    directory_->note_stream(request);
    remaker_->note_stream(request);
    const SessionId session(request.session().id());
    const bool borrow = request.borrow();
    const bool awaits_sync = request.awaits_sync();
    std::vector<format::Piece> to_sync(request.to_sync().begin(), request.to_sync().end());
    protocol::Store::Reply reply;
    if (is_bulky(request)) {
      bulk_senders_.join(session);
      reply.set_quiet(bulk_senders_.is_small());
    }
    const Store::Stored taken = co_await store_->store(std::move(request));
    const std::set<ObjectId>& missing = taken.missing;
    for (const Step step : taken.passed_over) reply.add_passed_over(step.number());
    for (const ObjectId& id : missing) reply.add_missing(id.bytes());
    if (!missing.empty()) reply.set_pause_ms(awaited_.pause() / 1ms);
    if (missing.empty())
      reply.set_synced(co_await store_->count_synced(session, std::move(to_sync), awaits_sync));
    const StoredSession* stored = store_->history.find(session);
    reply.set_lacks_build(stored == nullptr || !stored->has_build());
    *reply.mutable_disk() = store_->volume.health().syncs().speed();
    reply.set_rooms_are_short(remaker_->are_rooms_short());
    reply.set_crowd(directory_->stream_limit().crowd());
    reply.set_tight(store_->reclaimer.is_tight());
    reply.set_lacks_base(reply.tight() &&
                         (stored == nullptr || stored->shelf(format::Piece::BASE).empty()));
    if (borrow) borrower_->borrow(session, {missing.begin(), missing.end()});
    co_return reply;
  }

  // A restart forgets a copy's age, and its maker's calendar may be wrong. 0 if that will do.
  int64_t date_beside(const format::MarkInfo& mark) const {
    constexpr int64_t kNearMs = 5000;  // More than a press usually waits, and than clocks differ.
    const int64_t now = gatekeeper_.now_unix_ms();
    return mark.made_unix_ms() < now - kNearMs || mark.made_unix_ms() > now + kNearMs ? now : 0;
  }

  Answer<protocol::Keep> keep(Caller caller, protocol::Keep request) {
    check(caller, request);
    require_known_stripes(request.hold(), directory_->roster());
    require_unfenced();
    if (!member_->is_in_touch()) co_await member_->require_in_touch();
    if (member_->admission().is_needed()) co_await member_->admission().settle();
    receive(request);
    meet_team_of(caller);
    const SessionId session(request.hold().session().id());
    const bool borrow = request.borrow();
    const bool has_diverged =
        std::ranges::count(diverged_builds_, request.hold().session().build()) > 0;
    const bool gives_way = request.hold().purpose() >= format::Hold::SHORTCUT && is_bulky(request);
    const bool is_awaited = request.hold().purpose() <= format::Hold::SHORTCUT && !request.repair();
    const bool is_new_mark = request.hold().purpose() == format::Hold::WINDOW && !request.repair();
    if (is_new_mark && options_.on_press) options_.on_press();
    const HoldId hold(request.hold().id());
    const Pager::Use use = co_await store_->pager.use(session);
    request.mutable_hold()->set_held_unix_ms(is_new_mark ? date_beside(request.hold().mark()) : 0);
    if (!request.saved_window().empty())
      enroller_->note_saved(MarkId(request.hold().mark().id()), HoldId(request.saved_window()));
    Answer<protocol::Keep> keeping = store_->keep(std::move(request));
    if (gives_way) keeping = follow_ups_.pass(std::move(keeping));
    protocol::Keep::Reply reply = co_await keeping;
    require_open();  // A drain that began meanwhile may have been called safe without this copy.
    if (const std::set<std::string> zones = directory_->zones(); zones.size() > 1)
      reply.mutable_zones()->Add(zones.begin(), zones.end());
    reply.set_build_has_diverged(has_diverged);
    reply.set_settling(store_->is_settling(reporters_->all_failing()));
    if (is_awaited && !reply.missing().empty()) awaited_.note(reply.missing_size());
    if (is_new_mark && reply.answer() == protocol::Keep::Reply::HELD)
      start_fetcher_->follow(session, hold);
    if (borrow) borrower_->borrow(session, to_ids<ObjectId>(reply.missing()));
    co_return reply;
  }

  Answer<protocol::Borrow> borrow(Caller caller, protocol::Borrow request) {
    const SessionId session(request.session());
    caller.require_writer_of(session, protocol::kReaders);
    require_session_key(caller, session, request.session_key());
    receive(request);
    if (request.can_wait()) co_await awaited_.wait_for_lull();
    co_await borrower_->take_loans(std::move(request));
    co_return protocol::Borrow::Reply();
  }

  Answer<protocol::OfferStripe> offer_stripe(Caller, protocol::OfferStripe) {
    require_working_disk();
    require_open();
    co_return answer_offer(*store_, *directory_);
  }

  Answer<protocol::Remake> remake(Caller caller, protocol::Remake request) {
    receive(request);
    const Pager::Use use = co_await store_->pager.use(SessionId(request.session().id()));
    os::Scope beside(host_.loop);
    if (request.is_awaited()) {
      beside.spawn(awaited_.note_until_cancelled());
      if (options_.on_press) options_.on_press();
    }
    const os::Duration time_to_get_ready = Remaker::time_to_get_ready(request);
    protocol::Remake::Reply reply =
        co_await remaker_->answer(std::move(caller), std::move(request));
    if (time_to_get_ready > os::Duration()) awaited_.note_for(time_to_get_ready);
    co_return reply;
  }

  void meet_team_of(const Caller& caller) {
    if (caller.role == protocol::Role::kRoom) store_->meet_team(caller.name, true);
  }

  // What is already in memory would otherwise be confirmed without a look at the disk.
  void require_working_disk() const {
    const std::string& failure = store_->volume.health().failure();
    if (!failure.empty()) fail(Cause::kUnavailable, "the recorder stores nothing: {}", failure);
  }

  bool draining() const { return member_->standing().is_draining(); }
  bool is_fenced() const { return member_->standing().is_fenced(); }
  bool awaits_admission() const { return member_->admission().is_awaited(); }
  // Never 0, which is what an older recorder gives.
  uint64_t uptime_ms() const { return (host_.loop.now() - started_) / 1ms + 1; }

  // Rule 30.
  void require_unfenced() const {
    if (is_fenced())
      fail(Cause::kUnavailable, "the recorder stores nothing: {}",
           member_->standing().why_fenced());
  }

  void require_open() const {
    require_unfenced();
    if (member_->admission().is_needed()) {
      fail(Cause::kUnavailable, "the recorder stores nothing: {}",
           ledger::why_not_admitted(info_.address()));
    }
    if (draining()) fail(Cause::kUnavailable, "the recorder is being drained; try another");
  }

  void receive(const protocol::Message& request) {
    require_working_disk();
    require_open();
    received_bytes_ += request.ByteSizeLong();
  }

  Answer<protocol::Append> append(Caller caller, protocol::Append request) {
    check(caller, request);
    require_working_disk();
    require_unfenced();
    co_await store_->append(std::move(request));
    protocol::Append::Reply reply;
    reply.set_draining(draining());
    co_return reply;
  }

  // Rooms may fetch too: an id cannot be guessed, and they can list only their own.
  Answer<protocol::Fetch> fetch(Caller caller, protocol::Fetch request) {
    const std::chrono::milliseconds deference(request.deference_ms());
    if (protocol::kPeopleAndViewers.has(caller.role) && deference <= kDeferenceOfNewMarks)
      awaited_.note();
    Pager::Use use;
    if (!request.session().empty()) use = co_await store_->pager.use(SessionId(request.session()));
    std::vector<Bytes> contents = co_await fetches_.pass(
        store_->objects.read(to_ids<ObjectId>(request.ids())), deference, caller.gives_up);
    if (std::ranges::any_of(contents, &Bytes::empty))
      contents = co_await cold_->fill(to_ids<ObjectId>(request.ids()), std::move(contents));
    for (int i = 0; request.session().empty() && i < request.ids_size(); ++i) {
      if (contents[i].empty()) require_not_paged_out(ObjectId(request.ids(i)));
    }
    protocol::Fetch::Reply reply;
    for (Bytes& content : contents) {
      served_bytes_ += content.size();
      reply.add_objects(std::move(content));
    }
    co_return reply;
  }

  // Rule 50. A program of 0.3.0 names no session, and relies on its listing to have paged it in.
  void require_not_paged_out(const ObjectId& id) const {
    const StoredObject* object = store_->objects.find(id);
    if (store_->catalogue.out_count() == 0 || (object != nullptr && !object->placed())) return;
    fail(Cause::kUnavailable, "object {} may be paged out; try again, or upgrade this program", id);
  }

  Answer<protocol::ListPieces> pieces(Caller caller, protocol::ListPieces request) {
    const SessionId session(request.session());
    caller.require_writer_of(session, protocol::kReaders);
    require_session_key(caller, session, request.session_key());
    const Pager::Use use = co_await store_->pager.use(session);
    if (caller.role != protocol::Role::kRoom)
      co_await remaker_->make_first_base(session, format::to_range(request.steps()));
    protocol::ListPieces::Reply reply =
        list_pieces(*store_, session, format::to_range(request.steps()));
    reply = co_await cold_->for_reader(std::move(reply), format::to_range(request.steps()));
    reply.set_streaming(directory_->is_streaming(session));
    if (request.with_report()) *reply.mutable_report() = co_await read_report(*store_, session);
    co_return reply;
  }

  Answer<protocol::ListHolds> holds(Caller, protocol::ListHolds request) {
    const MarkId mark(request.mark());
    const std::chrono::milliseconds wait(request.shortcut_wait_ms());
    const os::Time deadline = host_.loop.now() + std::min(wait, kLongestShortcutWait);
    for (;;) {
      const Pager::Use use = co_await store_->pager.use(mark);
      co_await store_->verify(store_->holds.of_mark(mark));
      protocol::ListHolds::Reply reply = list_holds(*store_, mark, host_.loop.now());
      if (request.arriving_splits_will_do()) add_arriving_splits(*store_, mark, reply);
      reply = co_await cold_->for_reader(std::move(reply));
      if (auto vouch = member_->vouch_for(mark)) {
        *reply.mutable_vouch() = std::move(*vouch);
        ++vouches_;
      }
      const auto awaited =
          request.wait_for_splits() ? format::Hold::SPLITS : format::Hold::SHORTCUT;
      if (reply.settled() || (request.arriving_will_do() && reply.has_arriving()) ||
          std::ranges::count(reply.holds(), awaited, &format::Hold::purpose) > 0 ||
          host_.loop.now() >= deadline)
        co_return request.may_compress() ? compressed(reply) : reply;
      co_await store_->holds.progressed().wait_until(deadline);
    }
  }

  Answer<protocol::ListTombstones> tombstones(Caller, protocol::ListTombstones request) {
    if (std::max<size_t>(request.marks_size(), request.limit()) > protocol::kMostMarksAsked)
      fail(Cause::kInvalid, "ask about up to {} marks at a time", protocol::kMostMarksAsked);
    const Tombstones& tombstones = store_->tombstones;
    if (!request.marks().empty())
      co_return co_await tombstones.find(to_ids<MarkId>(request.marks()));
    co_return co_await tombstones.list(MarkId(request.first()), MarkId(request.last()),
                                       request.limit());
  }

  Answer<protocol::WeighMarks> weigh(Caller, protocol::WeighMarks request) {
    const std::vector<MarkId> marks = to_ids<MarkId>(request.marks());
    protocol::WeighMarks::Reply reply;
    std::set<MarkId> each(marks.begin(), marks.end());
    reply.set_bytes(co_await store_->weigh(std::move(each)));
    co_return reply;
  }

  Answer<protocol::ListRevocations> revocations(Caller, protocol::ListRevocations request) {
    co_return co_await member_->revocations().answer(std::move(request));
  }

  Answer<protocol::ListWorkers> list_workers(Caller, protocol::ListWorkers request) {
    co_return workers_->attendance().roster().list(request);
  }

  Answer<protocol::Attend> attend(Caller, protocol::Attend request) {
    const protocol::WorkerLoad& load = request.worker().load();
    if (load.machine() == options_.machine) remaker_->worker().note(load);
    co_return co_await with_revocations(workers_->answer(request));
  }
  // From another recorder, or an older worker.
  Answer<protocol::Enlist> enlist(Caller, protocol::Enlist request) {
    protocol::Enlist::Reply reply = workers_->attendance().roster().exchange(request);
    if (!request.has_load()) co_return reply;
    co_return co_await with_revocations(std::move(reply));
  }
  Answer<protocol::CheckWorker> check_worker(Caller, protocol::CheckWorker request) {
    co_return co_await workers_->attendance().answer(std::move(request));
  }

  template <typename Reply>
  os::Task<Reply> with_revocations(Reply reply) {
    co_await member_->revocations().catch_up();
    reply.mutable_revoked_tokens()->Add(gatekeeper_.revoked().begin(), gatekeeper_.revoked().end());
    *reply.mutable_revoked_certificates() = member_->standing().stored().revoked_certificates();
    co_return reply;
  }

  Answer<protocol::ConfirmHolds> confirm(Caller, protocol::ConfirmHolds request) {
    if (!member_->is_in_touch()) co_await member_->require_in_touch();
    require_working_disk();
    const std::vector<HoldId> ids = to_ids<HoldId>(request.holds());
    const Pager::Uses uses = co_await store_->pager.use(ids);
    co_await store_->verify(ids);
    require_open();  // Its drain may be called safe on the strength of the copy that is to go.
    protocol::ConfirmHolds::Reply reply;
    reply.set_nonce(request.nonce());
    reply.set_confirmed(std::ranges::all_of(ids, [this](const HoldId& id) {
      const Copy* copy = store_->holds.find(id);
      return copy != nullptr && !copy->reserved() && !copy->leaving_nonce && copy->sound();
    }));
    reply.set_outside_bin(reply.confirmed() && std::ranges::any_of(ids, [this](const HoldId& id) {
                            return !store_->holds.is_binned(store_->holds.find(id)->mark);
                          }));
    co_return reply;
  }

  Answer<protocol::ConfirmPacks> confirm_packs(Caller caller, protocol::ConfirmPacks request) {
    protocol::ConfirmHolds own;
    own.add_holds(request.note());
    protocol::ConfirmPacks::Reply reply = co_await cold_->answer(std::move(request));
    const protocol::ConfirmHolds::Reply kept = co_await confirm(std::move(caller), std::move(own));
    if (!kept.confirmed()) fail(Cause::kUnavailable, "this recorder is not keeping that note");
    co_return reply;
  }

  Answer<protocol::PackHolds> pack_holds(Caller, protocol::PackHolds order) {
    require_working_disk();
    require_open();
    co_return cold_->answer(std::move(order));
  }

  Answer<protocol::WhichHolds> which_holds(Caller, protocol::WhichHolds request) {
    require_working_disk();
    require_unfenced();
    co_return co_await count_holds(std::move(request));
  }

  Answer<protocol::WhichHolds> count_holds(protocol::WhichHolds request) {
    protocol::WhichHolds::Reply reply;
    *reply.mutable_recorder() = info_;
    *reply.mutable_usage() = usage();
    reply.mutable_usage()->clear_counters();
    reply.set_draining(draining());
    reply.set_uptime_ms(uptime_ms());
    for (const HoldId& id : to_ids<HoldId>(request.holds())) {
      const std::optional<Holds::Glance> copy = store_->holds.glance(id);
      if (copy && copy->counts) reply.add_holds(id.bytes());
    }
    co_await add_packings(*store_, request, reply);
    co_return reply;
  }

  Answer<protocol::CopyHolds> copy_holds(Caller, protocol::CopyHolds order) {
    protocol::CopyHolds::Reply reply = co_await repairer_->copy_holds(std::move(order));
    gatewayless_repair_->note_order();
    co_return reply;
  }
  Answer<protocol::CopySession> copy_session(Caller, protocol::CopySession order) {
    co_return co_await repairer_->copy_session(std::move(order));
  }
  Answer<protocol::DropSpares> drop_spares(Caller, protocol::DropSpares order) {
    co_return co_await repairer_->drop_spares(std::move(order));
  }

  Answer<protocol::ReportNow> report_now(Caller, protocol::ReportNow) {
    co_await store_->publish_releases();
    reporters_->hurry();
    protocol::ReportNow::Reply reply;
    reply.set_ticket(boot_ + ++times_hurried_);
    co_return reply;
  }

  Answer<protocol::ReportDirectly> report_directly(Caller, protocol::ReportDirectly request) {
    reporters_->report_directly(request);
    co_return protocol::ReportDirectly::Reply();
  }

  Answer<protocol::Relay> relay(Caller, protocol::Relay request) {
    co_return co_await relay_->answer(std::move(request));
  }

  protocol::Inventory blank_inventory(const os::Address& gateway) {
    protocol::Inventory inventory;
    *inventory.mutable_recorder() = info_;
    inventory.set_boot(boot_);
    inventory.set_uptime_ms(uptime_ms());
    inventory.set_ledger_entry(member_->ledger_entry());
    inventory.set_fenced(is_fenced() || awaits_admission());
    inventory.set_ticket(boot_ + times_hurried_);
    *inventory.mutable_usage() = usage();
    for (const auto& [distance, link] : directory_->overlay().links()) {
      if (!link.silent) break;
      inventory.add_unreached(link.address);
    }
    inventory.set_loses_large_packets_to(path_check_->loses_large_packets_to());
    workers_->tell(gateway, inventory);
    return inventory;
  }

  os::Host& host_;
  const RecorderOptions options_;
  protocol::Gatekeeper& gatekeeper_;
  Identity identity_;
  DataDisk data_disk_{host_.disk, identity_};
  os::Host data_host_{host_, data_disk_};
  const uint64_t boot_;
  const os::Time started_ = host_.loop.now();
  protocol::RecorderInfo info_;
  uint64_t received_bytes_ = 0;
  uint64_t served_bytes_ = 0;
  uint64_t vouches_ = 0;
  uint64_t times_hurried_ = 0;
  os::Signal opened_;
  os::Turnstile fetches_;
  os::Turnstile follow_ups_;
  BulkSenders bulk_senders_{host_.loop};
  AwaitedTransfers awaited_{host_, options_.uplinks_cache};

  std::optional<Store> store_;
  std::optional<Scrubber> scrubber_;
  std::optional<Reporters> reporters_;
  std::optional<Directory> directory_;
  std::optional<PathCheck> path_check_;
  std::optional<Member> member_;
  std::optional<KeepersNote> keepers_note_;
  google::protobuf::RepeatedPtrField<Bytes> diverged_builds_;  // As a gateway last said.
  std::optional<Remaker> remaker_;
  std::optional<Relay> relay_;
  std::optional<WorkerDesk> workers_;
  std::optional<Borrower> borrower_;
  std::optional<BinThinner> bin_thinner_;
  std::optional<Enroller> enroller_;
  std::optional<StartFetcher> start_fetcher_;
  std::optional<ColdDesk> cold_;
  std::optional<Repairer> repairer_;
  std::optional<GatewaylessRepair> gatewayless_repair_;
  os::Scope tasks_;
  protocol::Server server_;
};

Recorder::Recorder(os::Host& host, RecorderOptions options, protocol::Gatekeeper& gatekeeper)
    : service_(std::make_unique<Service>(host, std::move(options), gatekeeper)) {}

Recorder::~Recorder() = default;

const protocol::RecorderInfo& Recorder::info() const { return service_->info(); }
bool Recorder::ready() const { return service_->ready(); }
protocol::Usage Recorder::usage() const { return service_->usage(); }
os::Task<> Recorder::sync() { return service_->sync(); }

}  // namespace tickrec::recorder
