// Checkpoints inside a mark's window, from which several cores can play its parts side by side
// (rule 33). They only save time, so one recorder holds them, and none is ever made a second time.
#pragma once

#include <deque>

#include "os/allowance.hpp"
#include "os/turnstile.hpp"
#include "uplink/checkpoint_picker.hpp"
#include "uplink/spooled.pb.h"
#include "uplink/streams.hpp"

namespace tickrec::uplink {

class SplitPoints {
 public:
  SplitPoints(LiveSession& session, History& history, CheckpointPicker& checkpoints,
              protocol::ObjectSender& object_sender);

  // Where to cut `steps`, which start at a checkpoint, into parts that take about equally long.
  // There are fewer points, or none, if they would be large or the room has sent many lately.
  std::vector<Step> choose(StepRange steps) const;
  // Packs those of `steps`, each against the one before and the first against `start`, and has one
  // of the mark's holders hold them. It gives up at any difficulty.
  os::Task<> hold(SpooledMark mark, format::Piece start, std::vector<Step> steps);

 private:
  std::optional<uint64_t> bytes_of(Step start, const std::vector<Step>& points) const;
  os::Task<> pack(const format::Piece& start, const std::vector<Step>& steps,
                  std::deque<Pin>& points);

  LiveSession& session_;
  History& history_;
  CheckpointPicker& checkpoints_;
  protocol::ObjectSender& object_sender_;
  os::Turnstile packing_;
  os::Allowance bytes_;
  unsigned under_way_ = 0;
  std::vector<format::Piece> last_;  // A start and its points, for others who press at that moment.
};

}  // namespace tickrec::uplink
