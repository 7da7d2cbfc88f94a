// Both ends of a proof's plays on workers.
#pragma once

#include <thread>

#include "rerun/trial/plays.hpp"
#include "schedule/crew.hpp"

namespace tickrec::rerun {

// How a trial's shares get to the cluster's workers, and back.
struct ShareWorkers {
  protocol::Settings settings;
  schedule::Crew::Options crew;
  // Gives a function that any thread may call, from a request for play_share() to its query. Throws
  // kUnavailable if the patch is too large to send.
  std::function<std::function<protocol::Query(Bytes)>(const Trial&)> queries_for;
  // What play_share() gave. `steps` are the proof's.
  std::function<Bytes(const schedule::Dealt&, StepRange steps)> read_reply;
};

// Tasks that one worker plays in turn.
struct Share {
  uint64_t number = 0;
  std::vector<PlayTask> tasks;
  uint64_t steps = 0;
  bool knows_own_stays = false;  // As the Plays did when it was made.
};

// Keeps the workers busy with shares, on a thread of its own. Trouble with them only costs time.
class RemotePlays {
 public:
  // It is called on that thread.
  class Lender {
   public:
    virtual ~Lender() = default;
    // Of about `usual_steps` at most, for one of so many slots. Nothing if there is none now.
    virtual std::optional<Share> lend(size_t slots, uint64_t usual_steps) = 0;
    virtual bool is_wanted(const Share& share) = 0;
    // Once for each share. A play in which the patch fails or is cut short has no ending there,
    // since the proof needs that play itself.
    virtual void settle(const Share& share, const std::map<PlayTask, Ending>& endings) = 0;
  };

  // The trial of `plays` must have `share_workers`. Both arguments must outlive it.
  RemotePlays(const Plays& plays, Lender& lender);
  // The lender must want no share by then. It waits a moment for those to be withdrawn.
  ~RemotePlays();

  // There may be more to lend.
  void wake();

 private:
  class Dealing;

  const Fd has_news_, is_closing_;
  std::jthread thread_;
};

// On a worker. `trial` has the proof's build, check, ignored paths and player's options. Throws
// kInvalid if the request makes no sense, and otherwise as run_trial() does.
Bytes play_share(Recording& recording, Trial trial, BytesView request);

}  // namespace tickrec::rerun
