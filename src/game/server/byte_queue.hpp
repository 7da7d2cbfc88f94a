#pragma once

#include <utility>

#include "game/server/descriptor.hpp"

namespace tickrec::ingame {

// The unread bytes of a stream.
class ByteQueue {
 public:
  size_t size() const { return bytes_.size() - start_; }
  std::string_view view() const { return std::string_view(bytes_).substr(start_); }
  void append(std::string_view bytes) { bytes_ += bytes; }

  // As Description::read().
  int64_t read(const Transfer& transfer) {
    if (size() == 0) return has_ended ? 0 : -EAGAIN;
    const size_t count = transfer.fill(view());
    if ((transfer.flags & MSG_PEEK) == 0) start_ += count;
    if (start_ >= size()) bytes_.substr(std::exchange(start_, 0)).swap(bytes_);
    return static_cast<int64_t>(count);
  }

  bool has_ended = false;  // No more will come.

 private:
  std::string bytes_;
  size_t start_ = 0;
};

// Those of a stream that the host reads. It stops reading while the server is far behind.
class IncomingBytes : public ByteQueue {
 public:
  bool is_full() const { return size() >= kFullBytes; }
  // Call it after each change.
  void pace_host(uint32_t socket) {
    if (std::exchange(is_paused_, is_full()) != is_full())
      order_host(is_full() ? wire::Order::Kind::kPause : wire::Order::Kind::kResume, socket);
  }

 private:
  static constexpr size_t kFullBytes = 512 << 10;

  bool is_paused_ = false;
};

}  // namespace tickrec::ingame
