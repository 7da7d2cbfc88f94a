#include "recorder/repair/gatewayless_repair.hpp"

#include <algorithm>
#include <ranges>

#include "base/log.hpp"
#include "protocol/findings.hpp"
#include "protocol/heartbeat.hpp"
#include "protocol/hold_maker.hpp"
#include "protocol/spread.hpp"
#include "recorder/store/requests.hpp"

namespace tickrec::recorder {
namespace {

using namespace std::chrono_literals;
using protocol::RecorderInfo;
using protocol::Spread;
using protocol::WhichHolds;

// A gateway that is restarted is back by then.
constexpr os::Duration kGatewayOverdue = 5s;
constexpr os::Duration kCountPeriod = 10s;
// As gateways do, it leaves a silent recorder this long to come back, and a new hold to its maker.
constexpr os::Duration kGrace = 20s;
// So that each counts again after any trouble that was not told because an alarm had just been.
constexpr os::Duration kAlarmLife = 3 * kCountPeriod;
constexpr os::Duration kPeerTimeout = 3s;
constexpr size_t kHoldsAskedAtOnce = 2000;  // So that a call fits in a socket's buffer.
constexpr size_t kSessionsAtOnce = 16;      // Half of what the repairer takes at once.
// Nobody drops spare copies meanwhile, so while a holder may yet come back they must not take the
// room of new marks, which may fill 95%.
constexpr os::Duration kLongestAbsence = 5min;
constexpr uint32_t kMostSharePercent = 80;
constexpr uint32_t kMostSharePercentForALastCopy = 85;

}  // namespace

GatewaylessRepair::GatewaylessRepair(os::Host& host, Store& store, const RecorderInfo& self,
                                     Directory& directory, Repairer& repairer, unsigned copies)
    : host_(host),
      store_(store),
      self_(self),
      directory_(directory),
      repairer_(repairer),
      copies_(copies),
      needed_from_(host.loop.now() + kGatewayOverdue),
      tasks_(host.loop) {
  tasks_.spawn(run());
}

void GatewaylessRepair::hear_from_gateway(const protocol::Inventory::Reply& reply) {
  needed_from_ = host_.loop.now() + protocol::heartbeat_of(reply) + kGatewayOverdue;
  if (!old_disk_missed_by_) old_disk_missed_by_ = needed_from_;
  if (host_.loop.now() >= *old_disk_missed_by_ && !reply.marks_are_short())
    may_have_lost_its_own_ = false;
}

os::Task<> GatewaylessRepair::run() {
  for (;;) {
    co_await os::sleep(host_.loop, kCountPeriod);
    const auto before = std::exchange(lacking_since_, {});
    if (!is_needed()) partners_.clear();
    if (!is_needed()) continue;
    const bool is_worth_a_count = co_await may_lack_copies();
    if ((!is_worth_a_count && before.empty()) || store_.holds.size() == 0) continue;
    os::Outcome<Lacks> lacks = co_await os::attempt(take_count());
    if (!lacks) {
      log::warning("could not count copies", "why", lacks.error().what());
      continue;
    }
    os::Group<SessionId> copying(host_.loop);
    for (auto& [session, of_session] : *lacks) {
      for (Lack& lack : of_session | std::views::values | std::views::join) {
        if (before.contains(lack.hold)) lack.since = before.at(lack.hold);
        lacking_since_[lack.hold] = lack.since;
      }
      if (copying.pending() == kSessionsAtOnce) co_await copying.next();
      copying.add(session, make_good(of_session));
    }
    while (copying.pending() > 0) co_await copying.next();
  }
}

bool GatewaylessRepair::has_alarm_within(os::Duration time) const {
  return directory_.last_alarm() > host_.loop.now() - time;
}

// In a large fleet a count takes a look-up for each mark. So each recorder only watches the next,
// until one of them sees trouble.
os::Task<bool> GatewaylessRepair::may_lack_copies() {
  if (directory_.links_all()) co_return true;
  bool sees_trouble = std::exchange(may_have_lost_its_own_, false);
  if (const std::optional<os::Address> follower = directory_.follower()) {
    const WhichHolds question;
    const auto answer = co_await os::attempt(
        protocol::call(host_, *follower, question, kPeerTimeout, os::Lane::kUpkeep));
    sees_trouble = sees_trouble || (!answer && answer.error().cause() != Cause::kInvalid);
  }
  if (sees_trouble && !has_alarm_within(kCountPeriod))
    co_await os::attempt(directory_.raise_alarm());
  co_return has_alarm_within(kAlarmLife);
}

os::Task<GatewaylessRepair::Lacks> GatewaylessRepair::take_count() {
  asked_ = directory_.linked();
  asked_.insert(partners_.begin(), partners_.end());
  answering_ = asked_;
  Lacks lacks;
  for (std::vector<HoldId> ids = store_.holds.ids(); !ids.empty();) {
    const auto batch = ids.end() - std::min(ids.size(), kHoldsAskedAtOnce);
    co_await count_batch({batch, ids.end()}, lacks);
    ids.erase(batch, ids.end());
  }
  // A few that are cut off together would copy all that they have to each
  // other.
  if (2 * (answering_.size() + 1) < asked_.size() + 1) lacks.clear();
  co_return lacks;
}

os::Task<> GatewaylessRepair::count_batch(std::vector<HoldId> ids, Lacks& lacks) {
  WhichHolds question;
  for (const HoldId& id : ids) question.add_holds(id.bytes());
  os::Group<os::Address, WhichHolds::Reply> calls(host_.loop);
  for (const os::Address& other : answering_)
    calls.add(other, protocol::call(host_, other, question, kPeerTimeout, os::Lane::kUpkeep));
  std::map<HoldId, std::vector<RecorderInfo>> holders;
  while (auto answer = co_await calls.next()) {
    if (answer->outcome) {
      if (answer->outcome->recorder().id() == self_.id()) continue;
      for (const HoldId& id : to_ids<HoldId>(answer->outcome->holds()))
        holders[id].push_back(answer->outcome->recorder());
    } else if (answer->outcome.error().cause() == Cause::kInvalid) {
      throw Error(answer->outcome.error());  // It is too old to say, and may have them all.
    } else {
      answering_.erase(answer->key);
    }
  }
  for (const HoldId& id : ids) {
    const Copy* copy = store_.holds.find(id);
    if (copy == nullptr || !copy->counts()) continue;
    if (store_.volume.health().failure().empty()) holders[id].push_back(self_);
    if (Spread(holders[id]).machines() < copies_)
      lacks[copy->session][copy->mark].emplace_back(id, std::move(holders[id]), host_.loop.now());
  }
}

// The holders take turns, so that one copy is made and not two. A last copy waits for one count.
bool GatewaylessRepair::is_due(const Lack& lack, const MarkId& mark) const {
  const auto lot = [&](const RecorderInfo& holder) {
    return std::hash<Bytes>()(holder.id()) ^ std::hash<MarkId>()(mark);
  };
  const auto turn = std::ranges::count_if(
      lack.holders, [&](const RecorderInfo& holder) { return lot(holder) < lot(self_); });
  const os::Duration grace = lack.holders.size() > 1 ? kGrace : kCountPeriod;
  return host_.loop.now() >= lack.since + grace + turn * kCountPeriod;
}

os::Task<> GatewaylessRepair::make_good(const LacksByMark& lacks) {
  std::optional<protocol::Place::Reply> placed;
  for (const auto& [mark, of_mark] : lacks) {
    if (!is_needed()) break;
    std::vector<const Lack*> due;
    for (const Lack& lack : of_mark) {
      if (is_due(lack, mark)) due.push_back(&lack);
    }
    // In a large fleet the other holders may not have been asked yet.
    const bool is_news = of_mark.front().since > host_.loop.now() - kCountPeriod;
    if (due.empty() && (!is_news || directory_.links_all())) continue;
    os::Outcome<bool> is_worth_it = co_await os::attempt(is_worth_copying(mark));
    if (!is_worth_it || !*is_worth_it) continue;
    for (const Lack* lack : due) {
      const Copy* copy = store_.holds.find(lack->hold);
      if (copy == nullptr) continue;
      if (!placed) {
        protocol::Place request = protocol::place_request(copy->hold().session(), {});
        request.set_spares(true);
        placed = co_await directory_.answer(std::move(request));
      }
      std::vector<RecorderInfo> targets(placed->recorders().begin(), placed->recorders().end());
      co_await add_copy(*lack, std::move(targets));
    }
  }
}

// Not if it has holders that were not counted, or has been ended out of this recorder's hearing.
os::Task<bool> GatewaylessRepair::is_worth_copying(MarkId mark) {
  const protocol::Subject subject = protocol::subject_of(mark.hex(), protocol::Subject::MARK);
  const protocol::Findings found = co_await directory_.find(subject);
  bool is_worth_it = true;
  protocol::Append missed;
  for (const protocol::Match& match : found.matches()) {
    *missed.mutable_tombstones() = match.tombstones();
    is_worth_it = !match.doubted();
    for (const os::Address& holder : match.holders()) {
      if (holder == self_.address() || asked_.contains(holder)) continue;
      partners_.insert(holder);
      is_worth_it = false;
    }
  }
  if (!missed.tombstones().empty()) co_await store_.append(std::move(missed));
  co_return is_worth_it;
}

os::Task<> GatewaylessRepair::add_copy(const Lack& lack, std::vector<RecorderInfo> targets) {
  const Spread spread(lack.holders);
  std::erase_if(targets, [&](const RecorderInfo& target) { return spread.has_machine(target); });
  std::ranges::stable_partition(
      targets, [&](const RecorderInfo& target) { return !spread.has_zone(target); });
  protocol::CopyHolds order;
  order.add_holds(lack.hold.bytes());
  if (answering_.size() < asked_.size() && host_.loop.now() < lack.since + kLongestAbsence) {
    order.set_up_to_percent(spread.machines() > 1 ? kMostSharePercent
                                                  : kMostSharePercentForALastCopy);
  }
  for (const RecorderInfo& target : targets) {
    *order.mutable_to() = target;
    const auto copied = co_await os::attempt(repairer_.copy_holds(order));
    if (!copied) continue;
    partners_.insert(target.address());
    co_return;
  }
}

}  // namespace tickrec::recorder
