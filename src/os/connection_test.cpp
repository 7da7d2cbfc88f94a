#include "os/connection.hpp"

#include <fcntl.h>
#include <gmock/gmock.h>

#include <array>
#include <boost/asio/io_context.hpp>
#include <random>
#include <thread>

#include "base/fd.hpp"
#include "base/limits.hpp"
#include "os/signing.hpp"

namespace tickrec::os {
namespace {

using testing::HasSubstr;

// A server's connection, whose other thread works only when the test says so. Over a pair of local
// sockets, what is written has arrived at once.
class LentConnection : public testing::TestWithParam<bool> {
 protected:
  LentConnection() {
    std::array<int, 2> ends{};
    TICKREC_ASSERT(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()) == 0);
    peer_ = Fd(ends[0]);
    number_ = ends[1];
    const int room_bytes = 200 * limits::kKiB;
    ::setsockopt(peer_.get(), SOL_SOCKET, SO_SNDBUF, &room_bytes, sizeof room_bytes);
    connection_ = std::make_shared<Connection>(
        Socket(io_, boost::asio::ip::tcp::v4(), number_), bytes_sent_,
        Connection::Callbacks{
            .on_frame = [this](uint32_t, Bytes frame) { frames_.push_back(std::move(frame)); },
            .on_failure = [this](const Error& error) { failure_ = error.what(); },
            .read_elsewhere = [this](std::function<void()> work) { lent_ = std::move(work); }});
    connection_->limit_frames(limits::kMessageBytes);
    if (!GetParam()) {
      connection_->start(nullptr);
      return;
    }
    const Identity authority = make_authority();
    const Identity server = make_server_identity(authority);
    tls_ = TlsContext(TlsContext::Side::kClient, {.authority = authority.certificate}).open();
    connection_->start(TlsContext(TlsContext::Side::kServer, {.certificate = server.certificate,
                                                              .private_key = server.private_key})
                           .open());
    for (int flight = 0; flight < 2; ++flight) {
      unsent_ += tls_->take_output();
      deliver();
      heard();
    }
  }

  Bytes queue_frame(size_t size) {
    Bytes payload(size, '\0');
    std::ranges::generate(payload, [this] { return static_cast<char>(random_()); });
    Bytes frame;
    ByteWriter(frame).fixed(static_cast<uint32_t>(size));
    ByteWriter(frame).fixed(uint32_t{1});
    frame += payload;
    if (tls_) tls_->send(frame);
    unsent_ += tls_ ? tls_->take_output() : frame;
    return payload;
  }
  void turn() {
    io_.restart();
    io_.poll();
  }
  void deliver(size_t most_bytes = SIZE_MAX) {
    const ssize_t count =
        ::send(peer_.get(), unsent_.data(), std::min(most_bytes, unsent_.size()), MSG_NOSIGNAL);
    if (count > 0) unsent_.erase(0, count);
    turn();
  }
  void deliver_until_lent() {
    while (!lent_ && !unsent_.empty()) deliver();
    ASSERT_TRUE(lent_);
  }
  void work_elsewhere() {
    std::thread(std::exchange(lent_, nullptr)).join();
    turn();
  }
  Bytes heard() {
    Bytes raw(64 * limits::kKiB, '\0');
    raw.resize(std::max<ssize_t>(::recv(peer_.get(), raw.data(), raw.size(), 0), 0));
    Bytes plain;
    if (tls_) tls_->receive(raw, plain);
    return tls_ ? plain : raw;
  }

  boost::asio::io_context io_;
  std::minstd_rand random_;
  Fd peer_;
  int number_ = -1;
  uint64_t bytes_sent_ = 0;
  std::unique_ptr<TlsSession> tls_;
  Bytes unsent_;
  std::vector<Bytes> frames_;
  std::string failure_;
  std::shared_ptr<Connection> connection_;
  std::function<void()> lent_;
};

TEST_P(LentConnection, GivesEveryFrameWholeAndInOrder) {
  std::vector<Bytes> sent;
  for (int i = 0; i < 60; ++i)
    sent.push_back(queue_frame(i % 3 == 0 ? random_() % 20 : random_() % 700'000));
  const uint64_t bytes = connection_->bytes_received() + unsent_.size();
  int loans = 0;
  while ((!unsent_.empty() || lent_) && failure_.empty()) {
    deliver(random_() % 250'000);
    if (!lent_) continue;
    deliver(random_() % 250'000);
    work_elsewhere();
    ++loans;
  }
  EXPECT_EQ(failure_, "");
  EXPECT_GT(loans, 20);
  EXPECT_TRUE(frames_ == sent);
  EXPECT_EQ(connection_->bytes_received(), bytes);
}

TEST_P(LentConnection, KeepsWhatTricklesInToItself) {
  const Bytes sent = queue_frame(limits::kMiB);
  while (!unsent_.empty() && !lent_) deliver(20'000);
  EXPECT_FALSE(lent_);
  EXPECT_TRUE(frames_ == std::vector{sent});
}

TEST_P(LentConnection, SendsAReplyOnceItIsBack) {
  queue_frame(limits::kMiB);
  deliver_until_lent();
  connection_->send(7, "held");
  turn();
  EXPECT_EQ(heard(), "");
  work_elsewhere();
  EXPECT_THAT(heard(), testing::EndsWith("held"));
}

TEST_P(LentConnection, KeepsItsFileUntilItIsBackThoughItIsClosed) {
  queue_frame(limits::kMiB);
  deliver_until_lent();
  connection_->close();
  connection_.reset();
  turn();
  EXPECT_NE(::fcntl(number_, F_GETFD), -1);
  work_elsewhere();
  EXPECT_EQ(::fcntl(number_, F_GETFD), -1);
  EXPECT_EQ(failure_, "");
  EXPECT_TRUE(frames_.empty());
}

TEST_P(LentConnection, GivesNoFrameThatWasCutShort) {
  queue_frame(limits::kMiB);
  deliver_until_lent();
  peer_ = Fd();
  work_elsewhere();
  EXPECT_THAT(failure_, HasSubstr("closed the connection"));
  EXPECT_TRUE(frames_.empty());
}

class LentTlsConnection : public LentConnection {};

TEST_P(LentTlsConnection, GivesNoFrameThatWasTamperedWith) {
  queue_frame(limits::kMiB);
  deliver(20'000);
  unsent_[50'000] ^= 1;
  deliver_until_lent();
  work_elsewhere();
  EXPECT_THAT(failure_, HasSubstr("TLS failed"));
  EXPECT_TRUE(frames_.empty());
}

INSTANTIATE_TEST_SUITE_P(Tls, LentConnection, testing::Bool());
INSTANTIATE_TEST_SUITE_P(Tls, LentTlsConnection, testing::Values(true));

}  // namespace
}  // namespace tickrec::os
