#include "protocol/object_sender.hpp"

#include <algorithm>
#include <optional>
#include <ranges>
#include <set>
#include <unordered_map>

#include "base/limits.hpp"
#include "base/log.hpp"
#include "os/scope.hpp"
#include "os/signal.hpp"
#include "protocol/bulk/bulk.pb.h"
#include "protocol/bulk/traffic.hpp"
#include "protocol/press_lock.hpp"
#include "protocol/rpc.hpp"

namespace tickrec::protocol {
namespace {

constexpr os::Duration kTimeout = std::chrono::seconds(4);
constexpr os::Duration kTimeoutPerByte = std::chrono::microseconds(10);  // 100 kB/s.
// A larger message takes the bulk connection, so that no press waits behind it.
constexpr size_t kUrgentBytes = 64 * limits::kKiB;
// A tenth of a second of a small machine, or much more of a narrow link.
constexpr size_t kLargeBytes = 4 * limits::kMiB;
// Less is sent again sooner than another recorder could be asked to fetch it.
constexpr size_t kBytesWorthALoan = 2 * limits::kMiB;
// For a message to another recorder to land, beyond twice the longest to this one.
constexpr os::Duration kLeastWaitForLender = std::chrono::milliseconds(250);
// A recorder gives up on its loans sooner.
constexpr os::Duration kTimeToBorrow = std::chrono::seconds(10);
constexpr os::Duration kTimeToBorrowObject = std::chrono::milliseconds(5);
// A recorder that keeps losing what it is sent (it evicts at once, or its disk is failing) must not
// be fed for ever.
constexpr int kMaxSetbacks = 8;

os::Duration pause_in(const Store::Reply& reply) {
  return std::chrono::milliseconds(reply.pause_ms());
}
os::Duration pause_in(const Keep::Reply& /*reply*/) { return {}; }

template <typename Request>
size_t object_bytes(const Request& request) {
  size_t bytes = 0;
  for (const Bytes& object : request.objects()) bytes += object.size();
  return bytes;
}

bool may_wait_for_sync(const Keep& /*request*/) { return true; }
bool may_wait_for_sync(const Store& request) { return request.awaits_sync(); }

const auto& pieces_of(const Store& request) { return request.pieces(); }
const auto& pieces_of(const Keep& request) { return request.hold().pieces(); }

const auto& session_of(const Store& request) { return request.session(); }
const auto& session_of(const Keep& request) { return request.hold().session(); }

using Sizes = std::unordered_map<ObjectId, size_t>;

// A piece gives only the size of all its objects together.
template <typename Request>
Sizes guess_sizes(const Request& request) {
  Sizes sizes;
  for (const format::Piece& piece : pieces_of(request)) {
    for (const Bytes& id : piece.objects()) sizes.emplace(id, piece.bytes() / piece.objects_size());
  }
  return sizes;
}

template <typename Ids>
size_t total_of(const Ids& ids, const Sizes& sizes) {
  size_t bytes = 0;
  for (const Bytes& id : ids) {
    if (const auto size = sizes.find(ObjectId(id)); size != sizes.end()) bytes += size->second;
  }
  return bytes;
}

// Takes the objects that are gone out of `sendable`. Any that would make the message far larger
// than was guessed are left for the next.
template <typename Request>
void attach(std::vector<Bytes> contents, const std::vector<ObjectId>& ids, Request& request,
            Sizes& sendable) {
  size_t bytes = object_bytes(request);
  for (size_t i = 0; i < ids.size(); ++i) {
    if (contents[i].empty()) {
      sendable.erase(ids[i]);
    } else if (bytes < limits::kObjectBytes) {
      bytes += contents[i].size();
      request.add_objects(std::move(contents[i]));
    }
  }
}

}  // namespace

// The keys that one delivery leaves to its recorder to make. The build goes first, and then the
// rest while they are being made.
class ObjectSender::Making {
 public:
  template <typename Request>
  Making(ObjectSender& sender, os::Address to, const Request& request, KeysToMake keys,
         Urgency urgency)
      : sender_(sender), to_(std::move(to)), keys_(std::move(keys)), call_(sender.host_.loop) {
    if (keys_.empty()) return;
    remake_ = keys_.request(session_of(request));
    remake_.set_is_awaited(urgency == Urgency::kAwaited);
    for (const format::Piece& piece : pieces_of(request)) {
      if (piece.kind() == format::Piece::BUILD)
        build_.insert(piece.objects().begin(), piece.objects().end());
    }
  }

  bool is_over() const { return keys_.empty(); }
  bool holds_back(const Bytes& id) const {
    return !is_over() && (is_asked() ? keys_.has(id) : !build_.contains(id));
  }
  void ask_once_it_has_the_build(const KeysToMake::Ids& missing) {
    if (is_over() || is_asked() || missing.empty() ||
        std::ranges::any_of(missing, [this](const Bytes& id) { return build_.contains(id); }))
      return;
    const os::Duration patience = keys_.patience(remake_.session());
    deadline_ = sender_.host_.loop.now() + patience;
    call_.add(true, sender_.remake(to_, std::move(remake_), kTimeout + patience));
  }
  // After this nothing is held back. A recorder that is late goes on, beside the sending.
  os::Task<> finish() {
    co_await call_.next(deadline_);
    keys_ = {};
  }

 private:
  bool is_asked() const { return deadline_ != os::kNever; }

  ObjectSender& sender_;
  const os::Address to_;
  KeysToMake keys_;
  Remake remake_;
  std::set<Bytes> build_;
  os::Time deadline_ = os::kNever;
  os::Group<bool, bool> call_;
};

template <typename Request>
os::Task<KeysToMake> ObjectSender::keys_to_make(const Request& request,
                                                const typename Request::Reply& reply,
                                                bool replaces_a_holder) {
  KeysToMake keys;
  const format::SessionInfo& session = session_of(request);
  if (!reply.remakes() || !would_have_made(session, session.world_bytes())) co_return keys;
  for (const format::Piece& piece : pieces_of(request)) {
    if (!KeysToMake::may_be_in(piece, reply.missing())) continue;
    std::vector<ObjectId> root(1, ObjectId(piece.objects(0)));
    const std::vector<Bytes> manifest = co_await source_(std::move(root));
    if (!manifest.front().empty()) keys.add(piece, manifest.front(), reply.missing());
  }
  const MakingCosts costs = replaces_a_holder ? making_costs_.for_one_copy() : making_costs_;
  co_return !has_recipe_failed_ && costs.favour_making(session, keys.bytes()) ? keys : KeysToMake();
}

os::Task<bool> ObjectSender::remake(os::Address to, Remake request, os::Duration timeout) {
  request.set_session_key(session_key_);
  auto reply = co_await os::attempt(call(host_, to, request, timeout));
  if (!reply) log::debug("step 0 was not made again", "recorder", to, "why", reply.error().what());
  if (reply && reply->differs()) note_failed_recipe();
  co_return reply && !reply->differs();
}

void ObjectSender::note_failed_recipe() {
  if (!std::exchange(has_recipe_failed_, true))
    log::info("the game does not make this world again, so it is sent; see 'tickrec doctor'");
}

os::Task<> ObjectSender::prepare(os::Address to, Store request, os::Duration timeout) {
  request.set_session_key(session_key_);
  const Store::Reply reply = co_await send(to, request);
  const KeysToMake keys = co_await keys_to_make(request, reply, false);
  if (!keys.empty()) co_await remake(to, keys.request(request.session()), timeout);
}

std::shared_ptr<Traffic> ObjectSender::traffic_to(const os::Address& recorder) {
  std::erase_if(traffic_, [](const auto& known) { return known.second.expired(); });
  std::shared_ptr<Traffic> traffic = traffic_[recorder].lock();
  if (!traffic) traffic_[recorder] = traffic = std::make_shared<Traffic>(host_.loop);
  return traffic;
}

template <typename Request>
os::Task<typename Request::Reply> ObjectSender::send(os::Address to, Request& request,
                                                     unsigned lane) {
  const size_t bytes = object_bytes(request);
  const os::Duration timeout = kTimeout + kTimeoutPerByte * static_cast<int64_t>(bytes);
  const bool is_bulk = bytes > kUrgentBytes || lane > 0;
  auto sent = call(host_, to, request, timeout, is_bulk ? os::bulk_lane(lane) : os::Lane::kUrgent);
  // Clearing would keep their memory, and every delivery would need as much again for its next
  // turn.
  request.mutable_objects()->DeleteSubrange(0, request.objects_size());
  const os::Time sent_at = host_.loop.now();
  const uint64_t delivered = pacer_.delivered_to(to);
  typename Request::Reply reply = co_await sent;
  pacer_.note_round_trip(to, host_.network.round_trip(to));
  // A last reply may wait for a sync, which says nothing of the link.
  if (!may_wait_for_sync(request) || !reply.missing().empty()) {
    pacer_.measure(to, bytes, host_.loop.now() - sent_at,
                   {lane, pacer_.delivered_to(to) - delivered},
                   host_.loop.lag() + host_.detector.condition(to).lag);
  }
  if constexpr (std::is_same_v<Request, Store>) {
    if (reply.quiet()) pacer_.end_rest();
  }
  co_return reply;
}

// One deliver(). Its own loop decides everything. Across a far link, helpers keep more messages on
// their way.
template <typename Request>
class ObjectSender::Delivery {
 public:
  using Reply = typename Request::Reply;

  Delivery(ObjectSender& sender, os::Address to, Request request, Urgency urgency,
           OnProgress on_progress)
      : sender_(sender),
        loop_(sender.host_.loop),
        pacer_(sender.pacer_),
        to_(std::move(to)),
        traffic_(sender.traffic_to(to_)),
        request_(std::move(request)),
        may_borrow_(request_.borrow()),
        urgency_(urgency),
        on_progress_(std::move(on_progress)),
        helpers_(loop_) {
    request_.clear_borrow();
    request_.set_session_key(sender.session_key_);
  }

  os::Task<Reply> run() {
    co_await ask();
    if (is_over()) co_return std::move(reply_);
    traffic_->zone = reply_.recorder().zone();
    sendable_ = guess_sizes(request_);
    bytes_ = bytes_left();
    if (may_borrow_ && bytes_ >= kLargeBytes) pacer_.probe();
    const bool replaces_a_holder = may_borrow_ && urgency_ == Urgency::kAwaited;
    KeysToMake keys = co_await sender_.keys_to_make(request_, reply_, replaces_a_holder);
    making_.emplace(sender_, to_, request_, std::move(keys), urgency_);
    if (urgency_ != Urgency::kAwaited) pause_left_ = longest_pause(bytes_);
    pauses_end_ = loop_.now() + kOldestToPause;

    while (!is_over()) {
      if (setbacks_ >= kMaxSetbacks)
        fail(Cause::kUnavailable, "the recorder at {} does not keep the objects that it is sent",
             to_);
      making_->ask_once_it_has_the_build(reply_.missing());
      if (std::ranges::none_of(reply_.missing(), std::bind_front(&Delivery::can_send, this))) {
        if (making_->is_over()) break;
        co_await making_->finish();
        co_await ask();
      } else if (const os::Duration pause = take_pause(); pause > os::Duration()) {
        co_await os::sleep(loop_, pause);
        co_await ask();
      } else {
        add_helpers();
        const bool has_sent = co_await send_some(Pacer::Role::kOwn);
        if (!has_sent && !is_over()) co_await wait_for_others();
      }
    }
    co_return std::move(reply_);
  }

 private:
  using Lenders = std::map<os::Address, std::shared_ptr<Traffic>>;

  bool is_over() const { return has_reply_ && reply_.missing().empty(); }
  size_t bytes_left() const { return total_of(reply_.missing(), sendable_); }
  bool can_send(const Bytes& id) const {
    return sendable_.contains(ObjectId(id)) && !making_->holds_back(id);
  }

  // Replies may pass each other, but nothing follows the last.
  os::Task<> exchange(Request& request, unsigned lane) {
    const uint64_t asked_at = traffic_->landings;
    Reply reply = co_await sender_.send(to_, request, lane);
    if (is_over()) co_return;
    reply_ = std::move(reply);
    asked_at_ = asked_at;
    has_reply_ = true;
    if (on_progress_ && bytes_ > 0 && !is_over())
      on_progress_(1 - static_cast<double>(bytes_left()) / static_cast<double>(bytes_));
  }
  os::Task<> ask() { return exchange(request_, 0); }

  os::Duration take_pause() {
    const bool can_wait = urgency_ >= Urgency::kExtra && bytes_ >= kLargeBytes;
    if (!can_wait && !pacer_.spreading()) return {};
    const os::Duration pause = std::min({pause_in(reply_), pause_left_, pauses_end_ - loop_.now()});
    if (pause > os::Duration()) pause_left_ -= pause;
    return pause;
  }

  // A base that other recorders have goes beside shortcuts, or a re-run would wait for all of it.
  Urgency urgency_of_turn() const {
    const bool shares_link = urgency_ == Urgency::kHistory && may_borrow_ && bytes_ >= kLargeBytes;
    return shares_link ? Urgency::kShortcut : urgency_;
  }

  void add_helpers() {
    if (!pacer_.is_far(to_) || has_helper_failed_ ||
        (pacer_.spreading() && urgency_ != Urgency::kAwaited))
      return;
    const size_t messages = bytes_left() / pacer_.message_bytes(to_, urgency_);
    while (helpers_.size() + 1 < std::min<size_t>(messages, Pacer::kMostLanes))
      helpers_.spawn(help());
  }

  // The delivery's own loop meets any lasting trouble by itself.
  os::Task<> help() {
    for (bool goes_on = true; goes_on && !is_over();) {
      os::Outcome<bool> sent = co_await os::attempt(send_some(Pacer::Role::kHelper));
      has_helper_failed_ = has_helper_failed_ || !sent;
      goes_on = sent && *sent;
    }
  }

  // One message, in its turn. Returns false if other messages have all that there is to carry.
  os::Task<bool> send_some(Pacer::Role role) {
    Pacer::Turn turn(pacer_, urgency_of_turn(), to_, role);
    co_await turn.wait();
    Claim claim(*traffic_, asked_at_);
    Request message = request_;
    co_await fill(message, claim);
    if (message.objects().empty() || is_over()) co_return !claim.ids().empty();
    message.set_borrow(may_borrow_ && pacer_.is_slow_for(bytes_left()));
    const int missing_before = reply_.missing_size();
    const os::Time sent_at = loop_.now();
    co_await exchange(message, turn.lane());
    longest_message_ = std::max(longest_message_, loop_.now() - sent_at);
    if (reply_.missing_size() >= missing_before) {
      ++setbacks_;
    } else if (urgency_ == Urgency::kAwaited || urgency_ == Urgency::kHistory) {
      ++sender_.progress_;
    }
    co_return true;
  }

  // A re-run fetches checkpoints in order. The rest is shuffled: rooms that start together on one
  // map then each send a different part of what they share.
  os::Task<> fill(Request& message, Claim& claim) {
    std::vector<Bytes> missing(reply_.missing().begin(), reply_.missing().end());
    if (urgency_ != Urgency::kShortcut && urgency_ != Urgency::kSplitPoints)
      std::ranges::shuffle(missing, sender_.host_.random);
    find_lenders();
    const size_t bytes = pacer_.message_bytes(to_, urgency_);
    // A checkpoint's new objects may be far smaller than its average, and each turn repeats its
    // list.
    for (auto next = missing.begin(); !claim.fills(bytes / 2);) {
      const ptrdiff_t before = std::ssize(claim.ids());
      for (; next != missing.end() && !claim.fills(bytes); ++next) {
        const ObjectId id(*next);
        if (can_send(*next) && lender_of(id) == nullptr) claim.offer(id, sendable_[id]);
      }
      const std::vector<ObjectId> ids(claim.ids().begin() + before, claim.ids().end());
      if (ids.empty()) break;
      std::vector<Bytes> contents = co_await sender_.source_(ids);
      TICKREC_ASSERT(contents.size() == ids.size());
      attach(std::move(contents), ids, message, sendable_);
      claim.set_bytes(object_bytes(message));
    }
  }

  // Rule 44: a shortcut leaves its room once, and nothing large crosses to a far site twice.
  void find_lenders() {
    const bool is_far = pacer_.is_far(to_);
    if (!takes_loans_ || bytes_ < kBytesWorthALoan || (!is_far && urgency_ != Urgency::kShortcut))
      return;
    for (const auto& [address, known] : sender_.traffic_) {
      std::shared_ptr<Traffic> other = known.lock();
      if (other && other != traffic_ && pacer_.is_far(address) == is_far &&
          (!is_far || other->zone == traffic_->zone))
        lenders_.try_emplace(address, std::move(other));
    }
  }
  const Lenders::value_type* lender_of(const ObjectId& id) const {
    const auto found = std::ranges::find_if(
        lenders_, [&](const auto& lender) { return lender.second->has_carried(id); });
    return found == lenders_.end() ? nullptr : &*found;
  }

  // All that is missing is on its way here, or has gone to lenders.
  os::Task<> wait_for_others() {
    const auto is_in_flight = [this](const Bytes& id) {
      return traffic_->in_flight.contains(ObjectId(id));
    };
    if (std::ranges::any_of(reply_.missing(), is_in_flight)) {
      co_await traffic_->landed.wait();
      // A helper's reply has come, or will.
      if (is_over() || helpers_.size() > 0) co_return;
    } else if (!lenders_.empty()) {
      co_await take_loans();
    }
    co_await ask();
  }

  // Only once. Whatever is missing afterwards is sent.
  os::Task<> take_loans() {
    Borrow request;
    request.set_session(session_of(request_).id());
    request.set_session_key(sender_.session_key_);
    request.set_is_for_a_hold(std::is_same_v<Request, Keep>);
    request.set_can_wait(urgency_ == Urgency::kShortcut && !pacer_.is_far(to_));
    const os::Time deadline = loop_.now() + kLeastWaitForLender + 2 * longest_message_;
    const std::vector<Bytes> missing(reply_.missing().begin(), reply_.missing().end());
    std::map<os::Address, Borrow::Loan> loans;
    for (const Bytes& name : missing) {
      const ObjectId id(name);
      const Lenders::value_type* lender = lender_of(id);
      if (lender == nullptr) continue;
      Traffic& there = *lender->second;
      while (there.in_flight.contains(id) && loop_.now() < deadline)
        co_await there.landed.wait_until(deadline);
      if (!there.in_flight.contains(id)) loans[lender->first].add_objects(name);
    }
    for (auto& [address, loan] : loans) {
      loan.set_lender(address);
      *request.add_loans() = std::move(loan);
    }
    if (!loans.empty()) {
      const os::Duration timeout = kTimeToBorrow + kTimeToBorrowObject * std::ssize(missing);
      const auto reply = co_await os::attempt(call(sender_.host_, to_, request, timeout));
      if (!reply) log::debug("it did not borrow", "recorder", to_, "why", reply.error().what());
    } else if (loop_.now() < deadline) {
      co_return;  // Its list was only out of date.
    }
    takes_loans_ = false;
    lenders_.clear();
  }

  ObjectSender& sender_;
  os::Loop& loop_;
  Pacer& pacer_;
  const os::Address to_;
  const std::shared_ptr<Traffic> traffic_;
  Request request_;
  const bool may_borrow_;
  const Urgency urgency_;
  const OnProgress on_progress_;

  Reply reply_;
  bool has_reply_ = false;
  uint64_t asked_at_ = 0;  // The count of landings when that was asked for.
  Sizes sendable_;
  size_t bytes_ = 0;  // That the recorder lacked at first.
  std::optional<Making> making_;
  Lenders lenders_;
  bool takes_loans_ = true;
  os::Duration longest_message_{};
  os::Duration pause_left_{};
  os::Time pauses_end_;
  int setbacks_ = 0;
  bool has_helper_failed_ = false;
  os::Scope helpers_;
};

template <typename Request>
os::Task<typename Request::Reply> ObjectSender::converse(os::Address to, Request request,
                                                         Urgency urgency, OnProgress on_progress) {
  Delivery<Request> delivery(*this, std::move(to), std::move(request), urgency,
                             std::move(on_progress));
  co_return co_await delivery.run();
}

os::Task<Store::Reply> ObjectSender::deliver(os::Address to, Store request, Urgency urgency) {
  return converse(std::move(to), std::move(request), urgency, nullptr);
}

os::Task<Keep::Reply> ObjectSender::deliver(os::Address to, Keep request, Urgency urgency,
                                            OnProgress on_progress) {
  return converse(std::move(to), std::move(request), urgency, std::move(on_progress));
}

os::Task<bool> ping(os::Host& host, os::Address to, os::Duration timeout, os::Lane lane) {
  const Ping request;
  const auto reply = co_await os::attempt(call(host, std::move(to), request, timeout, lane));
  co_return static_cast<bool>(reply);
}

}  // namespace tickrec::protocol
