#include "gateway/inbox.hpp"

#include <optional>

#include "base/limits.hpp"
#include "protocol/rpc.hpp"

namespace tickrec::gateway {
namespace {

constexpr size_t kLargeBytes = 16 * limits::kKiB;
constexpr uint64_t kMostWaitingBytes = 256 * limits::kMiB;

}  // namespace

// A place in the line, until it is destroyed.
class Inbox::Place {
 public:
  Place(Inbox& inbox, size_t bytes)
      : inbox_(inbox), bytes_(bytes), called_(inbox.line_.emplace(inbox.line_.end(), inbox.loop_)) {
    inbox_.waiting_bytes_ += bytes_;
  }
  Place(const Place&) = delete;
  ~Place() {
    inbox_.waiting_bytes_ -= bytes_;
    inbox_.line_.erase(called_);
    if (!inbox_.line_.empty()) inbox_.line_.front().notify();
  }

  os::Task<> reach_front() {
    while (called_ != inbox_.line_.begin()) co_await called_->wait();
    co_await os::sleep_until(inbox_.loop_, inbox_.next_large_);
  }

 private:
  Inbox& inbox_;
  size_t bytes_;
  std::list<os::Signal>::iterator called_;
};

os::Task<Bytes> Inbox::take(Bytes inventory) {
  std::optional<Place> place;
  if (inventory.size() >= kLargeBytes) {
    if (waiting_bytes_ >= kMostWaitingBytes)
      fail(Cause::kUnavailable, "the gateway is busy with other recorders' listings; try again");
    co_await place.emplace(*this, inventory.size()).reach_front();
  }
  const os::Time start = loop_.now();
  if (!parsed_.ParseFromString(inventory)) fail(Cause::kInvalid, "the inventory is malformed");
  Bytes reply = protocol::detail::encode_reply(hear_(parsed_));
  if (place) next_large_ = loop_.now() + (loop_.now() - start) / 2;
  co_return reply;
}

}  // namespace tickrec::gateway
