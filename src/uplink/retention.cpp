#include "uplink/retention.hpp"

namespace tickrec::uplink {
namespace {

using namespace std::chrono_literals;
using format::Piece;

// A press names a step that the tester saw a little while ago, however fast the room steps.
constexpr os::Duration kResidentFor = 10s;
// For the next press, when several testers report one moment.
constexpr os::Duration kShortcutKeptFor = 5s;
// A window and its aftermath, with time for the clients' last uploads. An older piece can still be
// named in a hold, for a recorder that has it.
constexpr os::Duration kClientPiecesResidentFor = 60s;
constexpr os::Duration kClientPiecesRememberedFor = 180s;
// Recorders that take nothing for this long are out of reach, and the newest log matters most.
constexpr os::Duration kStalledAfter = 10s;

}  // namespace

void Retention::trim(const Wants& wants, bool is_room_alive) {
  const std::optional<StepRange> log = history_.unbroken_log();
  if (!log) return;
  const Step recent = session_.window_start(log->last);
  free_what_is_safe(history_.start_for(std::min(recent, wants.from)));
  forget_used_shortcuts(wants.shortcuts);
  forget_the_distant_past(std::min(log->last, wants.from));
  if (!is_room_alive) return;
  shed_checkpoints(history_.start_for(recent));
  shed_log();
}

// The other half of the buffer has room for what one look at the room brings, but see shed_log().
bool Retention::needs_time_for_log() {
  const uint64_t half = session_.options.log_buffer_bytes / 2;
  if (history_.resident_bytes(Piece::LOG) <= half) {
    last_progress_ = session_.now();
    return false;
  }
  // Over a narrow link, one run can take longer than that.
  if (std::exchange(progress_, streams_.progress()) != streams_.progress())
    last_progress_ = session_.now();
  uint64_t unsent_bytes = 0;
  for (const auto& [number, entry] : history_.resident()) {
    if (entry.kind() != Piece::LOG) continue;
    if (!streams_.is_synced(entry)) {
      unsent_bytes += entry.charged_bytes();
    } else if (number > newest_safe_run_) {
      newest_safe_run_ = number;
      last_progress_ = session_.now();
    }
  }
  return unsent_bytes > half && session_.now() < last_progress_ + kStalledAfter;
}

template <typename Predicate>
std::vector<Entry*> Retention::select(History::Entries& entries, Predicate wanted) const {
  std::vector<Entry*> selected;
  for (auto& [number, entry] : entries) {
    if (entry.pins == 0 && entry.kind() != Piece::BUILD && wanted(entry))
      selected.push_back(&entry);
  }
  return selected;
}

void Retention::free_what_is_safe(Step anchor) {
  // A recorder that has passed over a base evicts the log after it first, and may need it again.
  for (const auto& [number, entry] : history_.resident()) {
    if (entry.kind() == Piece::BASE && !streams_.is_safe(entry))
      anchor = std::min(anchor, entry.steps().first);
  }
  const auto unneeded = [&](const Entry& entry) {
    const os::Duration age = session_.now() - entry.added;
    if (age < kResidentFor || !streams_.is_synced(entry)) return false;
    if (entry.from_client()) return age >= kClientPiecesResidentFor && entry.stored;
    return entry.steps().last < anchor;
  };
  for (Entry* entry : select(history_.resident(), unneeded)) history_.only_remember(*entry);
}

void Retention::forget_used_shortcuts(const std::set<Step>& wanted) {
  const auto used = [&](const Entry& entry) {
    return entry.kind() == Piece::SHORTCUT && !wanted.contains(entry.steps().first) &&
           session_.now() - entry.added >= kShortcutKeptFor;
  };
  for (Entry* entry : select(history_.resident(), used))
    entry->stored ? history_.only_remember(*entry) : history_.forget(*entry);
}

void Retention::forget_the_distant_past(Step now) {
  const UplinkOptions& options = session_.options;
  const Step horizon = now - session_.steps_in(options.lead_up_s + options.window_s +
                                               options.aftermath_s + 2 * options.base_interval_s);
  const auto distant = [&](const Entry& entry) {
    return entry.from_client() ? session_.now() - entry.added >= kClientPiecesRememberedFor
                               : entry.steps().last < horizon;
  };
  for (Entry* entry : select(history_.remembered(), distant)) history_.forget(*entry);
}

// The recorders may evict their copy of it while the room is cut off, and the log that has piled up
// since would then have nothing to start from.
const Entry* Retention::base_of_resident_log() const {
  Step log_start(UINT64_MAX);
  for (const auto& [number, entry] : history_.resident()) {
    if (entry.kind() == Piece::LOG) log_start = std::min(log_start, entry.steps().first);
  }
  for (const auto& [number, entry] : history_.resident()) {
    if (entry.kind() == Piece::BASE && entry.steps().first >= log_start) return &entry;
  }
  return nullptr;
}

// In the order in which they are shed.
std::vector<Entry*> Retention::spare_checkpoints(Step anchor) const {
  const Entry* const first_base = base_of_resident_log();
  std::vector<Entry*> spare = select(history_.resident(), [&](const Entry& entry) {
    if (entry.kind() == Piece::SHORTCUT) return !entry.essential;
    return entry.kind() == Piece::BASE && &entry != first_base && entry.steps().first < anchor;
  });
  std::ranges::stable_sort(spare, {}, [](const Entry* entry) {
    return std::pair(entry->kind() == Piece::BASE, entry->essential);
  });
  return spare;
}

bool Retention::is_on_recorders(const Entry& entry) const {
  return entry.stored || streams_.is_safe(entry);
}

void Retention::shed_checkpoints(Step anchor) {
  const UplinkOptions& options = session_.options;
  const uint64_t limit = options.checkpoint_buffer_bytes + 2 * session_.room.world_bytes();
  const auto bytes = [&] {
    return history_.resident_bytes(Piece::BASE) + history_.resident_bytes(Piece::SHORTCUT);
  };
  clients_.lend_screenshot_buffer(false);
  if (bytes() <= limit) return;
  for (Entry* entry : spare_checkpoints(anchor)) {
    if (bytes() <= limit) return;
    if (!is_on_recorders(*entry)) {
      clients_.lend_screenshot_buffer(true);
      const uint64_t together = bytes() + history_.resident_bytes(Piece::SCREENSHOT);
      if (together <= limit + options.screenshot_buffer_bytes) continue;
    }
    shed(*entry);
  }
}

void Retention::shed_log() {
  const uint64_t buffer_bytes = session_.options.log_buffer_bytes;
  uint64_t level_bytes = 0;
  const auto over = [&] {
    return history_.resident_bytes(Piece::LOG) > buffer_bytes + level_bytes;
  };
  if (!over()) return;
  // One step may read more than the whole buffer, so one such run is kept on top until it is sent.
  for (const auto& [number, entry] : history_.resident()) {
    if (entry.kind() == Piece::LOG && entry.charged_bytes() > buffer_bytes / 2 &&
        entry.piece.objects_size() > 1 && !is_on_recorders(entry))
      level_bytes = std::max(level_bytes, entry.charged_bytes());
  }
  const Entry* newest = history_.latest(Piece::LOG);
  const auto sheddable = [&](const Entry& entry) {
    return &entry != newest && entry.kind() == Piece::LOG;
  };
  for (Entry* entry : select(history_.resident(), sheddable)) {
    if (over()) shed(*entry);
  }
}

void Retention::shed(Entry& entry) {
  if (is_on_recorders(entry)) return history_.only_remember(entry);
  clients_.shed_routine_screenshots();
  const uint64_t count = entry.kind() == Piece::LOG ? entry.steps().count() : 1;
  reporter_.count_drop(entry.kind(), 0, entry.steps(), count, "uplink_buffer_full");
  history_.forget(entry);
}

}  // namespace tickrec::uplink
