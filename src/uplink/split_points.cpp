#include "uplink/split_points.hpp"

#include "base/log.hpp"
#include "protocol/hold_maker.hpp"
#include "uplink/follow_ups.hpp"

namespace tickrec::uplink {
namespace {

using namespace std::chrono_literals;

// A part costs its player a process and a world, so it should be several times as long as that.
constexpr os::Duration kShortestPart = 100ms;
constexpr int64_t kUsualParts = 4;
// Each point is stored for as long as its mark, so only a long wait is worth more.
constexpr os::Duration kShortestOfMoreParts = 500ms;
constexpr int64_t kMostParts = 8;
// The first part is shorter, since it also checks all of the world that the game does not touch.
constexpr os::Duration kTimeToCheckByte = 1ns;
// The room's core is full, and every later part fetches them from one recorder. Larger points
// overloaded both: see journal/split-points.md.
constexpr uint64_t kMostBytes = 12'000'000;
constexpr int kPlayForEachSending = 6;
constexpr double kBytesPerSecond = 1'000'000;
constexpr unsigned kMostUnderWay = 4;
constexpr os::Duration kPatience = 2s;
constexpr os::Duration kTimeout = 10s;

// The checkpoints in memory that cut `steps` most evenly.
std::vector<Step> cut(const shared_memory::RoomFeed& room, StepRange steps, uint64_t parts) {
  const std::chrono::microseconds step_time(room.step_cpu_us() + 1);
  const std::vector<Step> checkpoints = room.checkpoints();
  const uint64_t part_steps = steps.count() / parts;
  const uint64_t check_steps =
      std::min<uint64_t>(kTimeToCheckByte * room.world_bytes() / step_time, part_steps / 3);
  std::vector<Step> chosen;
  Step previous = steps.first;
  for (uint64_t part = 1; part < parts && !checkpoints.empty(); ++part) {
    const Step ideal = steps.first + ((steps.count() + check_steps) * part / parts - check_steps);
    const Step nearest = std::ranges::min(
        checkpoints, {}, [&](Step step) { return std::max(step, ideal) - std::min(step, ideal); });
    if (nearest > previous + part_steps / 2 && nearest + part_steps / 2 < steps.last)
      chosen.push_back(previous = nearest);
  }
  return chosen;
}

}  // namespace

SplitPoints::SplitPoints(LiveSession& session, History& history, CheckpointPicker& checkpoints,
                         protocol::ObjectSender& object_sender)
    : session_(session),
      history_(history),
      checkpoints_(checkpoints),
      object_sender_(object_sender),
      packing_(session.loop(), "", 1, SIZE_MAX),
      bytes_(kBytesPerSecond, kMostBytes) {}

// The room counts each rewrite of a byte again, so what it has lately packed may say more.
std::optional<uint64_t> SplitPoints::bytes_of(Step start, const std::vector<Step>& points) const {
  uint64_t bytes = 0;
  for (const Step point : points) {
    const std::optional<uint64_t> changed =
        session_.room.changed_bytes(std::exchange(start, point), point);
    if (!changed) return std::nullopt;
    bytes += std::min(*changed, checkpoints_.usual_new_bytes().value_or(*changed));
  }
  return bytes;
}

std::vector<Step> SplitPoints::choose(StepRange steps) const {
  if (under_way_ >= kMostUnderWay || bytes_.ready_at() > session_.now()) return {};
  const os::Duration whole = std::chrono::microseconds(session_.room.step_cpu_us()) * steps.count();
  const uint64_t most_bytes =
      std::min<uint64_t>(whole / kPlayForEachSending / kShortcutTimePerByte, kMostBytes);
  for (int64_t parts = std::max(std::min(whole / kShortestPart, kUsualParts),
                                std::min(whole / kShortestOfMoreParts, kMostParts));
       parts > 1; --parts) {
    std::vector<Step> points = cut(session_.room, steps, parts);
    if (bytes_of(steps.first, points).value_or(UINT64_MAX) <= most_bytes) return points;
  }
  return {};
}

os::Task<> SplitPoints::pack(const format::Piece& start, const std::vector<Step>& steps,
                             std::deque<Pin>& points) {
  if (last_.empty() || last_.front().objects(0) != start.objects(0)) last_ = {start};
  for (size_t at = 0;; ++at) {
    Entry* const entry = history_.find(last_[at]);
    if (entry != nullptr && history_.resident().contains(entry->number)) {
      points.emplace_back(*entry);
    } else if (at == 0) {
      co_return;
    } else {
      last_.resize(at--);
    }
    if (at == steps.size()) co_return;
    if (at + 1 < last_.size() && Step(last_[at + 1].steps().first()) == steps[at]) continue;
    last_.resize(at + 1);
    std::optional<format::Piece> point = co_await checkpoints_.pack_after(last_[at], steps[at]);
    if (!point) co_return;
    bytes_.spend(session_.now(),
                 bytes_of(Step(last_[at].steps().first()), {steps[at]}).value_or(0));
    last_.push_back(*std::move(point));
  }
}

os::Task<> SplitPoints::hold(SpooledMark mark, format::Piece start, std::vector<Step> steps) {
  ++under_way_;
  const os::Time began = session_.now();
  std::deque<Pin> pins;
  os::Task<> packing = pack(start, steps, pins);
  co_await packing_.pass(std::move(packing));
  const os::Time packed = session_.now();
  std::vector<format::Piece> points;
  for (size_t at = 1; at < pins.size(); ++at) points.push_back(pins[at].entry().piece);
  if (auto hold = draft_follow_up(format::Hold::SHORTCUT, session_, mark, points)) {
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
    // Marks that share their points get the same holder.
    std::vector<os::Address> holders(mark.holders().begin(), mark.holders().end());
    std::ranges::sort(holders);
    const size_t first = std::hash<ObjectId>()(ObjectId(start.objects(0)));
    for (size_t turn = 0; turn < holders.size(); ++turn)
      order.candidates.emplace_back().set_address(holders[(first + turn) % holders.size()]);
    co_await protocol::make_hold(object_sender_, std::move(order));
  }
  log::debug("split points sent", "count", points.size(), "packing_ms", (packed - began) / 1ms,
             "holding_ms", (session_.now() - packed) / 1ms);
  --under_way_;
}

}  // namespace tickrec::uplink
