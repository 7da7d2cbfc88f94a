#include "ledger/keeper/keeper.hpp"

#include "base/log.hpp"
#include "ledger/hand_over.hpp"
#include "ledger/timing.hpp"
#include "protocol/rpc.hpp"

namespace tickrec::ledger {
namespace {

using namespace std::chrono_literals;

constexpr os::Duration kChorePeriod = 1s;
constexpr os::Duration kWatchLife = 30s;
// For the watches of one call, whose waits differ only by rounding.
constexpr os::Duration kTimeToEndTogether = 2ms;
// A server that disputes a ledger says so again within this time.
constexpr os::Duration kDisputeLife = 2s;
// A rebuild leaves out this many entries, so that the versions of lost ones are never used again.
constexpr uint64_t kLostEntries = 100'000'000;

os::Task<Submit::Reply> no_reply_after(os::Signal& event) {
  co_await event.wait();
  co_return Submit::Reply();
}

}  // namespace

Keeper::Keeper(os::Host& host, const Options& options, unsigned copies,
               const protocol::RecorderInfo& self, const os::Path& folder, Space& space,
               Client& client)
    : host_(host),
      options_(options),
      copies_(copies),
      self_(self),
      client_(client),
      storage_(host, folder, space),
      replica_(host, options, storage_, client),
      voter_(host.loop, self, space, storage_, replica_, client),
      leader_(host, options, copies, self, replica_, voter_, client),
      lessee_(host, replica_, voter_,
              {[this](const MarkId& mark) { watches_.note_recall(mark); },
               [this](const MarkId& mark) { return watches_.is_vouched_for(mark); }}),
      watches_(host, replica_, lessee_),
      handing_over_(host.loop),
      tasks_(host.loop) {
  replica_.on_entry = std::bind_front(&Watches::note, &watches_);
  replica_.on_break = [this] {
    watches_.end_before(os::kNever);
    lessee_.give_up();
    rescue_superseded_rows();
  };
}

os::Task<> Keeper::open() {
  co_await storage_.open();
  client_.learn(storage_.head().keepers());
}

void Keeper::start() {
  client_.learn(self_);
  leader_.start();
  lessee_.start();
  tasks_.spawn(keep_house());
}

void Keeper::stop() {
  leader_.stop();
  lessee_.stop();
  tasks_.cancel();
}

const Head& Keeper::newest_head() const {
  const Vote* vote = storage_.vote();
  return vote != nullptr && storage_.is_whole() ? vote->entry().head() : storage_.head();
}

os::Task<Submit::Reply> Keeper::answer(protocol::Caller caller, Submit request) {
  client_.learn(request.known());
  if (outranks(request.known(), client_.keepers()) || is_disputed()) {
    Submit::Reply refusal;
    refusal.set_why_not(
        "recorders have lost an earlier ledger, which a silent one may still have; start every "
        "recorder, or see 'tickrec rebuild --help'");
    *refusal.mutable_known() = whereabouts();
    co_return refusal;
  }
  if (const os::Address leader = voter_.leader();
      request.pass_on() && !leader.empty() && leader != self_.address()) {
    request.clear_pass_on();
    std::optional<Submit::Reply> passed = co_await pass_on(leader, request);
    if (passed) co_return std::move(*passed);
  }
  const protocol::ReadLedger read = request.read();
  const bool stale_will_do = read.stale_will_do() && !request.has_change();
  Submit::Reply reply = co_await leader_.answer(std::move(caller), std::move(request));
  *reply.mutable_known() = whereabouts();
  if (!reply.has_read() && reply.known().leader() == self_.address())
    reply.mutable_known()->clear_leader();
  if (!reply.has_read() && stale_will_do && reply.known().leader().empty() && replica_.is_usable())
    *reply.mutable_read() = replica_.read(read);
  co_return reply;
}

// If the leader is gone, it ends with the election, so that the caller hears of the next at once.
os::Task<std::optional<Submit::Reply>> Keeper::pass_on(os::Address leader, Submit request) {
  os::Group<bool, Submit::Reply> events(host_.loop);
  events.add(true,
             protocol::call(host_, std::move(leader), request, kLeaderOverdue + 2 * kTurnToStand));
  events.add(false, no_reply_after(voter_.new_leader()));
  auto first = co_await events.next();
  if (!first || !first->key || !first->outcome) co_return std::nullopt;
  co_return std::move(*first->outcome);
}

os::Task<Pull::Reply> Keeper::answer(Pull request) {
  Pull::Reply reply = co_await replica_.answer(std::move(request));
  *reply.mutable_known() = whereabouts();
  co_return reply;
}

os::Task<Watch::Reply> Keeper::answer(Watch request) {
  Watch::Reply reply = co_await watches_.answer(std::move(request));
  *reply.mutable_known() = whereabouts();
  co_return reply;
}

os::Task<WatchMany::Reply> Keeper::answer(WatchMany request) {
  os::Group<int, Watch::Reply> watches(host_.loop);
  for (int place = 0; place < request.watches_size(); ++place)
    watches.add(place, watches_.answer(std::move(*request.mutable_watches(place))));
  WatchMany::Reply reply;
  os::Time deadline = os::kNever;
  while (auto finished = co_await watches.next(deadline)) {
    deadline = host_.loop.now() + kTimeToEndTogether;
    WatchMany::Reply::Part& part = *reply.add_parts();
    part.set_place(finished->key);
    if (finished->outcome) *part.mutable_reply() = std::move(*finished->outcome);
  }
  *reply.mutable_known() = whereabouts();
  co_return reply;
}

os::Task<RenewLease::Reply> Keeper::answer(RenewLease request) {
  if (is_disputed()) fail(Cause::kUnavailable, "this ledger is disputed");
  return leader_.answer(std::move(request));
}

bool Keeper::is_disputed() const {
  return host_.loop.now() < disputed_until_ && disputed_ == client_.keepers().lineage();
}

void Keeper::hear_dispute(const Lineage& disputed) {
  if (disputed != client_.keepers().lineage()) return;
  disputed_ = disputed;
  disputed_until_ = host_.loop.now() + kDisputeLife;
}

os::Task<> Keeper::found() {
  TICKREC_ASSERT(!client_.keepers().established());
  Lineage lineage;
  lineage.set_origin(host_.random() | 1U);
  if (client_.keepers().has_lineage())
    lineage.set_attempt(client_.keepers().lineage().attempt() + 1);
  // A ledger may have come before it under this key, whose versions must not pass for its own.
  const uint64_t now_ms = std::max<int64_t>(host_.loop.unix_ms(), 0);
  co_await start_lineage(std::move(lineage), std::max(replica_.entry() + 1, now_ms),
                         host_.loop.unix_ms());
  log::info("founded the ledger");
}

os::Task<> Keeper::rebuild(Lineage replaced, int64_t agreed_unix_ms) {
  if (client_.keepers().lineage().rebuilds() > replaced.rebuilds()) {
    if (last_replaced_ != replaced) fail(Cause::kRefused, "the ledger has been rebuilt meanwhile");
    co_return co_await storage_.sync();
  }
  replica_.hear_of(Head(newest_head()));
  Lineage lineage = replaced;
  const uint64_t first_entry = std::max(replica_.entry(), client_.keepers().since()) + kLostEntries;
  if (lineage.origin() == 0) lineage.set_origin(host_.random() | 1U);
  lineage.set_rebuilds(replaced.rebuilds() + 1);
  lineage.set_rebuild(host_.random());
  lineage.set_rebuilt_after(first_entry - 1);
  last_replaced_ = std::move(replaced);
  co_await start_lineage(std::move(lineage), first_entry, agreed_unix_ms);
  log::warning("rebuilt the ledger", "rows", storage_.rows().cells().size());
}

os::Task<> Keeper::start_lineage(Lineage lineage, uint64_t first_entry, int64_t unix_ms) {
  Entry first;
  Head& head = *first.mutable_head();
  head.mutable_clock()->set_entry(first_entry);
  head.mutable_clock()->set_time_ms(storage_.head().clock().time_ms());
  head.mutable_clock()->set_unix_ms(unix_ms);
  head.set_previous(storage_.head().hash());
  head.set_rows_sum(storage_.rows().sum());
  Keepers& keepers = *head.mutable_keepers();
  keepers.set_established(lineage.rebuilds() > 0 || fewest_keepers(copies_) == 1);
  *keepers.mutable_lineage() = std::move(lineage);
  keepers.set_since(first_entry);
  keepers.set_in_use(client_.keepers().in_use());
  *keepers.add_seats() = self_;
  seal(first);
  co_await replica_.start_lineage(head);
}

os::Task<> Keeper::keep_house() {
  os::Time needed = host_.loop.now();
  for (;;) {
    co_await client_.moved().wait_for(kChorePeriod);
    watches_.end_before(host_.loop.now() - kWatchLife);
    rescue_superseded_rows();
    if (!has_spare_rows()) needed = host_.loop.now();
    if (host_.loop.now() < needed + options_.keeper_patience) continue;
    // A confirmed read shows that a quorum of the keepers has all that is here.
    const auto confirmed = co_await os::attempt(client_.read(protocol::ReadLedger()));
    if (!confirmed || !has_spare_rows()) continue;
    try {
      replica_.drop_rows();
    } catch (const Error& error) {
      log::debug("could not drop a spare copy of the ledger", "why", error.what());
    }
  }
}

bool Keeper::has_spare_rows() const {
  return !storage_.rows().cells().empty() && seat_of(client_.keepers(), self_) < 0 &&
         !replica_.is_catching_up() && handing_over_.size() == 0;
}

// The rows wait in memory, since the ledger that is to take them may need this disk first.
void Keeper::rescue_superseded_rows() {
  const Keepers& own = storage_.head().keepers();
  if (!replica_.is_superseded() || !is_newer(client_.keepers(), own) || !own.established() ||
      rescued_ == own.lineage())
    return;
  rescued_ = own.lineage();
  HandOver rows(own);
  for (const auto& [key, cell] : storage_.rows().cells()) rows.add(key, cell.value);
  handing_over_.spawn(HandOver::send(std::move(rows), host_.loop, client_));
}

}  // namespace tickrec::ledger
