#pragma once

#include <future>
#include <map>
#include <mutex>

#include "format/checkpoint.hpp"
#include "link/shared.hpp"
#include "world/mirror.hpp"

namespace tickrec::link {

// Keeps a Mirror of the room's world up to date, and compresses its checkpoints on request. Both
// happen on a thread of its own, which gives way to hashing.
class Checkpointer {
 public:
  // With `copy_now`, the first checkpoint is made before this returns.
  Checkpointer(Shared& shared, const SessionStart& start, std::span<const char> world,
               bool copy_now);
  ~Checkpointer();

  std::vector<Step> steps() const;
  void want_checkpoint();

  // As RoomFeed::pack. `read` is called before this returns.
  std::future<format::Packed> pack(format::Piece::Kind kind, Step step,
                                   const std::optional<format::Piece>& earlier,
                                   const std::function<Bytes(const ObjectId&)>& read);

 private:
  // What a new checkpoint may build on.
  struct Earlier {
    std::vector<format::Chunk> chunks;
    std::map<size_t, format::CheckpointWriter::Key> keys;  // Of the chunks that have changed.
  };

  void run(const std::stop_token& stop);
  void run_jobs();
  bool is_due() const;
  world::Duration time_until_due() const;
  void copy();
  format::Packed encode(format::Piece::Kind kind, Step step, const Earlier& earlier);

  Shared& shared_;
  const SessionStart start_;
  const std::span<const char> world_;

  // Only the thread touches these, once it runs.
  world::Mirror mirror_;
  Step due_;
  world::Duration spent_copying_{};
  size_t chunks_encoded_ = 0;  // Since the last checkpoint.

  std::atomic<bool> wanted_ = true;
  mutable std::mutex mutex_;  // Held only to read or change the two below.
  std::map<Step, std::vector<uint64_t>> chunk_hashes_;
  std::deque<std::packaged_task<format::Packed()>> jobs_;  // Bounded by the callers that wait.

  std::jthread thread_;
};

}  // namespace tickrec::link
