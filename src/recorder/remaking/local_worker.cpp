#include "recorder/remaking/local_worker.hpp"

#include "format/recipe.hpp"
#include "protocol/patient_call.hpp"

namespace tickrec::recorder {
namespace {

using namespace std::chrono_literals;

// Several of its calls.
constexpr os::Duration kMemory = 30s;
// Callers that wait for a person have long since sent the bytes themselves.
constexpr os::Duration kLeastTimeout = 10s;
constexpr int kTimeoutPerTime = 10;
// A room that is closing waits for its trial, and must have time left to send its base.
constexpr os::Duration kPatience = 3s;
// Each has a world in memory.
constexpr unsigned kMostLanes = 4;

}  // namespace

void LocalWorker::note(const protocol::WorkerLoad& load) {
  if (!load.makes_chunks()) return;
  address_ = load.address();
  slots_ = load.slots();
  heard_until_ = host_.loop.now() + kMemory;
}

// One core gives a worker two slots.
unsigned LocalWorker::lanes() const { return std::clamp(slots_ / 2, 1U, kMostLanes); }

os::Task<protocol::MakeChunks::Reply> LocalWorker::call(protocol::MakeChunks request) {
  if (!is_there())
    fail(Cause::kUnavailable, "no worker runs on {}; start one there", self_.machine());
  request.set_recorder(self_.address());
  const os::Duration timeout =
      kLeastTimeout + kTimeoutPerTime * format::time_to_make(request.session(), 0);
  auto calling =
      protocol::call_while_alive(host_, address_, request, timeout, kPatience, os::Lane::kBulk);
  auto reply = co_await os::attempt(std::move(calling));
  if (!reply && reply.error().cause() == Cause::kUnavailable) heard_until_ = os::Time::min();
  if (reply->failure().empty() && reply->keys_size() != request.chunks_size())
    fail(Cause::kDamaged, "the worker at {} left chunks out", address_);
  co_return std::move(*reply);
}

}  // namespace tickrec::recorder
