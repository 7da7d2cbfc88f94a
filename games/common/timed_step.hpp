#pragma once

#include <span>
#include <string>
#include <tickrec/room.hpp>

#include "common/stopwatch.hpp"

namespace games {

// Anything that a server hands to its room for a step.
struct Action {
  uint16_t kind = 0;
  uint32_t client = 0;
  uint32_t sequence = 0;
  std::string data;
};

struct TimedStep {
  // Adds the actions and plays the step. A control then does `padding_us` of arithmetic.
  TimedStep(tickrec::Room& room, std::span<const Action> actions, double padding_us = 0) {
    const Stopwatch stopwatch;
    for (const Action& action : actions)
      room.add(action.kind, action.client, action.sequence, action.data);
    messages = room.step();
    if (padding_us > 0) pad_with_arithmetic(padding_us);
    cost = stopwatch.read();
  }

  std::span<const tickrec::Room::Message> messages;  // Valid until the next step.
  StepCost cost;
};

}  // namespace games
