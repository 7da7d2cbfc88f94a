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
// Every one of them must answer, and that may be a first contact with a busy machine.
constexpr os::Duration kTimeForWitness = 3s;
// More handshakes at once would overflow a small machine's queue.
constexpr size_t kMostAskedAtOnce = 24;
constexpr size_t kSuccessorsTold = 4;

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
    std::optional<std::vector<os::Address>> founders = others_.founders();
    if (standing_.is_fenced() || !founders || client_.keepers().established()) continue;
    const os::Outcome<> considered = co_await os::attempt(consider_founding(std::move(*founders)));
    if (!considered) log::debug("could not found the ledger", "why", considered.error().what());
  }
}

os::Task<> Founder::consider_founding(std::vector<os::Address> founders) {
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
  if (!is_its_turn(founders) || host_.loop.now() < next_poll_) co_return;
  const Witnesses witnesses = co_await find_witnesses();
  const Poll poll = co_await ask_all(witnesses.recorders);
  // An upgrade of a large fleet takes hours, and all would be asking all meanwhile.
  if (poll.must_wait) next_poll_ = host_.loop.now() + turn_among(founders);
  // The settings may know the seeds by other names.
  const bool is_left_to_seeds = founders.size() < others_.recorders().size();
  std::vector<os::Address> rivals(poll.addresses.begin(), poll.addresses.end());
  if (is_left_to_seeds) rivals.assign(poll.witnesses.begin(), poll.witnesses.end());
  const os::Duration waited = host_.loop.now() - wanted_since_;
  if (poll.must_wait || ledger::is_newer(client_.keepers(), known) || known.established() ||
      std::cmp_less(poll.machines.size(), ledger::fewest_keepers(copies_)) ||
      !is_its_turn(rivals) ||
      (poll.silent > 0 &&
       (waited < kPatience + turn_among(rivals) || poll.silent >= poll.addresses.size())) ||
      (!witnesses.are_all_named && waited < kPatience + turn_among(rivals)) ||
      (poll.addresses.size() == 1 && waited < kTimeAlone))
    co_return;
  co_await keeper_.found();
  wanted_since_ = host_.loop.now();
  co_await invite_a_few(std::move(founders));
}

os::Task<> Founder::invite_a_few(std::vector<os::Address> founders) {
  std::ranges::sort(founders, {}, key_of);
  std::vector<os::Address> others = others_.recorders();
  std::ranges::stable_partition(
      others, [&](const os::Address& other) { return std::ranges::count(founders, other) == 0; });
  founders.resize(std::min(founders.size(), kSuccessorsTold));
  others.resize(std::min(others.size(), kMostAskedAtOnce - founders.size()));
  std::set<os::Address> told(founders.begin(), founders.end());
  told.insert(others.begin(), others.end());
  Poll poll;
  *poll.question.mutable_known() = keeper_.whereabouts();
  poll.question.set_invites(true);
  poll.asked.insert(self_.address());
  const std::set<os::Address> no_witnesses;
  co_await ask(std::move(told), no_witnesses, poll);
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
      named_by_[finished->key] = {reply->recorders().begin(), reply->recorders().end()};
    } else if (reply.error().cause() != Cause::kInvalid) {  // An older program knows of no ledger.
      witnesses.are_all_named = false;
    }
    const std::set<os::Address>& named = named_by_[finished->key];
    witnesses.recorders.insert(named.begin(), named.end());
  }
  witnesses.recorders.erase(self_.address());
  // A founder that fell silent before it had recruited has taken nobody's changes.
  for (const protocol::RecorderInfo& seat : client_.keepers().seats())
    witnesses.recorders.erase(seat.address());
  co_return witnesses;
}

// While one witness is silent, the others' word is of no use.
os::Task<Founder::Poll> Founder::ask_all(std::set<os::Address> witnesses) {
  Poll poll;
  poll.machines.insert(self_.machine());
  poll.addresses.insert(self_.address());
  poll.asked.insert(self_.address());
  std::erase_if(silent_witnesses_, [&](const auto& silent) { return !witnesses.contains(silent); });
  co_await ask(std::exchange(silent_witnesses_, {}), witnesses, poll);
  if (poll.must_wait) co_return poll;
  std::set<os::Address> all = witnesses;
  for (os::Address& other : others_.recorders()) all.insert(std::move(other));
  co_await ask(std::move(all), witnesses, poll);
  co_return poll;
}

os::Task<> Founder::ask(std::set<os::Address> recorders, const std::set<os::Address>& witnesses,
                        Poll& poll) {
  os::Group<os::Address, FindLedger::Reply> calls(host_.loop);
  for (auto next = recorders.begin();;) {
    for (; next != recorders.end() && calls.pending() < kMostAskedAtOnce; ++next) {
      const os::Duration time = witnesses.contains(*next) ? kTimeForWitness : ledger::kAnswerTime;
      if (poll.asked.insert(*next).second)
        calls.add(*next, protocol::call(host_, *next, poll.question, time));
    }
    auto finished = co_await calls.next();
    if (!finished) co_return;
    note_answer(finished->key, witnesses.contains(finished->key), finished->outcome, poll);
  }
}

void Founder::note_answer(const os::Address& from, bool is_witness,
                          os::Outcome<FindLedger::Reply>& reply, Poll& poll) {
  if (!reply) {
    ++poll.silent;
    if (is_witness || reply.error().cause() == Cause::kInvalid) poll.must_wait = true;
    if (!is_witness) return;
    silent_witnesses_.insert(from);
    if (host_.loop.now() > wanted_since_ + kPatience && warned_of_.insert(from).second)
      log::warning("no ledger is founded while this recorder is silent", "address", from);
    return;
  }
  client_.learn(reply->known());
  if (reply->has_fenced() && reply->whole()) poll.must_wait = true;
  if (reply->has_fenced()) return;
  poll.machines.insert(reply->known().recorder().machine());
  poll.addresses.insert(reply->known().recorder().address());
  if (is_witness) poll.witnesses.insert(reply->known().recorder().address());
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
