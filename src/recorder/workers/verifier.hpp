#pragma once

#include <deque>
#include <map>

#include "base/ids.hpp"
#include "os/scope.hpp"
#include "protocol/attendance.pb.h"
#include "protocol/retry.hpp"

namespace tickrec::recorder {

// Has workers verify the marks that gateways say lack a proof, and of which this is the first
// holder. The proofs ride on its reports.
//
// It is background work (rule 39). A mark is at one worker at a time. It goes at the process's
// pace, which halves on a timeout, and a mark that fails rests for twice as long each time.
class Verifier {
 public:
  struct Owner {
    // This recorder's copies. Empty if it has none that is whole.
    std::function<protocol::LocateMark::Reply(const MarkId&)> locate;
    // Those of this machine, and then all that will do if they fail.
    std::function<std::vector<protocol::WorkerLoad>()> near_workers;
    std::function<std::vector<protocol::WorkerLoad>()> all_workers;
    // Whether to use the others while a near one is only full.
    std::function<bool()> is_fleet_small;
    // There is a proof to report. It is `pressing` if there is no more work in hand.
    std::function<void(bool pressing)> on_news;
  };

  Verifier(os::Host& host, Owner owner);

  // Call it only for a gateway that takes proofs, since each is told once.
  void tell(protocol::WorkerNews& news);
  void hear(const protocol::WorkerNews::Reply& reply);

 private:
  struct Job {
    protocol::Verify order;
    bool is_running = false;
    unsigned attempts = 0;           // That have failed.
    unsigned waits = 0;              // For a checkpoint that explains its divergence.
    std::vector<os::Address> tried;  // In vain, lately.
    protocol::Backoff backoff{std::chrono::seconds(1), std::chrono::minutes(10)};
    // Until then it is in hand. Afterwards a gateway names it again, if it still lacks a proof.
    os::Time rests_until;
    std::optional<protocol::Proof> proof;  // Until it has been told a second time.
  };
  struct AtWorker {
    unsigned jobs = 0;
    os::Time left_until;
  };

  void take(const Bytes& key, protocol::Verify order);
  void forget_old();
  os::Task<> keep_ordering();
  std::optional<os::Address> choose_worker(const Job& job);
  os::Task<> order(Bytes key, os::Address worker);
  os::Task<protocol::Verify::Reply> see_through(protocol::Verify order, os::Address worker);
  void note_failure(Job& job, const os::Address& worker, const Error& error);
  void note_result(const Bytes& key, Job& job, protocol::Verify::Reply reply);
  os::Task<> explain_later(Bytes key, os::Duration wait);

  os::Host& host_;
  const Owner owner_;
  std::map<Bytes, Job> jobs_;
  std::deque<Bytes> ready_;
  std::vector<protocol::Proof> untold_;
  std::deque<Bytes> sampled_;  // The last builds.
  os::Time sampled_told_until_ = os::Time::min();
  unsigned running_ = 0;
  unsigned unanswered_ = 0;  // Calls in a row.
  os::Time last_unanswered_;
  std::map<os::Address, AtWorker> at_workers_;
  std::vector<protocol::WorkerLoad> all_workers_;
  os::Time all_workers_until_;
  os::Signal changed_;
  os::Scope tasks_;
};

}  // namespace tickrec::recorder
