#include "rerun/source/shared_recording.hpp"

#include "base/limits.hpp"

namespace tickrec::rerun {
namespace {

// What all want comes in the first fetches, so nothing is ever put out for a later object.
constexpr uint64_t kMostBytesKept = 128 * limits::kMiB;

}  // namespace

class SharedRecording::View : public Recording {
 public:
  explicit View(SharedRecording& shared)
      : Recording(shared.recording_),
        shared_(shared),
        round_trip_(shared.recording_.round_trip()) {}

  // Unpacking them is left until the next thread has its turn.
  std::vector<ObjectId> fetch(std::vector<protocol::Wanted> wanted,
                              const protocol::Fetcher::Take& take, os::Duration patience) override {
    Objects found;
    std::unique_lock lock(shared_.mutex_);
    std::erase_if(wanted, [&](const protocol::Wanted& object) {
      const auto kept = shared_.kept_.find(object.id);
      if (kept != shared_.kept_.end()) found.insert(*kept);
      return kept != shared_.kept_.end();
    });
    const auto keep = [&](const format::Object& object) {
      found.emplace(object.id(), object);
      if (shared_.kept_bytes_ + object.size() > kMostBytesKept) return;
      shared_.kept_bytes_ += object.size();
      shared_.kept_.emplace(object.id(), object);
    };
    std::vector<ObjectId> missing;
    if (!wanted.empty()) missing = shared_.recording_.fetch(std::move(wanted), keep, patience);
    lock.unlock();
    while (!found.empty()) take(std::move(found.extract(found.begin()).mapped()));
    return missing;
  }

  os::Duration time_to_fetch(const std::vector<protocol::Wanted>& wanted) const override {
    const std::scoped_lock lock(shared_.mutex_);
    return shared_.recording_.time_to_fetch(wanted);
  }
  os::Duration round_trip() const override { return round_trip_; }

 private:
  Found look_for(StepRange steps) override {
    const std::scoped_lock lock(shared_.mutex_);
    return {.pieces = shared_.recording_.pieces_around(steps)};
  }

  SharedRecording& shared_;
  const os::Duration round_trip_;
};

std::unique_ptr<Recording> SharedRecording::view() {
  const std::scoped_lock lock(mutex_);
  return std::make_unique<View>(*this);
}

}  // namespace tickrec::rerun
