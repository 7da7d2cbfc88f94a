// pipe() and socketpair(). Both ends are in the world, so the host never hears of them.
#include <fcntl.h>

#include <climits>

#include "game/runtime/open_files.hpp"
#include "game/server/socket.hpp"

namespace tickrec::ingame {
namespace {

constexpr size_t kPipeBytes = 64 << 10;
constexpr size_t kPairBytes = 208 << 10;

class PipeEnd final : public Description {
 public:
  static int make_pair(int flags, int* numbers) {
    const auto reader = std::make_shared<PipeEnd>(), writer = std::make_shared<PipeEnd>();
    reader->other_ = writer.get();
    writer->other_ = reader.get();
    writer->is_writer_ = true;
    return add_pair(reader, writer, flags, numbers);
  }

  ~PipeEnd() override {
    if (other_ == nullptr) return;
    other_->other_ = nullptr;
    if (!is_writer_) other_->unread_ = std::move(unread_);
    other_->unread_.has_ended = true;
    other_->note_change();
  }

  bool is_stream() const override { return true; }
  int access_mode() const override { return is_writer_ ? O_WRONLY : O_RDONLY; }

  int64_t unread_bytes() const override {
    return static_cast<int64_t>((is_writer_ && other_ != nullptr ? other_ : this)->unread_.size());
  }

  uint32_t events() const override {
    if (!is_writer_) return (unread_.size() > 0 ? POLLIN : 0) | (other_ == nullptr ? POLLHUP : 0);
    if (other_ == nullptr) return POLLOUT | POLLERR;
    return room() >= PIPE_BUF ? POLLOUT : 0;
  }

  int64_t read(Transfer& transfer) override {
    if (is_writer_) return -EBADF;
    if (transfer.left() == 0) return 0;
    const bool was_full = other_ != nullptr && other_->events() == 0;
    const int64_t count = unread_.read(transfer);
    if (was_full) other_->note_change();
    return count;
  }

  int64_t write(Transfer& transfer) override {
    if (!is_writer_) return -EBADF;
    if (transfer.left() == 0) return 0;
    if (other_ == nullptr) return -EPIPE;
    if (room() < std::min<size_t>(transfer.left(), PIPE_BUF)) return -EAGAIN;
    const std::string bytes = transfer.gather(room());
    other_->unread_.append(bytes);
    other_->note_change();
    return static_cast<int64_t>(bytes.size());
  }

 private:
  size_t room() const { return kPipeBytes - other_->unread_.size(); }

  PipeEnd* other_ = nullptr;
  bool is_writer_ = false;
  ByteQueue unread_;
};

class PairedSocket final : public Socket {
 public:
  explicit PairedSocket(int type) : Socket(AF_UNIX, type) { remote_ = any_address(AF_UNIX); }

  static int make_pair(int type, int flags, int* numbers) {
    const auto one = std::make_shared<PairedSocket>(type);
    const auto other = std::make_shared<PairedSocket>(type);
    one->other_ = other.get();
    other->other_ = one.get();
    return add_pair(one, other, flags, numbers);
  }

  ~PairedSocket() override {
    if (other_ == nullptr) return;
    if (set_up_.type != SOCK_DGRAM) shut_down(true, true);
    if (set_up_.type != SOCK_DGRAM && has_unread()) other_->error_ = ECONNRESET;
    other_->other_ = nullptr;
  }

  bool is_stream() const override { return set_up_.type == SOCK_STREAM; }

  int64_t unread_bytes() const override {
    return static_cast<int64_t>(sizes_.empty() ? unread_.size() : sizes_.front());
  }

  uint32_t events() const override {
    const bool has_ended = unread_.has_ended;
    return (has_unread() || has_ended ? POLLIN : 0) | (has_ended ? POLLRDHUP : 0) |
           (!can_write() || room() > 0 ? POLLOUT : 0) | (has_ended && !can_write() ? POLLHUP : 0) |
           (error_ != 0 ? POLLERR : 0);
  }

  int64_t read(Transfer& transfer) override {
    if (!has_unread() && error_ != 0) return take_error();
    const bool was_full = other_ != nullptr && other_->room() == 0;
    const int64_t count = sizes_.empty() ? unread_.read(transfer) : read_datagram(transfer);
    if (was_full) other_->note_change();
    return count;
  }

  int64_t write(Transfer& transfer) override {
    if (!can_write()) return set_up_.type == SOCK_DGRAM ? -ECONNREFUSED : -EPIPE;
    if (!is_stream() && transfer.left() > kPairBytes) return -EMSGSIZE;
    if (room() == 0) return -EAGAIN;
    const std::string bytes = transfer.gather(is_stream() ? room() : SIZE_MAX);
    other_->unread_.append(bytes);
    if (!is_stream()) other_->sizes_.push_back(bytes.size());
    other_->note_change();
    return static_cast<int64_t>(bytes.size());
  }

  int shut_down(bool input, bool output) override {
    if (input) unread_.has_ended = true;
    note_change();
    if (other_ == nullptr) return 0;
    if (output) other_->unread_.has_ended = true;
    other_->note_change();
    return 0;
  }

 private:
  bool has_unread() const { return unread_.size() > 0 || !sizes_.empty(); }
  bool can_write() const { return other_ != nullptr && !other_->unread_.has_ended; }
  size_t room() const {
    return kPairBytes - std::min(kPairBytes, other_->unread_.size() + other_->sizes_.size());
  }

  int64_t read_datagram(Transfer& transfer) {
    std::string bytes(sizes_.front(), '\0');
    const iovec whole{bytes.data(), bytes.size()};
    unread_.read({{&whole, 1}, transfer.flags});
    if ((transfer.flags & MSG_PEEK) == 0) sizes_.pop_front();
    const size_t count = transfer.fill(bytes);
    transfer.was_cut = count < bytes.size();
    return static_cast<int64_t>((transfer.flags & MSG_TRUNC) != 0 ? bytes.size() : count);
  }

  PairedSocket* other_ = nullptr;
  ByteQueue unread_;
  std::list<size_t> sizes_;  // Of the datagrams in `unread_`, unless it is a stream.
};

}  // namespace

extern "C" {

int __wrap_pipe2(int* numbers, int flags) {
  if (!allocates_in_world()) return to_int(-EACCES);
  if ((flags & ~(O_NONBLOCK | O_CLOEXEC)) != 0) return to_int(-EINVAL);
  return to_int(PipeEnd::make_pair(flags, numbers));
}

int __wrap_pipe(int* numbers) { return __wrap_pipe2(numbers, 0); }

int __wrap_socketpair(int family, int type, int /*protocol*/, int* numbers) {
  const int flags = type & (SOCK_NONBLOCK | SOCK_CLOEXEC);
  if (!allocates_in_world()) return to_int(-EACCES);
  if (family != AF_UNIX) return to_int(-EOPNOTSUPP);
  return to_int(PairedSocket::make_pair(type & ~flags, flags, numbers));
}

}  // extern "C"
}  // namespace tickrec::ingame
