#pragma once

#include <atomic>
#include <future>

#include "rerun/trial/departure.hpp"
#include "rerun/trial/report.hpp"
#include "rerun/trial/trial.hpp"

// A control tells a patch's differences from those that moving code would cause by itself. It is
// the original's own code at other addresses, put through what the patch was. If that plays
// differently, the game depends on an address.
namespace tickrec::rerun {

// For a patch that took a world over. A hand-over cannot correct an address that the world keeps as
// an offset or a hash, or put a table of such keys back in order.
class ControlRun {
 public:
  // `start` is the last step at which the two builds had equal worlds, word for word.
  // `pointing_pages` are those in which the patch's hand-over found the library's addresses, and
  // `growth` the bytes that it added to the world.
  ControlRun(const Replay& original, Step start, const types::Program& patched,
             std::span<const uint32_t> pointing_pages, uint64_t growth, const Trial& trial);

  // Plays as far as `last`, unless it has already.
  std::optional<Doubt> doubt_about(const Report& report, Step last);

 private:
  std::optional<Departure> try_with(const Bytes& library, Step last) const;

  const format::SessionInfo& session_;
  const Trial& trial_;
  const Snapshot start_;
  // The original, with its data parted as the patch's is. That can break it, so what it does counts
  // only if it is what the patch did.
  std::optional<Bytes> parted_;
  ReplayOptions options_;
  Step cleared_;
};

// For a patch that makes its own world. It must play all the steps that the patch does, so it
// starts at once if there are cores to spare.
class ControlFromStep0 {
 public:
  ControlFromStep0(Recording& recording, const Replay& original, const Trial& trial);
  ~ControlFromStep0() { last_needed_ = Step(0); }

  // Once, for a patch that first departed in `last`.
  std::optional<Doubt> doubt_about(const Report& report, Step last);

 private:
  struct Attempt {
    bool is_parted = false;  // Its data lies as the patch's does.
    std::optional<Departure> departure;
  };

  Attempt first_attempt(LogCursor log_cursor, Step last);
  std::optional<Departure> try_with(const Bytes& moved, LogCursor log_cursor, Step last);
  std::optional<Attempt> take_early_attempt(Step last);

  Recording& recording_;
  const format::SessionInfo session_;
  const Bytes original_;
  const bool room_met_obstacle_;
  const Trial& trial_;
  std::atomic<Step> last_needed_;
  Step last_played_;
  std::future<Attempt> early_;
};

}  // namespace tickrec::rerun
