#include "os/connection.hpp"

#include <linux/sockios.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>

#include <boost/asio/post.hpp>
#include <boost/asio/write.hpp>

#include "base/limits.hpp"

namespace tickrec::os {
namespace {

namespace asio = boost::asio;

constexpr size_t kBatchBytes = 256 * limits::kKiB;
// Less is read in about the time that it takes to wake a thread and hear back. So a server that
// keeps up with its sockets lends none.
constexpr size_t kLeastLentBytes = 96 * limits::kKiB;
// Replies wait while a socket is lent, which this bounds to a few milliseconds.
constexpr uint64_t kMostLentBytes = 4 * limits::kMiB;

void set_option(int socket, int level, int option, int value) {
  ::setsockopt(socket, level, option, &value, sizeof value);
}

void tune(int socket, Duration dead_path, Duration keep_alive) {
  set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, keep_alive / std::chrono::seconds(1));
  set_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, 3);
  set_option(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, dead_path / std::chrono::milliseconds(1));
}

tcp_info info_of(Socket& socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  ::getsockopt(socket.native_handle(), IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

// Moves bytes from `source` to `target` until that has `size`, and says whether it has.
bool fill(Bytes& target, size_t size, BytesView& source) {
  const BytesView part = source.substr(0, size - target.size());
  target.append(part);
  source.remove_prefix(part.size());
  return target.size() == size;
}

}  // namespace

void delay_acknowledgement(int socket) { set_option(socket, IPPROTO_TCP, TCP_QUICKACK, 0); }

bool is_loopback(const asio::ip::address& address) {
  if (address.is_v6() && address.to_v6().is_v4_mapped()) {
    return asio::ip::make_address_v4(asio::ip::v4_mapped, address.to_v6()).is_loopback();
  }
  return address.is_loopback();
}

void Connection::start(std::unique_ptr<TlsSession> tls, Duration dead_path, Duration keep_alive) {
  tls_ = std::move(tls);
  tune(socket_.native_handle(), dead_path, keep_alive);
  socket_.non_blocking(true);
  started_ = true;
  resume_reading();
  write_more();
}

void Connection::close() {
  closed_ = true;
  boost::system::error_code ignored;
  if (!lent_) std::ignore = socket_.close(ignored);
  queue_.clear();
}

void Connection::reset() {
  boost::system::error_code ignored;
  std::ignore = socket_.set_option(asio::socket_base::linger(true, 0), ignored);
  close();
}

bool Connection::is_backed_up() {
  if (!started_ || !writing_.empty()) return true;
  int unsent = 0;
  ::ioctl(socket_.native_handle(), SIOCOUTQNSD, &unsent);
  return unsent > 0 || info_of(socket_).tcpi_retransmits > 0;
}

// One retransmission is an ordinary loss. The second comes after 0.6 s.
bool Connection::is_retransmitting() { return info_of(socket_).tcpi_retransmits >= 2; }

// glibc's tcp_info may end before tcpi_min_rtt, which Linux has had at this place since 4.6.
Duration Connection::round_trip() {
  constexpr size_t kLeastRoundTripAt = 148 / sizeof(uint32_t);
  std::array<uint32_t, kLeastRoundTripAt + 1> info{};
  socklen_t size = sizeof info;
  ::getsockopt(socket_.native_handle(), IPPROTO_TCP, TCP_INFO, info.data(), &size);
  const uint32_t least_us = info[kLeastRoundTripAt];
  return std::chrono::microseconds(least_us != UINT32_MAX ? least_us : 0);
}

void Connection::break_off(const Error& error) {
  if (closed_) return;
  const auto keep_alive = shared_from_this();
  close();
  callbacks_.on_failure(error);
}

void Connection::resume_reading() {
  if (closed_ || reading_ || !callbacks_.wants_more()) return;
  reading_ = true;
  // Waiting before reading lets thousands of connections share one buffer.
  socket_.async_wait(Socket::wait_read, [self = shared_from_this()](auto /*seen by the read*/) {
    self->on_readable();
  });
}

void Connection::on_readable() {
  if (closed_) return;
  if (is_worth_lending()) return lend();
  reading_ = false;
  std::optional<Error> failure;
  try {
    read_available();
  } catch (const Error& error) {
    failure = error;
  }
  go_on(failure);
}

void Connection::go_on(const std::optional<Error>& failure) {
  if (failure) break_off(*failure);
  resume_reading();
  write_more();
}

// It is empty if nothing has come, and lasts until this thread's next read.
BytesView Connection::read_some(size_t most_bytes) {
  thread_local Bytes raw(kBatchBytes, '\0');
  const ssize_t count = TEMP_FAILURE_RETRY(
      ::recv(socket_.native_handle(), raw.data(), std::min(raw.size(), most_bytes), MSG_DONTWAIT));
  if (count > 0) return {raw.data(), static_cast<size_t>(count)};
  if (count == 0) fail(Cause::kUnavailable, "it closed the connection");
  if (errno != EAGAIN) fail(Cause::kUnavailable, "{}", std::generic_category().message(errno));
  return {};
}

// How much can be read without coming to the frame's end. TLS may be holding one record back.
size_t Connection::middle_bytes() const {
  if (header_.size() < sizeof(Header)) return 0;
  const size_t lacking = ByteReader(header_).fixed<Header>().size - payload_.size();
  return lacking - std::min<size_t>(lacking, SSL3_RT_MAX_PLAIN_LENGTH + 1);
}

bool Connection::is_worth_lending() {
  if (!callbacks_.read_elsewhere || ignoring_ || middle_bytes() < kLeastLentBytes) return false;
  int unread = 0;
  ::ioctl(socket_.native_handle(), SIOCINQ, &unread);
  return std::cmp_greater_equal(unread, kLeastLentBytes);
}

void Connection::lend() {
  waited_ += std::chrono::milliseconds(info_of(socket_).tcpi_last_data_recv);
  lent_ = true;
  callbacks_.read_elsewhere([self = shared_from_this(), loop = socket_.get_executor()]() mutable {
    uint64_t bytes = 0;
    std::optional<Error> failure;
    try {
      bytes = self->read_middle();
    } catch (const Error& error) {
      failure = error;
    }
    asio::post(loop, [self = std::move(self), bytes, failure] {
      self->lent_ = self->reading_ = false;
      self->bytes_received_ += bytes;
      self->closed_ ? self->close() : self->go_on(failure);
    });
  });
}

// On another thread.
uint64_t Connection::read_middle() {
  uint64_t bytes = 0;
  while (bytes < kMostLentBytes && middle_bytes() > 0) {
    const BytesView raw = read_some(middle_bytes());
    if (raw.empty()) break;
    bytes += raw.size();
    if (tls_) {
      tls_->receive(raw, payload_);
    } else {
      payload_.append(raw);
    }
  }
  TICKREC_ASSERT(payload_.size() < ByteReader(header_).fixed<Header>().size);
  return bytes;
}

void Connection::read_available() {
  thread_local Bytes decrypted;
  if (callbacks_.choose_tls) tls_ = std::exchange(callbacks_.choose_tls, nullptr)(socket_);
  const tcp_info info = info_of(socket_);
  if (tls_ && !tls_->ready() && info.tcpi_state == TCP_CLOSE_WAIT) {
    fail(Cause::kUnavailable, "it closed the connection during the handshake");
  }
  const BytesView raw = read_some(kBatchBytes);
  bytes_received_ += raw.size();
  if (raw.empty() || ignoring_) return;
  const std::chrono::milliseconds waited(info.tcpi_last_data_recv);
  if (!tls_) return take_frames(raw, waited);
  decrypted.clear();
  tls_->receive(raw, decrypted);
  take_frames(decrypted, waited);
}

void Connection::take_frames(BytesView plain, Duration waited) {
  waited_ += waited;
  while (!closed_ && !ignoring_ && fill(header_, sizeof(Header), plain)) {
    const auto header = ByteReader(header_).fixed<Header>();
    if (header.size > frame_limit_) {
      fail(Cause::kUnavailable, "it does not speak tickrec's protocol");
    }
    payload_.reserve(header.size);
    if (!fill(payload_, header.size, plain)) return;
    header_.clear();
    callbacks_.on_frame(header.id, std::exchange(payload_, {}));
    waited_ = plain.empty() ? Duration() : waited;
  }
}

void Connection::send(uint32_t id, Bytes payload) {
  if (closed_) return;
  queued_bytes_ += payload.size();
  queue_.push_back({id, std::move(payload)});
  write_more();
}

void Connection::withdraw(uint32_t id) {
  const auto frame = std::ranges::find(queue_, id, &Outgoing::id);
  if (frame == queue_.end() || frame->done > 0) return;
  queued_bytes_ -= frame->payload.size();
  queue_.erase(frame);
}

Bytes Connection::next_batch() {
  Bytes batch;
  while (!queue_.empty() && batch.size() < kBatchBytes && (!tls_ || tls_->ready())) {
    Outgoing& frame = queue_.front();
    if (frame.done == 0) {
      ByteWriter(batch).fixed(Header{static_cast<uint32_t>(frame.payload.size()), frame.id});
    }
    const BytesView part = BytesView(frame.payload).substr(frame.done, kBatchBytes);
    batch.append(part);
    frame.done += part.size();
    queued_bytes_ -= part.size();
    if (frame.done == frame.payload.size()) queue_.pop_front();
  }
  if (!tls_) return batch;
  tls_->send(batch);
  return tls_->take_output();
}

void Connection::write_more() {
  if (!started_ || closed_ || lent_ || !writing_.empty()) return;
  try {
    writing_ = next_batch();
  } catch (const Error& error) {
    return break_off(error);
  }
  if (writing_.empty()) return;
  const auto everything = [](const auto& error, size_t /*done*/) { return error ? 0 : SIZE_MAX; };
  asio::async_write(socket_, asio::buffer(writing_), everything,
                    [self = shared_from_this()](const auto& error, size_t count) {
                      if (self->closed_) return;
                      if (error) return self->break_off({Cause::kUnavailable, error.message()});
                      self->bytes_sent_ += count;
                      Bytes().swap(self->writing_);
                      self->write_more();
                      self->resume_reading();
                    });
}

}  // namespace tickrec::os
