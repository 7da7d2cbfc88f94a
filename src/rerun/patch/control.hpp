#pragma once

#include "game/types/pairing.hpp"
#include "rerun/replay.hpp"
#include "rerun/report.hpp"

namespace tickrec::rerun {

// Tells a patch's differences from those that its hand-over causes.
//
// A hand-over cannot correct an address that the world keeps as an offset or a hash, or put a table
// of such keys back in order. So the original's own code is moved, and handed the world as the
// patch was. If it then plays differently, the game depends on such an address.
class ControlRun {
 public:
  // `start` is the last step at which the two builds had equal worlds, described or not.
  // `pointing_pages` are those in which the patch's hand-over found the library's addresses.
  ControlRun(const Replay& original, Step start, const types::Program& patched,
             std::span<const uint32_t> pointing_pages, const PlayerOptions& player);

  // Plays as far as `last`, unless it has already. Tells the report of a doubt, or of what it could
  // not try.
  void vouch_for(Report& report, Step last);

 private:
  struct Departure {
    std::string what;  // Completes "the original code ...".
    std::vector<types::Difference> fields;
  };

  std::optional<Departure> try_with(const Bytes& library, Step last) const;
  std::optional<Departure> first_departure(const Bytes& library, Step last) const;

  const format::SessionInfo& session_;
  const Snapshot start_;
  // The original, with its data parted as the patch's is. That can break it, so what it does counts
  // only if it is what the patch did.
  std::optional<Bytes> parted_;
  ReplayOptions options_;
  Step cleared_;
};

}  // namespace tickrec::rerun
