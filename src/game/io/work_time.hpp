#pragma once

#include <chrono>

namespace tickrec::game {

// The processor time of the thread that plays the steps. The doctor runs parallel loops on that
// thread alone, so this leaves out what a room's other threads would have saved it.
std::chrono::nanoseconds work_time();
void note_saved_work(std::chrono::nanoseconds time);

}  // namespace tickrec::game
