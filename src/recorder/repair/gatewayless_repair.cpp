#include "recorder/repair/gatewayless_repair.hpp"

#include <algorithm>
#include <ranges>

#include "base/log.hpp"
#include "protocol/findings.hpp"
#include "protocol/heartbeat.hpp"

namespace tickrec::recorder {
namespace {

using namespace std::chrono_literals;
using protocol::kGrace;
using protocol::RecorderInfo;
using protocol::RepairKind;
using protocol::WhichHolds;

// A gateway that is restarted is back by then.
constexpr os::Duration kGatewayOverdue = 5s;
constexpr os::Duration kCountPeriod = 10s;
// So that each counts again after any trouble that was not told because an alarm had just been.
constexpr os::Duration kAlarmLife = 3 * kCountPeriod;
constexpr os::Duration kPeerTimeout = 3s;
constexpr size_t kSessionsAtOnce = 16;  // Half of what the repairer takes at once.

}  // namespace

GatewaylessRepair::GatewaylessRepair(os::Host& host, Store& store, const RecorderInfo& self,
                                     Directory& directory, Repairer& repairer, unsigned copies,
                                     Census::Count count_here)
    : host_(host),
      store_(store),
      self_(self),
      directory_(directory),
      repairer_(repairer),
      copies_(copies),
      count_here_(std::move(count_here)),
      needed_from_(host.loop.now() + kGatewayOverdue),
      counts_from_(needed_from_),
      tasks_(host.loop) {
  tasks_.spawn(run());
}

void GatewaylessRepair::hear_from_gateway(const protocol::Inventory::Reply& reply) {
  needed_from_ = host_.loop.now() + protocol::heartbeat_of(reply) + kGatewayOverdue;
  if (reply.caught_up() && !reply.marks_are_short()) counts_from_ = needed_from_;
  if (!old_disk_missed_by_) old_disk_missed_by_ = needed_from_;
  if (host_.loop.now() >= *old_disk_missed_by_ && !reply.marks_are_short())
    may_have_lost_its_own_ = false;
}

os::Task<> GatewaylessRepair::run() {
  for (os::Time last = host_.loop.now();;) {
    co_await os::sleep(host_.loop, last + kCountPeriod - host_.loop.now());
    last = host_.loop.now();
    if (last < counts_from_) {
      partners_.clear();
      sightings_.clear();
      continue;
    }
    const bool is_worth_a_count = co_await may_lack_copies();
    if (!is_worth_a_count && sightings_.empty()) continue;
    const os::Outcome<> done = co_await os::attempt(count_and_repair());
    if (!done) log::warning("could not count copies", "why", done.error().what());
  }
}

// A gateway that answers may still repair nothing: it may keep restarting, or be unable to call.
bool GatewaylessRepair::is_needed(os::Time since) const {
  const os::Time overdue = std::max(since, last_order_) + kGrace + kGatewayOverdue;
  return host_.loop.now() >= std::min(needed_from_, overdue);
}

bool GatewaylessRepair::has_alarm_within(os::Duration time) const {
  return directory_.last_alarm() > host_.loop.now() - time;
}

// In a large fleet a count takes a look-up for each mark. So each recorder only watches the next,
// until one of them sees trouble.
os::Task<bool> GatewaylessRepair::may_lack_copies() {
  if (directory_.links_all()) co_return true;
  bool sees_trouble = may_have_lost_its_own_;
  if (const std::optional<os::Address> follower = directory_.follower()) {
    const WhichHolds question;
    const auto answer = co_await os::attempt(
        protocol::call(host_, *follower, question, kPeerTimeout, os::Lane::kUpkeep));
    sees_trouble = sees_trouble || (!answer && answer.error().cause() != Cause::kInvalid);
  }
  // One that hardly any link answers is probably cut off (rule 40), and will soon hear gateways
  // again.
  const auto& links = directory_.overlay().links();
  const size_t silent =
      std::ranges::count_if(links, [](const auto& any) { return any.second.silent; });
  if (4 * silent > 3 * links.size()) co_return false;
  may_have_lost_its_own_ = false;
  if (sees_trouble && !has_alarm_within(kCountPeriod))
    co_await os::attempt(directory_.raise_alarm());
  co_return has_alarm_within(kAlarmLife);
}

os::Task<> GatewaylessRepair::count_and_repair() {
  std::set<os::Address> others = directory_.linked();
  others.insert(partners_.begin(), partners_.end());
  Census census(host_, std::move(others), copies_);
  co_await census.take(store_.holds, count_here_, sightings_);
  if (census.unsettled.empty()) co_return;
  // A few that are cut off together would copy all that they have to each other. In a large fleet,
  // those that were asked are too few to tell that by.
  bool hears_half = census.has_heard_half();
  if (!hears_half && !directory_.links_all()) hears_half = co_await directory_.hears_half();
  if (!hears_half) {
    sightings_.clear();
    co_return;
  }
  os::Group<SessionId> repairs(host_.loop);
  for (const auto& [session, marks] : census.unsettled) {
    if (repairs.pending() == kSessionsAtOnce) co_await repairs.next();
    repairs.add(session, repair_session(census, session));
  }
  while (repairs.pending() > 0) co_await repairs.next();
}

os::Task<> GatewaylessRepair::repair_session(Census& census, SessionId session) {
  const Census::Wish wish = census.wish_for(session);
  for (auto& [mark, holds] : census.unsettled.at(session))
    co_await repair_mark(census, mark, holds, wish);
}

os::Task<> GatewaylessRepair::repair_mark(Census& census, MarkId mark, Census::Holds& holds,
                                          Census::Wish wish) {
  const os::Time since = std::ranges::min(holds | std::views::transform(&Census::Hold::first_seen));
  // In a large fleet the other holders may not have been asked yet.
  if (host_.loop.now() >= needed_from_ && since == census.began && !directory_.links_all()) {
    os::Outcome<bool> counted = co_await os::attempt(has_counted_all(census, mark));
    if (!counted || !*counted) co_return;
  }
  for (bool is_first = true; is_needed(since) && wish.attempt < protocol::kTargetsTried;
       is_first = false) {
    const std::optional<Census::Step> step = census.plan(holds, wish);
    if (!step) co_return;
    const auto place = std::ranges::find(step->actors, census.self());
    if (place == step->actors.end()) co_return;
    if (is_first) {
      // Those ahead get a count each, so that one copy is made and not two.
      const auto ahead = place - step->actors.begin();
      if (ahead > 0 && host_.loop.now() < since + kGrace + ahead * kCountPeriod) co_return;
      os::Outcome<bool> counted = co_await os::attempt(has_counted_all(census, mark));
      if (!counted || !*counted) co_return;
    }
    const bool may_prove_spare =
        census.silent() > 0 && host_.loop.now() < since + protocol::kLongSilence;
    const bool has_packs = std::ranges::any_of(
        holds, [](const Census::Hold& hold) { return hold.has_failed_packs(); });
    const os::Outcome<> taken = co_await os::attempt(take(*step, may_prove_spare, has_packs));
    if (taken) {
      census.note(*step, holds);
    } else {
      ++wish.attempt;
    }
  }
}

// Not if it has holders that were not counted, or has been ended out of this recorder's hearing.
os::Task<bool> GatewaylessRepair::has_counted_all(const Census& census, MarkId mark) {
  const protocol::Subject subject = protocol::subject_of(mark.hex(), protocol::Subject::MARK);
  const protocol::Findings found = co_await directory_.find(subject);
  bool has_all = true;
  protocol::Append missed;
  for (const protocol::Match& match : found.matches()) {
    *missed.mutable_tombstones() = match.tombstones();
    has_all = protocol::release_of(match) == nullptr;
    for (const os::Address& holder : match.holders()) {
      if (holder == self_.address() || census.asked.contains(holder)) continue;
      partners_.insert(holder);
      has_all = false;
    }
  }
  if (!missed.tombstones().empty()) co_await store_.append(std::move(missed));
  co_return has_all;
}

os::Task<> GatewaylessRepair::take(const Census::Step& step, bool may_prove_spare,
                                   bool replaces_packs) {
  if (step.kind == RepairKind::kDropSpares) {
    protocol::DropSpares order;
    for (const HoldId& hold : step.holds) order.add_holds(hold.bytes());
    for (const Census::Recorder* keeper : step.keepers) *order.add_keepers() = keeper->info;
    co_await repairer_.drop_spares(std::move(order));
    co_return;
  }
  protocol::CopyHolds order;
  for (const HoldId& hold : step.holds) order.add_holds(hold.bytes());
  *order.mutable_to() = step.target->info;
  order.set_may_prove_spare(may_prove_spare);
  if (replaces_packs) order.set_up_to_percent(protocol::kRoomyPercent);
  co_await repairer_.copy_holds(std::move(order));
}

}  // namespace tickrec::recorder
