#include "sdk/shared_memory/set_up_pipe.hpp"

#include <sys/socket.h>

#include <array>

namespace tickrec::shared_memory {
namespace {

// The room sends each block's size, and a short block is the last. The packer answers a full one
// with a byte, and the last with its result's size and its result.
constexpr uint64_t kBlockBytes = 1 * limits::kMiB;
constexpr uint64_t kRingBytes = 16 * kBlockBytes;
constexpr int kRingFd = 3;
constexpr int kSocketFd = 4;
// As long as a room waits for its uplink to start.
constexpr timeval kPatience{.tv_sec = 120};

[[noreturn]] void fail_to_reach() {
  fail(Cause::kUnavailable, "a room and the packer of its files have lost each other");
}

void send_all(const Fd& socket, BytesView bytes) {
  while (!bytes.empty()) {
    const ssize_t count =
        TEMP_FAILURE_RETRY(send(socket.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL));
    if (count < 0) fail_to_reach();
    bytes.remove_prefix(count);
  }
}

Bytes receive(const Fd& socket, size_t size) {
  Bytes bytes(size, '\0');
  for (size_t at = 0; at < size;) {
    const ssize_t count = TEMP_FAILURE_RETRY(recv(socket.get(), &bytes[at], size - at, 0));
    if (count <= 0) fail_to_reach();
    at += count;
  }
  return bytes;
}

void send_size(const Fd& socket, uint32_t size) {
  Bytes bytes;
  ByteWriter(bytes).fixed(size);
  send_all(socket, bytes);
}

uint32_t receive_size(const Fd& socket) {
  return ByteReader(receive(socket, sizeof(uint32_t))).fixed<uint32_t>();
}

}  // namespace

SetUpWriter::SetUpWriter()
    : file_("tickrec-set-up", kRingBytes), ring_(file_, capture::Mapping::Access::kReadWrite) {
  std::array<int, 2> sockets{};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()) != 0)
    fail_errno("make a socket for the packer");
  socket_ = Fd(sockets[0]);
  packers_socket_ = Fd(sockets[1]);
  setsockopt(socket_.get(), SOL_SOCKET, SO_RCVTIMEO, &kPatience, sizeof kPatience);
}

std::map<int, int> SetUpWriter::descriptors() const {
  return {{kRingFd, file_.fd()}, {kSocketFd, packers_socket_.get()}};
}

void SetUpWriter::append(BytesView bytes) {
  while (!bytes.empty()) {
    if (end_ == freed_ + kRingBytes) {
      receive(socket_, 1);
      freed_ += kBlockBytes;
    }
    const size_t count =
        bytes.copy(&ring_.bytes()[end_ % kRingBytes], kBlockBytes - end_ % kBlockBytes);
    bytes.remove_prefix(count);
    end_ += count;
    if (end_ >= sent_ + kBlockBytes + kBytesToTakeBack) send_block(kBlockBytes);
  }
}

void SetUpWriter::send_block(uint32_t bytes) {
  send_size(socket_, bytes);
  sent_ += bytes;
}

void SetUpWriter::take_back(uint64_t bytes) {
  TICKREC_ASSERT(bytes <= end_ - sent_);
  end_ -= bytes;
}

std::optional<Bytes> SetUpWriter::recall(uint64_t distance, uint64_t size) const {
  if (distance > end_ - freed_) return std::nullopt;
  const BytesView ring(ring_.bytes().data(), kRingBytes);
  Bytes bytes(ring.substr((end_ - distance) % kRingBytes, size));
  return bytes.append(ring.substr(0, size - bytes.size()));
}

Bytes SetUpWriter::finish() {
  while (end_ >= sent_ + kBlockBytes) send_block(kBlockBytes);
  const uint64_t unanswered_blocks = (sent_ - freed_) / kBlockBytes;
  send_block(end_ - sent_);
  receive(socket_, unanswered_blocks);
  return receive(socket_, receive_size(socket_));
}

SetUpReader::SetUpReader(Fd ring, Fd socket)
    : file_(std::move(ring)),
      ring_(file_, capture::Mapping::Access::kRead),
      socket_(std::move(socket)) {
  TICKREC_ASSERT(file_.size() == kRingBytes);
}

SetUpReader SetUpReader::inherit() {
  if (lseek(kRingFd, 0, SEEK_END) != kRingBytes)
    fail(Cause::kInvalid, "only a room of the same version as this tickrec starts a packer");
  return {Fd(kRingFd), Fd(kSocketFd)};
}

bool SetUpReader::read(const std::function<void(BytesView)>& take) {
  const uint64_t size = std::min<uint64_t>(receive_size(socket_), kBlockBytes);
  take({&ring_.bytes()[read_ % kRingBytes], size});
  read_ += size;
  if (size == kBlockBytes) send_all(socket_, "+");
  return size == kBlockBytes;
}

void SetUpReader::finish(BytesView result) {
  send_size(socket_, result.size());
  send_all(socket_, result);
  char nothing = 0;
  TEMP_FAILURE_RETRY(recv(socket_.get(), &nothing, 1, 0));
}

}  // namespace tickrec::shared_memory
