#pragma once

#include <memory>

#include "common/timed_step.hpp"

namespace tickrec::bench {

// One way to run a room. A process can have one.
class Contender {
 public:
  virtual ~Contender() = default;

  virtual games::StepCost step(std::span<const games::Action> actions) = 0;
  // The processor time so far of the processes that work for it.
  virtual double helpers_cpu_us() { return 0; }
  // Ends the room, and returns how many steps went unhashed.
  virtual uint64_t finish() { return 0; }
};

// The SDK, with its uplink if `options` says to record. Each step ends with `padding_us` of
// arithmetic.
std::unique_ptr<Contender> open_sdk_room(const Room::Options& options, double padding_us = 0);

// The peer, as in Factorio and Redis: a whole-world hash each step, and a fork every 10 s. It is
// spared logging, compressing and writing, and gets huge pages, which speed up both hash and fork.
std::unique_ptr<Contender> open_forking_room(const Room::Options& options);

}  // namespace tickrec::bench
