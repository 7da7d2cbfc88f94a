#include "ledger/keeper/leader.hpp"

#include <algorithm>
#include <ranges>

#include "base/log.hpp"
#include "ledger/hook_rows.hpp"
#include "ledger/judge.hpp"
#include "ledger/leases.hpp"
#include "ledger/row_value.hpp"
#include "ledger/rows.hpp"
#include "ledger/timing.hpp"

namespace tickrec::ledger {
namespace {

using protocol::RecorderInfo;

constexpr size_t kMostWaiting = 10'000;
// After a tick that had work to do, since it may have left some.
constexpr os::Duration kBusyTick = std::chrono::milliseconds(100);
// They bound the time for which one entry holds up the recorder's other work.
constexpr size_t kMostInBatch = 500;
constexpr uint64_t kMostBatchBytes = 100'000;
// A round is a call to each keeper, so rounds back to back would fill a small machine. While
// callers often meet, the leader leaves this long for each call, and they share rounds. A lone
// caller gains nothing by waiting, and never does.
constexpr os::Duration kTimeForCall = std::chrono::milliseconds(6);
constexpr double kChanceMeetingsPerSecond = 4;
constexpr os::Duration kCrowdMemory = std::chrono::milliseconds(500);

std::vector<Bytes> given_up_by_first(const auto& pending) {
  if (pending.empty()) return {};
  const auto& ids = pending.front()->request.given_up();
  return {ids.begin(), ids.end()};
}

bool is_about_members(const Entry& entry) {
  return std::ranges::any_of(entry.rows(),
                             [](const auto& row) { return row.key().starts_with(kMemberRows); });
}

}  // namespace

Leader::Leader(os::Host& host, const Options& options, unsigned copies, const RecorderInfo& self,
               Replica& replica, Voter& voter, Client& client)
    : host_(host),
      options_(options),
      copies_(copies),
      self_(self),
      replica_(replica),
      voter_(voter),
      client_(client),
      canvasser_(host, self, replica, voter, client),
      meetings_(kChanceMeetingsPerSecond, 2 * kChanceMeetingsPerSecond),
      work_(host.loop),
      finished_(host.loop),
      tasks_(host.loop) {}

os::Task<Submit::Reply> Leader::answer(protocol::Caller caller, Submit request) {
  const auto pending = std::make_shared<Pending>(
      Pending{std::move(request), std::move(caller.token_id), caller.gives_up});
  // There may be no quorum without it, so it goes first, and is reason enough to stand.
  const bool gives_up = !pending->request.given_up().empty();
  const bool may_stand = replica_.is_usable() && seat_of(replica_.head().keepers(), self_) >= 0;
  const bool is_leaderless = voter_.leader().empty();
  if (!may_stand || (is_leaderless ? !gives_up : !voter_.last_followed(self_))) {
    if (may_stand && is_leaderless) pending->reply.set_why_not(why_no_quorum_);
    co_return pending->reply;
  }
  if (queue_.size() + held_back_.size() >= kMostWaiting)
    fail(Cause::kUnavailable, "the ledger is too busy; try again");
  queue_.insert(gives_up ? queue_.begin() : queue_.end(), pending);
  work_.notify();
  while (!pending->is_done && host_.loop.now() < pending->gives_up)
    co_await finished_.wait_until(pending->gives_up);
  if (!pending->is_done) co_return Submit::Reply();
  co_return std::move(pending->reply);
}

os::Task<> Leader::keep_standing() {
  for (;;) {
    if (!replica_.is_usable() || host_.loop.now() < time_to_stand()) {
      const bool may_lead_soon = replica_.is_usable() && voter_.leader().empty();
      while (!queue_.empty() && (!may_lead_soon || queue_.back()->request.given_up().empty())) {
        finish({queue_.back()}, false);
        queue_.pop_back();
      }
      co_await replica_.changed().wait_until(replica_.is_usable() ? time_to_stand() : os::kNever);
      continue;
    }
    const Bytes stood_at = replica_.head().hash();
    const os::Outcome<> stood = co_await os::attempt(stand());
    next_attempt_ = host_.loop.now();
    lessor_.end_tenure();
    std::ranges::move(std::exchange(held_back_, {}), std::back_inserter(queue_));
    if (!stood) {
      log::warning("could not lead the ledger", "why", stood.error().what());
      why_no_quorum_ =
          fmt::format("the ledger's keeper {} failed: {}", self_.address(), stood.error().what());
      next_attempt_ += kSyncTime;  // Another may do better.
    } else if (replica_.head().hash() == stood_at) {
      next_attempt_ += kTurnToStand + host_.random.up_to(kHeartbeat);
    }
  }
}

os::Time Leader::time_to_stand() const {
  if (voter_.last_followed(self_)) return next_attempt_;
  const Keepers& keepers = replica_.head().keepers();
  // The silent leader gets no turn.
  const auto turn = std::ranges::count_if(
      keepers.seats() | std::views::take(std::max(0, seat_of(keepers, self_))),
      [this](const RecorderInfo& seat) { return !voter_.last_followed(seat); });
  return std::max(next_attempt_, voter_.leader_heard() + kLeaderOverdue + turn * kTurnToStand);
}

// One that has lost its seat still sounds the keepers out, since they may not know of theirs.
os::Task<> Leader::stand() {
  // Damage can cut its log back to a founding or a rebuild, when nobody else had to agree.
  if (replica_.head().keepers().seats_size() < fewest_keepers(copies_) &&
      client_.keepers().since() > replica_.entry() + 1)
    co_return;
  led_from_ = replica_.head().hash();
  const uint64_t keepers_since = replica_.head().keepers().since();
  const std::vector<Bytes> given_up = given_up_by_first(queue_);
  const os::Time wanted_until = given_up.empty() ? os::kNever : queue_.front()->gives_up;
  Canvasser::Result sounded = co_await canvass(Canvass::SOUND_OUT, given_up);
  // The smaller quorum rests on an operator's word, which ends with their request.
  if (host_.loop.now() >= wanted_until) sounded.agreed = false;
  if (!sounded.agreed && !given_up.empty()) finish(take_batch(), false);
  if (!sounded.agreed || seat_of(replica_.head().keepers(), self_) < 0) co_return;

  ballot_.set_round(std::max(ballot_.round(), sounded.highest_promise.round()) + 1);
  ballot_.set_draw(host_.random());
  has_chosen_ = false;
  const Canvasser::Result prepared = co_await canvass(Canvass::PREPARE, given_up);
  if (!prepared.agreed) co_return;
  // Another can have given leases only after an entry of its own, in a ledger that is established.
  if (prepared.highest_vote ||
      (replica_.head().hash() != last_made_ && replica_.head().keepers().established())) {
    lessor_.wait_out(prepared.others_leases_end);
    lessor_.wait_out(replica_.seats_known_since() + kLeaseWait);
  }
  if (prepared.highest_vote) {
    const bool is_chosen = co_await choose(prepared.highest_vote->entry(), given_up);
    if (!is_chosen) co_return;
  }

  // With one keeper dead, any other's stall can fail a round. That must not save the dead one's
  // seat.
  if (std::exchange(led_keepers_since_, keepers_since) != keepers_since ||
      last_led_ + options_.keeper_patience < host_.loop.now())
    led_since_ = host_.loop.now();
  Recruiter recruiter(host_, options_, copies_, self_, replica_, canvasser_, led_since_, work_);
  next_tick_ = host_.loop.now();
  // New keepers have promised nothing.
  while (replica_.head().keepers().since() == keepers_since) {
    co_await keep_pace();
    last_led_ = host_.loop.now();
    const uint64_t before = replica_.entry();
    const os::Time next_beat = host_.loop.now() + kHeartbeat;
    Batch batch = take_batch();
    os::Outcome<bool> settled = co_await os::attempt(settle(batch, recruiter));
    finish(batch, settled && *settled);
    if (!*settled) co_return;
    if (granting_round_)
      lessor_.note_round(granting_round_->first, granting_round_->second, replica_.head());
    take_up_held_back();
    // The others learn that an entry is chosen from the next round.
    if (replica_.entry() == before && queue_.empty() && !recruiter.better_seats())
      co_await work_.wait_until(std::min(std::min(next_beat, next_tick_), lessor_.end_of_wait()));
  }
}

os::Task<> Leader::keep_pace() {
  const int calls = replica_.head().keepers().seats_size() - 1;
  if (host_.loop.now() < crowded_until_)
    co_await os::sleep_until(host_.loop, last_led_ + calls * kTimeForCall);
  if (queue_.size() <= 1) co_return;
  const os::Time now = host_.loop.now();
  if (meetings_.ready_at() > now) {
    crowded_until_ = now + kCrowdMemory;
  } else {
    meetings_.spend(now, 1);
  }
}

os::Task<bool> Leader::settle(Batch& batch, Recruiter& recruiter) {
  if (!is_in_step()) co_return false;
  // If they are on old disks, an entry of theirs would rival those that a third has helped choose.
  // A leader of 0.2.0 leaves `thinned` set when it seats the third.
  const Keepers& keepers = replica_.head().keepers();
  if (keepers.thinned() && keepers.seats_size() < fewest_keepers(copies_))
    next_tick_ = host_.loop.now() + kHeartbeat;
  const bool ticks = host_.loop.now() >= next_tick_;
  if (replica_.head().hash() != last_made_) steady_since_ = replica_.entry() + 1;
  const Entry entry = make_entry(batch, recruiter, ticks);
  // Entries that only note the time would use up the room that is kept for releases.
  const bool notes_time =
      ticks && (replica_.head().hash() != last_made_ || !canvasser_.needs_a_reserve());
  if (!notes_time && entry.rows().empty() &&
      entry.head().keepers().since() == replica_.head().keepers().since()) {
    const Canvasser::Result result = co_await canvass(Canvass::HEARTBEAT, given_up_by_first(batch));
    co_return result.agreed;
  }
  const Lessor::Marks recalled = std::exchange(recalled_for_entry_, {});
  const bool is_chosen = co_await choose(entry, given_up_by_first(batch));
  if (is_chosen) {
    last_made_ = entry.head().hash();
    has_chosen_ = true;
    lessor_.end_recalls(recalled);
  }
  if (is_about_members(entry)) recruiter.note_members_changed();
  co_return is_chosen;
}

Entry Leader::make_entry(Batch& batch, const Recruiter& recruiter, bool ticks) {
  Entry entry;
  Head& head = *entry.mutable_head();
  head.set_previous(replica_.head().hash());
  *head.mutable_keepers() = replica_.head().keepers();
  protocol::LedgerClock& clock = *head.mutable_clock() = replica_.clock();
  clock.set_entry(replica_.entry() + 1);
  // One calendar is no agreement, so a keeper that is alone after a rebuild counts on.
  if (head.keepers().seats_size() > 1 || fewest_keepers(copies_) == 1)
    clock.set_unix_ms(canvasser_.agreed_unix_ms(clock.unix_ms()));
  // Every recorder stores each new value, so there are few.
  if (head.keepers().established() && clock.time_ms() / 5 * 4 > head.keepers().age_ms())
    head.mutable_keepers()->set_age_ms(clock.time_ms());

  const auto totals = parse_row<TotalsRow>(Table(replica_.rows()).get(kTotalsKey).value_or(""));
  const uint64_t table_bytes = replica_.rows().bytes() - event_bytes_in(totals);
  const Context context{
      .entry = clock.entry(),
      .time_ms = clock.time_ms(),
      .unix_ms = clock.unix_ms(),
      .copies = copies_,
      .bin_time_ms = static_cast<uint64_t>(options_.bin_time / std::chrono::milliseconds(1)),
      .rebuilt_after = head.keepers().lineage().rebuilt_after(),
      .steady_since = steady_since_,
      .room_bytes = canvasser_.room_bytes(),
      .is_full = table_bytes > canvasser_.room_bytes(),
      .is_overfull = replica_.rows().bytes() / 2 > canvasser_.room_bytes(),
      .is_on_reserve = canvasser_.needs_a_reserve(),
      .origin = head.keepers().lineage().origin(),
      .is_in_use = head.keepers().in_use(),
      .ends_kept = options_.ends_kept};
  const Table table = judge_all(batch, context, ticks);

  for (const auto& [key, value] : table.writes()) *entry.add_rows() = to_row(key, value);
  head.set_rows_sum(table.sum());
  if (parse_row<TotalsRow>(table.get(kTotalsKey).value_or("")).in_use())
    head.mutable_keepers()->set_in_use(true);
  seat_keepers(head, table, batch, recruiter);
  seal(entry);
  return entry;
}

// Rule 38: it takes out of the batch whatever would release or widen a mark that a holder may still
// vouch for.
Table Leader::judge_all(Batch& batch, Context context, bool ticks) {
  for (;;) {
    Table table(replica_.rows());
    if (ticks) {
      context.proposer_token.clear();
      on_tick(table, context);
      next_tick_ = host_.loop.now() + (table.writes().empty() ? options_.tick : kBusyTick);
    }
    for (const std::shared_ptr<Pending>& pending : batch) {
      context.proposer_token = pending->token_id;
      if (pending->request.has_change())
        pending->reply.set_answer(judge(table, context, pending->request.change()));
    }
    recalled_for_entry_ = marks_to_recall(replica_.rows(), table.writes());
    Lessor::Marks vouched_for = recalled_for_entry_;
    std::erase_if(vouched_for, std::bind_front(&Lessor::recall, &lessor_));
    if (vouched_for.empty()) return table;
    hold_back(batch, context, vouched_for);
  }
}

void Leader::hold_back(Batch& batch, Context context, const Lessor::Marks& vouched_for) {
  const auto is_held_back = [](const auto& pending) { return !pending->recalled.empty(); };
  for (const std::shared_ptr<Pending>& pending : batch) {
    pending->reply.clear_answer();
    pending->recalled.clear();
    if (!pending->request.has_change()) continue;
    Table alone(replica_.rows());
    context.proposer_token = pending->token_id;
    std::ignore = judge(alone, context, pending->request.change());
    std::ranges::set_intersection(marks_to_recall(replica_.rows(), alone.writes()), vouched_for,
                                  std::inserter(pending->recalled, pending->recalled.end()));
  }
  // They do it only together.
  if (std::ranges::none_of(batch, is_held_back)) {
    for (const std::shared_ptr<Pending>& pending : batch) {
      if (pending->request.has_change()) pending->recalled = vouched_for;
    }
  }
  std::ranges::copy_if(batch, std::back_inserter(held_back_), is_held_back);
  const size_t held = std::erase_if(batch, is_held_back);
  TICKREC_ASSERT(held > 0);  // A tick purges only what is in the bin.
}

void Leader::take_up_held_back() {
  std::erase_if(held_back_, [this](const std::shared_ptr<Pending>& pending) {
    std::erase_if(pending->recalled, std::bind_front(&Lessor::recall, &lessor_));
    if (!pending->recalled.empty() && host_.loop.now() < pending->gives_up) return false;
    queue_.push_back(pending);
    return true;
  });
}

// Until it has chosen an entry, an earlier leader's release may yet be chosen.
bool Leader::may_grant() const {
  const Keepers& keepers = replica_.head().keepers();
  return has_chosen_ && lessor_.has_waited() && keepers.established() &&
         keepers.seats_size() >= fewest_keepers(copies_);
}

void Leader::seat_keepers(Head& head, const Table& table, const Batch& batch,
                          const Recruiter& recruiter) const {
  Keepers& keepers = *head.mutable_keepers();
  Recruiter::Seats seats = recruiter.better_seats().value_or(
      Recruiter::Seats(keepers.seats().begin(), keepers.seats().end()));
  size_t unseated = 0;
  for (const Bytes& id : given_up_by_first(batch)) {
    // The judge may have refused the operator.
    MemberRow member;
    member.ParseFromString(table.get(row_key(kMemberRows, id)).value_or(""));
    if (member.state() != MemberRow::ACTIVE && seats.size() > 1)
      unseated += std::erase_if(seats, [&](const RecorderInfo& seat) { return seat.id() == id; });
  }
  if (unseated == 0 && !recruiter.better_seats()) return;
  // The drain could not end if those that are left had no quorum either.
  const auto is_silent = [&](const RecorderInfo& seat) {
    return seat_of(keepers, seat) >= 0 &&
           canvasser_.last_agreed(seat.id()) + kSyncTime < host_.loop.now();
  };
  const size_t heard = seats.size() - std::ranges::count_if(seats, is_silent);
  if (unseated > 0 && heard < quorum_of(seats.size()) &&
      std::cmp_greater_equal(heard, fewest_keepers(copies_)))
    std::erase_if(seats, is_silent);
  keepers.mutable_seats()->Assign(seats.begin(), seats.end());
  keepers.set_since(head.clock().entry());
  const bool has_enough = keepers.seats_size() >= fewest_keepers(copies_);
  if (has_enough) keepers.set_established(true);
  keepers.set_thinned(!has_enough && (keepers.thinned() || unseated > 0));
}

os::Task<bool> Leader::choose(const Entry& entry, std::vector<Bytes> given_up) {
  const os::Time made = host_.loop.now();
  const Canvasser::Result result = co_await canvass(Canvass::ACCEPT, std::move(given_up), &entry);
  if (!result.agreed) co_return false;
  replica_.append(entry, made);
  led_from_ = entry.head().hash();
  if (const Keepers& keepers = entry.head().keepers(); keepers.since() == replica_.entry()) {
    std::vector<std::string_view> addresses;
    for (const RecorderInfo& seat : keepers.seats()) addresses.push_back(seat.address());
    log::info("the ledger has new keepers", "entry", keepers.since(), "keepers",
              fmt::format("{}", fmt::join(addresses, ",")));
  }
  co_return true;
}

// A ballot is never used again once one of its rounds has failed.
os::Task<Canvasser::Result> Leader::canvass(Canvass::Kind kind, std::vector<Bytes> given_up,
                                            const Entry* entry) {
  Canvass request;
  request.set_kind(kind);
  if (kind != Canvass::SOUND_OUT) *request.mutable_ballot() = ballot_;
  if (entry != nullptr) *request.mutable_entry() = *entry;
  request.set_lessor(lessor_.id());
  const bool grants = kind != Canvass::SOUND_OUT && given_up.empty() && may_grant();
  request.set_grants(grants);
  const std::pair began(host_.loop.now(), canvasser_.agreed_unix_ms(host_.loop.unix_ms()));
  TICKREC_ASSERT(is_in_step() && (entry == nullptr || entry->head().previous() == led_from_));
  Canvasser::Result result = co_await canvasser_.canvass(std::move(request), std::move(given_up));
  why_no_quorum_ = result.why_not;
  result.agreed = result.agreed && is_in_step();
  granting_round_.reset();
  if (grants && result.agreed && result.all_know_leases) granting_round_ = began;
  co_return result;
}

bool Leader::is_in_step() const {
  return replica_.is_usable() && replica_.head().hash() == led_from_;
}

std::string Leader::why_too_few(const Submit& request) const {
  const Keepers& keepers = replica_.head().keepers();
  if (keepers.seats_size() >= fewest_keepers(copies_)) return {};
  Change change;
  change.ParseFromString(request.change());
  // Those that a drain has left may all be on old disks, and have since had others join them.
  const bool is_harmless = request.has_change() ? change.has_set_drain() : !keepers.thinned();
  if (change.has_join() || change.has_joins() || change.has_move() ||
      (keepers.established() && is_harmless))
    return {};
  return fmt::format("the ledger needs recorders on {} machines, and has {}; start another",
                     fewest_keepers(copies_), keepers.seats_size());
}

// A change that gives keepers up has a smaller quorum, and so an entry to itself.
Leader::Batch Leader::take_batch() {
  take_up_held_back();
  Batch batch;
  for (uint64_t bytes = 0;
       !queue_.empty() && batch.size() < kMostInBatch && bytes < kMostBatchBytes;) {
    const std::shared_ptr<Pending> pending = std::move(queue_.front());
    queue_.pop_front();
    pending->reply.set_why_not(why_too_few(pending->request));
    if (!pending->reply.why_not().empty() || host_.loop.now() >= pending->gives_up) {
      finish({pending}, false);
      continue;
    }
    batch.push_back(pending);
    bytes += pending->request.change().size();
    if (!pending->request.given_up().empty()) break;
  }
  return batch;
}

void Leader::finish(const Batch& batch, bool is_confirmed) {
  for (const std::shared_ptr<Pending>& pending : batch) {
    pending->is_done = true;
    Submit::Reply& reply = pending->reply;
    if (is_confirmed) {
      *reply.mutable_read() = replica_.read(pending->request.read());
      reply.mutable_read()->set_confirmed(true);
    } else {
      reply.clear_answer();
      if (reply.why_not().empty()) reply.set_why_not(why_no_quorum_);
    }
  }
  finished_.notify();
}

}  // namespace tickrec::ledger
