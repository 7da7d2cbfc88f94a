// Checkpoints inside a mark's window, from which several cores can play its parts side by side
// (rule 33). They only save time, so they have one copy, and none is ever made a second time.
#pragma once

#include <set>

#include <memory>

#include "os/allowance.hpp"
#include "uplink/checkpoint_picker.hpp"
#include "uplink/point_chain.hpp"
#include "uplink/spooled.pb.h"
#include "uplink/streams.hpp"

namespace tickrec::uplink {

class SplitPoints {
 public:
  SplitPoints(LiveSession& session, History& history, CheckpointPicker& checkpoints,
              protocol::ObjectSender& object_sender);

  // Where to cut `steps`, which start at a checkpoint, into parts that end about together.
  // There are no points if the room has sent many lately, or has been too slow to.
  std::vector<Step> choose(StepRange steps);
  // Packs those of `steps`, each against the one before and the first against `start`, and has one
  // of the mark's holders hold them, or its neighbours if they are large. It gives up at any
  // difficulty.
  os::Task<> hold(SpooledMark mark, format::Piece start, std::vector<Step> steps);
  // An object of the points that are being sent, or null. It is good until the caller next waits.
  const format::Object* find(const ObjectId& id) const;

 private:
  struct Plan {
    StepRange steps;
    std::vector<Step> points;
  };

  std::optional<uint64_t> new_bytes(Step from, Step to) const;
  uint64_t bytes_of(Step start, const std::vector<Step>& points) const;
  std::vector<Step> extend_plan(Step last);
  std::shared_ptr<PointChain> chain_for(const format::Piece& start, const std::vector<Step>& steps);
  std::vector<os::Address> holders_for(const SpooledMark& mark, const format::Piece& start) const;
  std::optional<protocol::HoldOrder> order_for(const SpooledMark& mark, const format::Piece& start,
                                               const std::vector<format::Piece>& points) const;

  LiveSession& session_;
  History& history_;
  CheckpointPicker& checkpoints_;
  protocol::ObjectSender& object_sender_;
  os::Allowance bytes_;
  std::multiset<os::Time> under_way_;  // When each began.
  os::Time rests_until_ = os::Time::min();
  os::Time may_stripe_from_ = os::Time::min();
  Plan planned_;
  os::Time planned_at_;
  std::vector<std::weak_ptr<PointChain>> chains_;
  std::shared_ptr<PointChain> latest_;
  os::Timer forgetting_;
};

}  // namespace tickrec::uplink
