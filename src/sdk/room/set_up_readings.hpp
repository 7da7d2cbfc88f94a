#pragma once

#include <exception>
#include <optional>

#include "base/process.hpp"
#include "game/io/reading_log.hpp"
#include "sdk/shared_memory/set_up_pipe.hpp"

namespace tickrec::room {

// What a game reads as it makes its world. A little is kept for the uplink. More goes to a packer
// as it is read, which leaves it in files that the machine's rooms share
// (docs/internals/packing.md). Those are safe while this lives, and then the uplink keeps them.
class SetUpReadings {
 public:
  struct Result {
    Bytes bytes;
    bool is_packed = false;  // Otherwise they are the readings themselves.
  };

  SetUpReadings(std::vector<std::string> uplink_command, int64_t started_unix_ms);
  SetUpReadings(const SetUpReadings&) = delete;
  ~SetUpReadings();

  // It never throws, since the game's frames lie between. finish() does so for it.
  game::ReadingLog::Sink sink();
  void append(BytesView readings) noexcept;
  // Throws kInvalid if there were too many, and kUnavailable if they could not be packed.
  Result finish();

 private:
  void start_packer();
  bool has_packer_ended();  // It waits a little.

  std::vector<std::string> command_;
  uint64_t size_ = 0;
  Bytes held_;
  std::optional<shared_memory::SetUpWriter> pipe_;
  std::optional<Process> packer_;
  std::exception_ptr failure_;
};

}  // namespace tickrec::room
