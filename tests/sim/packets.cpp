#include "sim/packets.hpp"

#include <array>

namespace tickrec::sim {
namespace {

using namespace std::chrono_literals;

// Linux's usual 1,000 packets, at 2,500 a second.
constexpr os::Duration kLongestQueue = 400ms;
constexpr os::Duration kLongestDelay = 1ms;
constexpr size_t kPacketBytes = 60'000;
// Of TCP's and TLS's handshakes, from the caller and the server in turn. The last is charged with
// the eventual close, and two acknowledgements that only a slow machine sends on their own.
constexpr std::array<unsigned, 4> kHandshakePackets{1, 1, 1, 4};
// As Linux has them.
constexpr os::Duration kFirstResend = 200ms;
constexpr os::Duration kFirstResendOfSyn = 1s;
// As src/os has them.
constexpr os::Duration kLongestResending = 20s;
constexpr os::Duration kSlowConnect = 1s;
constexpr os::Duration kKeepAlive = 25s;
constexpr os::Duration kIdleLife = 120s;
// The caller probes, and is answered. Here it does so on every lane.
constexpr unsigned kKeepAlivePackets = 2;
constexpr os::Duration kProbingPeriod = 20ms;

// Each is acknowledged.
unsigned packets_for(size_t bytes) { return 2 * (1 + bytes / kPacketBytes); }

}  // namespace

// Packets that travel together.
struct Packets::Flight {
  std::weak_ptr<Path> path;
  bool is_from_caller;
  size_t kind;
  unsigned packets;
  std::function<void()> arrive;
  os::Duration next_resend = kFirstResend;
  os::Time first_lost = os::kNever;
  os::Timer next;
};

Packets::Path::Path(Machine& caller, Machine& server, os::Address address, os::Time made)
    : caller_(caller), server_(server), address_(std::move(address)), made_(made) {}

void Packets::Path::close() {
  if (std::exchange(state_, State::kClosed) != State::kOpen) return;
  --caller_.connections;
  --server_.connections;
}

bool Packets::Path::is_stuck(os::Time now) const {
  if (&caller_ == &server_) return false;
  return state_ == State::kOpen ? being_resent_ > 0 : now >= made_ + kSlowConnect;
}

Packets::Packets(Scheduler& scheduler, Ground ground)
    : scheduler_(scheduler), ground_(std::move(ground)) {
  probe_idle_paths();
}

Packets::Machine& Packets::machine(const std::string& name) {
  const auto [machine, is_new] = machines_.try_emplace(name);
  if (is_new) machine->second.name = name;
  return machine->second;
}

void Packets::clear_tallies() {
  for (auto& [name, machine] : machines_) {
    machine.tallies.clear();
    machine.dropped = 0;
  }
}

std::shared_ptr<Packets::Path> Packets::connect(const std::string& from, const os::Address& to) {
  return std::make_shared<Path>(machine(from), machine(os::split_address(to).host), to,
                                scheduler_.now());
}

size_t Packets::place_of(std::string_view kind) {
  if (const auto known = places_.find(kind); known != places_.end()) return known->second;
  places_.emplace(kind, kinds_.size());
  kinds_.emplace_back(kind);
  return kinds_.size() - 1;
}

Packets::Tally& Packets::tally(Machine& machine, size_t kind) {
  if (machine.tallies.size() <= kind) machine.tallies.resize(kind + 1);
  return machine.tallies[kind];
}

void Packets::send_request(const std::shared_ptr<Path>& path, std::string_view kind, size_t bytes,
                           std::function<void()> arrive) {
  path->kind_ = place_of(kind);
  path->last_call_ = scheduler_.now();
  const auto flight = std::make_shared<Flight>(
      Flight{path, true, path->kind_, packets_for(bytes), std::move(arrive)});
  if (&path->caller_ == &path->server_) return launch(flight);
  ++tally(path->caller_, path->kind_).calls_made;
  ++tally(path->server_, path->kind_).calls_taken;
  if (path->state_ == Path::State::kOpen) return launch(flight);
  path->awaiting_handshake_.emplace_back([this, flight] { launch(flight); });
  if (path->state_ != Path::State::kNew) return;
  path->state_ = Path::State::kOpening;
  ++tally(path->caller_, path->kind_).first_contacts;
  ++tally(path->server_, path->kind_).first_contacts;
  shake_hands(path, 0);
}

void Packets::send_reply(const std::shared_ptr<Path>& path, std::string_view kind, size_t bytes,
                         std::function<void()> arrive) {
  launch(std::make_shared<Flight>(
      Flight{path, false, place_of(kind), packets_for(bytes), std::move(arrive)}));
}

void Packets::shake_hands(const std::shared_ptr<Path>& path, size_t step) {
  // A refusal is the reply to the request.
  if (step == kHandshakePackets.size() || (step == 1 && !ground_.is_listening(path->address_))) {
    path->state_ = Path::State::kOpen;
    ++path->caller_.connections;
    ++path->server_.connections;
    probe_later(path);
    for (const auto& send : std::exchange(path->awaiting_handshake_, {})) send();
    return;
  }
  const auto go_on = [this, weak = std::weak_ptr(path), step] {
    shake_hands(weak.lock(), step + 1);
  };
  launch(std::make_shared<Flight>(Flight{path, step % 2 == 0, path->kind_, kHandshakePackets[step],
                                         go_on, step < 2 ? kFirstResendOfSyn : kFirstResend}));
}

std::optional<os::Time> Packets::enqueue(Machine& machine, size_t kind, unsigned packets) {
  tally(machine, kind).packets += packets;
  const os::Time start = std::max(machine.busy_until, scheduler_.now());
  if (start > scheduler_.now() + kLongestQueue) {
    machine.dropped += packets;
    return std::nullopt;
  }
  return machine.busy_until = start + packets * machine.per_packet;
}

void Packets::launch(std::shared_ptr<Flight> flight) {
  flights_[flight.get()] = flight;
  const auto at = [this](Flight& flown, os::Time time, auto next_step) {
    flown.next = scheduler_.at(time, [this, &flown, next_step] {
      const std::shared_ptr<Flight> kept = std::move(flights_.extract(&flown).mapped());
      const std::shared_ptr<Path> path = kept->path.lock();
      if (path && !path->is_closed()) next_step(kept, *path);
    });
  };
  const auto land = [this](const std::shared_ptr<Flight>& landed, Path& path) {
    if (landed->first_lost != os::kNever) --path.being_resent_;
    path.last_packet_ = scheduler_.now();
    landed->arrive();
  };
  const std::shared_ptr<Path> path = flight->path.lock();
  if (!path || path->is_closed() || &path->caller_ == &path->server_)
    return at(*flight, scheduler_.now(), land);

  Machine& from = flight->is_from_caller ? path->caller_ : path->server_;
  Machine& to = flight->is_from_caller ? path->server_ : path->caller_;
  const std::optional<os::Time> sent = enqueue(from, flight->kind, flight->packets);
  if (!sent || ground_.is_cut(from.name, to.name)) return resend(std::move(flight));
  at(*flight, *sent + scheduler_.random.up_to(kLongestDelay),
     [this, &to, at, land](const std::shared_ptr<Flight>& arrived, Path&) {
       const std::optional<os::Time> received = enqueue(to, arrived->kind, arrived->packets);
       if (!received) return resend(arrived);
       flights_[arrived.get()] = arrived;
       at(*arrived, *received, land);
     });
}

void Packets::resend(std::shared_ptr<Flight> flight) {
  const std::shared_ptr<Path> path = flight->path.lock();
  if (flight->first_lost == os::kNever) {
    flight->first_lost = scheduler_.now();
    ++path->being_resent_;
  }
  if (scheduler_.now() > flight->first_lost + kLongestResending) {
    flights_.erase(flight.get());
    return path->close();
  }
  const os::Duration pause = std::exchange(flight->next_resend, 2 * flight->next_resend);
  flight->next = scheduler_.after(
      pause, [this, key = flight.get()] { launch(std::move(flights_.extract(key).mapped())); });
  flights_[flight.get()] = flight;
}

void Packets::probe_later(const std::shared_ptr<Path>& path) {
  probes_.push({path->last_packet_ + kKeepAlive, probes_planned_++, path});
}

void Packets::probe_idle_paths() {
  const os::Time now = scheduler_.now();
  while (!probes_.empty() && probes_.top().due <= now) {
    const std::shared_ptr<Path> path = probes_.top().path.lock();
    probes_.pop();
    if (!path || path->is_closed()) continue;
    if (path->last_packet_ + kKeepAlive <= now) {
      enqueue(path->caller_, path->kind_, kKeepAlivePackets);
      if (now > path->last_call_ + kIdleLife || !ground_.is_listening(path->address_) ||
          ground_.is_cut(path->caller_.name, path->server_.name)) {
        path->close();
        continue;
      }
      enqueue(path->server_, path->kind_, kKeepAlivePackets);
      path->last_packet_ = now;
    }
    probe_later(path);
  }
  next_probes_ = scheduler_.after(kProbingPeriod, [this] { probe_idle_paths(); });
}

}  // namespace tickrec::sim
