#include "os/detector.hpp"

#include <algorithm>
#include <array>

namespace tickrec::os {
namespace {

constexpr int kLagsInAStretch = 2;  // A call and its reply each wait for a turn.
constexpr int kBusyFactor = 2;
constexpr int kMostPatiencesForProbe = 8;
// A peer that works long is probed ever more seldom: after this part of the time so far.
constexpr int kPartOfWaitBetweenProbes = 8;

size_t place_of(Lane lane) {
  return static_cast<size_t>(lane <= Lane::kUpkeep ? lane : Lane::kBulk);
}

}  // namespace

struct Detector::Peer {
  explicit Peer(Loop& loop) : changed(loop) {}

  bool owes_probe() const { return probed_at != kNever; }

  Time used_at;
  Time heard_at = Time::min();
  Time silent_until = Time::min();
  Time given_up_at = Time::min();  // By a watch.
  Time busy_until = Time::min();
  Condition condition;
  Time condition_until = Time::min();
  Time probed_at = kNever;  // First, since it was last heard.
  bool is_probing = false;
  std::array<Time, 3> connected_until{Time::min(), Time::min(), Time::min()};  // By lane.
  Signal changed;
};

Detector::Detector(Loop& loop, const Network& network, const Timings& timings)
    : loop_(loop), network_(network), timings_(timings), probes_(loop) {}

Detector::~Detector() = default;

const Detector::Peer* Detector::find(const Address& address) const {
  const auto found = peers_.find(address);
  return found == peers_.end() ? nullptr : found->second.get();
}

std::shared_ptr<Detector::Peer> Detector::peer_at(const Address& address) {
  const Time now = loop_.now();
  if (now >= next_sweep_) {
    std::erase_if(peers_, [&](const auto& entry) {
      return entry.second.use_count() == 1 && now > entry.second->used_at + kIdleLife;
    });
    next_sweep_ = now + kIdleLife;
  }
  std::shared_ptr<Peer>& peer = peers_[address];
  if (!peer) peer = std::make_shared<Peer>(loop_);
  peer->used_at = now;
  return peer;
}

Condition Detector::condition(const Address& peer) const {
  const Peer* known = find(peer);
  return known != nullptr && loop_.now() < known->condition_until ? known->condition : Condition();
}

Health Detector::health(const Address& peer) const {
  const Peer* known = find(peer);
  if (known == nullptr) return Health::kWell;
  const Time now = loop_.now();
  const Condition said = now < known->condition_until ? known->condition : Condition();
  if (now < known->silent_until || said.stalled) return Health::kSilent;
  return now < known->busy_until || said.lag >= timings_.busy_lag ? Health::kBusy : Health::kWell;
}

Duration Detector::patience(const Address& peer, Duration least) const {
  const Duration lag = loop_.lag() + condition(peer).lag + network_.round_trip(peer);
  return least + std::min(kLagsInAStretch * lag, timings_.longest_stretch);
}

Duration Detector::slow_after(const Address& peer, Duration least, Duration others_took,
                              bool alone) const {
  const Duration allowed = patience(peer, std::max(least, timings_.outlier_factor * others_took));
  if (!alone) return timings_.outlier_factor * allowed;
  return health(peer) == Health::kBusy ? kBusyFactor * allowed : allowed;
}

Duration Detector::time_for_probe(const Address& address, Duration least,
                                  Time watched_since) const {
  const Duration usual = loop_.now() < usual_probe_until_ ? usual_probe_ : Duration();
  least = std::clamp(timings_.outlier_factor * usual, least, kMostPatiencesForProbe * least);
  const auto is_quiet_too = [&](const auto& other) {
    return other.first != address && other.second->is_probing;
  };
  const bool doubts_itself =
      heard_anyone_at_ < watched_since && std::ranges::any_of(peers_, is_quiet_too);
  return patience(address, doubts_itself ? timings_.self_doubt_factor * least : least);
}

Task<> Detector::until_silent(Address address, Duration least, Probe probe) {
  const std::shared_ptr<Peer> peer = peer_at(address);
  const Time began = loop_.now();
  co_await sleep(loop_, least);
  for (;;) {
    const Time now = loop_.now();
    if (condition(address).stalled && peer->heard_at >= began) co_return;
    const Duration interval = std::max(least, (now - began) / kPartOfWaitBetweenProbes);
    if (now < peer->heard_at + interval) {
      co_await peer->changed.wait_until(peer->heard_at + interval);
      continue;
    }
    if (!peer->owes_probe() || (!peer->is_probing && peer->probed_at < began))
      peer->probed_at = now;
    if (!std::exchange(peer->is_probing, true)) probes_.spawn(run_probe(peer, probe));
    const Time verdict_at = peer->probed_at + time_for_probe(address, least, began);
    if (now >= verdict_at) break;
    // Not for longer than `least`, since word from another peer ends this one's benefit of doubt.
    co_await peer->changed.wait_until(std::min(verdict_at, now + least));
  }
  peer->given_up_at = loop_.now();
  peer->silent_until = loop_.now() + timings_.silence_life;
}

// It outlasts those who wait for it, so that they share it, and a late reply still counts.
Task<> Detector::run_probe(std::shared_ptr<Peer> peer, Probe probe) {
  const Time sent_at = loop_.now();
  Task<> probing = probe(timings_.probe_timeout);
  const Outcome<> outcome = co_await attempt(std::move(probing));
  peer->is_probing = false;
  const Time now = loop_.now();
  if (!outcome || peer->given_up_at >= sent_at) co_return;
  if (now >= usual_probe_until_ || now - sent_at > usual_probe_) {
    usual_probe_ = now - sent_at;
    usual_probe_until_ = now + timings_.news_life;
  }
}

Detector::Call::Call(Detector& detector, const Address& to, Lane lane)
    : detector_(detector),
      peer_(detector.peer_at(to)),
      connected_until_(peer_->connected_until[place_of(lane)]),
      is_first_contact_(peer_->used_at >= connected_until_) {
  connected_until_ = peer_->used_at + kIdleLife;
}

void Detector::Call::note_heard() {
  detector_.heard_anyone_at_ = peer_->heard_at = detector_.loop_.now();
  peer_->silent_until = Time::min();
  peer_->probed_at = kNever;
}

void Detector::Call::note_answer(const Condition& condition) {
  note_heard();
  peer_->condition = condition;
  peer_->condition_until = peer_->heard_at + detector_.timings_.news_life;
  if (condition.stalled) peer_->changed.notify();
}

void Detector::Call::note_refusal(bool busy) {
  note_heard();
  if (busy) peer_->busy_until = peer_->heard_at + detector_.timings_.news_life;
}

bool Detector::Call::note_no_reply(Time sent_at) {
  const Time now = detector_.loop_.now();
  const bool is_news = now >= peer_->silent_until;
  // It has answered something else, or this process was not listening for most of the time.
  if (peer_->heard_at > sent_at || kLagsInAStretch * detector_.loop_.lag() > now - sent_at)
    return is_news;
  connected_until_ = Time::min();
  peer_->silent_until = now + detector_.timings_.silence_life;
  return is_news;
}

}  // namespace tickrec::os
