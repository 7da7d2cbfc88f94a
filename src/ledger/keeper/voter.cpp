#include "ledger/keeper/voter.hpp"

#include "ledger/keepers.hpp"
#include "ledger/timing.hpp"

namespace tickrec::ledger {

os::Task<Canvass::Reply> Voter::answer(Canvass request) {
  client_.learn(request.head().keepers());
  client_.learn(request.sender());
  if (request.head().keepers().lineage() == client_.keepers().lineage()) {
    follow(request);
    co_await draw_level(request);
  }

  // Nothing waits from here until the promise or the vote is made.
  Canvass::Reply reply;
  reply.set_agreed(may_agree(request));
  if (reply.agreed() && request.grants()) {
    std::erase_if(leases_end_, [&](const auto& one) { return one.second < loop_.now(); });
    leases_end_[request.lessor()] = loop_.now() + kLeaseWait;
  }
  const os::Duration others_leases = end_of_leases(request.lessor()) - loop_.now();
  reply.set_others_leases_ms(std::chrono::ceil<std::chrono::milliseconds>(others_leases).count());
  const bool is_binding =
      reply.agreed() && (request.kind() == Canvass::PREPARE || request.kind() == Canvass::ACCEPT);
  if (is_binding) {
    TICKREC_ASSERT(storage_.is_whole() &&
                   storage_.head().hash() == request.head().hash());  // Rule 26.
    const Vote* vote = storage_.vote();
    Stored record;
    *record.mutable_promise() = request.ballot();
    if (request.kind() == Canvass::PREPARE) {
      if (vote != nullptr) *reply.mutable_vote() = *vote;
    } else if (vote == nullptr || vote->ballot() < request.ballot()) {
      *record.mutable_vote()->mutable_ballot() = request.ballot();
      record.mutable_vote()->mutable_entry()->Swap(request.mutable_entry());
    }
    storage_.write(record);
  }
  *reply.mutable_promise() = storage_.promise();
  if (!replica_.is_superseded() && replica_.entry() > request.head().clock().entry())
    *reply.mutable_ahead() = replica_.head();
  if (is_binding || (reply.agreed() && request.kind() == Canvass::RECRUIT))
    co_await storage_.sync();

  *reply.mutable_known() = whereabouts();
  reply.set_room_bytes(space_.room_bytes());
  reply.set_on_reserve(storage_.is_on_reserve());
  reply.set_catching_up(replica_.is_catching_up());
  co_return reply;
}

// A snapshot takes longer, and goes on after the answer.
os::Task<> Voter::draw_level(const Canvass& request) {
  const auto is_behind = [&] {
    return !replica_.is_usable() || replica_.entry() < request.head().clock().entry();
  };
  replica_.hear_of(request.head());
  if (is_behind()) replica_.catch_up(request.sender().address());
  const os::Time deadline = loop_.now() + kHeartbeat;
  while (is_behind() && replica_.is_catching_up() && loop_.now() < deadline)
    co_await replica_.changed().wait_until(deadline);
}

bool Voter::may_agree(const Canvass& request) const {
  if (!replica_.is_usable() ||
      request.head().keepers().lineage() != replica_.head().keepers().lineage())
    return false;
  if (request.kind() == Canvass::RECRUIT) return replica_.entry() >= request.head().clock().entry();
  if (replica_.head().hash() != request.head().hash()) return false;
  // Rule 38: one of 0.3.0 would not wait for leases to end.
  if (request.lessor() == 0 &&
      (request.kind() == Canvass::SOUND_OUT || request.kind() == Canvass::PREPARE) &&
      (end_of_leases(request.lessor()) > loop_.now() ||
       replica_.seats_known_since() + kLeaseWait > loop_.now()))
    return false;
  const bool is_free = leader().empty() || last_followed(request.sender());
  if (request.kind() == Canvass::SOUND_OUT) return is_free;
  return request.ballot() >= storage_.promise() && (is_free || request.kind() != Canvass::PREPARE);
}

os::Time Voter::end_of_leases(uint64_t but_for_lessor) const {
  os::Time end = loop_.now();
  for (const auto& [lessor, until] : leases_end_) {
    if (lessor == 0 || lessor != but_for_lessor) end = std::max(end, until);
  }
  return end;
}

void Voter::follow(const Canvass& request) {
  const bool leads = request.kind() == Canvass::HEARTBEAT || request.kind() == Canvass::ACCEPT;
  if (!leads || request.ballot() < storage_.promise()) return;
  if (!last_followed(request.sender())) new_leader_.notify();
  leader_ = request.sender();
  leader_heard_ = loop_.now();
}

os::Time Voter::leader_heard() const {
  return seat_of(client_.keepers(), leader_) < 0 ? os::Time::min() : leader_heard_;
}

os::Address Voter::leader() const {
  return leader_heard() + kLoyalty > loop_.now() ? leader_.address() : "";
}

Whereabouts Voter::whereabouts() const {
  Whereabouts known;
  *known.mutable_recorder() = self_;
  if (client_.keepers().has_lineage()) *known.mutable_keepers() = client_.keepers();
  if (replica_.is_usable()) known.set_leader(leader());
  known.set_unix_ms(loop_.unix_ms());
  return known;
}

}  // namespace tickrec::ledger
