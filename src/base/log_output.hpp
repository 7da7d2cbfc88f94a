// Standard error, for a process that must go on whatever becomes of its reader.
//
// A line is written at once if that cannot block. Otherwise a thread writes it, and up to
// kMostWaitingBytes wait behind it. Lines past that are dropped whole, and a line in their place
// says how many they were. A file cannot say whether it would block, so a caller gives its write a
// moment, and a crash then loses no line. All such moments take at most 1% of the time, after a
// first 50 ms. As the process exits, what still waits gets one second.
#pragma once

#include <cstddef>
#include <string>

namespace tickrec::log {

// A few thousand lines. A machine may have thousands of uplinks.
constexpr size_t kMostWaitingBytes = 256 << 10;

// `text` is whole lines, with their ends.
void write_to_stderr(std::string text);

// Gives what still waits its last second. exit() does so by itself.
void finish_writing();

// `fields` with the time before them, and a line's end.
std::string timed_line(std::string_view fields);

}  // namespace tickrec::log
