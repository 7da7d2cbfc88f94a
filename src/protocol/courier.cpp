#include "protocol/courier.hpp"

#include <set>

#include "base/limits.hpp"
#include "os/signal.hpp"
#include "protocol/rpc.hpp"

namespace tickrec::protocol {
namespace {

constexpr os::Duration kTimeout = std::chrono::seconds(4);
constexpr os::Duration kTimeoutPerByte = std::chrono::microseconds(10);  // 100 kB/s.
constexpr size_t kBatchObjects = 32;
constexpr size_t kMessageBytes = limits::kMiB;
constexpr size_t kUrgentBytes = 64 * limits::kKiB;
// A recorder that keeps losing what it is sent (it evicts at once, or its disk is failing) must not
// be fed for ever.
constexpr int kMaxSetbacks = 8;

template <typename Request>
size_t object_bytes(const Request& request) {
  size_t bytes = 0;
  for (const Bytes& object : request.objects()) bytes += object.size();
  return bytes;
}

}  // namespace

// What the deliveries in progress to one recorder are sending, and have sent.
struct Courier::Traffic {
  explicit Traffic(os::Loop& loop) : landed(loop) {}

  std::set<ObjectId> in_flight;
  uint64_t landings = 0;
  std::map<ObjectId, uint64_t> landed_at;  // The value of `landings` when each last arrived.
  os::Signal landed;
};

// Some missing objects that one delivery has undertaken to send, until it is destroyed.
class Courier::Claim {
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

  void offer(const ObjectId& id) {
    const auto landing = traffic_.landed_at.find(id);
    if (landing != traffic_.landed_at.end() && landing->second > asked_at_) return;
    if (ids_.size() < kBatchObjects && traffic_.in_flight.insert(id).second) ids_.push_back(id);
  }
  const std::vector<ObjectId>& ids() const { return ids_; }

 private:
  Traffic& traffic_;
  uint64_t asked_at_;
  std::vector<ObjectId> ids_;
};

std::shared_ptr<Courier::Traffic> Courier::traffic_to(const os::Address& recorder) {
  std::erase_if(traffic_, [](const auto& known) { return known.second.expired(); });
  std::shared_ptr<Traffic> traffic = traffic_[recorder].lock();
  if (!traffic) traffic_[recorder] = traffic = std::make_shared<Traffic>(host_.loop);
  return traffic;
}

template <typename Request>
os::Task<typename Request::Reply> Courier::send(os::Address to, Request& request) {
  const size_t bytes = object_bytes(request);
  const os::Lane lane = bytes > kUrgentBytes ? os::Lane::kBulk : os::Lane::kUrgent;
  const os::Duration timeout = kTimeout + kTimeoutPerByte * static_cast<int64_t>(bytes);
  auto sent = call(host_, std::move(to), request, timeout, lane);
  request.clear_objects();
  return sent;
}

template <typename Request>
os::Task<typename Request::Reply> Courier::converse(os::Address to, Request request) {
  const std::shared_ptr<Traffic> traffic = traffic_to(to);
  uint64_t asked_at = traffic->landings;
  typename Request::Reply reply = co_await send(to, request);
  std::set<ObjectId> gone;
  for (int setbacks = 0; setbacks < kMaxSetbacks;) {
    Claim claim(*traffic, asked_at);
    bool anything_to_send = false;
    for (const Bytes& missing : reply.missing()) {
      if (gone.contains(ObjectId(missing))) continue;
      anything_to_send = true;
      claim.offer(ObjectId(missing));
    }
    if (!anything_to_send) co_return reply;
    if (claim.ids().empty()) {
      if (asked_at == traffic->landings) co_await traffic->landed.wait();
      asked_at = traffic->landings;
      reply = co_await send(to, request);
      continue;
    }

    const int missing_before = reply.missing_size();
    const size_t gone_before = gone.size();
    std::vector<Bytes> contents = co_await source_(claim.ids());
    TICKREC_ASSERT(contents.size() == claim.ids().size());
    for (size_t i = 0; i < contents.size(); ++i) {
      if (contents[i].empty()) {
        gone.insert(claim.ids()[i]);
      } else {
        request.add_objects(std::move(contents[i]));
      }
      const size_t enough = i + 1 == contents.size() ? 1 : kMessageBytes;
      if (object_bytes(request) < enough) continue;
      asked_at = traffic->landings;
      reply = co_await send(to, request);
    }
    if (reply.missing_size() >= missing_before && gone.size() == gone_before) ++setbacks;
  }
  fail(Cause::kUnavailable, "the recorder at {} does not keep the objects that it is sent", to);
}

os::Task<Store::Reply> Courier::deliver(os::Address to, Store request) {
  return converse(std::move(to), std::move(request));
}

os::Task<Keep::Reply> Courier::deliver(os::Address to, Keep request) {
  return converse(std::move(to), std::move(request));
}

os::Task<bool> ping(os::Host& host, os::Address to, os::Duration timeout) {
  const Ping request;
  const auto reply = co_await os::attempt(call(host, std::move(to), request, timeout));
  co_return static_cast<bool>(reply);
}

}  // namespace tickrec::protocol
