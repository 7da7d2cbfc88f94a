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
#include "protocol/press_lock.hpp"
#include "protocol/rpc.hpp"

namespace tickrec::protocol {
namespace {

constexpr os::Duration kTimeout = std::chrono::seconds(4);
constexpr os::Duration kTimeoutPerByte = std::chrono::microseconds(10);  // 100 kB/s.
constexpr size_t kMessageObjects = 256;
// A larger message takes the bulk connection, so that no press waits behind it.
constexpr size_t kUrgentBytes = 64 * limits::kKiB;
// A tenth of a second of a small machine, or much more of a narrow link.
constexpr size_t kLargeBytes = 4 * limits::kMiB;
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

// What the deliveries in progress to one recorder are sending, and have sent.
struct ObjectSender::Traffic {
  explicit Traffic(os::Loop& loop) : landed(loop) {}

  std::set<ObjectId> in_flight;
  uint64_t landings = 0;
  std::unordered_map<ObjectId, uint64_t> landed_at;  // `landings`, when each last arrived.
  os::Signal landed;
};

// Some missing objects that one delivery has undertaken to send, until it is destroyed.
class ObjectSender::Claim {
 public:
  // `asked_at` is the count of landings when the recorder was asked what it lacks.
  Claim(Traffic& traffic, uint64_t asked_at) : traffic_(traffic), asked_at_(asked_at) {}
  Claim(const Claim&) = delete;
  ~Claim() {
    if (ids_.empty()) return;
    ++traffic_.landings;
    for (const ObjectId& id : ids_) {
      traffic_.in_flight.erase(id);
      traffic_.landed_at[id] = traffic_.landings;
    }
    traffic_.landed.notify();
  }

  void offer(const ObjectId& id, size_t bytes) {
    const auto landing = traffic_.landed_at.find(id);
    if (landing != traffic_.landed_at.end() && landing->second > asked_at_) return;
    if (!traffic_.in_flight.insert(id).second) return;
    ids_.push_back(id);
    bytes_ += bytes;
  }
  // In place of the guesses so far.
  void set_bytes(size_t bytes) { bytes_ = bytes; }
  bool fills(size_t bytes) const { return bytes_ >= bytes || ids_.size() >= kMessageObjects; }
  const std::vector<ObjectId>& ids() const { return ids_; }

 private:
  Traffic& traffic_;
  uint64_t asked_at_;
  std::vector<ObjectId> ids_;
  size_t bytes_ = 0;
};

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
                                                const typename Request::Reply& reply) {
  KeysToMake keys;
  const format::SessionInfo& session = session_of(request);
  if (!reply.remakes() || !would_have_made(session, session.world_bytes())) co_return keys;
  for (const format::Piece& piece : pieces_of(request)) {
    if (!KeysToMake::may_be_in(piece, reply.missing())) continue;
    std::vector<ObjectId> root(1, ObjectId(piece.objects(0)));
    const std::vector<Bytes> manifest = co_await source_(std::move(root));
    if (!manifest.front().empty()) keys.add(piece, manifest.front(), reply.missing());
  }
  co_return would_have_made(session, keys.bytes()) ? keys : KeysToMake();
}

os::Task<bool> ObjectSender::remake(os::Address to, Remake request, os::Duration timeout) {
  request.set_session_key(session_key_);
  auto reply = co_await os::attempt(call(host_, to, request, timeout));
  if (!reply) log::debug("step 0 was not made again", "recorder", to, "why", reply.error().what());
  if (reply && reply->differs() && !std::exchange(has_recipe_failed_, true))
    log::info("the game does not make this world again, so it is sent; see 'tickrec doctor'");
  co_return reply && !reply->differs();
}

os::Task<> ObjectSender::prepare(os::Address to, Store request, os::Duration timeout) {
  request.set_session_key(session_key_);
  const Store::Reply reply = co_await send(to, request);
  const KeysToMake keys = co_await keys_to_make(request, reply);
  if (!keys.empty()) co_await remake(to, keys.request(request.session()), timeout);
}

std::shared_ptr<ObjectSender::Traffic> ObjectSender::traffic_to(const os::Address& recorder) {
  std::erase_if(traffic_, [](const auto& known) { return known.second.expired(); });
  std::shared_ptr<Traffic> traffic = traffic_[recorder].lock();
  if (!traffic) traffic_[recorder] = traffic = std::make_shared<Traffic>(host_.loop);
  return traffic;
}

bool ObjectSender::has_gone_anywhere(const ObjectId& id) const {
  return std::ranges::any_of(traffic_ | std::views::values, [&](const auto& known) {
    const std::shared_ptr<Traffic> traffic = known.lock();
    return traffic && (traffic->in_flight.contains(id) || traffic->landed_at.contains(id));
  });
}

// A re-run fetches a shortcut in order and from any holder, so it has it all after one copy's time
// if each object first goes to just one of them. The rest is shuffled: rooms that start together on
// one map then each send a different part of what they share.
void ObjectSender::put_in_order(google::protobuf::RepeatedPtrField<Bytes>& missing,
                                Urgency urgency) const {
  if (urgency == Urgency::kShortcut) {
    std::stable_partition(missing.pointer_begin(), missing.pointer_end(),
                          [&](const Bytes* id) { return !has_gone_anywhere(ObjectId(*id)); });
  } else {
    std::shuffle(missing.pointer_begin(), missing.pointer_end(), host_.random);
  }
}

template <typename Request>
os::Task<typename Request::Reply> ObjectSender::send(os::Address to, Request& request) {
  const size_t bytes = object_bytes(request);
  const os::Lane lane = bytes > kUrgentBytes ? os::Lane::kBulk : os::Lane::kUrgent;
  const os::Duration timeout = kTimeout + kTimeoutPerByte * static_cast<int64_t>(bytes);
  auto sent = call(host_, to, request, timeout, lane);
  // Clearing would keep their memory, and every delivery would need as much again for its next
  // turn.
  request.mutable_objects()->DeleteSubrange(0, request.objects_size());
  const os::Time sent_at = host_.loop.now();
  typename Request::Reply reply = co_await sent;
  // A last reply may wait for a sync, which says nothing of the link.
  if (!may_wait_for_sync(request) || !reply.missing().empty())
    pacer_.measure(to, bytes, host_.loop.now() - sent_at);
  if constexpr (std::is_same_v<Request, Store>) {
    if (reply.quiet()) pacer_.end_rest();
  }
  co_return reply;
}

template <typename Request>
os::Task<typename Request::Reply> ObjectSender::converse(os::Address to, Request request,
                                                         Urgency urgency, OnProgress on_progress) {
  const std::shared_ptr<Traffic> traffic = traffic_to(to);
  const bool may_borrow = request.borrow();
  request.clear_borrow();
  request.set_session_key(session_key_);
  uint64_t asked_at = traffic->landings;
  typename Request::Reply reply = co_await send(to, request);
  if (reply.missing().empty()) co_return reply;

  Sizes sendable = guess_sizes(request);
  const size_t bytes = total_of(reply.missing(), sendable);
  if (may_borrow && bytes >= kLargeBytes) pacer_.probe();
  KeysToMake keys = co_await keys_to_make(request, reply);
  Making making(*this, to, request, std::move(keys), urgency);
  const auto can_send = [&](const Bytes& id) {
    return sendable.contains(ObjectId(id)) && !making.holds_back(id);
  };
  os::Duration pause_left = urgency == Urgency::kAwaited ? os::Duration() : longest_pause(bytes);
  const bool can_wait = urgency >= Urgency::kExtra && bytes >= kLargeBytes;
  // Other recorders have this base, and a re-run would otherwise wait for all of it to be copied.
  const bool shares_link = urgency == Urgency::kHistory && may_borrow && bytes >= kLargeBytes;
  const os::Time pauses_end = host_.loop.now() + kOldestToPause;
  for (int setbacks = 0; setbacks < kMaxSetbacks;) {
    making.ask_once_it_has_the_build(reply.missing());
    if (std::ranges::none_of(reply.missing(), can_send)) {
      if (reply.missing().empty() || making.is_over()) co_return reply;
      co_await making.finish();
      asked_at = traffic->landings;
      reply = co_await send(to, request);
      continue;
    }
    if (on_progress && bytes > 0)
      on_progress(1 - static_cast<double>(total_of(reply.missing(), sendable)) / bytes);
    const os::Duration pause =
        std::min({pause_in(reply), pause_left, pauses_end - host_.loop.now()});
    if ((can_wait || pacer_.spreading()) && pause > os::Duration()) {
      pause_left -= pause;
      co_await os::sleep(host_.loop, pause);
      asked_at = traffic->landings;
      reply = co_await send(to, request);
      continue;
    }
    std::optional<Pacer::Turn> turn(std::in_place, pacer_,
                                    shares_link ? Urgency::kShortcut : urgency, to);
    co_await turn->wait();
    Claim claim(*traffic, asked_at);
    put_in_order(*reply.mutable_missing(), urgency);
    const size_t turn_bytes = pacer_.turn_bytes(urgency);
    // A checkpoint's new objects may be far smaller than its average, and each turn repeats its
    // list.
    for (auto next = reply.missing().begin(); !claim.fills(turn_bytes / 2);) {
      const ptrdiff_t before = std::ssize(claim.ids());
      for (; next != reply.missing().end() && !claim.fills(turn_bytes); ++next) {
        if (can_send(*next)) claim.offer(ObjectId(*next), sendable[ObjectId(*next)]);
      }
      const std::vector<ObjectId> ids(claim.ids().begin() + before, claim.ids().end());
      if (ids.empty()) break;
      std::vector<Bytes> contents = co_await source_(ids);
      TICKREC_ASSERT(contents.size() == ids.size());
      attach(std::move(contents), ids, request, sendable);
      claim.set_bytes(object_bytes(request));
    }
    if (claim.ids().empty()) {
      turn.reset();
      if (asked_at == traffic->landings) co_await traffic->landed.wait();
    }
    request.set_borrow(may_borrow && pacer_.is_slow_for(total_of(reply.missing(), sendable)));
    const bool brings_objects = !request.objects().empty();
    const int missing_before = reply.missing_size();
    asked_at = traffic->landings;
    reply = co_await send(to, request);
    if (!brings_objects) continue;
    if (reply.missing_size() >= missing_before) {
      ++setbacks;
    } else if (urgency == Urgency::kAwaited || urgency == Urgency::kHistory) {
      ++progress_;
    }
  }
  fail(Cause::kUnavailable, "the recorder at {} does not keep the objects that it is sent", to);
}

os::Task<Store::Reply> ObjectSender::deliver(os::Address to, Store request, Urgency urgency) {
  return converse(std::move(to), std::move(request), urgency, nullptr);
}

os::Task<Keep::Reply> ObjectSender::deliver(os::Address to, Keep request, Urgency urgency,
                                            OnProgress on_progress) {
  return converse(std::move(to), std::move(request), urgency, std::move(on_progress));
}

os::Task<bool> ping(os::Host& host, os::Address to, os::Duration timeout) {
  const Ping request;
  const auto reply = co_await os::attempt(call(host, std::move(to), request, timeout));
  co_return static_cast<bool>(reply);
}

}  // namespace tickrec::protocol
