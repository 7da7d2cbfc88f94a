#include "rerun/process/channel.hpp"

#include <poll.h>
#include <sys/socket.h>

#include <algorithm>

#include "base/limits.hpp"

namespace tickrec::rerun {
namespace {

constexpr std::chrono::milliseconds kSlice{250};

}  // namespace

void Channel::queue(const google::protobuf::MessageLite& message) {
  ByteWriter(unsent_).fixed(static_cast<uint32_t>(message.ByteSizeLong()));
  message.AppendToString(&unsent_);
}

void Channel::send_some() {
  if (queued_bytes() == 0) return;
  const ssize_t count =
      send(socket_.get(), &unsent_[sent_], queued_bytes(), MSG_DONTWAIT | MSG_NOSIGNAL);
  if (count < 0 && errno != EAGAIN && errno != EINTR) peer_is_gone_ = true;
  sent_ = peer_is_gone_ ? unsent_.size() : sent_ + std::max<ssize_t>(count, 0);
  if (sent_ >= queued_bytes()) unsent_.erase(0, std::exchange(sent_, 0));
}

void Channel::flush() {
  for (send_some(); queued_bytes() > 0; send_some()) {
    pollfd writable{socket_.get(), POLLOUT};
    poll(&writable, 1, -1);
  }
  if (peer_is_gone_) throw Closed();
}

void Channel::fill(Patience& patience) {
  for (;;) {
    send_some();
    pollfd ready{socket_.get(), static_cast<short>(POLLIN | (queued_bytes() > 0 ? POLLOUT : 0))};
    if (patience.left <= os::Duration::zero()) throw TimedOut();
    const os::Time began = std::chrono::steady_clock::now();
    const bool is_silent = poll(&ready, 1, kSlice.count()) == 0;
    // Any more than a slice was spent suspended, as by Ctrl-Z, which is no fault of the peer's.
    const auto waited = std::min<os::Duration>(std::chrono::steady_clock::now() - began, kSlice);
    patience.left -= is_silent && patience.peer ? patience.peer->of(waited) : waited;
    const ssize_t count = recv(socket_.get(), buffer_.data(), buffer_.size(), MSG_DONTWAIT);
    if (count > 0) {
      unread_ = std::span(buffer_).first(count);
      return;
    }
    if (count == 0 || (errno != EAGAIN && errno != EINTR)) throw Closed();
  }
}

void Channel::receive(std::span<char> bytes, Patience& patience) {
  while (!bytes.empty()) {
    if (unread_.empty()) fill(patience);
    const size_t count = std::min(bytes.size(), unread_.size());
    std::memcpy(bytes.data(), unread_.data(), count);
    bytes = bytes.subspan(count);
    unread_ = unread_.subspan(count);
  }
}

void Channel::receive(google::protobuf::MessageLite& message, Patience& patience) {
  uint32_t size = 0;
  receive({reinterpret_cast<char*>(&size), sizeof size}, patience);
  const uint64_t reading_bytes = readings_ == Readings::kAll ? limits::kReadingBytesAtOnce : 0;
  if (size > limits::kMessageBytes + reading_bytes) throw Closed();
  Bytes encoded(size, '\0');
  receive(encoded, patience);
  if (!message.ParseFromString(encoded)) throw Closed();
}

}  // namespace tickrec::rerun
