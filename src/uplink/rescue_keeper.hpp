#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "sdk/shared_memory/shared.hpp"
#include "uplink/history.hpp"
#include "uplink/rescue_files.hpp"
#include "uplink/spool_copy.hpp"

namespace tickrec::uplink {

// Makes a session's RescueFiles, and repeats each change of the spool in them. That happens on a
// thread of its own, so no press waits for this disk. If the disk is nearly full or fails, the
// session does without them for a while. Nothing else removes them: a slow disk only makes them
// lag.
class RescueKeeper {
 public:
  // It does nothing if the options name no folder, or the room keeps no rescue log. It never throws
  // for the disk.
  RescueKeeper(LiveSession& session, History& history);
  // Leaves the files up to date, unless they were removed.
  ~RescueKeeper();

  // For a session's first, it takes up to a second, so that the files are whole before the room
  // steps. The first base is not packed meanwhile.
  os::Task<> first_written();
  // Call it after the log has been read.
  void poll();
  // The session is saved, or is on the disk in some other way.
  void remove();

 private:
  struct Job {
    std::function<void()> work;
    uint64_t bytes = 0;
  };

  bool take_files(const os::Path& stem);
  bool is_far_behind();
  void drop_jobs();
  void copy_afresh();
  void copy_change(BytesView key, std::optional<BytesView> value);
  void post(Job job);
  void stop();

  // ---- On its thread ----
  void run(const std::stop_token& stop);
  void copy_first_world(uint64_t world_bytes);
  void require_room(uint64_t more_bytes = 0);
  void give_up(const char* why);

  LiveSession& session_;
  History& history_;
  shared_memory::Rescue* rescue_ = nullptr;  // Null while it does nothing.
  std::optional<RescueFiles> files_;
  Fd use_;
  bool is_first_ = false;
  bool has_base_ = false;
  uint64_t confirmed_place_ = 0;
  os::Time next_try_ = os::kNever;

  std::mutex mutex_;  // For the next three.
  std::condition_variable_any posted_;
  std::deque<Job> jobs_;
  uint64_t waiting_bytes_ = 0;
  std::atomic<bool> has_given_up_ = false;

  // Its thread's own.
  std::shared_ptr<os::File> file_;
  std::optional<SpoolCopy> copy_;
  uint64_t unchecked_bytes_ = 0;
  bool has_warned_ = false;
  std::jthread thread_;
};

}  // namespace tickrec::uplink
