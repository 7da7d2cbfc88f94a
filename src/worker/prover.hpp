#pragma once

#include <deque>
#include <mutex>

#include "os/scope.hpp"
#include "protocol/gateway.pb.h"
#include "worker/jobs.hpp"

namespace tickrec::worker {

struct ProofCounts {
  uint64_t verified = 0;
  uint64_t diverged = 0;
  uint64_t failed = 0;  // Could not be re-run at all.
  uint64_t sampled = 0;
};

// Re-runs marks in the background, and writes the result on each as its fact "proof". It also
// re-runs a few seconds of a live session of each new build, and marks the session if that
// diverges, so that a build which is not deterministic is found out before a tester needs it. What
// it cannot finish it drops: a gateway offers a mark or a build again until it is done.
class Prover {
 public:
  Prover(os::Host& host, protocol::Gateways& gateways, Jobs& jobs, unsigned copies);

  // How many more marks it has time for.
  unsigned wanted() const;
  void take(const protocol::Enlist::Reply& offer);

  // Notified when it would like more.
  os::Signal& hungry() { return hungry_; }
  // The last builds that it has finished with.
  const std::deque<Bytes>& sampled() const { return sampled_; }
  // The last marks that it has given up, and not taken again.
  const std::deque<MarkId>& dropped() const { return dropped_; }
  const ProofCounts& counts() const { return counts_; }

 private:
  struct Begun {
    MarkId mark;
    StepRange window;
    uint64_t nonce;  // Of the edit that stores its result.
    os::Time stored = os::kNever;
  };

  os::Task<> prove_waiting_marks();
  bool is_first_to_begin(const Begun& proof, const std::vector<format::Fact>& facts, os::Time read);
  void note_stored(uint64_t nonce);
  os::Task<bool> prove(MarkId mark, bool has_diverged = false);
  os::Task<> explain_later(MarkId mark);
  os::Task<> sample_waiting_sessions();
  os::Task<> sample(protocol::Enlist::Sample sample);

  os::Host& host_;
  protocol::Gateways& gateways_;
  Jobs& jobs_;
  const unsigned copies_;
  std::deque<MarkId> marks_;
  std::deque<protocol::Enlist::Sample> samples_;
  std::deque<Bytes> recent_;  // The builds last taken, which every gateway may offer.
  std::mutex begun_mutex_;    // Jobs run on threads of their own.
  std::deque<Begun> begun_;   // The latest proofs.
  std::deque<Bytes> sampled_;
  std::deque<MarkId> dropped_;
  ProofCounts counts_;
  os::Signal offered_;
  os::Signal hungry_;
  os::Scope explaining_;
  os::Scope scope_;
};

}  // namespace tickrec::worker
