#pragma once

#include <map>
#include <optional>

#include "os/scope.hpp"
#include "uplink/history.hpp"
#include "uplink/live_session.hpp"

namespace tickrec::uplink {

// To pack a shortcut and send one copy, on a core that is shared with rooms, for each new byte.
constexpr os::Duration kShortcutTimePerByte = std::chrono::nanoseconds(30);

// Decides which of the room's in-memory checkpoints become pieces: a base now and then, a base
// after each gap, and a shortcut when a mark wants one.
class CheckpointPicker {
 public:
  CheckpointPicker(LiveSession& session, History& history);

  // Starts a base if one is due.
  void poll();
  // While the recorders are short of room, bases are put off.
  void set_sparing(bool is_sparing) { is_sparing_ = is_sparing; }
  bool idle() const { return !packing_base_; }
  // When the next base is due, if the log stays unbroken. There must be a base.
  Step next_base() const;
  // Whether a base that is being packed will give the log its only starting point.
  bool restarting_log() const { return packing_base_ && !has_base_for_log(); }

  struct Shortcut {
    std::optional<format::Piece> piece;  // The best that is ready.
    std::optional<Step> late;            // A better one, which was not by the deadline.
  };
  // The shortcut that starts a re-run at `step` soonest, if one is enough better than `base`. For a
  // step that the room no longer has in memory, that may be a waypoint that only a recorder has.
  // One that nobody waits for is packed a little later.
  os::Task<Shortcut> shortcut_for(Step step, format::Piece base, os::Time deadline);
  // The same, of those that a recorder already has.
  std::optional<format::Piece> waypoint_for(Step step, const format::Piece& base) const;
  // What the last checkpoint that came at least 10 s after its base added to that.
  std::optional<uint64_t> usual_new_bytes() const { return usual_new_bytes_; }

 private:
  struct Made {
    format::Piece piece;
    uint64_t new_bytes = 0;
  };

  bool has_base_for_log() const;
  bool log_outgrows_base() const;
  bool can_base_wait() const;
  Step worthwhile_after(const format::Piece& base) const;
  std::optional<Step> shared_shortcut(Step ideal, Step worthwhile) const;
  std::optional<Step> base_due();
  std::optional<Step> start_between_gaps(const std::vector<Step>& checkpoints) const;
  os::Task<> pack_shortcut(Step step, format::Piece base);
  os::Task<> pack_base(Step step, std::optional<format::Piece> earlier, bool essential);
  os::Task<std::optional<Made>> pack(Kind kind, Step step, std::optional<format::Piece> earlier,
                                     bool essential);

  LiveSession& session_;
  History& history_;
  uint64_t interval_steps_;
  bool is_sparing_ = false;
  bool packing_base_ = false;
  bool base_failed_ = false;                    // The last one.
  std::map<Step, os::Time> packing_shortcuts_;  // With when each is to begin.
  uint64_t last_shortcut_bytes_ = 0;            // Those that its base lacked.
  std::optional<uint64_t> usual_new_bytes_;
  os::Signal shortcut_awaited_;
  os::Scope tasks_;
};

}  // namespace tickrec::uplink
