#include "protocol/hold_maker.hpp"

#include <algorithm>

#include "base/text.hpp"
#include "os/scope.hpp"
#include "protocol/candidates.hpp"
#include "protocol/lateness.hpp"

namespace tickrec::protocol {
namespace {

using namespace std::chrono_literals;
using Answer = HoldResult::Answer;
using State = Candidate::State;

// A recorder restarts in about a second.
constexpr os::Duration kFirstRetry = 1s;
constexpr os::Duration kLongestRetry = 2s;
// Before saying "full", for recorders that may have room and be restarting.
constexpr os::Duration kRestartWait = 3s;
// For gateways to move marks out of the way of a large one: a little under the second in which a
// tester should have any answer, and the time to move as many bytes at 10 MB/s.
constexpr os::Duration kRoomWait = 800ms;
constexpr os::Duration kRoomWaitPerByte = 100ns;
constexpr os::Duration kRoomPoll = 100ms;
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

class Attempt {
 public:
  Attempt(ObjectSender& object_sender, HoldOrder order)
      : object_sender_(object_sender),
        host_(object_sender.host()),
        order_(std::move(order)),
        candidates_(order_.copies, order_.zones),
        changed_(host_.loop),
        tasks_(host_.loop) {
    for (const RecorderInfo& info : order_.candidates) candidates_.learn(info);
  }

  // The copies that are under way were made for this hold, and have had their time.
  void ignore_repair() { minds_repair_ = false; }

  os::Task<HoldResult> run() {
    const os::Time deadline = host_.loop.now() + order_.timeout;
    const os::Time hope_until = std::min(deadline, host_.loop.now() + kRestartWait);
    while (!decided_ && !candidates_.suffice({State::kHeld}) && host_.loop.now() < deadline) {
      ask_enough();
      if (is_past_its_limit()) break;
      os::Time give_up = deadline;
      if (!searching_ && candidates_.spread({State::kAsked, State::kStalled}).machines() == 0) {
        const bool has_hope = is_full_unless_one_returns() || is_full_until_repair_is_done();
        if (!has_hope || host_.loop.now() >= hope_until) break;
        give_up = hope_until;
      }
      co_await changed_.wait_until(give_up);
    }
    conclude();
    if (result_.held() && order_.hold.purpose() == format::Hold::WINDOW) co_await ask_for_release();
    co_return std::move(result_);
  }

 private:
  // A mark is listed from its first copy, and its last holder may not have heard of a release yet.
  os::Task<> ask_for_release() {
    if (result_.is_released || host_.loop.now() - kTimeToRelease < first_held_) co_return;
    tasks_.cancel();
    Keep again;
    *again.mutable_hold() = order_.hold;
    os::Group<os::Address, Keep::Reply> calls(host_.loop);
    for (const RecorderInfo& holder : result_.holders)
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
        if (order_.more && !std::exchange(searching_, true)) tasks_.spawn(search());
        return;
      }
      next->state = State::kAsked;
      next->asked_at = host_.loop.now();
      result_.asked.push_back(next->info.address());
      tasks_.spawn(ask(*next));
      tasks_.spawn(watch(*next, order_.patience));
    }
  }

  os::Task<> search() {
    std::vector<RecorderInfo> known;
    for (const Candidate& candidate : candidates_.all()) known.push_back(candidate.info);
    auto found = co_await os::attempt(order_.more(known));
    if (found) {
      for (const RecorderInfo& info : found->recorders()) candidates_.learn(info);
      candidates_.learn_zones(*found);
    }
    if (!found && found.error().cause() == Cause::kDenied) denial_ = found.error().what();
    if (candidates_.all().size() == known.size()) order_.more = nullptr;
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

  // A recorder that fails is replaced, but asked again too: it may be back, with the objects,
  // before its replacement has them.
  os::Task<> ask(Candidate& candidate) {
    const OnProgress on_progress = [&](double part) {
      candidate.part_sent = part;
      if (order_.on_progress) order_.on_progress(candidates_.part_sent());
    };
    for (Backoff backoff(kFirstRetry, kLongestRetry);;) {
      Keep request;
      *request.mutable_hold() = order_.hold;
      request.set_borrow(order_.borrow);
      request.set_saved_window(order_.saved_window);
      request.set_up_to_percent(order_.up_to_percent);
      for (const Bytes& object : order_.attached) request.add_objects(object);
      auto delivery = object_sender_.deliver(candidate.info.address(), std::move(request),
                                             order_.urgency, on_progress);
      auto reply = co_await os::attempt(std::move(delivery));
      changed_.notify();
      if (reply) co_return take(candidate, *reply);
      last_error_ = reply.error().what();
      if (reply.error().cause() == Cause::kDenied) {
        denial_ = last_error_;
        denied_by_.insert(candidate.machine());
      }
      give_up_on(candidate, State::kFailed);
      co_await backoff.wait(host_);
    }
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
    settling_ = settling_ || (minds_repair_ && reply.settling());
    // A zone may have joined since the maker's last placement. A new one tells whether it has.
    if (order_.more) {
      for (const std::string& zone : reply.zones()) candidates_.learn_of_zone(zone);
    }

    if (reply.answer() == Keep::Reply::HELD) {
      candidate.state = State::kHeld;
      lateness_.note_held(host_.loop.now() - candidate.asked_at);
      result_.holders.push_back(candidate.info);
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
      if (!reply.why_full().empty())
        full_disk_ = fmt::format(" (at {}, {})", address, reply.why_full());
    } else if (reply.answer() == Keep::Reply::MISSING) {
      for (const Bytes& id : reply.missing()) result_.gone.emplace(id);
      decide(Answer::kObjectsGone, "part of the window was evicted before it could be held");
    } else if (reply.answer() == Keep::Reply::ENDED) {
      decide(Answer::kEnded, "the mark has been released");
    }
  }

  // A stalled recorder is replaced, but still counts if it answers after all.
  os::Task<> watch(Candidate& candidate, os::Duration patience) {
    const auto waited = [&] { return host_.loop.now() - candidate.asked_at; };
    co_await os::sleep(host_.loop, patience);
    while (candidate.state == State::kAsked) {
      const bool alone = result_.holders.size() + 1 >= order_.copies;
      if (another_may_be_faster() && lateness_.is_slow(waited(), patience, alone)) break;
      const os::Time pinged_at = host_.loop.now();
      auto pong = co_await os::attempt(call(host_, candidate.info.address(), Ping(), patience));
      if (pong) {
        first_heard_ = std::min(first_heard_, host_.loop.now());
        if (pong->disk_stalled() && order_.urgency == Urgency::kAwaited) break;
        if (candidate.state == State::kAsked) lateness_.note_alive(waited());
      } else if (lateness_.is_silent(waited(), patience, first_heard_ <= pinged_at)) {
        break;
      }
      co_await os::sleep_until(host_.loop, pinged_at + patience);
    }
    if (candidate.state != State::kAsked) co_return;
    order_.patience = std::max(order_.patience, 2 * patience);
    give_up_on(candidate, State::kStalled);
    changed_.notify();
  }

  bool another_may_be_faster() const {
    return order_.urgency == Urgency::kAwaited && !result_.holders.empty() &&
           !object_sender_.pacer().link_is_narrow();
  }

  void give_up_on(Candidate& candidate, State state) const {
    candidate.state = state;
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

  // After disks are emptied or added, a few recorders are full and the rest are being filled. Only
  // when that is over is it known whether there is room.
  bool is_full_until_repair_is_done() const {
    return order_.up_to_percent == 0 && any_full() && settling_ && shares_are_under(kFullPercent);
  }

  bool refusers_have_room() const {
    return 100 * full_held_bytes_ < kFullForAllPercent * full_share_bytes_;
  }

  // With no more machines than copies, no mark can move, and the room that is left is of no use.
  bool is_room_uneven() const {
    return order_.up_to_percent == 0 && !result_.holders.empty() && refusers_have_room() &&
           shares_are_under(kFullPercent) &&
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
      return decide(Answer::kShareFull,
                    fmt::format("the share of storage for marks is full: {}; the "
                                "others hold {} of their {}{}. List marks with "
                                "`tickrec marks`, free some with `tickrec release`, and try again",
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
  HoldOrder order_;
  Candidates candidates_;
  os::Time first_heard_ = os::kNever;  // From any recorder.
  os::Time first_held_ = os::kNever;
  Lateness lateness_;
  bool searching_ = false;
  bool has_asked_for_zones_ = false;
  bool decided_ = false;
  bool minds_repair_ = true;
  bool settling_ = false;
  uint64_t all_held_bytes_ = 0;
  uint64_t all_share_bytes_ = 0;
  uint64_t full_held_bytes_ = 0;
  uint64_t full_share_bytes_ = 0;
  std::string last_error_ = "no others were found";
  std::string full_disk_;  // In words, if one was the reason for a refusal.
  std::string denial_;
  std::set<std::string> denied_by_;  // Machines.
  HoldResult result_;
  os::Signal changed_;
  os::Scope tasks_;
};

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
  os::Loop& loop = object_sender.host().loop;
  os::Duration room_wait = kRoomWait;
  for (const format::Piece& piece : order.hold.pieces())
    room_wait += kRoomWaitPerByte * static_cast<int64_t>(piece.bytes());
  const os::Time last_try = loop.now() + std::min(room_wait, order.timeout);
  for (std::vector<os::Address> asked;; co_await os::sleep(loop, kRoomPoll)) {
    Attempt attempt(object_sender, order);
    if (!asked.empty()) attempt.ignore_repair();
    HoldResult result = co_await attempt.run();
    for (const os::Address& address : result.asked) {
      if (std::ranges::count(asked, address) == 0) asked.push_back(address);
    }
    if (result.only_uneven && format::is_window(order.hold.purpose()) &&
        loop.now() + kRoomPoll <= last_try)
      continue;
    result.asked = std::move(asked);
    co_return result;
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
