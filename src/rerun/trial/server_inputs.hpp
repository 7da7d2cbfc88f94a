// Rule 36: a recorded server's packets prove nothing once it sends other ones, and cannot be
// varied. A proof varies the inputs that the server decoded from them, and leaves the packets in
// place.
#pragma once

#include <deque>

#include "base/step_record.hpp"

namespace tickrec::rerun {

// Whether clients sent packets in these steps, and the server took no input that it had decoded.
bool has_only_raw_packets(const std::deque<StepRecord>& records);

// The same steps with their decoded inputs as their only actions, for input_variations.hpp. The
// packets wait among the readings, which no variation moves.
std::deque<StepRecord> with_inputs_as_actions(std::deque<StepRecord> records);
// The reverse, for the server to play. Any other steps are given back as they are.
std::deque<StepRecord> with_packets_as_actions(std::deque<StepRecord> records);
// Of steps that have inputs as actions: the same, with every client silent from `step` on. Nothing
// if no client sent a packet in that step, as in any other game.
std::optional<std::deque<StepRecord>> without_packets_from(Step step,
                                                           std::deque<StepRecord> records);

// Of the same: the packets of the first so many steps come round again in all later ones. Nothing
// if there are none.
std::optional<std::deque<StepRecord>> with_packets_repeated(size_t recorded,
                                                            std::deque<StepRecord> records);

// Of the same: the connections that the first so many steps accept come round again, with their
// packets and under new numbers. Each ends with its lap at the latest. Nothing if none of them has
// ended in those steps.
std::optional<std::deque<StepRecord>> with_visits_repeated(size_t recorded,
                                                           std::deque<StepRecord> records);

// Whether that step has a signal that asks a server to end. The record is not in the varied form.
bool asks_to_end(const StepRecord& record);

}  // namespace tickrec::rerun
