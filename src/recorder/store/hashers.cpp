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

}  // namespace

Hashers::Hashers(os::Loop& loop, unsigned cores)
    : loop_(loop),
      threads_(std::min(std::max(cores, 1U) - 1, kMostThreads)),
      turns_(loop, "", threads_, 1) {}

// While the others are all busy, this thread takes its part, and so nothing waits in a line.
os::Task<std::vector<format::Object>> Hashers::take(
    google::protobuf::RepeatedPtrField<Bytes>& contents) {
  uint64_t bytes = 0;
  for (const Bytes& content : contents) bytes += content.size();
  if (bytes < kLeastBytes || turns_.running() >= threads_) co_return take_objects(contents);
  auto work = [own = std::move(contents)]() mutable { return take_objects(own); };
  contents.Clear();
  os::Task<std::vector<format::Object>> hashing = os::offload(loop_, std::move(work));
  co_return co_await turns_.pass(std::move(hashing));
}

}  // namespace tickrec::recorder
