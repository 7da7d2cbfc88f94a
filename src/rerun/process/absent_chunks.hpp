#pragma once

#include <csignal>
#include <functional>
#include <span>
#include <vector>

#include "sdk/capture/write_tracker.hpp"

namespace tickrec::rerun {

// In the game's process: stops the game when it touches a chunk that the world's file does not have
// yet, until it does. It handles SIGSEGV, so a process can have only one, and must keep it to the
// end. A system call that is given such a chunk fails instead.
class AbsentChunks {
 public:
  // Returns once the file has that chunk, and says whether it has them all.
  using Await = std::function<bool(uint32_t chunk)>;

  AbsentChunks(std::span<char> world, std::span<const uint32_t> absent, Await await);
  AbsentChunks(const AbsentChunks&) = delete;

  // The pages of all the other chunks, in order.
  std::vector<capture::WriteTracker::Run> present_pages(size_t world_bytes_now) const;

 private:
  static void on_fault(int signal, siginfo_t* info, void* context);
  bool let_in(const void* address);

  const std::span<char> world_;
  const Await await_;
  std::vector<bool> is_absent_;
};

}  // namespace tickrec::rerun
