#pragma once

#include <memory>
#include <string>

#include "base/bytes.hpp"
#include "os/address.hpp"
#include "os/loop.hpp"
#include "os/task.hpp"

namespace tickrec::os {

// Each lane to a peer is a connection of its own, so a mark never queues behind a checkpoint.
enum class Lane : uint8_t {
  kUrgent,
  kBulk,
  // For calls that nobody is waiting on. They may wait long for a slow server, so they fail after
  // kDeadPath if its machine does not even take their bytes.
  kUpkeep,
};
// From afar a new connection carries little at first, so a fetch uses several. The first is kBulk.
constexpr Lane bulk_lane(unsigned number) {
  constexpr unsigned kFirstUnnamed = 128;
  return number == 0 ? Lane::kBulk : Lane{static_cast<uint8_t>(kFirstUnnamed + number)};
}
constexpr Duration kDeadPath = std::chrono::seconds(3);
// A new connection costs a handshake, so one outlasts the pauses between a room's checkpoints.
constexpr Duration kIdleLife = std::chrono::minutes(2);

// What answers calls at an address. `waited` is at least how long the peer's bytes lay on this
// machine before the process came to them.
class Service {
 public:
  virtual ~Service() = default;
  // Throws kDenied if a peer with this token may not connect at all.
  virtual void admit(const std::string& token, Duration waited) = 0;
  // Must not throw. It runs to its end even if the caller goes away.
  virtual Task<Bytes> answer(std::string token, Bytes request, Duration waited) = 0;
};

// Destroying it closes the address and cancels the answers in progress.
class Listener {
 public:
  virtual ~Listener() = default;
  // With the port filled in, if 0 was asked for.
  virtual Address address() const = 0;
};

// Calls between processes. A request may be lost, late, out of order or delivered twice, and one
// that failed may still have taken effect, so every handler must be safe to repeat.
class Network {
 public:
  virtual ~Network() = default;
  // Throws kUnavailable if no reply comes in time, and kDenied if the peer turns this token away.
  // A timeout keeps the connection unless the path is dead, since a handshake costs a slow server
  // more than ten calls.
  // Services use protocol::call(), which tells the detector and the budget.
  virtual Task<Bytes> call(Address to, Bytes request, Duration timeout, Lane lane) = 0;
  // `service` must outlive the listener.
  virtual std::unique_ptr<Listener> listen(const Address& address, Service& service) = 0;
  // As the system timed it when a connection to there was made. 0 if that is not known.
  virtual Duration round_trip(const Address& /*to*/) const { return {}; }
  // From now on, nothing is sent to a server that shows this certificate, or taken from it. Give
  // its digest, or a notice (revocations.hpp), which is also passed on to all who call here.
  virtual void distrust(BytesView /*certificate*/) {}
};

}  // namespace tickrec::os
