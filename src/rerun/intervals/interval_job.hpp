// Rule 46: plays a patch through the intervals between checkpoints, side by side. Each must end in
// the world with which the next began (rule 33), so together they are one play in one process.
#pragma once

#include "os/credentials.hpp"
#include "rerun/intervals/interval_play.hpp"

namespace tickrec::rerun {

// A cluster's workers, which play intervals beside the caller's own cores.
struct IntervalWorkers {
  os::Credentials credentials;
  std::function<os::Task<std::vector<schedule::WorkerLoad>>(os::Host&)> find;
  protocol::Query query;  // With all but its play and its body.
  size_t most_plays = SIZE_MAX;
  // To a Query::play, and back.
  std::function<Bytes(const IntervalPlay&)> wrap;
  std::function<IntervalPlay(const Bytes&)> unwrap;
  std::function<PlayedSteps(const Bytes& body)> read_reply;
  // Told who played what. `bounds` are the first step, and the last of each segment. It may be
  // null.
  std::function<void(const schedule::Dealt&, const std::vector<Step>& bounds)> on_dealt;
};

// The patch's library in a Query::body, and out of it. The second throws kDamaged.
Bytes pack_for_workers(BytesView library);
SharedBytes unpack_on_worker(BytesView body);

struct Intervals {
  StepRange steps;
  IntervalBuilds builds;
  IntervalPlay::Start start = IntervalPlay::RECORDED_WORLD;
  std::optional<BareWorld> recorded;  // Of the first step, if the caller has it.
  bool decodes_inputs = false;
  // For a patch with a layout of its own: the print that it must have in each step, from step 0.
  // Checkpoints are then of no use, and it is split only at the trail's stones.
  std::span<const uint64_t> own_prints;
  Trail trail;
  unsigned cores = 1;
  std::shared_ptr<const IntervalWorkers> workers;
  std::function<void(Step reached, StepRange steps)> progress;
};

// How far the patch is shown to do as the live room did. No step is in it unless all before it are.
struct Agreement {
  std::optional<Step> last;  // Nothing if not even the first step is alike.
  StepSet unhashed;
  Bytes files;               // As PlayedSteps has them.
  std::vector<Step> splits;  // Where another process took over.
  // If that is not the end: one of its worlds a moment before, if this process played there.
  std::optional<BareWorld> world;
};

// At once on this machine, up to `cores`, if each has so many builds.
unsigned plays_that_fit(const format::SessionInfo& session, uint64_t library_bytes, unsigned builds,
                        unsigned cores);

// Whether they reach far beyond any usual window.
bool is_long(const format::SessionInfo& session, StepRange steps);

// The steps strictly inside `steps` at which a checkpoint lets a play start, in order.
std::vector<Step> checkpoints_among(Recording& recording, StepRange steps);

// Workers that fail only cost time. Throws as play_intervals() does.
Agreement play_side_by_side(Recording& recording, const Intervals& intervals);

}  // namespace tickrec::rerun
