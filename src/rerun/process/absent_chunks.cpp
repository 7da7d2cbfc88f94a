#include "rerun/process/absent_chunks.hpp"

#include <sys/mman.h>

#include "base/error.hpp"
#include "format/checkpoint.hpp"
#include "rerun/process/interruption.hpp"
#include "sdk/capture/threads.hpp"

namespace tickrec::rerun {
namespace {

constexpr size_t kPagesInChunk = format::kChunkBytes / capture::kPageBytes;

AbsentChunks* the_only_one = nullptr;  // For the signal handler.

void allow(std::span<char> bytes, int access) {
  if (mprotect(bytes.data(), bytes.size(), access) != 0) fail_errno("protect the world");
}

}  // namespace

AbsentChunks::AbsentChunks(std::span<char> world, std::span<const uint32_t> absent, Await await)
    : world_(world), await_(std::move(await)), is_absent_(format::chunk_count(world.size())) {
  for (const uint32_t chunk : absent) {
    is_absent_.at(chunk) = true;
    allow(format::chunk_of(world, chunk), PROT_NONE);
  }
  the_only_one = this;
  capture::ensure_signal_stack();
  struct sigaction action{};
  action.sa_sigaction = on_fault;
  action.sa_flags = SA_SIGINFO | SA_ONSTACK;
  sigaction(SIGSEGV, &action, nullptr);
}

std::vector<capture::WriteTracker::Run> AbsentChunks::present_pages(size_t world_bytes_now) const {
  std::vector<capture::WriteTracker::Run> runs;
  for (size_t chunk = 0; chunk < is_absent_.size(); ++chunk) {
    if (is_absent_[chunk]) continue;
    if (chunk == 0 || is_absent_[chunk - 1]) runs.push_back({chunk * kPagesInChunk});
    runs.back().end = std::min((chunk + 1) * kPagesInChunk, world_.size() / capture::kPageBytes);
  }
  if (world_bytes_now > world_.size())
    runs.push_back({world_.size() / capture::kPageBytes, world_bytes_now / capture::kPageBytes});
  return runs;
}

// The game stopped itself by reading or writing, so nothing that this calls is in mid-call.
void AbsentChunks::on_fault(int signal, siginfo_t* info, void* context) {
  const int games_errno = errno;
  if (info->si_code != SEGV_ACCERR || !the_only_one->let_in(info->si_addr))
    end_by(signal, *info, context);
  errno = games_errno;
}

bool AbsentChunks::let_in(const void* address) {
  const auto offset = static_cast<size_t>(static_cast<const char*>(address) - world_.data());
  const size_t chunk = offset / format::kChunkBytes;
  if (offset >= world_.size() || !is_absent_[chunk]) return false;
  const bool has_all = await_(chunk);
  allow(has_all ? world_ : format::chunk_of(world_, chunk), PROT_READ | PROT_WRITE);
  if (has_all) is_absent_.assign(is_absent_.size(), false);
  is_absent_[chunk] = false;
  return true;
}

}  // namespace tickrec::rerun
