#pragma once

#include <functional>
#include <map>
#include <optional>

#include "base/bytes.hpp"
#include "base/limits.hpp"
#include "sdk/capture/mapping.hpp"

// Takes a large set-up's readings from a room to `tickrec uplink --pack-set-up`, while the game is
// still reading. They pass through a ring of shared memory, a block at a time.
namespace tickrec::shared_memory {

// The room's end. It waits while the ring is full, and throws kUnavailable if the packer has gone.
class SetUpWriter {
 public:
  // So many of the last bytes are always held back.
  static constexpr uint64_t kBytesToTakeBack = 2 * limits::kMiB;

  SetUpWriter();

  // For the packer, by their numbers there. Once it has them, call close_packers_end().
  std::map<int, int> descriptors() const;
  void close_packers_end() { packers_socket_ = Fd(); }

  void append(BytesView bytes);
  void take_back(uint64_t bytes);
  // `size` bytes from `distance` before the end. Nothing if they have left the ring.
  std::optional<Bytes> recall(uint64_t distance, uint64_t size) const;
  // Waits for the packer's result.
  Bytes finish();

 private:
  void send_block(uint32_t bytes);

  capture::MemoryFile file_;
  capture::Mapping ring_;
  Fd socket_;
  Fd packers_socket_;
  uint64_t end_ = 0;
  uint64_t sent_ = 0;
  uint64_t freed_ = 0;
};

// The packer's end. It throws kUnavailable if the room has gone.
class SetUpReader {
 public:
  SetUpReader(Fd ring, Fd socket);
  static SetUpReader inherit();

  // Gives `take` the next block. Returns whether more follow.
  bool read(const std::function<void(BytesView)>& take);
  // Gives the result, and waits until the room has no more use for this process.
  void finish(BytesView result);

 private:
  capture::MemoryFile file_;
  capture::Mapping ring_;
  Fd socket_;
  uint64_t read_ = 0;
};

}  // namespace tickrec::shared_memory
