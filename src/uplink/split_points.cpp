#include "uplink/split_points.hpp"

#include "base/log.hpp"
#include "uplink/follow_ups.hpp"
#include "uplink/splits/split_plan.hpp"
#include "uplink/splits/stripes.hpp"

namespace tickrec::uplink {
namespace {

using namespace std::chrono_literals;

// Every later part fetches them, so more are striped if they can be.
constexpr uint64_t kMostBytesUnstriped = 8'000'000;
// And still more would overload a single holder: see journal/split-points.md.
constexpr uint64_t kMostBytesOnOneHolder = 12'000'000;
// They wait in memory.
constexpr uint64_t kMostBytes = 128'000'000;
// At this rate they take a tenth of a small machine's core.
constexpr double kBytesPerSecond = 8'000'000;
constexpr double kBytesInBurst = 96'000'000;
constexpr unsigned kMostUnderWay = 4;
constexpr unsigned kMostUnderWayIfShared = 16;
constexpr os::Duration kPatience = 2s;
constexpr os::Duration kTimeout = 10s;
// For the next press, when several testers report one moment.
constexpr os::Duration kKeptFor = 6s;
constexpr os::Duration kRestAfterRefusal = 10s;
// Rule 43. Points that take this long come after their re-run has ended, and show that the room's
// core, its link or its recorders are full.
constexpr os::Duration kTooSlow = 5s;
constexpr int kRestPerTime = 3;

}  // namespace

SplitPoints::SplitPoints(LiveSession& session, History& history, CheckpointPicker& checkpoints,
                         protocol::ObjectSender& object_sender)
    : session_(session),
      history_(history),
      checkpoints_(checkpoints),
      object_sender_(object_sender),
      bytes_(kBytesPerSecond, kBytesInBurst) {}

// The room counts each rewrite of a byte again, so what it has lately packed may say more.
std::optional<uint64_t> SplitPoints::new_bytes(Step from, Step to) const {
  const std::optional<uint64_t> changed = session_.room.changed_bytes(from, to);
  if (!changed) return std::nullopt;
  return std::min(*changed, checkpoints_.usual_new_bytes().value_or(*changed));
}

uint64_t SplitPoints::bytes_of(Step start, const std::vector<Step>& points) const {
  uint64_t bytes = 0;
  for (const Step point : points)
    bytes += new_bytes(std::exchange(start, point), point).value_or(0);
  return bytes;
}

std::vector<Step> SplitPoints::choose(StepRange steps) {
  if (session_.now() < rests_until_ ||
      (!under_way_.empty() && session_.now() >= *under_way_.begin() + kTooSlow)) {
    log::info("no split points, since the last were too slow", "step", steps.last);
    return {};
  }
  // Marks that share a start share its points, unless the window has outgrown their plan.
  if (steps.first == planned_.steps.first && !planned_.points.empty() &&
      steps.count() <= planned_.steps.count() * 4 / 3 &&
      session_.now() < planned_at_ + 2 * kKeptFor)
    return under_way_.size() < kMostUnderWayIfShared ? extend_plan(steps.last)
                                                     : std::vector<Step>();
  if (under_way_.size() >= kMostUnderWay || bytes_.ready_at() > session_.now()) {
    log::info("no split points, since the room has sent many", "step", steps.last);
    return {};
  }
  planned_at_ = session_.now();
  const bool may_stripe =
      session_.now() >= may_stripe_from_ && !object_sender_.pacer().link_is_narrow();
  planned_ = {steps, plan_split_points({
                         .steps = steps,
                         .step_time = std::chrono::microseconds(session_.room.step_cpu_us() + 1),
                         .world_bytes = session_.room.world_bytes(),
                         .checkpoints = session_.room.checkpoints(),
                         .new_bytes = std::bind_front(&SplitPoints::new_bytes, this),
                         .most_bytes = may_stripe ? kMostBytes : kMostBytesOnOneHolder,
                     })};
  return planned_.points;
}

// One more point, if the last part has grown to half as long again as the others.
std::vector<Step> SplitPoints::extend_plan(Step last) {
  std::vector<Step>& points = planned_.points;
  const uint64_t part = (points.back() - planned_.steps.first) / points.size();
  const std::vector<Step> checkpoints = session_.room.checkpoints();
  const auto next = std::ranges::lower_bound(checkpoints, points.back() + part * 3 / 4);
  if (last > points.back() + part * 3 / 2 && next != checkpoints.end() && *next + part / 4 < last)
    points.push_back(*next);
  return {points.begin(), std::ranges::lower_bound(points, last)};
}

const format::Object* SplitPoints::find(const ObjectId& id) const {
  for (const std::weak_ptr<PointChain>& known : chains_) {
    const std::shared_ptr<PointChain> chain = known.lock();
    if (const format::Object* object = chain ? chain->find(id) : nullptr) return object;
  }
  return nullptr;
}

// Null if the start is no longer in the spool.
std::shared_ptr<PointChain> SplitPoints::chain_for(const format::Piece& start,
                                                   const std::vector<Step>& steps) {
  std::erase_if(chains_, [](const auto& known) { return known.expired(); });
  const auto known = std::ranges::find_if(
      chains_, [&](const auto& chain) { return chain.lock()->can_lead_to(start, steps); });
  std::shared_ptr<PointChain> chain = known != chains_.end() ? known->lock() : nullptr;
  if (!chain) {
    Entry* const entry = history_.find(start);
    if (entry == nullptr || !history_.resident().contains(entry->number)) return nullptr;
    chains_.push_back(chain = std::make_shared<PointChain>(session_, history_, *entry));
  }
  const Step first(start.steps().first());
  const uint64_t before = bytes_of(first, chain->steps());
  chain->extend(steps);
  bytes_.spend(session_.now(), static_cast<double>(bytes_of(first, chain->steps()) - before));
  return chain;
}

// Marks that share their points get the same holder, and a near one if they can.
std::vector<os::Address> SplitPoints::holders_for(const SpooledMark& mark,
                                                  const format::Piece& start) const {
  std::vector<os::Address> holders(mark.holders().begin(), mark.holders().end());
  std::ranges::sort(holders);
  if (holders.empty()) return holders;
  const size_t first = std::hash<ObjectId>()(ObjectId(start.objects(0))) % holders.size();
  std::ranges::rotate(holders, holders.begin() + static_cast<ptrdiff_t>(first));
  std::ranges::stable_partition(holders, [this](const os::Address& holder) {
    return !object_sender_.pacer().is_far(holder);
  });
  return holders;
}

std::optional<protocol::HoldOrder> SplitPoints::order_for(
    const SpooledMark& mark, const format::Piece& start,
    const std::vector<format::Piece>& points) const {
  std::optional<format::Hold> hold =
      draft_follow_up(format::Hold::SHORTCUT, session_, mark, points);
  if (!hold) return std::nullopt;
  std::ignore = protocol::give_fresh_id(*hold, session_.host.random);
  hold->set_purpose(format::Hold::SPLITS);
  *hold->add_hints() = start;
  *hold->mutable_mark() = mark.mark();
  *hold->mutable_session() = session_.info;
  protocol::HoldOrder order{.hold = *std::move(hold),
                            .copies = 1,
                            .up_to_percent = format::kShareForSplitsPercent,
                            .urgency = protocol::Urgency::kShortcut,
                            .timeout = kTimeout,
                            .patience = kPatience};
  if (mark.share_percent() > 0)
    order.up_to_percent = std::min(order.up_to_percent, mark.share_percent());
  return order;
}

os::Task<> SplitPoints::hold(SpooledMark mark, format::Piece start, std::vector<Step> steps) {
  const os::Time began = session_.now();
  const auto counted = under_way_.insert(began);
  const std::vector<os::Address> holders = holders_for(mark, start);
  const uint64_t bytes = bytes_of(Step(start.steps().first()), steps);
  Stripes stripes(object_sender_, holders, session_.info.machine());
  bool is_striped = false;
  if (bytes > kMostBytesUnstriped && began >= may_stripe_from_) {
    is_striped = co_await stripes.find_holder();
    if (stripes.was_refused()) may_stripe_from_ = session_.now() + kRestAfterRefusal;
  }
  std::shared_ptr<PointChain> chain;
  if (is_striped || bytes <= kMostBytesOnOneHolder) chain = chain_for(start, steps);
  std::vector<format::Piece> points;
  if (chain) points = co_await chain->points(steps.size());
  std::erase_if(points, [&](const format::Piece& point) {
    return point.steps().first() <= mark.asked().first();
  });
  const os::Time packed = session_.now();
  bool is_held = false;
  if (std::optional<protocol::HoldOrder> order = order_for(mark, start, points);
      order && is_striped) {
    is_held = co_await stripes.hold(*std::move(order), bytes, chain->stripes);
  } else if (order) {
    for (const os::Address& holder : holders) order->candidates.emplace_back().set_address(holder);
    const protocol::HoldResult result =
        co_await protocol::make_hold(object_sender_, *std::move(order));
    is_held = result.held();
  }
  const auto tell = [&](const auto& write) {
    write("split points sent", "mark", to_hex(mark.mark().id()), "count", steps.size(), "bytes",
          bytes, "held", is_held, "packing_ms", (packed - began) / 1ms, "holding_ms",
          (session_.now() - packed) / 1ms);
  };
  bytes > kMostBytesUnstriped ? tell(log::info) : tell(log::debug);
  under_way_.erase(counted);
  if (const os::Duration took = session_.now() - began; took >= kTooSlow)
    rests_until_ = std::max(rests_until_, session_.now() + kRestPerTime * took);
  if (!chain) co_return;
  latest_ = std::move(chain);
  forgetting_ = session_.loop().after(kKeptFor, [this] { latest_.reset(); });
}

}  // namespace tickrec::uplink
