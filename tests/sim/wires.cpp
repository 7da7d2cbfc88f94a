#include "sim/wires.hpp"

#include "os/address.hpp"
#include "os/scope.hpp"
#include "os/turnstile.hpp"
#include "protocol/rpc.hpp"

namespace tickrec::sim {
namespace {

using Spend = std::function<void(os::Duration)>;

// The last part of its message's name.
std::string_view kind_of(const Wires::Request& request) {
  const BytesView name = protocol::detail::open_request(request.payload).name;
  return name.substr(name.rfind('.') + 1);
}

// A request that its server's machine has taken, until it is answered or the server is gone.
struct Arrival {
  Arrival(Wires::Request request, Wires::Respond respond, os::Time time)
      : request(std::move(request)), respond(std::move(respond)), time(time) {
    ++this->request.connection->at_server;
  }
  Arrival(const Arrival&) = delete;
  ~Arrival() { --request.connection->at_server; }

  Wires::Request request;
  Wires::Respond respond;
  os::Time time;
};

class Listener : public os::Listener {
 public:
  Listener(Wires& wires, os::Loop& loop, os::Address address, os::Service& service, Spend spend)
      : wires_(wires),
        loop_(loop),
        address_(std::move(address)),
        machine_(os::split_address(address_).host),
        service_(service),
        spend_(std::move(spend)),
        reading_(loop, "", 1, SIZE_MAX),
        answers_(loop) {
    const auto receive = [this](const Wires::Request& request, Wires::Respond respond) {
      answers_.spawn(answer(std::make_unique<Arrival>(request, std::move(respond), wires_.now())));
    };
    if (!wires.receivers.emplace(address_, receive).second) {
      fail(Cause::kSystem, "could not listen at {}: it is in use", address_);
    }
  }
  ~Listener() override { wires_.receivers.erase(address_); }
  os::Address address() const override { return address_; }

 private:
  // Requests are read oldest first, as from sockets. False if its caller has hung up.
  os::Task<bool> read(Wires::Connection& connection, Wires::Costs costs) {
    const bool too_late = connection.closed && !connection.greeted;
    const bool greets = !too_late && !std::exchange(connection.greeted, true);
    spend_(costs.request + (greets ? costs.handshake : os::Duration()));
    co_await os::yield(loop_);
    co_return !too_late;
  }
  os::Task<Bytes> admit_and_answer(const Arrival& arrival) {
    const os::Duration waited = wires_.now() - arrival.time;
    service_.admit(arrival.request.token, waited);
    co_return co_await service_.answer(arrival.request.token, arrival.request.payload, waited);
  }
  os::Task<> answer(std::unique_ptr<Arrival> arrival) {
    const auto costs = wires_.costs.find(machine_);
    const bool costly = costs != wires_.costs.end();
    if (costly) {
      const bool wanted = co_await reading_.pass(read(*arrival->request.connection, costs->second));
      if (!wanted) co_return;
    }
    os::Outcome<Bytes> reply = co_await os::attempt(admit_and_answer(*arrival));
    if (costly && reply && reply->starts_with('\0'))
      spend_(costs->second.answer + costs->second.byte * std::ssize(arrival->request.payload));
    arrival->respond(std::move(reply));
  }

  Wires& wires_;
  os::Loop& loop_;
  const os::Address address_;
  const std::string machine_;
  os::Service& service_;
  const Spend spend_;
  os::Turnstile reading_;
  os::Scope answers_;
};

class Network : public os::Network {
 public:
  Network(Wires& wires, os::Loop& loop, std::string machine, std::string token, Spend spend)
      : wires_(wires),
        loop_(loop),
        machine_(std::move(machine)),
        token_(std::move(token)),
        spend_(std::move(spend)) {}

  os::Task<Bytes> call(os::Address to, Bytes request, os::Duration timeout,
                       os::Lane lane) override {
    struct Call {
      explicit Call(os::Loop& loop) : answered(loop) {}
      os::Signal answered;
      std::optional<os::Outcome<Bytes>> outcome;
    };
    const auto call = std::make_shared<Call>(loop_);
    const auto [connection, path] = connect(to, lane);
    const auto seems_dead = [&, &connection = connection, &path = path] {
      return path ? path->is_closed() || path->is_stuck(wires_.now()) : connection->at_server == 0;
    };
    wires_.send({machine_, to, token_, std::move(request), connection},
                [weak = std::weak_ptr(call)](os::Outcome<Bytes> outcome) {
                  const auto waiting = weak.lock();
                  if (!waiting || waiting->outcome) return;
                  waiting->outcome = std::move(outcome);
                  waiting->answered.notify();
                });
    const os::Time deadline = loop_.now() + timeout;
    do {
      const os::Time look = lane == os::Lane::kUpkeep ? loop_.now() + os::kDeadPath : os::kNever;
      co_await call->answered.wait_until(std::min(look, deadline));
    } while (!call->outcome && loop_.now() < deadline && !seems_dead());
    const bool broken = call->outcome ? !*call->outcome : seems_dead();
    connection->closed = connection->closed || broken;
    if (!call->outcome) fail(Cause::kUnavailable, "{} did not answer in time", to);
    co_return std::move(**call->outcome);
  }

  os::Duration round_trip(const os::Address& to) const override {
    return wires_.round_trip(machine_, os::split_address(to).host);
  }

  std::unique_ptr<os::Listener> listen(const os::Address& address, os::Service& service) override {
    const os::Address bound = os::join_address({machine_, os::split_address(address).port});
    return std::make_unique<Listener>(wires_, loop_, bound, service, spend_);
  }

 private:
  struct Peer {
    std::shared_ptr<Wires::Connection> connection;
    std::shared_ptr<Packets::Path> path;  // If packets are counted.
  };

  Peer connect(const os::Address& to, os::Lane lane) {
    Peer& peer = peers_[{to, lane}];
    if (peer.connection && !peer.connection->closed && !(peer.path && peer.path->is_closed()))
      return peer;
    peer.connection = std::make_shared<Wires::Connection>();
    if (Packets* const packets = wires_.packets())
      peer.connection->path = peer.path = packets->connect(machine_, to);
    return peer;
  }

  Wires& wires_;
  os::Loop& loop_;
  const std::string machine_;
  const std::string token_;
  const Spend spend_;
  std::map<std::pair<os::Address, os::Lane>, Peer> peers_;
};

}  // namespace

Packets& Wires::count_packets() {
  const auto is_listening = [this](const os::Address& address) {
    return receivers.contains(address);
  };
  packets_ = std::make_unique<Packets>(
      scheduler_, Packets::Ground{std::bind_front(&Wires::is_cut, this), is_listening});
  return *packets_;
}

bool Wires::is_cut(const std::string& from, const std::string& to) const {
  return from != to &&
         (isolated_.contains(from) || isolated_.contains(to) || cuts_.contains({from, to}));
}

void Wires::send(Request request, Respond respond) {
  request.sent = now();
  if (on_request) on_request(request);
  const auto shared = std::make_shared<const Request>(std::move(request));
  if (const auto path = shared->connection->path.lock()) {
    return packets_->send_request(path, kind_of(*shared), shared->payload.size(),
                                  [this, shared, respond] { deliver(shared, respond); });
  }
  const std::string to = os::split_address(shared->to).host;
  for (int copies = scheduler_.random.chance(repeats) ? 2 : 1; copies > 0; --copies) {
    carry(shared->from, to, shared->payload.size(),
          [this, shared, respond] { deliver(shared, respond); });
  }
}

void Wires::deliver(const std::shared_ptr<const Request>& request, const Respond& respond) {
  const auto send_back = [this, request, respond](os::Outcome<Bytes> outcome) {
    if (outcome && on_reply) on_reply(*request, *outcome);
    if (outcome && meddle) meddle(*request, *outcome);
    const size_t bytes = outcome ? outcome->size() : 0;
    auto arrive = [respond, outcome = std::move(outcome)]() mutable {
      respond(std::move(outcome));
    };
    if (!packets_) {
      carry(os::split_address(request->to).host, request->from, bytes, std::move(arrive));
    } else if (const auto path = request->connection->path.lock()) {
      packets_->send_reply(path, kind_of(*request), bytes, std::move(arrive));
    }
  };
  const auto receiver = receivers.find(request->to);
  if (receiver == receivers.end()) {
    return send_back(Error(Cause::kUnavailable, request->to + ": Connection refused"));
  }
  receiver->second(*request, send_back);
}

std::string Wires::site_of(const std::string& machine) const {
  const auto found = sites.find(machine);
  return found == sites.end() ? "" : found->second;
}

os::Duration Wires::round_trip(const std::string& from, const std::string& to) const {
  if (sites.empty()) return {};
  return site_of(from) == site_of(to) ? usual_delay : 2 * far_link.delay;
}

void Wires::carry(const std::string& from, const std::string& to, size_t bytes,
                  std::function<void()> arrive) {
  SeededRandom& random = scheduler_.random;
  if (is_cut(from, to) || random.chance(loss)) return;
  os::Duration delay = random.up_to(random.chance(lateness) ? longest_delay : usual_delay);
  if (const auto stall = stalled_until.find(from); stall != stalled_until.end() && from != to)
    delay += std::max(stall->second - now(), os::Duration());
  if (delay > usual_delay) last_arrivals[from] = std::max(last_arrivals[from], now() + delay);
  if (site_of(from) != site_of(to)) {
    os::Time& free_at = far_link_free_at_[{site_of(from), site_of(to)}];
    free_at = std::max(free_at, now()) + far_link.time_per_byte * static_cast<int64_t>(bytes);
    delay += free_at - now() + far_link.delay;
    bytes_between_sites += bytes;
  }
  const uint64_t number = carried_++;
  in_flight_[number] = scheduler_.after(delay, [this, number, arrive = std::move(arrive)] {
    in_flight_.erase(number);
    arrive();
  });
}

std::unique_ptr<os::Network> make_network(Wires& wires, os::Loop& loop, std::string machine,
                                          std::string token, Spend spend) {
  return std::make_unique<Network>(wires, loop, std::move(machine), std::move(token),
                                   std::move(spend));
}

}  // namespace tickrec::sim
