#include "uplink/checkpoint_picker.hpp"

#include <algorithm>
#include <set>

#include "base/log.hpp"
#include "format/remakeable.hpp"

namespace tickrec::uplink {
namespace {

// Packing takes ten times the processor time of a mark's first hold. On a busy core the hold would
// queue behind it at every turn, so it goes first, unless it is slow.
constexpr os::Duration kHoldsHeadStart = std::chrono::milliseconds(150);
// A mark whose shortcut finds no room plays from its base, so that may be only so many intervals
// old.
constexpr uint64_t kMostIntervalsSpared = 4;
constexpr uint64_t kUsualAfterSeconds = 10;

uint64_t new_bytes(const format::Packed& packed) {
  uint64_t bytes = 0;
  for (const format::Object& object : packed.objects) bytes += object.size();
  return bytes;
}

}  // namespace

CheckpointPicker::CheckpointPicker(LiveSession& session, History& history)
    : session_(session),
      history_(history),
      interval_steps_(session.steps_in(session.options.base_interval_s)),
      shortcut_awaited_(session.loop()),
      tasks_(session.loop()) {
  // Rooms that start together must not all send their bases together ever after.
  interval_steps_ -= session_.host.random.below(interval_steps_ / 4 + 1);
}

void CheckpointPicker::poll() {
  if (packing_base_) return;
  if (const Entry* base = history_.latest(format::Piece::BASE))
    session_.room.confirm_base(base->steps().first);
  const std::optional<Step> step = base_due();
  if (!step) return;
  packing_base_ = true;
  std::optional<format::Piece> earlier;
  if (const Entry* base = history_.latest(format::Piece::BASE)) earlier = base->piece;
  if (earlier) interval_steps_ = session_.steps_in(session_.options.base_interval_s);
  tasks_.spawn(pack_base(*step, std::move(earlier), !has_base_for_log()));
}

bool CheckpointPicker::has_base_for_log() const {
  const Entry* base = history_.latest(format::Piece::BASE);
  const std::optional<StepRange> log = history_.unbroken_log();
  return base != nullptr && (!log || base->steps().first >= log->first);
}

Step CheckpointPicker::next_base() const {
  const Entry* base = history_.latest(format::Piece::BASE);
  TICKREC_ASSERT(base != nullptr);
  return base->steps().first + interval_steps_;
}

// Otherwise a full buffer would shed the log between a mark's window and the last base before it.
bool CheckpointPicker::log_outgrows_base() const {
  const Step base = history_.latest(format::Piece::BASE)->steps().first;
  return history_.resident_log_bytes_after(base) > session_.options.log_buffer_bytes / 2;
}

// A new base lets recorders evict the log before it. That gains room only if the log is the larger.
bool CheckpointPicker::can_base_wait() const {
  const Entry& base = *history_.latest(format::Piece::BASE);
  return !history_.has_logged(base.steps().first + kMostIntervalsSpared * interval_steps_) &&
         history_.resident_log_bytes_after(base.steps().first) < base.piece.bytes();
}

std::optional<Step> CheckpointPicker::base_due() {
  const std::optional<StepRange> log = history_.unbroken_log();
  Step from = log ? log->first : session_.first_step();
  const bool has_base = has_base_for_log();
  if (has_base) {
    from = next_base();
    if (log_outgrows_base()) {
      from = std::min(from, history_.latest(format::Piece::LOG)->steps().first);
    } else if (is_sparing_ && can_base_wait()) {
      return std::nullopt;
    }
    if (!history_.has_logged(from)) return std::nullopt;
  }
  const std::vector<Step> steps = session_.room.checkpoints();
  if (const auto between = has_base ? std::nullopt : start_between_gaps(steps)) return between;
  const auto earliest = std::ranges::lower_bound(steps, from);
  // A fast room forgets its oldest checkpoint before that is read, and would do so every time.
  const bool outrun = base_failed_ || (has_base && earliest == steps.begin());
  if (earliest != steps.end()) return outrun ? steps.back() : *earliest;
  if (!has_base) session_.room.want_checkpoint();
  return std::nullopt;
}

// An uplink that was frozen may read several gaps at once, and the log after each needs a base.
std::optional<Step> CheckpointPicker::start_between_gaps(
    const std::vector<Step>& checkpoints) const {
  const Entry* base = history_.latest(format::Piece::BASE);
  std::optional<StepRange> stretch;
  for (const auto& [number, entry] : history_.resident()) {
    if (entry.kind() != format::Piece::LOG) continue;
    if (stretch && stretch->last + 1 == entry.steps().first) {
      stretch->last = entry.steps().last;
      continue;
    }
    if (stretch && (base == nullptr || base->steps().first < stretch->first)) {
      const auto start = std::ranges::lower_bound(checkpoints, stretch->first);
      if (start != checkpoints.end() && *start <= stretch->last) return *start;
    }
    stretch = entry.steps();
  }
  return std::nullopt;
}

os::Task<CheckpointPicker::Shortcut> CheckpointPicker::shortcut_for(Step step, format::Piece base,
                                                                    os::Time deadline) {
  const Step worthwhile = worthwhile_after(base);
  const std::vector<Step> steps = session_.room.checkpoints();
  const auto after = std::ranges::upper_bound(steps, step);
  Shortcut found;
  if (after != steps.begin() && after[-1] > worthwhile) {
    const Step nearest = shared_shortcut(after[-1], worthwhile).value_or(after[-1]);
    const Entry* known = history_.latest(format::Piece::SHORTCUT, step);
    if ((known == nullptr || known->steps().first < nearest) &&
        packing_shortcuts_.emplace(nearest, session_.now() + kHoldsHeadStart).second)
      tasks_.spawn(pack_shortcut(nearest, base));
    while (packing_shortcuts_.contains(nearest) && session_.now() < deadline) {
      packing_shortcuts_.at(nearest) = session_.now();
      shortcut_awaited_.notify();
      co_await history_.grew().wait_until(deadline);
    }
    if (packing_shortcuts_.contains(nearest)) found.late = nearest;
  }
  found.piece = waypoint_for(step, base);
  const Step beaten = found.piece ? Step(found.piece->steps().first()) : worthwhile;
  const Entry* best = history_.latest(format::Piece::SHORTCUT, step);
  if (best != nullptr && best->steps().first > beaten) found.piece = best->piece;
  co_return found;
}

// Testers often press within seconds of each other. If shortcuts are large, a re-run plays those
// seconds sooner than it could have one of its own, and the machine is spared a world's work.
std::optional<Step> CheckpointPicker::shared_shortcut(Step ideal, Step worthwhile) const {
  const std::chrono::microseconds step_time(session_.room.step_cpu_us());
  if (step_time.count() == 0) return std::nullopt;
  const uint64_t steps_as_slow = kShortcutTimePerByte * last_shortcut_bytes_ / step_time;
  std::optional<Step> best;
  if (const Entry* packed = history_.latest(format::Piece::SHORTCUT, ideal))
    best = packed->steps().first;
  if (const auto next = packing_shortcuts_.upper_bound(ideal); next != packing_shortcuts_.begin())
    best = std::max(best, std::optional(std::prev(next)->first));
  return best > worthwhile && best >= ideal - steps_as_slow ? best : std::nullopt;
}

std::optional<format::Piece> CheckpointPicker::waypoint_for(Step step,
                                                            const format::Piece& base) const {
  const Entry* best = nullptr;
  for (const History::Entries* entries : {&history_.remembered(), &history_.resident()}) {
    for (const auto& [number, entry] : *entries) {
      if (entry.kind() != format::Piece::SHORTCUT || !entry.stored) continue;
      const Step beaten = best != nullptr ? best->steps().first : worthwhile_after(base);
      if (entry.steps().first > beaten && entry.steps().first <= step) best = &entry;
    }
  }
  return best != nullptr ? std::optional(best->piece) : std::nullopt;
}

Step CheckpointPicker::worthwhile_after(const format::Piece& base) const {
  return Step(base.steps().first()) + session_.room.start().checkpoint_steps;
}

os::Task<> CheckpointPicker::pack_shortcut(Step step, format::Piece base) {
  while (session_.now() < packing_shortcuts_.at(step))
    co_await shortcut_awaited_.wait_until(packing_shortcuts_.at(step));
  const auto made = co_await pack(format::Piece::SHORTCUT, step, std::move(base), false);
  packing_shortcuts_.erase(step);
  if (made) last_shortcut_bytes_ = made->new_bytes;
}

os::Task<> CheckpointPicker::pack_base(Step step, std::optional<format::Piece> earlier,
                                       bool essential) {
  const auto made = co_await pack(format::Piece::BASE, step, std::move(earlier), essential);
  packing_base_ = false;
  base_failed_ = !made;
  if (made) poll();
}

os::Task<std::optional<CheckpointPicker::Made>> CheckpointPicker::pack(
    Kind kind, Step step, std::optional<format::Piece> earlier, bool essential) {
  // The new piece will name objects of the earlier one, so those must stay until it is added.
  std::optional<Pin> pin;
  Entry* entry = earlier ? history_.find(*earlier) : nullptr;
  if (entry != nullptr && history_.resident().contains(entry->number)) {
    pin.emplace(*entry);
  } else {
    earlier.reset();
  }
  std::set<ObjectId> staged;
  uint64_t staged_bytes = 0;
  const shared_memory::RoomFeed::ObjectStore store{
      .find = [this](const ObjectId& id) { return history_.reader(id); },
      .keep =
          [&](const format::Object& object) {
            if (staged.contains(object.id())) return;
            history_.stage(object);
            staged.insert(object.id());
            staged_bytes += object.size();
          }};
  auto packed = co_await os::attempt(session_.room.pack(kind, step, earlier, store));
  if (packed) {
    if (earlier && session_.info.create_us() > 0)
      format::inherit_remakeable(packed->piece, *earlier);
    history_.add(*packed, essential);
  } else {
    log::warning("checkpoint not packed", "step", step, "error", packed.error().what());
    history_.grew().notify();
  }
  for (const ObjectId& id : staged) history_.unstage(id);
  if (!packed) co_return std::nullopt;
  const uint64_t added = staged_bytes + new_bytes(*packed);
  if (earlier && step >= Step(earlier->steps().first()) + session_.steps_in(kUsualAfterSeconds))
    usual_new_bytes_ = added;
  co_return Made{packed->piece, added};
}

}  // namespace tickrec::uplink
