#include "recorder/member/member.hpp"

#include "base/log.hpp"
#include "ledger/admission.hpp"
#include "ledger/change_form.hpp"
#include "ledger/hook_rows.hpp"
#include "ledger/keeper/file_format.hpp"
#include "ledger/reads.hpp"
#include "ledger/recovery.hpp"
#include "ledger/row_value.hpp"
#include "ledger/rows.hpp"
#include "protocol/retry.hpp"
#include "recorder/member/old_records.hpp"

namespace tickrec::recorder {
namespace {

using namespace std::chrono_literals;
using protocol::Caller;
using protocol::RecorderInfo;

// Keepers that are frozen or cut off must not keep presses from a recorder for longer.
constexpr os::Duration kLongestCatchUp = 500ms;
constexpr os::Duration kOpenPatience = 100ms;
// How often it asks others where the ledger is: while it hears no leader, and while it does.
constexpr os::Duration kSearchPeriod = 2s;
constexpr os::Duration kCalmSearchPeriod = 30s;
constexpr os::Duration kFirstSearchPause = 20ms;
// If all the recorders of a fleet keep asking the keepers, one call comes in this time (rule 37).
constexpr os::Duration kFleetsCallPeriod = 30ms;
constexpr os::Duration kFleetsJoiningPeriod = 2ms;  // Likewise, as they first come.
constexpr size_t kFewRecorders = 16;
constexpr size_t kRecordersForAKeeper = 120;
constexpr int kMostFarAsked = 8;
constexpr int64_t kCalendarNoteGapMs = 60'000;

std::string_view host_of(std::string_view address) { return address.substr(0, address.rfind(':')); }

bool names(const google::protobuf::RepeatedPtrField<RecorderInfo>& list, const RecorderInfo& one) {
  return std::ranges::any_of(list, [&](const RecorderInfo& other) {
    return other.id() == one.id() && other.address() == one.address();
  });
}

// They are synced apart from the standing, which may know of no ledger yet (rule 30).
bool has_keepers_files(os::Disk& disk, const os::Path& folder) {
  return std::ranges::any_of(disk.list(folder), [](const std::string& name) {
    return ledger::file_number(name).has_value();
  });
}

}  // namespace

Member::Member(os::Host& host, const RecorderOptions& options, protocol::Gatekeeper& gatekeeper,
               Identity& identity, RecorderInfo& self, Store& store, Others others)
    : host_(host),
      options_(options),
      gatekeeper_(gatekeeper),
      self_(self),
      store_(store),
      others_(std::move(others)),
      standing_(host, store, identity, self),
      client_(host, std::bind_front(&Member::to_search, this)),
      keeper_(host, ledger_options_, options.copies, self, options.data, space_, client_),
      row_changed_(host.loop),
      admission_(host.loop, self, standing_, client_,
                 std::bind_front(&Member::pause_before_asking_keepers, this),
                 [this] {
                   row_changed_.notify();
                   store_.changes.hurry();
                 }),
      tasks_(host.loop) {}

os::Task<> Member::open() {
  const StoredStanding& stored = standing_.stored();
  client_.learn(stored.keepers());
  if (standing_.is_fenced() && !stored.has_keepers() && !stored.has_old_records() &&
      store_.holds.size() == 0 && !has_keepers_files(host_.disk, options_.data)) {
    standing_.become_new();  // It has never been in a cluster.
    co_await standing_.sync();
  }
}

void Member::start() {
  started_ = host_.loop.now();
  client_.hedging = protocol::Hedging::kNever;
  const StoredStanding& stored = standing_.stored();
  for (const Bytes& digest : stored.revoked_certificates()) host_.network.distrust(digest);
  if (stored.unix_ms() > host_.loop.unix_ms()) gatekeeper_.hear_agreed_time(stored.unix_ms());
  if (stored.has_row() && options_.copies > 1 && !standing_.is_fenced())
    may_have_missed_news_ = is_catching_up_ = true;
  revocations_.emplace(host_, store_, gatekeeper_, self_, [this] {
    std::vector<os::Address> asked = others_.near();
    // Those may all be down, and no mark is taken until someone answers.
    if (!revocations_->has_heard_another())
      std::ranges::sample(others_.all(), std::back_inserter(asked), kMostFarAsked, host_.random);
    return asked;
  });
  watch_.emplace(host_, store_, self_, standing_, client_, watch_route_,
                 LedgerWatch::Owner{std::bind_front(&Member::take_cluster_row, this),
                                    std::bind_front(&Member::note_clock, this),
                                    std::bind_front(&Member::turn, this),
                                    std::bind_front(&Member::pause_before_asking_keepers, this),
                                    others_.fleet_size});
  joiner_.emplace(host_, self_, client_, others_.delegates());
  purger_.emplace(host_.loop, store_, client_, *watch_);
  if (standing_.is_fenced()) log::warning("the recorder is fenced", "why", standing_.why_fenced());
  tasks_.spawn(open_keeper());
  if (is_catching_up_) tasks_.spawn(catch_up());
  tasks_.spawn(keep_looking());
  tasks_.spawn(keep_joined());
  tasks_.spawn(end_set_up());
}

// Rule 30: the first mark ends the set-up. A gateway sees to that sooner, if there is one.
os::Task<> Member::end_set_up() {
  constexpr os::Duration kPeriod = std::chrono::milliseconds(250);
  constexpr os::Duration kGatewaysTurn = std::chrono::seconds(8);
  while (store_.holds.size() == 0) co_await os::sleep(host_.loop, kPeriod);
  for (;;) {
    has_heard_gateway_ = false;
    const bool had_ledger = client_.keepers().established();
    const size_t recorders = others_.fleet_size();
    co_await os::sleep(host_.loop, ledger::last_call_of_set_up(recorders));
    if (has_heard_gateway_) co_await os::sleep(host_.loop, kGatewaysTurn);
    if (client_.keepers().in_use()) co_return;
    if (standing_.is_fenced() || !client_.keepers().established()) continue;
    // It can name only those on its roster, so the rest must have had their time to join.
    if (!knows_only_a_few() && (!had_ledger || others_.fleet_size() > 2 * recorders)) continue;
    std::set<os::Address> servers;
    for (const auto& some : {with_seeds(others_.all()), others_.gateways()})
      servers.insert(some.begin(), some.end());
    if (servers.size() > ledger::kMostInChange) co_return;
    ledger::Change change;
    change.mutable_admit()->mutable_addresses()->Add(servers.begin(), servers.end());
    change.mutable_admit()->set_ends_set_up(true);
    change.mutable_admit()->set_by_recorder(true);
    const auto ended = co_await os::attempt(client_.change(change.SerializeAsString()));
    if (ended) co_return;
  }
}

// A large ledger takes seconds to read, for which no press or re-run waits (rule 24).
os::Task<> Member::open_keeper() {
  for (;;) {
    const os::Outcome<> opened = co_await os::attempt(keeper_.open());
    if (opened) break;
    log::error("could not read the ledger's files", "why", opened.error().what());
    co_await os::sleep(host_.loop, kSearchPeriod);
  }
  const auto witnesses = [this] {
    std::vector<os::Address> addresses = store_.neighbours.seeds();
    std::ranges::move(others_.former_keepers(), std::back_inserter(addresses));
    return addresses;
  };
  founder_.emplace(
      host_, self_, options_.copies, standing_, client_, keeper_,
      Founder::Others{[this] { return with_seeds(others_.all()); },
                      std::bind_front(&Member::founders, this), witnesses, others_.gateways});
  if (!standing_.is_fenced()) keeper_.start();
  keeper_opened_.notify();
}

os::Task<> Member::require_keeper() {
  if (!founder_) co_await keeper_opened_.wait_until(started_ + kOpenPatience);
  if (!founder_) fail(Cause::kUnavailable, "the recorder is reading the ledger; try again soon");
}

std::vector<os::Address> Member::with_seeds(std::vector<os::Address> addresses) const {
  std::erase_if(addresses, is_disowned);
  for (os::Address& seed : store_.neighbours.seeds()) {
    if (std::ranges::count(addresses, seed) == 0) addresses.push_back(std::move(seed));
  }
  return addresses;
}

// One that has met nobody may be one of thousands.
bool Member::knows_only_a_few() const {
  if (others_.fleet_size() > 2 * kFewRecorders) return false;
  const std::vector<os::Address> met = others_.all();
  return !met.empty() && with_seeds(met).size() <= kFewRecorders;
}

// A folder from before there were ledgers needs no seeds, which may all be dead.
std::optional<std::vector<os::Address>> Member::founders() const {
  std::vector<os::Address> seeds = store_.neighbours.seeds();
  if (seeds.empty() || standing_.stored().has_old_records() || knows_only_a_few())
    return with_seeds(others_.all());
  return others_.is_seed() ? std::optional(std::move(seeds)) : std::nullopt;
}

// In a large fleet it asks one link at a time. News of a ledger then reaches twice as many each
// second, and they do not all come to its keepers at once.
std::vector<os::Address> Member::to_search() const {
  if (knows_only_a_few()) return with_seeds(others_.near());
  std::vector<os::Address> addresses = others_.answering();
  const bool has_been_member = client_.keepers().established();
  // Its first contact is still under way, and thousands may be waiting for the same seeds.
  if (addresses.empty() && !has_been_member && options_.seeds.size() > kFewRecorders) return {};
  if (addresses.empty()) addresses = has_been_member ? with_seeds(others_.all()) : others_.near();
  std::erase_if(addresses, is_disowned);
  if (has_been_member || addresses.empty()) return addresses;
  return {addresses[host_.random.below(addresses.size())]};
}

os::Duration Member::pause_before_asking_keepers() const {
  return host_.random.up_to(2 * kFleetsCallPeriod * others_.fleet_size());
}

// Rule 37. A fleet would swamp the few keepers that there are after a founding or a rebuild, and
// they could then recruit nobody. So some are invited, and the rest come slowly until there are
// enough.
os::Time Member::turn() {
  const ledger::Keepers& keepers = client_.keepers();
  if (!is_in_large_fleet() || ledger::seat_of(keepers, self_) >= 0) return os::Time::min();
  const size_t enough =
      std::clamp<size_t>(others_.fleet_size() / kRecordersForAKeeper,
                         ledger::fewest_keepers(options_.copies), ledger::kMostKeepers - 2);
  if (std::cmp_greater_equal(keepers.seats_size(), enough)) {
    turn_ = {keepers.lineage(), first_turn()};
  } else if (turn_.lineage != keepers.lineage()) {
    turn_ = {keepers.lineage(), host_.loop.now() + pause_before_asking_keepers()};
  }
  return turn_.time;
}

// A new recorder's watch takes several calls, and needs a ring that has found its relay.
os::Time Member::first_turn() const {
  const size_t size = others_.fleet_size();
  if (size <= WatchRoute::kLargestUnpaced || watch_->entry() > 0 || standing_.stored().has_row())
    return os::Time::min();
  const os::Duration span = kFleetsJoiningPeriod * size;
  return started_ + span / 2 + span * static_cast<int>(key_of(self_.id()) % 1000) / 1000;
}

ledger::Options Member::ledger_options() const {
  ledger::Options options = options_.ledger;
  options.has_other_duties = [this](const os::Address& address) {
    const auto is_beside = [&](const os::Address& gateway) {
      return host_of(gateway) == host_of(address);
    };
    return std::ranges::count(options_.seeds, address) > 0 ||
           std::ranges::any_of(options_.gateways, is_beside);
  };
  return options;
}

// Its own copy of the ledger, if it has one, is as old as the rest of its disk.
os::Task<> Member::catch_up() {
  const os::Time deadline = host_.loop.now() + kLongestCatchUp;
  auto newest = co_await os::attempt(
      client_.read(protocol::ReadLedger(), kLongestCatchUp, protocol::Hedging::kIfSlow));
  if (newest)
    co_await os::attempt(watch_->catch_up(newest->clock().entry(), deadline + kLongestCatchUp));
  is_catching_up_ = false;
  caught_up_.notify();
}

bool Member::is_in_touch() const {
  return !may_have_missed_news_ || (!is_catching_up_ && revocations_->has_heard_another());
}

os::Task<> Member::require_in_touch() {
  while (is_catching_up_) co_await caught_up_.wait();
  if (is_in_touch()) co_return;
  fail(Cause::kUnavailable, "the recorder has restarted, and has yet to reach any other server");
}

os::Task<> Member::sync() {
  if (leader_heard_ != os::Time::min())
    standing_.change(
        [&](StoredStanding& stored) { stored.set_unix_ms(gatekeeper_.now_unix_ms()); });
  return keeper_.sync();
}

std::optional<int64_t> Member::ledger_unix_ms() const {
  if (leader_heard_ < host_.loop.now() - kSearchPeriod) return std::nullopt;
  return leaders_unix_ms_ + (host_.loop.now() - leader_heard_) / 1ms;
}

os::Task<> Member::enrol(ledger::Enrol news) {
  require_unfenced();
  ledger::Change change;
  *change.mutable_enrol() = std::move(news);
  const auto changed = co_await client_.change(change.SerializeAsString());
  const auto answer = format::parse<ledger::Answer>(changed.answer, "the ledger's answer");
  if (answer.refusal() != ledger::Answer::NONE) fail(Cause::kRefused, "{}", answer.why());
}

void Member::take_cluster_row(const protocol::LedgerRow& row, uint64_t entry) {
  const Bytes& key = row.key();
  if (key == ledger::member_key(RecorderId(self_.id()))) take_own_row(ledger::value_of(row), entry);
  if (key == ledger::kQuotasKey)
    store_.set_quotas(ledger::parse_row<protocol::Quotas>(row.value()));
  if (!row.has_value()) return;
  if (key.starts_with(ledger::kTokenRows))
    revocations_->revoke(key.substr(ledger::kTokenRows.size()));
  if (!key.starts_with(ledger::kCertificateRows)) return;
  const Bytes digest = key.substr(ledger::kCertificateRows.size());
  host_.network.distrust(digest);
  if (std::ranges::count(standing_.stored().revoked_certificates(), digest) == 0)
    standing_.change([&](StoredStanding& stored) { stored.add_revoked_certificates(digest); });
}

void Member::take_own_row(std::optional<BytesView> value, uint64_t entry) {
  note_keepers();
  if (entry < standing_.stored().entry()) return;
  const auto row = format::parse<ledger::MemberRow>(value.value_or(""), "the recorder's row");
  if (value && row.recorder().id() != self_.id())
    fail(Cause::kUnavailable, "another recorder has that one's address now");
  if (row.joined()) admission_.hear_of(client_.keepers().lineage().origin());
  standing_.change([&](StoredStanding& stored) {
    if (row.SerializeAsString() != stored.row().SerializeAsString()) stored.set_entry(entry);
    *stored.mutable_row() = row;
    if (!row.joined()) return;
    if (stored.admitted_to() != 0) stored.clear_admitted_by_operator();
    if (row.recorder().address() == self_.address()) stored.set_moved(false);
    if (!stored.moved()) stored.set_home(row.recorder().address());
  });
  row_changed_.notify();
  if (!standing_.is_fenced()) return;
  log::warning("the recorder is fenced", "why", standing_.why_fenced());
  keeper_.stop();
}

void Member::note_keepers() {
  if (client_.keepers().SerializeAsString() == standing_.stored().keepers().SerializeAsString())
    return;
  standing_.change([this](StoredStanding& stored) {
    if (stored.keepers().lineage() != client_.keepers().lineage()) {
      stored.set_entry(0);
      if (stored.keepers().has_lineage()) stored.set_owes_records(true);
      // The new lineage may not have heard of a move.
      if (stored.row().recorder().address() == self_.address()) stored.set_moved(true);
    }
    *stored.mutable_keepers() = client_.keepers();
  });
}

void Member::note_clock(const protocol::LedgerClock& clock) {
  leader_heard_ = host_.loop.now();
  leaders_unix_ms_ = clock.unix_ms();
  revocations_->hear_from_ledger(clock.unix_ms());
  if (std::abs(clock.unix_ms() - standing_.stored().unix_ms()) > kCalendarNoteGapMs)
    standing_.change([&](StoredStanding& stored) { stored.set_unix_ms(clock.unix_ms()); });
}

os::Task<> Member::keep_looking() {
  protocol::Backoff backoff(kFirstSearchPause, kSearchPeriod / 2);
  os::Time next_check = os::Time::min();
  for (os::Time searched = host_.loop.now();;) {
    note_keepers();
    const bool is_eager = !client_.keepers().established() && knows_only_a_few();
    const os::Duration pause =
        is_eager || others_.answering().empty() ? backoff.next(host_.random) : kSearchPeriod / 2;
    co_await client_.moved().wait_for(pause);
    note_keepers();
    const os::Time now = host_.loop.now();
    const bool is_calm = now < leader_heard_ + kSearchPeriod;
    const bool is_in_doubt = !is_calm || standing_.stored().entry() > watch_->entry();
    if (!is_in_doubt || next_check == os::Time::min())
      next_check = now + pause_before_asking_keepers();
    if (standing_.is_fenced() || (is_calm && now < searched + kCalmSearchPeriod)) continue;
    searched = now;
    co_await client_.search();
    if (!is_in_doubt || now < next_check) continue;
    next_check = os::Time::min();
    co_await os::attempt(check_for_rollback());
  }
}

// That takes more restored keepers than rule 26 allows, but all must go on afterwards.
os::Task<> Member::check_for_rollback() {
  const uint64_t seen = std::max(standing_.stored().entry(), watch_->entry());
  if (seen == 0) co_return;
  protocol::ReadLedger question;
  question.set_stale_will_do(true);
  const protocol::ReadLedger::Reply newest = co_await client_.read(question, kLongestCatchUp);
  if (!newest.confirmed() || newest.clock().entry() >= seen) co_return;
  log::warning("the ledger has gone back", "from", seen, "to", newest.clock().entry());
  standing_.change([](StoredStanding& stored) {
    stored.set_entry(0);
    stored.set_owes_records(true);
    if (stored.row().recorder().address() == stored.home()) stored.set_moved(true);
  });
  watch_->start_over();
}

os::Task<> Member::keep_joined() {
  for (protocol::Backoff backoff(kLongestCatchUp, kSearchPeriod);;) {
    const Bytes before = standing_.stored().row().SerializeAsString();
    const os::Outcome<> joined = co_await os::attempt(join());
    if (!joined) {
      log::debug("could not join the ledger", "why", joined.error().what());
      co_await row_changed_.wait_for(backoff.next(host_.random));
    } else if (standing_.stored().row().SerializeAsString() == before) {
      co_await row_changed_.wait_for(kSearchPeriod);
    }
  }
}

os::Task<> Member::join() {
  const StoredStanding& stored = standing_.stored();
  if (standing_.is_fenced() || !stored.keepers().has_lineage() || admission_.is_needed() ||
      host_.loop.now() < turn())
    co_return;
  if (stored.moved() && stored.row().joined() &&
      stored.row().recorder().address() != self_.address()) {
    ledger::Change change;
    change.mutable_move()->set_recorder(self_.id());
    change.mutable_move()->set_address(self_.address());
    if (std::exchange(has_proposed_move_, true) && is_in_large_fleet())
      co_await os::sleep(host_.loop, pause_before_asking_keepers());
    if (standing_.is_fenced()) co_return;
    const ledger::Client::Changed changed = co_await client_.change(change.SerializeAsString());
    co_await await_row(changed.entry);
  }
  if (!standing_.is_fenced() &&
      (!stored.row().joined() || stored.row().absent() || stored.row().accounted_for() ||
       stored.row().recorder().SerializeAsString() != self_.SerializeAsString())) {
    ledger::Join join;
    *join.mutable_recorder() = self_;
    join.set_admitted(admission_.is_given() && client_.keepers().in_use());
    join.set_has_old_records(stored.has_old_records());
    if (stored.has_old_records()) *join.mutable_others() = store_.neighbours.all_but(self_);
    const uint64_t entry = co_await joiner_->submit(std::move(join));
    co_await await_row(entry);
  }
  // After a rebuild, every recorder owes its records at once.
  if (stored.owes_records() && is_in_large_fleet())
    co_await os::sleep(host_.loop, pause_before_asking_keepers());
  if (standing_.is_fenced() ||
      !(stored.has_old_records() || stored.owes_records() || stored.row().awaited()))
    co_return;
  const ledger::Lineage lineage = client_.keepers().lineage();
  const uint64_t entry = co_await import_records(store_, client_, self_.id());
  if (lineage != client_.keepers().lineage()) co_return;
  co_await watch_->catch_up(entry, host_.loop.now() + ledger::Client::kTimeout);
  if (lineage != client_.keepers().lineage()) co_return;
  standing_.change([](StoredStanding& changed) {
    changed.set_has_old_records(false);
    changed.set_owes_records(false);
  });
}

// A refusal shows in the recorder's own row.
os::Task<> Member::await_row(uint64_t entry) {
  return watch_->catch_up(entry, host_.loop.now() + ledger::Client::kTimeout);
}

// A gateway would call the old addresses, where the cluster that this is a copy of may still run.
bool Member::has_unrecorded_moves() const {
  const ledger::Table table(keeper_.storage().rows());
  return host_.loop.now() < moves_awaited_until_ &&
         std::ranges::any_of(
             moves_,
             [&](const RecorderInfo& moved) {
               const std::optional<Bytes> row =
                   table.get(ledger::row_key(ledger::kMemberRows, moved.id()));
               return row && ledger::parse_row<ledger::MemberRow>(*row).recorder().address() !=
                                 moved.address();
             });
}

void Member::require_unfenced() const {
  if (standing_.is_fenced())
    fail(Cause::kUnavailable, "the recorder is fenced: {}", standing_.why_fenced());
}

os::Task<ledger::FindLedger::Reply> Member::answer(Caller caller, ledger::FindLedger request) {
  const bool is_server = caller.role == protocol::Role::kServer;
  if (is_server && !standing_.is_fenced()) client_.learn(request.known());
  if (is_server && request.invites() &&
      request.known().keepers().lineage() == client_.keepers().lineage()) {
    turn_ = {client_.keepers().lineage(), os::Time::min()};
    client_.moved().notify();
  }
  if (is_server && request.has_disputed()) keeper_.hear_dispute(request.disputed());
  ledger::FindLedger::Reply reply;
  *reply.mutable_known() = keeper_.whereabouts();
  if (standing_.is_fenced()) {
    reply.mutable_known()->clear_recorder();
    // A backup must not lead its own gateways to the live ledger.
    if (is_server) reply.mutable_known()->clear_keepers();
    *reply.mutable_fenced() = standing_.unfenced_self();
    reply.set_was_at(standing_.stored().home());
  }
  if (!is_server) co_await require_keeper();
  reply.set_whole(keeper_.storage().is_whole());
  if (is_server) co_return reply;
  if (!keeper_.storage().rows().cells().empty()) *reply.mutable_head() = keeper_.newest_head();
  for (os::Address& other : with_seeds(others_.all())) reply.add_others(std::move(other));
  co_return reply;
}

os::Task<ledger::Canvass::Reply> Member::answer(Caller, ledger::Canvass request) {
  co_await require_keeper();
  require_unfenced();
  const std::string& failure = store_.volume.health().failure();
  if (!failure.empty()) fail(Cause::kUnavailable, "the recorder casts no vote: {}", failure);
  co_return co_await keeper_.answer(std::move(request));
}

os::Task<ledger::Submit::Reply> Member::answer(Caller caller, ledger::Submit request) {
  co_await require_keeper();
  require_unfenced();
  co_return co_await keeper_.answer(std::move(caller), std::move(request));
}

os::Task<PassJoin::Reply> Member::answer(Caller, PassJoin request) {
  require_unfenced();
  return joiner_->answer(std::move(request));
}

// A fenced recorder serves its copy too, so that a backup shows its edits.
os::Task<ledger::Pull::Reply> Member::answer(Caller, ledger::Pull request) {
  co_await require_keeper();
  if (!request.prefixes().empty() && has_unrecorded_moves())
    fail(Cause::kUnavailable, "the ledger has yet to record that its recorders have moved");
  ledger::Pull::Reply reply = co_await keeper_.answer(std::move(request));
  if (standing_.is_fenced()) reply.clear_known();
  co_return reply;
}

os::Task<ledger::Watch::Reply> Member::answer(Caller, ledger::Watch request) {
  co_await require_keeper();
  require_unfenced();
  co_return co_await keeper_.answer(std::move(request));
}

os::Task<ledger::WatchMany::Reply> Member::answer(Caller, ledger::WatchMany request) {
  co_await require_keeper();
  require_unfenced();
  co_return co_await keeper_.answer(std::move(request));
}

os::Task<ledger::RelayWatch::Reply> Member::answer(Caller caller, ledger::RelayWatch request) {
  require_unfenced();
  return watch_route_.answer(std::move(request), caller.gives_up);
}

os::Task<ledger::RenewLease::Reply> Member::answer(Caller, ledger::RenewLease request) {
  co_await require_keeper();
  require_unfenced();
  co_return co_await keeper_.answer(std::move(request));
}

os::Task<ledger::ConfirmMove::Reply> Member::answer(Caller caller, ledger::ConfirmMove request) {
  ledger::require_consent(request, caller.token_id, gatekeeper_.authority());
  const auto order = format::parse<ledger::ConfirmMove::Order>(request.order(), "the order");
  const bool was_fenced = standing_.is_fenced();
  if (was_fenced && names(order.copied(), standing_.unfenced_self())) {
    standing_.become_new();
  } else if (was_fenced && names(order.moved(), standing_.unfenced_self())) {
    standing_.change([this](StoredStanding& stored) {
      stored.set_home(self_.address());
      stored.set_moved(true);
    });
  }
  for (const RecorderInfo& moved : order.moved()) client_.learn(moved);
  moves_.assign(order.moved().begin(), order.moved().end());
  moves_awaited_until_ = host_.loop.now() + ledger::Client::kTimeout;
  if (was_fenced && !standing_.is_fenced()) {
    log::info("the recorder has moved", "by", caller.name, "id", RecorderId(self_.id()));
    admission_.hear_from_operator();
    if (founder_) keeper_.start();
    client_.moved().notify();
    row_changed_.notify();
    store_.changes.hurry();
  }
  co_await standing_.sync();
  co_return ledger::ConfirmMove::Reply();
}

os::Task<ledger::AdmitServer::Reply> Member::answer(Caller caller, ledger::AdmitServer) {
  if (standing_.is_fenced())
    fail(Cause::kRefused, "the recorder is fenced: {}", standing_.why_fenced());
  ledger::AdmitServer::Reply reply;
  reply.set_was_waiting(admission_.hear_from_operator());
  if (reply.was_waiting()) log::info("the recorder was admitted", "by", caller.name);
  co_await standing_.sync();
  co_return reply;
}

os::Task<ledger::Rebuild::Reply> Member::answer(Caller caller, ledger::Rebuild request) {
  co_await require_keeper();
  ledger::require_consent(request, caller.token_id, gatekeeper_.authority());
  require_unfenced();
  const auto order = format::parse<ledger::Rebuild::Order>(request.order(), "the order");
  if (order.recorder() != self_.id()) fail(Cause::kRefused, "the order is for another recorder");
  co_await keeper_.rebuild(order.replaces(), gatekeeper_.now_unix_ms());
  tasks_.spawn(founder_->invite_a_few({}));
  co_return ledger::Rebuild::Reply();
}

os::Task<protocol::ReadLedger::Reply> Member::answer(Caller caller, protocol::ReadLedger request) {
  require_unfenced();
  const os::Time deadline = std::min(caller.gives_up, host_.loop.now() + ledger::Client::kTimeout);
  protocol::ReadLedger::Reply reply =
      co_await client_.read(std::move(request), (deadline - host_.loop.now()) * 7 / 8);
  for (protocol::LedgerRow& row : *reply.mutable_rows()) {
    if (ledger::is_secret_key(row.key()) && !protocol::kServers.has(caller.role)) row.set_value("");
  }
  co_return reply;
}

os::Task<protocol::GetStanding::Reply> Member::answer(Caller, protocol::GetStanding request) {
  require_unfenced();
  if (!request.prefix().empty()) return ledger::read_ids(client_, request.prefix());
  return ledger::read_standing(client_, MarkId(request.mark()));
}

os::Task<std::vector<format::Tombstone>> Member::read_purges(MarkId first, MarkId last,
                                                             size_t limit) {
  return ledger::read_purges(client_, first, last, limit, ledger::Client::kTimeout);
}

os::Task<protocol::AwaitVouch::Reply> Member::answer(Caller, protocol::AwaitVouch request) {
  std::optional<protocol::Vouch> vouch = co_await watch_->await_vouch(MarkId(request.mark()));
  protocol::AwaitVouch::Reply reply;
  if (vouch) *reply.mutable_vouch() = std::move(*vouch);
  co_return reply;
}

os::Task<protocol::CatchUp::Reply> Member::answer(Caller caller, protocol::CatchUp request) {
  if (request.has_own_row()) {
    take_own_row(request.own_row(), request.entry());
  } else {
    co_await watch_->catch_up(
        request.entry(), std::min(caller.gives_up, host_.loop.now() + ledger::Client::kTimeout));
  }
  co_await store_.neighbours.sync();
  co_return protocol::CatchUp::Reply();
}

}  // namespace tickrec::recorder
