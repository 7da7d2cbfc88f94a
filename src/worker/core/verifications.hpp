#pragma once

#include <map>
#include <memory>

#include "os/scope.hpp"
#include "os/turnstile.hpp"
#include "schedule/queue.hpp"
#include "worker/core/player.hpp"

namespace tickrec::worker {

// The verifications that holders have ordered from this worker. Equal orders are played once, and
// none is taken while people's plays fill it (rule 43).
class Verifications {
 public:
  // Both must outlive it.
  Verifications(os::Loop& loop, schedule::Queue& queue, Player& player);

  os::Task<protocol::Verify::Reply> answer(protocol::Verify order);

 private:
  struct Job {
    protocol::Verify order;
    os::Time asked;
    std::optional<protocol::Verify::Reply> result;
  };

  bool is_busy() const;
  os::Task<> run(std::shared_ptr<Job> job);
  os::Task<> play(Job& job);

  os::Loop& loop_;
  schedule::Queue& queue_;
  Player& player_;
  os::Turnstile turns_;
  std::map<Bytes, std::shared_ptr<Job>> jobs_;
  os::Time next_forgetting_;
  os::Signal finished_;
  os::Scope tasks_;
};

}  // namespace tickrec::worker
