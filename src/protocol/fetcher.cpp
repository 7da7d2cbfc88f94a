#include "protocol/fetcher.hpp"

#include <algorithm>
#include <bit>
#include <map>
#include <set>

#include "base/log.hpp"
#include "os/budget.hpp"
#include "os/detector.hpp"
#include "os/scope.hpp"
#include "protocol/recorder.pb.h"
#include "protocol/rpc.hpp"

namespace tickrec::protocol {
namespace {

using namespace std::chrono_literals;

// Small enough that the holders share a checkpoint evenly, and that a slow one delays little of it.
constexpr uint64_t kRequestBytes = 512 << 10;
constexpr size_t kRequestObjects = 256;
constexpr unsigned kRequestsPerHolder = 2;  // One on the wire while the other is unpacked.
// A longer round trip needs more bytes on their way, and several connections to get them going.
constexpr unsigned kMostRequestsPerHolder = 48;
constexpr int kRoundsOfSlowStart = 8;
constexpr uint64_t kLeastRequestBytes = 16 << 10;
constexpr unsigned kLanes = 8;
// A holder gets time to reconnect, but a dead one does not keep the fetch from ending.
constexpr unsigned kFailuresPerHolder = 3;
// It can be long, since others are asked for the same objects meanwhile.
constexpr os::Duration kTimeout = 15s;
constexpr os::Duration kTimeForOptional = 1s;
// The only holder of an object is given up once it has been silent for twice this.
constexpr os::Duration kTimeToPing = 400ms;
constexpr os::Duration kPauseAfterFailure = 100ms;
// On an idle network: before a holder that has yet to reply is asked for what another owes, and
// before any is asked again.
constexpr os::Duration kAskAnotherAfter = 50ms;
constexpr os::Duration kAskAgainAfter = 10ms;
// Each late object that arrives renews the patience for the rest, to at least this.
constexpr os::Duration kLeastRenewal = 500ms;
// An object that a holder lacked a moment ago counts for this part of its size in a request. Most
// such asks are in vain, and each takes time from a holder that is busy receiving.
constexpr uint64_t kAsksForEachLateObject = 8;

std::vector<Wanted> want_each(const std::vector<ObjectId>& ids) {
  std::vector<Wanted> wanted;
  wanted.reserve(ids.size());
  for (const ObjectId& id : ids) wanted.push_back({id});
  return wanted;
}

bool is_bound(const Wanted& object) { return object.where != Wanted::Where::kAnywhere; }

// The state of one Fetcher::fetch.
class Transfer {
 public:
  Transfer(os::Host& host, const std::vector<os::Address>& addresses,
           std::set<os::Address>& laggards, const std::vector<Wanted>& wanted,
           os::Duration patience, os::Duration deference, BytesView session)
      : host_(host),
        deference_(deference),
        session_(session),
        laggards_(laggards),
        last_object_(host.loop.now()),
        renewal_(std::max(patience, kLeastRenewal)),
        patient_until_(patience > 0s ? host.loop.now() + patience : os::kNever),
        round_trip_(round_trip_to(host, addresses)),
        calls_(host.loop) {
    for (const os::Address& address : addresses) holders_.push_back({address});
    for (const Wanted& object : wanted) {
      if (is_bound(object) && std::ranges::count(holders_, object.holder, &Holder::address) == 0)
        holders_.push_back({.address = object.holder, .has_only_its_own = true});
    }
    // So that many re-runs of one mark do not all start with the same holder.
    std::shuffle(holders_.begin(), holders_.end(), host.random);
    std::set<ObjectId> seen;
    for (const Wanted& object : wanted) {
      if (seen.insert(object.id).second) remaining_.emplace(seen.size(), Item{object});
    }
    if (round_trip_ <= kFar) return;
    requests_per_holder_ =
        std::min<int64_t>(kLanes + 15 * round_trip_ / kFar, kMostRequestsPerHolder);
    // So that all is asked for at once, and spread evenly.
    uint64_t bytes = 0;
    for (const auto& [place, item] : remaining_) bytes += item.wanted.bytes;
    request_bytes_ = std::clamp(bytes / (holders_.size() * requests_per_holder_) + 1,
                                kLeastRequestBytes, kRequestBytes);
  }

  os::Task<std::vector<ObjectId>> run(Fetcher::Take take) {
    os::Scope watching(host_.loop);
    std::set<os::Address> only_holders;
    for (const auto& [place, item] : remaining_) {
      if (item.wanted.where == Wanted::Where::kOnlyThere &&
          only_holders.insert(item.wanted.holder).second)
        watching.spawn(until_silent(host_, item.wanted.holder, kTimeToPing));
    }
    while (worth_waiting()) {
      for (unsigned round = 0; round < requests_per_holder_; ++round) {
        for (size_t holder = 0; holder < holders_.size(); ++holder) ask(holder);
      }
      const os::Time look_again = host_.loop.now() + ask_again_after(host_.loop.now());
      if (calls_.pending() == 0) co_await os::sleep_until(host_.loop, look_again);
      auto finished = co_await calls_.next(look_again);
      if (finished) settle(finished->key, finished->outcome, take);
    }
    for (const Holder& holder : holders_) {
      if (holder.requests > 0 && !holder.last_reply_took) laggards_.insert(holder.address);
    }
    std::vector<ObjectId> missing;
    for (const auto& [place, item] : remaining_) missing.push_back(item.wanted.id);
    co_return missing;
  }

  void give_up_after(os::Duration longest_stall) { longest_stall_ = longest_stall; }

  // The most holders that have not said that they lack one object that is still missing.
  unsigned holders_in_doubt() const {
    size_t most = 0;
    for (const auto& [place, item] : remaining_)
      most = std::max(most, holders_.size() - item.denied_by.size());
    return most;
  }

 private:
  struct Holder {
    os::Address address;
    bool has_only_its_own = false;
    unsigned requests = 0;
    unsigned requests_ever = 0;
    unsigned failures = 0;  // In a row.
    os::Time rests_until;
    std::optional<os::Duration> last_reply_took;
  };
  struct Item {
    Wanted wanted;
    bool is_left_to_one = !wanted.holder.empty();  // Until that one has failed to give it.
    std::set<size_t> asking;                       // The holders that are being asked,
    os::Time asked_at;                             // and when the last of them was.
    std::map<size_t, os::Time> lacked_at;
    std::set<size_t> denied_by;  // Those that sent nothing, rather than a bad copy.
  };
  struct Request {
    size_t holder;
    os::Time sent_at;
    std::vector<size_t> places;
  };

  bool patient() const { return patient_until_ != os::kNever; }

  bool may_have(size_t holder, const Item& item) const {
    if (is_bound(item.wanted) ? holders_[holder].address != item.wanted.holder
                              : holders_[holder].has_only_its_own)
      return false;
    if (item.wanted.where == Wanted::Where::kOnlyThere && is_silent(holder)) return false;
    const bool may_come = patient() && item.wanted.where != Wanted::Where::kOnlyThere;
    return holders_[holder].failures < kFailuresPerHolder &&
           (may_come || !item.lacked_at.contains(holder));
  }

  bool worth_waiting() const {
    if (host_.loop.now() - last_object_ >= longest_stall_) return false;
    const bool patience_is_over = host_.loop.now() >= patient_until_;
    const bool has_stalled = !patient() && host_.loop.now() >= last_object_ + kTimeForOptional;
    return std::ranges::any_of(remaining_, [&](const auto& entry) {
      const Wanted& object = entry.second.wanted;
      const bool may_give_up = patience_is_over || (has_stalled && object.is_optional);
      if (may_give_up && !entry.second.lacked_at.empty()) return false;
      if (is_bound(object) && (patience_is_over || has_stalled)) return false;
      for (size_t holder = 0; holder < holders_.size(); ++holder) {
        if (may_have(holder, entry.second)) return true;
      }
      return false;
    });
  }

  // After how long this holder would have done far better than one that still owes a reply. If all
  // are slow, or this process is, that is long too, so overload adds no requests (rule 39).
  os::Duration overdue_for(const Holder& holder) const {
    if (round_trip_ > kFar) return kAskAnotherAfter + kRoundsOfSlowStart * round_trip_;
    if (!holder.last_reply_took) return host_.detector.patience(holder.address, kAskAnotherAfter);
    return host_.detector.slow_after(holder.address, kAskAgainAfter, *holder.last_reply_took);
  }

  bool is_silent(size_t holder) const {
    return host_.detector.health(holders_[holder].address) == os::Health::kSilent;
  }

  // The longer nothing comes, the likelier it is that the holders are overloaded.
  os::Duration ask_again_after(os::Time now) const {
    return std::clamp<os::Duration>((now - last_object_) / 4, kAskAgainAfter, kAskAnotherAfter);
  }

  bool should_ask(size_t holder, const Item& item, os::Time now, os::Duration overdue) const {
    if (!may_have(holder, item)) return false;
    const auto lacked = item.lacked_at.find(holder);
    if (item.is_left_to_one && item.wanted.holder != holders_[holder].address &&
        (now < last_object_ + overdue || lacked != item.lacked_at.end()))
      return false;
    if (lacked != item.lacked_at.end() && now < lacked->second + ask_again_after(now)) return false;
    return item.asking.empty() ||
           (holders_[holder].requests == 0 && now >= item.asked_at + overdue);
  }

  void ask(size_t index) {
    Holder& holder = holders_[index];
    const os::Time now = host_.loop.now();
    if (holder.requests == requests_per_holder_ || now < holder.rests_until) return;
    if ((laggards_.contains(holder.address) || is_silent(index)) &&
        now < last_object_ + kAskAnotherAfter)
      return;
    const os::Duration overdue = overdue_for(holder);
    std::optional<bool> may_hedge;
    // The size of a request may be what made it fail.
    const uint64_t room = holder.failures == 0 ? request_bytes_ : 1;
    Request request{index, now};
    Fetch fetch;
    fetch.set_deference_ms(deference_ / 1ms);
    fetch.set_session(Bytes(session_));
    uint64_t bytes = 0;
    for (auto& [place, item] : remaining_) {
      if (bytes >= room || request.places.size() == kRequestObjects) break;
      if (!should_ask(index, item, now, overdue)) continue;
      if (!std::ranges::all_of(item.asking, std::bind_front(&Transfer::is_silent, this))) {
        if (!may_hedge) may_hedge = host_.budget.take_hedge();
        if (!*may_hedge) continue;
      }
      item.asking.insert(index);
      item.asked_at = now;
      request.places.push_back(place);
      fetch.add_ids(item.wanted.id.bytes());
      bytes += item.wanted.bytes / (item.lacked_at.contains(index) ? kAsksForEachLateObject : 1);
    }
    if (request.places.empty()) return;
    ++holder.requests;
    const os::Lane lane = os::bulk_lane(round_trip_ > kFar ? holder.requests_ever++ % kLanes : 0);
    calls_.add(std::move(request), call(host_, holder.address, fetch, kTimeout, lane));
  }

  void note_reply(Holder& holder, const Request& request) {
    holder.last_reply_took = host_.loop.now() - request.sent_at;
    laggards_.erase(holder.address);
  }

  void settle(const Request& request, os::Outcome<Fetch::Reply>& reply, const Fetcher::Take& take) {
    Holder& holder = holders_[request.holder];
    --holder.requests;
    holder.failures = reply ? 0 : holder.failures + 1;
    if (!reply) {
      if (reply.error().cause() == Cause::kDenied) throw Error(reply.error());
      log::debug("fetch failed", "from", holder.address, "error", reply.error().what());
      holder.rests_until = host_.loop.now() + kPauseAfterFailure;
    } else {
      note_reply(holder, request);
      log::debug("fetched", "from", holder.address, "objects", request.places.size(), "lacked",
                 std::ranges::count_if(reply->objects(), &Bytes::empty), "bytes",
                 reply->ByteSizeLong(), "ms", *holder.last_reply_took / 1ms);
    }
    for (int i = 0; i < std::ssize(request.places); ++i) {
      const auto found = remaining_.find(request.places[i]);
      if (found == remaining_.end()) continue;
      Item& item = found->second;
      item.asking.erase(request.holder);
      if (holder.address == item.wanted.holder) item.is_left_to_one = false;
      if (!reply) continue;
      format::Object object(i < reply->objects_size() ? std::move(*reply->mutable_objects(i)) : "");
      if (object.id() == item.wanted.id) {
        const bool came_late = !item.lacked_at.empty() || is_bound(item.wanted);
        remaining_.erase(found);
        last_object_ = host_.loop.now();
        if (came_late) patient_until_ = std::max(patient_until_, last_object_ + renewal_);
        take(std::move(object));
      } else {
        item.lacked_at[request.holder] = host_.loop.now();
        if (object.size() == 0) item.denied_by.insert(request.holder);
      }
    }
  }

  os::Host& host_;
  os::Duration deference_;
  const BytesView session_;
  std::set<os::Address>& laggards_;
  os::Time last_object_;  // Arrived, or else the transfer began.
  os::Duration longest_stall_ = os::Duration::max();
  os::Duration renewal_;
  os::Time patient_until_;
  os::Duration round_trip_;
  unsigned requests_per_holder_ = kRequestsPerHolder;
  uint64_t request_bytes_ = kRequestBytes;
  std::vector<Holder> holders_;
  std::map<size_t, Item> remaining_;  // By place in the order wanted.
  os::Group<Request, Fetch::Reply> calls_;
};

}  // namespace

void want(std::vector<Wanted>& wanted, const format::Piece& piece) {
  for (const std::string& id : piece.objects()) {
    wanted.push_back({ObjectId(id), piece.bytes() / piece.objects_size() + 1});
  }
}

os::Duration round_trip_to(const os::Host& host, const std::vector<os::Address>& holders) {
  os::Duration least{};
  for (const os::Address& holder : holders) {
    const os::Duration one = host.network.round_trip(holder);
    if (one > 0s && (least == 0s || one < least)) least = one;
  }
  return least;
}

os::Task<> connect_for_fetching(os::Host& host, os::Address holder) {
  os::Group<unsigned, Fetch::Reply> calls(host.loop);
  const Fetch nothing;
  for (unsigned lane = 1; lane < kLanes; ++lane)
    calls.add(lane, call(host, holder, nothing, kTimeout, os::bulk_lane(lane)));
  while (co_await calls.next()) continue;
}

// 100 ms for each doubling: 0.6 s at a minute, 2.2 s at a month, and always far below kTimeout.
os::Duration deference_of_mark(std::chrono::milliseconds age) {
  return 100ms * std::bit_width(static_cast<uint64_t>(std::max<int64_t>(age / 1s, 0)));
}

os::Task<std::vector<ObjectId>> Fetcher::fetch(std::vector<Wanted> wanted, Take take,
                                               os::Duration patience) {
  Transfer transfer(host_, holders_, laggards_, wanted, patience, deference_, session_);
  co_return co_await transfer.run(std::move(take));
}

os::Task<unsigned> Fetcher::fetch_in_reach(std::vector<Wanted> wanted, Take take,
                                           os::Duration longest_stall) {
  Transfer transfer(host_, holders_, laggards_, wanted, {}, deference_, session_);
  transfer.give_up_after(longest_stall);
  co_await transfer.run(std::move(take));
  co_return transfer.holders_in_doubt();
}

os::Task<std::vector<Bytes>> Fetcher::fetch_what_is_left(std::vector<ObjectId> ids) {
  std::vector<Bytes> contents(ids.size());
  const Take keep = [&](const format::Object& object) {
    contents.at(std::ranges::find(ids, object.id()) - ids.begin()) = object.content();
  };
  Transfer transfer(host_, holders_, laggards_, want_each(ids), {}, deference_, session_);
  co_await transfer.run(keep);
  if (transfer.holders_in_doubt() == 0) co_return contents;
  fail(Cause::kUnavailable, "a recorder that may have an object does not give it; try again later");
}

os::Task<std::vector<format::Object>> Fetcher::fetch_all(std::vector<ObjectId> ids) {
  std::map<ObjectId, format::Object> arrived;
  const Take keep = [&](format::Object object) { arrived.emplace(object.id(), object); };
  const std::vector<ObjectId> missing = co_await fetch(want_each(ids), keep);
  if (!missing.empty()) {
    fail(Cause::kUnavailable, "none of {} recorders gave object {}; `tickrec status` shows them",
         holders_.size(), missing.front());
  }
  std::vector<format::Object> objects;
  objects.reserve(ids.size());
  for (const ObjectId& id : ids) objects.push_back(arrived.at(id));
  co_return objects;
}

}  // namespace tickrec::protocol
