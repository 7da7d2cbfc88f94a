#include "recorder/member/founder.hpp"

#include "base/log.hpp"
#include "ledger/timing.hpp"
#include "protocol/rpc.hpp"
#include "recorder/directory/roster.hpp"

namespace tickrec::recorder {
namespace {

using namespace std::chrono_literals;
using ledger::FindLedger;
using ledger::NameWitnesses;

constexpr os::Duration kFirstPause = 20ms;
constexpr os::Duration kLongestPause = 500ms;
// Recorders take turns by their places on the ring, so that one usually founds it alone.
constexpr os::Duration kTurn = 1s;
// For recorders that may have a ledger and are silent, and for a founder that has yet to recruit.
constexpr os::Duration kPatience = 3s;
// For a gateway to name others to a recorder that knows none.
constexpr os::Duration kTimeAlone = 1s;

}  // namespace

Founder::Founder(os::Host& host, const protocol::RecorderInfo& self, unsigned copies,
                 const Standing& standing, ledger::Client& client, ledger::Keeper& keeper,
                 Others others)
    : host_(host),
      self_(self),
      copies_(copies),
      standing_(standing),
      client_(client),
      keeper_(keeper),
      others_(std::move(others)),
      wanted_since_(host.loop.now()),
      tasks_(host.loop) {
  tasks_.spawn(run());
}

os::Task<> Founder::run() {
  for (protocol::Backoff backoff(kFirstPause, kLongestPause); !client_.keepers().established();) {
    co_await backoff.wait(host_);
    if (standing_.is_fenced()) continue;
    co_await client_.search();
    const os::Outcome<> considered = co_await os::attempt(consider_founding());
    if (!considered) log::debug("could not found the ledger", "why", considered.error().what());
  }
}

os::Task<> Founder::consider_founding() {
  const ledger::Keepers known = client_.keepers();
  if (known.has_lineage()) {
    if (std::exchange(waited_for_, known.lineage()) != known.lineage())
      wanted_since_ = host_.loop.now();
    const FindLedger question;
    auto founder = co_await os::attempt(
        protocol::call(host_, client_.any_keeper(0), question, ledger::kAnswerTime));
    if (founder) client_.learn(founder->known());
    if (founder && !founder->known().leader().empty()) wanted_since_ = host_.loop.now();
    if (host_.loop.now() < wanted_since_ + kPatience) co_return;
  }
  if (!is_its_turn(others_.recorders()) || host_.loop.now() < next_poll_) co_return;
  const Witnesses witnesses = co_await find_witnesses();
  const Poll poll = co_await ask_all(witnesses.recorders);
  // An upgrade of a large fleet takes hours, and all would be asking all meanwhile.
  if (poll.must_wait) next_poll_ = host_.loop.now() + turn_among(others_.recorders());
  const os::Duration waited = host_.loop.now() - wanted_since_;
  if (poll.must_wait || ledger::is_newer(client_.keepers(), known) || known.established() ||
      std::cmp_less(poll.machines.size(), ledger::fewest_keepers(copies_)) ||
      !is_its_turn({poll.addresses.begin(), poll.addresses.end()}) ||
      (poll.silent > 0 && (waited < kPatience || poll.silent >= poll.addresses.size())) ||
      (!witnesses.are_all_named && waited < kPatience) ||
      (poll.addresses.size() == 1 && waited < kTimeAlone))
    co_return;
  co_await keeper_.found();
  wanted_since_ = host_.loop.now();
  co_await tell_all();
}

os::Task<Founder::Witnesses> Founder::find_witnesses() {
  Witnesses witnesses;
  // A folder from before there were ledgers has replaced nobody, and an upgrade may have dead
  // seeds.
  if (!standing_.stored().has_old_records()) {
    for (os::Address& other : others_.witnesses()) witnesses.recorders.insert(std::move(other));
  }
  os::Group<os::Address, NameWitnesses::Reply> calls(host_.loop);
  for (const os::Address& gateway : others_.gateways())
    calls.add(gateway, protocol::call(host_, gateway, NameWitnesses(), ledger::kAnswerTime));
  while (auto finished = co_await calls.next()) {
    os::Outcome<NameWitnesses::Reply>& reply = finished->outcome;
    if (reply) {
      witnesses.recorders.insert(reply->recorders().begin(), reply->recorders().end());
    } else if (reply.error().cause() != Cause::kInvalid) {  // An older program knows of no ledger.
      witnesses.are_all_named = false;
    }
  }
  witnesses.recorders.erase(self_.address());
  // A founder that fell silent before it had recruited has taken nobody's changes.
  for (const protocol::RecorderInfo& seat : client_.keepers().seats())
    witnesses.recorders.erase(seat.address());
  co_return witnesses;
}

os::Task<Founder::Poll> Founder::ask_all(std::set<os::Address> witnesses) {
  FindLedger question;
  *question.mutable_known() = keeper_.whereabouts();
  os::Group<os::Address, FindLedger::Reply> calls(host_.loop);
  std::set<os::Address> asked = witnesses;
  for (os::Address& other : others_.recorders()) asked.insert(std::move(other));
  for (const os::Address& other : asked)
    calls.add(other, protocol::call(host_, other, question, ledger::kAnswerTime));
  Poll poll;
  poll.machines.insert(self_.machine());
  poll.addresses.insert(self_.address());
  while (auto finished = co_await calls.next()) {
    os::Outcome<FindLedger::Reply>& reply = finished->outcome;
    if (!reply) {
      ++poll.silent;
      const bool is_witness = witnesses.contains(finished->key);
      if (is_witness || reply.error().cause() == Cause::kInvalid) poll.must_wait = true;
      if (is_witness && host_.loop.now() > wanted_since_ + kPatience &&
          warned_of_.insert(finished->key).second)
        log::warning("no ledger is founded while this recorder is silent", "address",
                     finished->key);
      continue;
    }
    client_.learn(reply->known());
    if (reply->has_fenced() && reply->whole()) poll.must_wait = true;
    if (reply->has_fenced()) continue;
    poll.machines.insert(reply->known().recorder().machine());
    poll.addresses.insert(reply->known().recorder().address());
  }
  co_return poll;
}

os::Duration Founder::turn_among(const std::vector<os::Address>& recorders) const {
  return kTurn * std::ranges::count_if(recorders, [this](const os::Address& other) {
           return key_of(other) < key_of(self_.address());
         });
}

bool Founder::is_its_turn(const std::vector<os::Address>& among) const {
  return host_.loop.now() >= wanted_since_ + turn_among(among);
}

}  // namespace tickrec::recorder
