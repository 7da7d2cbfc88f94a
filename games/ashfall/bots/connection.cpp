#include "bots/connection.hpp"

#include <algorithm>

namespace ashfall {

constexpr size_t kMaxInFlight = 4096;

void Connection::send(const Packet& packet) {
  launch(outbound_, packet.encode());
  while (const auto datagram = land(outbound_)) socket_.send(server_, *datagram);
}

void Connection::read_socket() {
  while (auto datagram = socket_.receive())
    if (datagram->from == server_) launch(inbound_, std::move(datagram->bytes));
}

std::optional<std::string> Connection::receive() {
  while (const auto datagram = land(outbound_)) socket_.send(server_, *datagram);
  return land(inbound_);
}

Clock::time_point Connection::next_due() const {
  const auto first = [](const InFlight& direction) {
    return direction.empty() ? Clock::time_point::max() : direction.begin()->first;
  };
  return std::min(first(outbound_), first(inbound_));
}

void Connection::launch(InFlight& direction, std::string datagram) {
  std::uniform_real_distribution<double> unit;
  if (unit(random_) * 100 < conditions_.loss_percent || direction.size() == kMaxInFlight) return;
  const std::chrono::duration<double, std::milli> delay(conditions_.latency_ms *
                                                        (0.5 + unit(random_)));
  direction.emplace(Clock::now() + duration_cast<Clock::duration>(delay), std::move(datagram));
}

std::optional<std::string> Connection::land(InFlight& direction) {
  if (direction.empty() || direction.begin()->first > Clock::now()) return std::nullopt;
  return std::move(direction.extract(direction.begin()).mapped());
}

}  // namespace ashfall
