#pragma once

#include <future>
#include <map>
#include <mutex>
#include <shared_mutex>

#include "format/checkpoint.hpp"
#include "sdk/capture/mirror.hpp"
#include "sdk/shared_memory/object_queue.hpp"
#include "sdk/shared_memory/room_feed.hpp"
#include "sdk/shared_memory/shared.hpp"

namespace tickrec::shared_memory {

// Keeps a Mirror of the room's world up to date, and compresses its checkpoints on request. Both
// happen on a thread that gives way to hashing. What a press waits for has a second thread: a
// shortcut, or the rest of a base.
class Checkpointer {
 public:
  // The checkpoint that a room offers to its first uplink is made before this returns.
  Checkpointer(Shared& shared, const SessionStart& start);
  ~Checkpointer();

  std::vector<Step> steps() const;
  uint64_t world_bytes() const { return world_bytes_; }
  std::optional<uint64_t> changed_bytes(Step from, Step to) const;
  void confirm_base(Step step);
  void want_checkpoint();
  void hurry_base() {
    base_hurried_ = true;
    put_off_base(false);
  }
  void pause_base(capture::Duration time) { base_paused_until_ = capture::Clock::now() + time; }
  // An unpaced room waits for each checkpoint, and none is made before the first base.
  void put_off_base(bool is_put_off) {
    base_put_off_ = is_put_off && !shared_.unpaced;
    base_put_off_.notify_one();
  }

  // As RoomFeed::read_first_world.
  bool read(Step step, const RoomFeed::TakeChunk& take);

  struct Packing {
    std::shared_ptr<ObjectQueue> objects;
    std::future<format::Packed> rest;  // Ready once the queue has ended.
  };
  // As RoomFeed::pack. It only finds objects in `store`, and only before it returns.
  Packing pack(format::Piece::Kind kind, Step step, const std::optional<format::Piece>& earlier,
               const RoomFeed::ObjectStore& store);

 private:
  // What a new checkpoint may build on.
  struct Earlier {
    Step step;
    bool is_a_shortcut = false;  // So the new one is a split point.
    std::vector<format::Chunk> chunks;
    // For the objects of each chunk that has changed, and may be needed.
    std::map<size_t, std::vector<RoomFeed::ObjectStore::Read>> readers;
  };

  // A chunk whose every page has changed since a base, and by too much for a delta. Changes add up,
  // so later shortcuts on that base need not read its key, or try again.
  struct Outgrown {
    Step base;
    Step since;
  };

  // Members end in reverse order, so the task has a result by the time that its queue ends.
  struct Job {
    std::unique_ptr<ObjectQueue::Writer> objects;
    std::packaged_task<format::Packed()> task;
  };
  using Jobs = std::deque<Job>;  // Bounded by waiting callers.

  std::future<format::Packed> submit(Job job, bool urgent);
  void run(const std::stop_token& stop);
  void run_urgent(const std::stop_token& stop);
  void run_jobs(Jobs& jobs);
  bool keeps_transfer() const;
  bool is_due() const;
  capture::Duration time_until_due() const;
  void copy();
  bool has_outgrown(size_t index, Step base, Step step) const;
  std::vector<Step> take_packed_bases();
  format::Packed encode(format::Piece::Kind kind, Step step, const Earlier& earlier, bool is_urgent,
                        const ObjectQueue::Writer& objects);
  void encode_chunk(format::Piece::Kind kind, Step step, size_t index, const Earlier& earlier,
                    std::span<char> bytes, format::CheckpointWriter& writer);

  Shared& shared_;
  const SessionStart start_;

  std::shared_mutex mirror_mutex_;  // Only copy() changes the mirror.
  capture::Mirror mirror_;
  Step due_;
  capture::Duration spent_copying_{};
  std::atomic<uint64_t> world_bytes_ = start_.world_bytes;
  std::atomic<bool> wanted_ = true;
  std::optional<Step> whole_in_transfer_;  // Its checkpoint, if it has every page.
  std::atomic<Step> after_base_;           // The step after the newest spooled base, or zero.
  std::atomic<bool> lacks_pages_ = false;  // A job needed some that the mirror had let go.
  std::atomic<bool> base_hurried_ = false;
  std::atomic<bool> base_put_off_ = false;
  std::atomic<bool> is_closing_ = false;
  std::atomic<capture::Clock::time_point> base_paused_until_;

  mutable std::mutex mutex_;  // Held only to read or change the six below.
  std::map<Step, std::vector<uint64_t>> chunk_hashes_;
  std::map<Step, uint64_t> changed_bytes_;  // From the first checkpoint until each.
  std::vector<Step> packed_bases_;          // Since the last checkpoint.
  std::map<size_t, Outgrown> outgrown_;
  Jobs jobs_;
  Jobs urgent_jobs_;

  capture::Bell urgent_bell_;
  std::jthread thread_;
  std::jthread urgent_thread_;
};

}  // namespace tickrec::shared_memory
