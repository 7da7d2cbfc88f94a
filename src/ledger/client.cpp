#include "ledger/client.hpp"

#include <algorithm>
#include <ranges>

#include "ledger/keepers.hpp"
#include "ledger/timing.hpp"
#include "protocol/rpc.hpp"

namespace tickrec::ledger {
namespace {

using namespace std::chrono_literals;

// Then another keeper is asked too, which knows if there is a new leader.
constexpr os::Duration kPatience = 150ms;
constexpr os::Duration kFirstPause = 10ms;
// Time to find that all the seats of a ledger have been emptied, and to forget it.
constexpr os::Duration kTimeToForget = 10s;
constexpr size_t kSeedsAtOnce = 3;
constexpr const char* kNoLedger =
    "no recorder that answers knows of a ledger; one starts as soon as enough recorders are up and "
    "upgraded, with all that the setting 'recorders' names; if one of those is gone for good, see "
    "'tickrec rebuild --help'";

}  // namespace

os::Task<Client::Changed> Client::change(Bytes change, os::Duration timeout,
                                         std::vector<Bytes> given_up) {
  Submit request;
  request.set_change(std::move(change));
  request.mutable_given_up()->Assign(given_up.begin(), given_up.end());
  const Submit::Reply reply = co_await submit(std::move(request), timeout, hedging);
  co_return Changed{reply.answer(), reply.read().clock().entry()};
}

os::Task<protocol::ReadLedger::Reply> Client::read(protocol::ReadLedger request,
                                                   os::Duration timeout,
                                                   std::optional<protocol::Hedging> how) {
  Submit wrapped;
  *wrapped.mutable_read() = std::move(request);
  Submit::Reply reply = co_await submit(std::move(wrapped), timeout, how.value_or(hedging));
  co_return std::move(*reply.mutable_read());
}

os::Task<Submit::Reply> Client::submit(Submit request, os::Duration timeout,
                                       protocol::Hedging how) {
  const os::Time deadline = host_.loop.now() + timeout;
  protocol::Backoff backoff(kFirstPause, kPatience);
  const uint64_t known_since = keepers_.since();
  std::set<os::Address> asking;
  os::Group<os::Address, Submit::Reply> calls(host_.loop);
  os::Scope searches(host_.loop);
  os::Address passing_on;
  os::Duration time_for_call = 1s;  // A message may be lost, or a disk slow.
  std::string why_not;
  std::string last_failure;
  os::Duration patience = how == protocol::Hedging::kIfSlow ? kPatience : kLeaderOverdue;
  os::Time next_hedge;
  const auto may_ask_another = [&] {
    const auto is_silent = [this](const os::Address& keeper) {
      return host_.detector.health(keeper) == os::Health::kSilent;
    };
    if (std::ranges::all_of(asking, is_silent) || (!leader_.empty() && !asking.contains(leader_)))
      return true;
    if (host_.loop.now() < next_hedge || !host_.budget.take_hedge()) return false;
    patience = std::min<os::Duration>(2 * patience, kLeaderOverdue);
    return true;
  };
  const auto ask = [&](const os::Address& keeper) {
    if (keeper.empty() || !asking.insert(keeper).second) return;
    next_hedge = host_.loop.now() + host_.detector.patience(keeper, patience);
    // One at a time, since the leader may only be slow.
    request.set_pass_on(keeper != leader_ && !asking.contains(passing_on) &&
                        (asking.contains(leader_) || !last_failure.empty()));
    if (request.pass_on()) passing_on = keeper;
    *request.mutable_known() = keepers_;
    if (!has_lasting_rival()) request.mutable_known()->clear_seats();
    calls.add(keeper,
              protocol::call(host_, keeper, request,
                             std::min<os::Duration>(deadline - host_.loop.now(), time_for_call)));
  };
  for (uint64_t turn = host_.random(); host_.loop.now() < deadline;) {
    if (may_ask_another()) {
      ask(next_to_ask(asking, turn));
      ask(relay_);
    }
    const os::Time patience_ends = std::min(deadline, host_.loop.now() + kPatience);
    auto finished = co_await calls.next(patience_ends);
    if (finished) asking.erase(finished->key);
    if (finished && finished->key == passing_on) passing_on.clear();
    if (finished && finished->key == relay_) relay_.clear();
    if (finished && finished->key == leader_) leader_.clear();
    if (finished && finished->outcome) {
      Submit::Reply& reply = *finished->outcome;
      // Backups of the keepers have been restored, from before the seats that it knew of.
      if (reply.read().confirmed() && reply.read().clock().entry() < known_since &&
          reply.known().keepers().lineage() == keepers_.lineage())
        keepers_.Clear();
      learn(reply.known());
      if (reply.has_read() && !disputes(reply.known().keepers())) {
        if (reply.read().confirmed()) rival_heard_ = os::kNever;
        relay_ = leader_.empty() || finished->key == leader_ ? "" : finished->key;
        co_return std::move(reply);
      }
      if (!reply.why_not().empty()) why_not = reply.why_not();
    } else if (finished) {
      if (finished->outcome.error().cause() == Cause::kRefused)
        throw Error(finished->outcome.error());
      last_failure = finished->outcome.error().what();
      time_for_call = kSyncTime;
    }
    if (leader_.empty() && searches.size() == 0) searches.spawn(search());
    co_await moved_.wait_until(
        std::min(patience_ends, host_.loop.now() + backoff.next(host_.random)));
  }
  if (keepers_.seats().empty()) fail(Cause::kUnavailable, "{}", kNoLedger);
  if (!why_not.empty()) fail(Cause::kUnavailable, "{}", why_not);
  fail(Cause::kUnavailable,
       "the ledger's keepers did not answer in time{}{}; see 'tickrec status', and if most are "
       "gone for good, 'tickrec rebuild --help'",
       last_failure.empty() ? "" : ": ", last_failure);
}

os::Address Client::next_to_ask(const std::set<os::Address>& asking, uint64_t& turn) const {
  if (!leader_.empty() && !asking.contains(leader_)) return leader_;
  for (int tried = 0; tried < keepers_.seats_size(); ++tried) {
    os::Address address = any_keeper(turn++);
    if (!asking.contains(address)) return address;
  }
  return {};
}

os::Address Client::any_keeper(uint64_t turn) const {
  if (keepers_.seats().empty()) return {};
  return keepers_.seats(static_cast<int>(turn % keepers_.seats_size())).address();
}

os::Address Client::address_of(const protocol::RecorderInfo& seat) const {
  const auto known = std::ranges::find(keepers_.seats(), seat.id(), &protocol::RecorderInfo::id);
  return known == keepers_.seats().end() ? seat.address() : known->address();
}

void Client::learn(const Whereabouts& known) {
  note_emptied_seat(known);
  learn(known.keepers());
  learn(known.recorder());
  if (known.keepers().established() && disputes(known.keepers())) {
    rival_ = known.keepers();
    rival_heard_ = std::min(rival_heard_, host_.loop.now());
  }
  if (!known.leader().empty() && known.keepers().lineage() == keepers_.lineage() &&
      known.keepers().since() >= keepers_.since())
    leader_ = known.leader();
}

bool Client::disputes(const Keepers& others) const {
  return outranks(keepers_, others) ||
         (others.lineage() != keepers_.lineage() && !may_adopt(others));
}

bool Client::has_lasting_rival() const { return rival_heard_ <= host_.loop.now() - kTimeToForget; }

// A lineage is forgotten once all its seats have new recorders, which have never heard of it.
void Client::note_emptied_seat(const Whereabouts& known) {
  const int seat = known.has_recorder() ? seat_of(keepers_, known.recorder()) : -1;
  if (seat < 0) return;
  emptied_seats_.erase(seat);
  if (keepers_.seats(seat).id() == known.recorder().id() || !known.keepers().established() ||
      known.keepers().lineage() == keepers_.lineage())
    return;
  emptied_seats_.insert(seat);
  if (std::cmp_equal(emptied_seats_.size(), keepers_.seats_size()) && may_forget())
    keepers_.Clear();
}

void Client::learn(const Keepers& keepers) {
  if (keepers.seats().empty() || !is_newer(keepers, keepers_) || disputes(keepers)) return;
  if (keepers.lineage() != keepers_.lineage()) {
    leader_.clear();
    rival_heard_ = os::kNever;
  }
  keepers_ = keepers;
  emptied_seats_.clear();
  for (const auto& [id, recorder] : std::exchange(moved_keepers_, {})) learn(recorder);
  moved_.notify();
}

void Client::learn(const protocol::RecorderInfo& recorder) {
  auto& seats = *keepers_.mutable_seats();
  const auto seat = std::ranges::find(seats, recorder.id(), &protocol::RecorderInfo::id);
  if (seat == seats.end() || seat->address() == recorder.address()) return;
  seat->set_address(recorder.address());
  moved_keepers_[recorder.id()] = recorder;
  moved_.notify();
}

os::Task<> Client::search() {
  if (host_.loop.now() < next_search_) co_return;
  next_search_ = host_.loop.now() + kPatience;
  std::vector<os::Address> seeds = seeds_();
  std::ranges::shuffle(seeds, host_.random);
  seeds.resize(std::min(seeds.size(), kSeedsAtOnce));
  co_await compare_with(std::move(seeds));
}

os::Task<> Client::compare_with(std::vector<os::Address> recorders, bool always) {
  FindLedger question;
  // Word of a ledger that is gone would keep empty recorders from founding one.
  if (always || !leader_.empty() || has_lasting_rival())
    *question.mutable_known()->mutable_keepers() = keepers_;
  if (const Keepers rival = std::exchange(rival_, {}); rival.established() && disputes(rival)) {
    *question.mutable_disputed() = rival.lineage();
    // A whole fleet may have met the rival. While its own ledger runs, it tells only so many of a
    // full set of keepers that the rest are no quorum.
    size_t told = rival.seats_size();
    if (told == kMostKeepers && !leader_.empty() && outranks(keepers_, rival))
      told -= quorum_of(told) - 1;
    for (const protocol::RecorderInfo& seat : rival.seats() | std::views::take(told)) {
      if (std::ranges::count(recorders, seat.address()) == 0) recorders.push_back(seat.address());
    }
  }
  os::Group<os::Address, FindLedger::Reply> calls(host_.loop);
  for (const os::Address& recorder : recorders)
    calls.add(recorder, protocol::call(host_, recorder, question, kAnswerTime));
  while (auto finished = co_await calls.next()) {
    if (!finished->outcome) continue;
    learn(finished->outcome->known());
    if (finished->outcome->has_fenced() && finished->outcome->whole()) fenced_copy_ = finished->key;
  }
}

}  // namespace tickrec::ledger
