#include "protocol/hold_maker.hpp"

#include <algorithm>
#include <set>
#include <span>

#include "base/log.hpp"
#include "base/text.hpp"
#include "os/scope.hpp"
#include "protocol/candidates.hpp"

namespace tickrec::protocol {
namespace {

using namespace std::chrono_literals;
using Answer = HoldResult::Answer;
using State = Candidate::State;

// A recorder restarts in about a second.
constexpr os::Duration kRetry = 1s;
// Between rounds. A tester is waiting, so the pauses stay short.
constexpr os::Duration kFirstPause = 200ms;
constexpr os::Duration kLongestPause = 1s;
constexpr int kPatiencesOfSlow = 6;
constexpr int kTimesForReplacement = 3;
constexpr int kPatiencesOfSilence = 8;
// Before saying "full", for recorders that may have room and be restarting.
constexpr os::Duration kRestartWait = 3s;
// For gateways to move marks out of the way of a large one: a little under the second in which a
// tester should have any answer, and the time to move as many bytes at 10 MB/s.
constexpr os::Duration kRoomWait = 800ms;
constexpr os::Duration kRoomWaitPerByte = 100ns;
constexpr os::Duration kRoomPoll = 100ms;
// For moves that any gateway would order, were it not late. The answer still comes within 10 s.
constexpr os::Duration kMovesWait = 7s;
// Time for a new connection.
constexpr os::Duration kZonesWait = 500ms;
// Nobody finds a new mark and releases it in less than the first. Its holders answer from memory.
constexpr os::Duration kTimeToRelease = 500ms;
constexpr os::Duration kReleaseWait = 250ms;
// Shares that are emptier than this are never called full.
constexpr uint64_t kFullPercent = 80;
// A flooder is told of its own limit, unless the shares are so full that nobody has room.
constexpr uint64_t kFullForAllPercent = 90;
// Each that is asked may be left with a copy, and must be sent a withdrawal.
constexpr size_t kMaxAsked = 32;
// Three copies and spares for each, so that one placement is usually enough.
constexpr uint32_t kPlacedAtOnce = 8;
constexpr int kPlacingPatiences = 8;

// What the recorders say when each is asked once, or until it answers. It repeats nothing and waits
// for nothing by itself: make_hold() drives it.
class Round {
 public:
  // If repair is ignored, the copies that are under way were made for this hold.
  // `order` must stay as it is until the round is finished.
  Round(ObjectSender& object_sender, const HoldOrder& order, bool minds_repair, os::Time moves_due)
      : object_sender_(object_sender),
        host_(object_sender.host()),
        order_(order),
        more_(order.more),
        candidates_(order_.copies, order_.zones),
        deadline_(host_.loop.now() + order_.timeout),
        hope_until_(std::min(deadline_, host_.loop.now() + kRestartWait)),
        minds_repair_(minds_repair),
        moves_due_(moves_due),
        changed_(host_.loop),
        tasks_(host_.loop) {
    for (const RecorderInfo& info : order_.candidates) candidates_.learn(info);
  }

  // Asks whoever is due. Gives the time at which to call it again, or nothing if the round is over.
  std::optional<os::Time> advance() {
    const os::Time now = host_.loop.now();
    if (object_sender_.pacer().has_far_peer()) candidates_.settle_for_two_zones();
    if (decided_ || candidates_.suffice({State::kHeld}) || now >= deadline_) return std::nullopt;
    os::Time next = deadline_;
    for (Candidate& candidate : candidates_.all())
      next = std::min({next, retry_if_due(candidate), pass_over_if_slow(candidate)});
    ask_enough();
    if (is_past_its_limit()) return std::nullopt;
    if (searching_ || candidates_.spread({State::kAsked, State::kStalled}).machines() > 0)
      return next;
    const bool has_hope = is_full_unless_one_returns() || is_full_until_repair_is_done();
    if (!has_hope || now >= hope_until_) return std::nullopt;
    return std::min(next, hope_until_);
  }
  os::Signal& changed() { return changed_; }
  bool awaits_moves() const { return awaits_moves_; }

  os::Task<HoldResult> finish() {
    conclude();
    tasks_.cancel();
    if (result_.held() && order_.hold.purpose() == format::Hold::WINDOW) co_await ask_for_release();
    co_return std::move(result_);
  }

 private:
  // A mark is listed from its first copy, and its last holder may not have heard of a release yet.
  // That one has only just said what it knows, and is the slowest to ask.
  os::Task<> ask_for_release() {
    if (result_.is_released || host_.loop.now() - kTimeToRelease < first_held_) co_return;
    Keep again;
    *again.mutable_hold() = order_.hold;
    os::Group<os::Address, Keep::Reply> calls(host_.loop);
    for (const RecorderInfo& holder : std::span(result_.holders).first(result_.holders.size() - 1))
      calls.add(holder.address(), call(host_, holder.address(), again, kReleaseWait));
    while (auto finished = co_await calls.next()) {
      os::Outcome<Keep::Reply>& reply = finished->outcome;
      if (reply && (reply->binned() || reply->answer() == Keep::Reply::ENDED))
        result_.is_released = true;
    }
  }

  void ask_enough() {
    while (result_.asked.size() < kMaxAsked) {
      const Spread covered = candidates_.spread({State::kHeld, State::kAsked});
      if (candidates_.is_enough(covered)) return;
      // A recorder that has yet to say where it is may be in the zone that is lacking.
      const auto may_do = [](const Candidate& candidate) {
        return candidate.state == State::kAsked && candidate.is_unknown();
      };
      if (covered.machines() >= order_.copies && std::ranges::any_of(candidates_.all(), may_do))
        return;
      Candidate* next = candidates_.best_addition(covered);
      if (next == nullptr) {
        if (more_ && !std::exchange(searching_, true)) tasks_.spawn(search());
        return;
      }
      next->state = State::kAsked;
      next->asked_at = host_.loop.now();
      result_.asked.push_back(next->info.address());
      tasks_.spawn(ask_and_watch(*next));
    }
  }

  os::Task<> search() {
    std::vector<RecorderInfo> known;
    for (const Candidate& candidate : candidates_.all()) known.push_back(candidate.info);
    auto found = co_await os::attempt(more_(known));
    if (found) {
      for (const RecorderInfo& info : found->recorders()) candidates_.learn(info);
      candidates_.learn_zones(*found);
    }
    if (!found && found.error().cause() == Cause::kDenied) denial_ = found.error().what();
    if (candidates_.all().size() == known.size()) more_ = nullptr;
    if (lacks_only_a_zone() && !std::exchange(has_asked_for_zones_, true)) co_await ask_for_zones();
    searching_ = false;
    changed_.notify();
  }

  bool lacks_only_a_zone() {
    const Spread covered = candidates_.spread({State::kHeld, State::kAsked});
    return covered.machines() >= order_.copies && !candidates_.is_enough(covered) &&
           candidates_.best_addition(covered) == nullptr;
  }

  // A recorder may have been given another zone since it was listed, and no placement tells of one
  // that is known already.
  os::Task<> ask_for_zones() {
    os::Group<os::Address, Ping::Reply> pings(host_.loop);
    for (const Candidate& candidate : candidates_.all()) {
      const os::Address& address = candidate.info.address();
      if (candidate.state == State::kUntried)
        pings.add(address, call(host_, address, Ping(), kZonesWait));
    }
    while (lacks_only_a_zone()) {
      auto pong = co_await pings.next();
      if (!pong) break;
      if (pong->outcome) candidates_.correct(pong->key, pong->outcome->recorder());
    }
  }

  os::Task<> ask_and_watch(Candidate& candidate) {
    os::Scope beside(host_.loop);
    beside.spawn(watch(candidate));
    co_await ask(candidate);
  }

  os::Task<> ask(Candidate& candidate) {
    const bool is_retry = candidate.state == State::kFailed;
    if (is_retry && order_.urgency != Urgency::kAwaited) co_await host_.budget.wait_to_retry();
    const os::Time asked_at = host_.loop.now();
    auto reply = co_await os::attempt(deliver_to(candidate));
    changed_.notify();
    if (reply) co_return take(candidate, *reply);
    last_error_ = reply.error().what();
    if (reply.error().cause() == Cause::kDenied) {
      denial_ = last_error_;
      denied_by_.insert(candidate.machine());
    }
    candidate.state = State::kFailed;
    candidate.was_overloaded = is_busy(reply.error()) || host_.loop.now() >= asked_at + kRetry;
    put_off_retry(candidate);
    if (!is_busy(reply.error())) report_trouble(candidate);
  }

  os::Task<Keep::Reply> deliver_to(Candidate& candidate) {
    const os::Address address = candidate.info.address();
    Keep request;
    request.set_saved_window(order_.saved_window);
    request.set_up_to_percent(order_.up_to_percent);
    for (const Bytes& object : order_.attached) request.add_objects(object);
    if (order_.short_offer) {
      std::optional<Keep::Reply> reply = co_await order_.short_offer(address, request);
      if (reply) co_return std::move(*reply);
    }
    *request.mutable_hold() = order_.hold;
    request.set_borrow(order_.borrow);
    const OnProgress on_progress = [&](double part) {
      candidate.part_sent = part;
      if (order_.on_progress) order_.on_progress(candidates_.part_sent());
    };
    auto delivery =
        object_sender_.deliver(address, std::move(request), order_.urgency, on_progress);
    co_return co_await delivery;
  }

  void put_off_retry(Candidate& candidate) {
    const os::Duration pause = candidate.failures++ == 0 ? kRetry : 2 * kRetry;
    candidate.retry_at = host_.loop.now() + pause - host_.random.up_to(pause / 2);
  }

  // A recorder that fails is replaced, but asked again too: it may be back, with the objects,
  // before its replacement has them. Returns when that is next due. Only a retry that may add to an
  // overload is paid for, or a backlog would spend the budget and then say "full".
  os::Time retry_if_due(Candidate& candidate) {
    if (host_.loop.now() < candidate.retry_at) return candidate.retry_at;
    if (order_.urgency == Urgency::kAwaited && candidate.was_overloaded &&
        !host_.budget.take_hedge()) {
      put_off_retry(candidate);
    } else {
      candidate.retry_at = os::kNever;
      tasks_.spawn(ask(candidate));
    }
    return candidate.retry_at;
  }

  void take(Candidate& candidate, const Keep::Reply& reply) {
    first_heard_ = std::min(first_heard_, host_.loop.now());
    // Copies are counted by what the recorder says of itself, never by a list that may be stale.
    const os::Address address = candidate.info.address();
    candidate.info = reply.recorder();
    candidate.info.set_address(address);
    candidate.state = State::kFailed;
    all_held_bytes_ += reply.held_bytes();
    all_share_bytes_ += reply.share_bytes();
    shares_bytes_.insert(reply.share_bytes());
    settling_ = settling_ || (minds_repair_ && reply.settling());
    // A zone may have joined since the maker's last placement. A new one tells whether it has.
    if (order_.more) {
      for (const std::string& zone : reply.zones()) candidates_.learn_of_zone(zone);
    }

    if (reply.answer() == Keep::Reply::HELD) {
      candidate.state = State::kHeld;
      longest_hold_ = std::max(longest_hold_, host_.loop.now() - candidate.asked_at);
      result_.holders.push_back(candidate.info);
      result_.held_after.push_back(host_.loop.now() - (deadline_ - order_.timeout));
      first_held_ = std::min(first_held_, host_.loop.now());
      result_.is_released |= reply.binned();
      result_.build_has_diverged |= reply.build_has_diverged();
      const auto share_bytes = static_cast<double>(std::max<uint64_t>(1, reply.share_bytes()));
      result_.share_used =
          std::max(result_.share_used, static_cast<double>(reply.held_bytes()) / share_bytes);
    } else if (reply.awaits_purge() && format::is_window(order_.hold.purpose())) {
      last_error_ = fmt::format("at {}, {}", address, reply.why_full());
    } else if (reply.answer() == Keep::Reply::SHARE_FULL) {
      candidate.state = State::kFull;
      full_held_bytes_ += reply.held_bytes();
      full_share_bytes_ += reply.share_bytes();
      if (reply.over_quota()) over_quota_ = reply.why_full();
      if (!reply.why_full().empty() && !reply.over_quota())
        full_disk_ = fmt::format(" (at {}, {})", address, reply.why_full());
    } else if (reply.answer() == Keep::Reply::MISSING) {
      for (const Bytes& id : reply.missing()) result_.gone.emplace(id);
      decide(Answer::kObjectsGone, "part of the window was evicted before it could be held");
    } else if (reply.answer() == Keep::Reply::ENDED) {
      decide(Answer::kEnded, "the mark has been released");
    }
  }

  // A stalled recorder is replaced, but still counts if it answers after all.
  os::Task<> watch(Candidate& candidate) {
    const os::Address address = candidate.info.address();
    do {
      co_await until_silent(host_, address, order_.patience);
      while (is_owed(candidate) && host_.loop.now() < replacement_time(candidate))
        co_await changed_.wait_until(replacement_time(candidate));
      if (!is_owed(candidate)) co_return;
    } while (host_.detector.health(address) != os::Health::kSilent);
    candidate.state = State::kStalled;
    candidate.is_hedged = false;
    report_trouble(candidate);
    changed_.notify();
  }

  // Of a silent one. While the others are late too, one more base would make them later still.
  os::Time replacement_time(const Candidate& candidate) const {
    const os::Duration longest = kPatiencesOfSilence * order_.patience;
    if (result_.holders.empty()) return candidate.asked_at + longest;
    return candidate.asked_at +
           std::min(longest, host_.detector.slow_after(candidate.info.address(), order_.patience,
                                                       longest_hold_));
  }

  // It has not answered, and has not been reported.
  static bool is_owed(const Candidate& candidate) {
    return candidate.state == State::kAsked ||
           (candidate.state == State::kStalled && candidate.is_hedged);
  }

  // The same for one that is alive, and far slower than the others. Returns when it would be.
  os::Time pass_over_if_slow(Candidate& candidate) {
    if (!is_owed(candidate) || !another_may_be_faster()) return os::kNever;
    const os::Time now = host_.loop.now();
    const bool alone = result_.holders.size() + 1 >= order_.copies;
    const os::Time slow_at =
        candidate.asked_at + host_.detector.slow_after(candidate.info.address(),
                                                       kPatiencesOfSlow * order_.patience,
                                                       longest_hold_, alone);
    if (!candidate.is_hedged) {
      os::Time hedge_at = slow_at;
      if ((alone || order_.hedges_early) && order_.hedge_after)
        hedge_at = std::min(slow_at, candidate.asked_at + time_to_hedge(candidate));
      if (now < hedge_at) return hedge_at;
      if (!host_.budget.take_hedge()) return now + kRetry;
      candidate.state = State::kStalled;
      candidate.is_hedged = true;
    }
    if (now < slow_at) return slow_at;
    candidate.is_hedged = false;
    if (host_.detector.health(candidate.info.address()) != os::Health::kBusy)
      report_trouble(candidate);
    return os::kNever;
  }

  // That recorder's own lag is no excuse here: it is the usual reason why another is quicker.
  os::Duration time_to_hedge(const Candidate& last) const {
    if (order_.hedges_early) return std::max(order_.hedge_after.value(), longest_hold_ * 3 / 2);
    const os::Duration delay = host_.loop.lag() + host_.network.round_trip(last.info.address());
    // One that was asked in another's place needs that long for the bytes that it lacks.
    const auto place =
        std::ranges::find(result_.asked, last.info.address()) - result_.asked.begin();
    const int times = std::cmp_less(place, order_.copies) ? 1 : kTimesForReplacement;
    return std::max(times * order_.hedge_after.value(),
                    host_.timings.outlier_factor * longest_hold_) +
           2 * delay;
  }

  bool another_may_be_faster() const {
    return order_.urgency == Urgency::kAwaited && !result_.holders.empty() &&
           !object_sender_.pacer().link_is_narrow();
  }

  void report_trouble(const Candidate& candidate) const {
    if (order_.on_trouble) order_.on_trouble(candidate.info.address());
  }

  void decide(Answer answer, std::string problem) {
    if (decided_ && result_.answer == Answer::kEnded) return;
    decided_ = true;
    result_.answer = answer;
    result_.problem = std::move(problem);
  }

  // What is left is kept for others, so it does not wait for silent recorders or for repair.
  bool is_past_its_limit() const {
    return order_.up_to_percent > 0 && !searching_ &&
           candidates_.spread({State::kAsked}).machines() == 0 && suffice_but_for_shares();
  }

  bool any_full() const { return candidates_.spread({State::kFull}).machines() > 0; }

  // Recorders that are down are no reason to say "full".
  bool suffice_but_for_shares() const {
    return any_full() && candidates_.suffice({State::kHeld, State::kFull});
  }

  bool is_full_unless_one_returns() const {
    return any_full() && candidates_.suffice({State::kHeld, State::kFailed});
  }

  // It would be saved if that one were up, and nobody should release marks to make up for it.
  bool is_waiting_for_one_with_room() const {
    return format::is_window(order_.hold.purpose()) && order_.up_to_percent == 0 && any_full() &&
           candidates_.suffice({State::kHeld, State::kAsked, State::kStalled, State::kFailed}) &&
           shares_are_under(kFullPercent);
  }

  // After disks are emptied or added, a few recorders are full and the rest are being filled. Only
  // when that is over is it known whether there is room.
  bool is_full_until_repair_is_done() const {
    return order_.up_to_percent == 0 && any_full() && over_quota_.empty() && settling_ &&
           shares_are_under(kFullPercent);
  }

  bool refusers_have_room() const {
    return 100 * full_held_bytes_ < kFullForAllPercent * full_share_bytes_;
  }

  // A share that is larger than the others can hold only one copy of each of their marks.
  bool would_have_room_if_even() const {
    uint64_t usable_bytes = all_share_bytes_, others_bytes = all_share_bytes_;
    unsigned others_copies = order_.copies;
    for (const uint64_t share_bytes : shares_bytes_) {
      if (--others_copies == 0) break;
      others_bytes -= share_bytes;
      usable_bytes = std::min(usable_bytes, others_bytes / others_copies * order_.copies);
    }
    return order_.has_gateways && 100 * all_held_bytes_ < kFullPercent * usable_bytes;
  }

  // As when two of eight disks are new, and the gateways have not yet begun to fill them. Moves
  // make no room in a zone that is full.
  bool is_full_until_marks_move() const {
    return order_.renew && format::is_window(order_.hold.purpose()) &&
           host_.loop.now() < moves_due_ && over_quota_.empty() && !refusers_have_room() &&
           is_room_uneven() &&
           candidates_.spread({State::kHeld}).zones() >= candidates_.zones_needed();
  }

  // With no more machines than copies, no mark can move, and the room that is left is of no use.
  bool is_room_uneven() const {
    return order_.up_to_percent == 0 && !result_.holders.empty() &&
           (refusers_have_room() || would_have_room_if_even()) && shares_are_under(kFullPercent) &&
           candidates_.spread({State::kHeld, State::kFull}).machines() > order_.copies;
  }

  // In all. A holder's machine may have other recorders, which are not asked, and may be empty.
  bool shares_are_under(uint64_t percent) const {
    const uint64_t untried =
        std::ranges::count(candidates_.all(), State::kUntried, &Candidate::state);
    const uint64_t untried_share_bytes = untried * (all_share_bytes_ / result_.asked.size());
    return 100 * all_held_bytes_ < percent * (all_share_bytes_ + untried_share_bytes);
  }

  // One recorder's word is not enough, since its clock may be wrong.
  bool is_denied() const {
    if (denial_.empty() || first_heard_ != os::kNever) return false;
    return result_.asked.empty() || denied_by_.size() >= std::min(order_.copies, 2U);
  }

  std::string what_had_no_room(const Spread& held) const {
    if (held.machines() < order_.copies)
      return fmt::format("{} recorders are needed and {} had room", order_.copies, held.machines());
    return fmt::format("two zones are needed and only '{}' had room",
                       printable(result_.holders.front().zone()));
  }

  void conclude() {
    const Spread held = candidates_.spread({State::kHeld});
    if (candidates_.is_enough(held)) return decide(Answer::kHeld, "");
    if (decided_) return;
    if (is_denied()) return decide(Answer::kDenied, "it was not saved, because " + denial_);
    if (is_full_until_repair_is_done()) {
      return decide(
          Answer::kUnreachable,
          "some recorders are full, and marks are still being copied to others; try again soon");
    }
    if (suffice_but_for_shares() && is_full_until_marks_move()) {
      awaits_moves_ = true;
      return decide(Answer::kUnreachable,
                    "some recorders are full, and no gateway has yet moved marks to the others; "
                    "try again soon");
    }
    candidates_.drop_moved();
    if (is_waiting_for_one_with_room()) {
      return decide(Answer::kUnreachable,
                    fmt::format("some recorders are full, and another does not answer ({}); see "
                                "`tickrec status`",
                                last_error_));
    }
    if (suffice_but_for_shares() && !over_quota_.empty()) {
      result_.over_quota = true;
      return decide(Answer::kShareFull, over_quota_);
    }
    if (suffice_but_for_shares() && is_room_uneven()) {
      result_.only_uneven = true;
      return decide(
          Answer::kShareFull,
          fmt::format("the room for marks is on too few machines: {}; the others hold {} of their "
                      "{}{}. Gateways move marks to make room, so try again in a few seconds. If "
                      "that fails, free some with `tickrec release`",
                      what_had_no_room(held), format_size(full_held_bytes_),
                      format_size(full_share_bytes_), full_disk_));
    }
    if (suffice_but_for_shares()) {
      result_.only_past_limit = order_.up_to_percent > 0 &&
                                (refusers_have_room() || shares_are_under(kFullForAllPercent));
      const bool is_disk = !full_disk_.empty() && shares_are_under(kFullPercent);
      return decide(Answer::kShareFull,
                    fmt::format("{}: {}; the "
                                "others hold {} of their {}{}. List marks with "
                                "`tickrec marks`, free some with `tickrec release`, and try again",
                                is_disk ? "the recorders' disks have no room for marks"
                                        : "the share of storage for marks is full",
                                what_had_no_room(held), format_size(full_held_bytes_),
                                format_size(full_share_bytes_), full_disk_));
    }
    decide(
        Answer::kUnreachable,
        fmt::format("recorders on {} machines{} are needed and {} answered ({}); see `tickrec "
                    "status`",
                    order_.copies, candidates_.zones_needed() > 1 ? " in more than one zone" : "",
                    held.machines(), last_error_));
  }

  ObjectSender& object_sender_;
  os::Host& host_;
  const HoldOrder& order_;
  MoreRecorders more_;
  Candidates candidates_;
  const os::Time deadline_;
  const os::Time hope_until_;
  const bool minds_repair_;
  const os::Time moves_due_;
  os::Time first_heard_ = os::kNever;  // From any recorder.
  os::Time first_held_ = os::kNever;
  os::Duration longest_hold_{};
  bool searching_ = false;
  bool has_asked_for_zones_ = false;
  bool decided_ = false;
  bool awaits_moves_ = false;
  bool settling_ = false;
  uint64_t all_held_bytes_ = 0;
  uint64_t all_share_bytes_ = 0;
  std::multiset<uint64_t, std::greater<>> shares_bytes_;
  uint64_t full_held_bytes_ = 0;
  uint64_t full_share_bytes_ = 0;
  std::string last_error_ = "no others were found";
  std::string full_disk_;   // In words, if one was the reason for a refusal.
  std::string over_quota_;  // The same.
  std::string denial_;
  std::set<std::string> denied_by_;  // Machines.
  HoldResult result_;
  os::Signal changed_;
  os::Scope tasks_;
};

os::Duration time_to_make_room(const HoldOrder& order) {
  os::Duration time = kRoomWait;
  for (const format::Piece& piece : order.hold.pieces())
    time += kRoomWaitPerByte * static_cast<int64_t>(piece.bytes());
  return std::min(time, order.timeout);
}

os::Task<std::vector<os::Address>> append_everywhere(os::Host& host, Append request,
                                                     std::vector<os::Address> recorders) {
  os::Group<os::Address, Append::Reply> calls(host.loop);
  for (const os::Address& to : recorders) calls.add(to, call(host, to, request, 2s));
  while (auto finished = co_await calls.next()) {
    if (finished->outcome) std::erase(recorders, finished->key);
  }
  co_return recorders;
}

}  // namespace

Place place_request(const format::SessionInfo& session, const std::vector<RecorderInfo>& known) {
  Place request;
  request.set_session(session.id());
  request.set_map(session.map());
  request.set_machine(session.machine());
  request.set_count(kPlacedAtOnce);
  for (const RecorderInfo& info : known) {
    if (info.id().empty()) continue;
    request.add_avoid(info.id());
    request.add_avoid_addresses(info.address());
  }
  return request;
}

MoreRecorders placed_by(Gateways& gateways, const format::SessionInfo& session) {
  return [&gateways, session](const std::vector<RecorderInfo>& known) {
    return gateways.call(place_request(session, known), kPlacingPatiences * Gateways::kPatience);
  };
}

void HoldResult::require_held() const {
  if (held()) return;
  if (answer == Answer::kDenied) throw Error(Cause::kDenied, problem);
  throw Error(answer == Answer::kUnreachable ? Cause::kUnavailable : Cause::kRefused, problem);
}

os::Task<HoldResult> make_hold(ObjectSender& object_sender, HoldOrder order) {
  TICKREC_ASSERT(order.copies > 0 && order.hold.id().size() == HoldId::kSize);
  os::Host& host = object_sender.host();
  os::Time last_poll_for_room = host.loop.now() + time_to_make_room(order);
  const os::Time moves_due = host.loop.now() + kMovesWait;
  Backoff backoff(kFirstPause, kLongestPause);
  std::vector<os::Address> asked;
  bool has_said_why = false;
  for (auto round = std::make_unique<Round>(object_sender, order, true, moves_due);;) {
    if (const std::optional<os::Time> next = round->advance()) {
      co_await round->changed().wait_until(*next);
      continue;
    }
    HoldResult result = co_await round->finish();
    for (const os::Address& address : result.asked) {
      if (std::ranges::count(asked, address) == 0) asked.push_back(address);
    }
    const bool polls_for_room = result.only_uneven && format::is_window(order.hold.purpose()) &&
                                host.loop.now() + kRoomPoll <= last_poll_for_room;
    if (polls_for_room) {
      co_await os::sleep(host.loop, kRoomPoll);
    } else if (result.answer == Answer::kUnreachable && order.renew) {
      if (order.urgency == Urgency::kAwaited && !std::exchange(has_said_why, true))
        log::info("mark waits", "mark", to_hex(order.hold.mark().id()), "why", result.problem);
      co_await backoff.wait(host);
      if (order.urgency != Urgency::kAwaited) co_await host.budget.wait_to_retry();
      co_await order.renew(order);
      if (!round->awaits_moves()) last_poll_for_room = host.loop.now() + time_to_make_room(order);
    } else {
      result.asked = std::move(asked);
      co_return result;
    }
    round = std::make_unique<Round>(object_sender, order, !polls_for_room, moves_due);
  }
}

os::Task<std::vector<os::Address>> withdraw_hold(os::Host& host, const format::Hold& hold,
                                                 const Bytes& secret,
                                                 std::vector<os::Address> asked) {
  // A tombstone without a hold id would release the whole mark.
  TICKREC_ASSERT(hold.id().size() == HoldId::kSize);
  Append request;
  request.set_session(hold.mark().session());
  request.set_salt(hold.mark().salt());
  request.set_hold_secret(secret);
  format::Tombstone& tombstone = *request.add_tombstones();
  tombstone.set_mark(hold.mark().id());
  tombstone.set_hold(hold.id());
  tombstone.set_unix_ms(host.loop.unix_ms());
  return append_everywhere(host, std::move(request), std::move(asked));
}

os::Task<HoldResult> hold_or_withdraw(ObjectSender& object_sender, HoldOrder& order) {
  const Bytes secret = give_fresh_id(order.hold, object_sender.host().random);
  constexpr os::Duration kTimePerByte = std::chrono::microseconds(10);  // 100 kB/s.
  // Nobody will try again, and a withdrawal loses all that was sent, so a slow link gets its time.
  HoldOrder patient = order;
  for (const format::Piece& piece : order.hold.pieces())
    patient.timeout += kTimePerByte * static_cast<int64_t>(piece.bytes() * order.copies);
  HoldResult result = co_await make_hold(object_sender, std::move(patient));
  if (result.held()) {
    order.candidates = result.holders;
  } else {
    co_await withdraw_hold(object_sender.host(), order.hold, secret, result.asked);
  }
  co_return result;
}

}  // namespace tickrec::protocol
