#include "ledger/keeper/canvasser.hpp"

#include <algorithm>

#include "ledger/timing.hpp"
#include "protocol/rpc.hpp"

namespace tickrec::ledger {
namespace {

// To one keeper. A frozen one would otherwise be sent every entry for seconds.
constexpr size_t kMostUnanswered = 16;

}  // namespace

struct Canvasser::Round {
  Round(os::Loop& loop, Canvass question)
      : request(std::move(question)), tally(request.head().keepers()), heard(loop) {}

  os::Duration time() const {
    const bool syncs = request.kind() == Canvass::PREPARE || request.kind() == Canvass::ACCEPT;
    return syncs ? kSyncTime : kAnswerTime;
  }

  Canvass request;
  Tally tally;
  std::set<int> agreeing;  // Seats.
  size_t pending = 0;
  bool is_overtaken = false;  // By a later entry or ballot.
  bool has_rival = false;
  std::optional<std::pair<Head, os::Address>> ahead;
  Result result;
  os::Signal heard;
};

os::Task<Canvasser::Result> Canvasser::canvass(Canvass request, std::vector<Bytes> given_up) {
  *request.mutable_head() = replica_.head();
  *request.mutable_sender() = self_;
  const auto round = std::make_shared<Round>(host_.loop, std::move(request));
  const Keepers& keepers = round->request.head().keepers();
  for (const Bytes& id : given_up) round->tally.give_up(id);
  std::erase_if(contacts_, [&](const auto& contact) {
    return std::ranges::count(keepers.seats(), contact.first, &protocol::RecorderInfo::id) == 0;
  });

  const bool asks_once = round->request.kind() == Canvass::SOUND_OUT;
  const os::Time deadline = host_.loop.now() + round->time();
  os::Time next_call = host_.loop.now();
  while (!round->tally.is_quorum() && !round->is_overtaken && host_.loop.now() < deadline) {
    if (host_.loop.now() >= next_call) {
      next_call = host_.loop.now() + kHeartbeat;
      for (int seat = 0; seat < keepers.seats_size(); ++seat) {
        if (round->agreeing.contains(seat)) continue;
        ++round->pending;
        calls_.spawn(ask(round, seat));
      }
    }
    co_await round->heard.wait_until(std::min(next_call, deadline));
    if (asks_once && round->pending == 0) break;
  }

  Result result = round->result;
  result.agreed = round->tally.is_quorum() && !round->is_overtaken;
  if (!result.agreed && !round->is_overtaken && !round->has_rival)
    result.why_not = round->tally.why_no_quorum();
  if (const auto& ahead = round->ahead; ahead && seat_of(client_.keepers(), self_) >= 0) {
    replica_.hear_of(ahead->first);
    replica_.catch_up(ahead->second);
  }
  co_return result;
}

os::Task<> Canvasser::ask(std::shared_ptr<Round> round, int seat) {
  const Canvass& request = round->request;
  const Keepers& keepers = request.head().keepers();
  const os::Address address = client_.address_of(keepers.seats(seat));
  if (unanswered_.count(address) >= kMostUnanswered) co_return;
  const auto call = unanswered_.insert(address);
  os::Task<Canvass::Reply> answering = seat == seat_of(keepers, self_)
                                           ? voter_.answer(request)
                                           : protocol::call(host_, address, request, round->time());
  os::Outcome<Canvass::Reply> reply = co_await os::attempt(std::move(answering));
  unanswered_.erase(call);
  --round->pending;
  round->heard.notify();
  if (!reply) co_return;

  note(*reply);
  Result& result = round->result;
  result.highest_promise = std::max(result.highest_promise, reply->promise());
  if (reply->has_ahead()) round->ahead = {reply->ahead(), address};
  if (reply->has_ahead() || replica_.is_superseded() ||
      (request.has_ballot() && reply->promise() > request.ballot()))
    round->is_overtaken = true;
  const os::Address& leader = reply->known().leader();
  if (!leader.empty() && leader != self_.address()) round->has_rival = true;
  if (!reply->agreed()) co_return;
  round->agreeing.insert(seat);
  if (!reply->has_others_leases_ms()) result.all_know_leases = false;
  result.others_leases_end =
      std::max(result.others_leases_end,
               host_.loop.now() + std::chrono::milliseconds(reply->others_leases_ms()));
  round->tally.add(reply->known().recorder());
  if (reply->has_vote() &&
      (!result.highest_vote || reply->vote().ballot() > result.highest_vote->ballot()))
    result.highest_vote = reply->vote();
}

void Canvasser::note(const Canvass::Reply& reply) {
  client_.learn(reply.known());
  Contact& contact = contacts_[reply.known().recorder().id()];
  contact.heard = host_.loop.now();
  if (reply.agreed()) contact.agreed = contact.heard;
  contact.unix_ms = reply.known().unix_ms();
  contact.room_bytes = reply.room_bytes();
  contact.is_on_reserve = reply.on_reserve();
}

os::Time Canvasser::last_agreed(const Bytes& recorder_id) const {
  const auto contact = contacts_.find(recorder_id);
  return contact == contacts_.end() ? os::Time::min() : contact->second.agreed;
}

int64_t Canvasser::agreed_unix_ms(int64_t expected) const {
  std::vector<int64_t> readings;
  readings.reserve(contacts_.size());
  for (const auto& [id, contact] : contacts_) {
    readings.push_back(contact.unix_ms +
                       (host_.loop.now() - contact.heard) / std::chrono::milliseconds(1));
  }
  if (readings.empty()) return expected;
  std::ranges::sort(readings);
  return std::clamp(expected, readings[(readings.size() - 1) / 2], readings[readings.size() / 2]);
}

bool Canvasser::is_too_small(uint64_t room_bytes) const {
  const size_t larger = std::ranges::count_if(contacts_, [&](const auto& contact) {
    return contact.second.room_bytes / 3 * 2 > room_bytes;
  });
  return replica_.rows().bytes() > room_bytes / 2 && 2 * larger > contacts_.size();
}

bool Canvasser::is_too_small(const protocol::RecorderInfo& keeper) const {
  const auto contact = contacts_.find(keeper.id());
  return contact != contacts_.end() && is_too_small(contact->second.room_bytes);
}

bool Canvasser::needs_a_reserve() const {
  const size_t seats = replica_.head().keepers().seats_size();
  const size_t on_reserve = std::ranges::count_if(
      contacts_, [](const auto& contact) { return contact.second.is_on_reserve; });
  return on_reserve > seats - quorum_of(seats);
}

uint64_t Canvasser::room_bytes() const {
  uint64_t least = UINT64_MAX;
  for (const auto& [id, contact] : contacts_) least = std::min(least, contact.room_bytes);
  return least;
}

}  // namespace tickrec::ledger
