#include "sdk/room/live_room.hpp"

void tickrec_room_lose_log(tickrec_room* room) {
  if (tickrec::room::StepRecording* recording = room->recording()) {
    recording->should_log = [lost = room->step_number() + 1](tickrec::Step step) {
      return step != lost;
    };
  }
}

void tickrec_room_lose_hash(tickrec_room* room) {
  if (tickrec::room::StepRecording* recording = room->recording())
    recording->hashes_to_lose.emplace(room->step_number() + 1);
}
