#include "recorder/store/hashers.hpp"

#include "base/limits.hpp"
#include "os/offload.hpp"
#include "recorder/store/requests.hpp"

namespace tickrec::recorder {
namespace {

// Less is hashed in about the time that it takes to wake a thread and hear back.
constexpr uint64_t kLeastBytes = 256 * limits::kKiB;
// The threads are shared with syncs and reads, which must not wait behind these.
constexpr unsigned kMostThreads = 3;
// For each thread, one at work and the rest in line. Requests come in bursts, and a place in the
// line costs a few milliseconds.
constexpr size_t kRequestsOfAThread = 3;

}  // namespace

Hashers::Hashers(os::Loop& loop, unsigned cores)
    : loop_(loop),
      threads_(std::min(std::max(cores, 1U) - 1, kMostThreads)),
      most_taken_(threads_ * kRequestsOfAThread),
      taken_(loop, "", most_taken_, 1),
      turns_(loop, "", threads_, most_taken_) {}

// While the line is full this thread takes its part, and so reads no more requests meanwhile.
os::Task<std::vector<format::Object>> Hashers::take(
    google::protobuf::RepeatedPtrField<Bytes>& contents) {
  uint64_t bytes = 0;
  for (const Bytes& content : contents) bytes += content.size();
  if (bytes < kLeastBytes || taken_.running() >= most_taken_) co_return take_objects(contents);
  auto work = [own = std::move(contents)]() mutable { return take_objects(own); };
  contents.Clear();
  os::Task<std::vector<format::Object>> hashing = os::offload(loop_, std::move(work));
  hashing = turns_.pass(std::move(hashing));
  co_return co_await taken_.pass(std::move(hashing));
}

}  // namespace tickrec::recorder
