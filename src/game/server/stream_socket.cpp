// TCP, and streams in the Unix domain. A connection is a client.
#include "game/server/socket.hpp"

namespace tickrec::ingame {
namespace {

using Request = wire::SocketRequest::Kind;

// The host says only between steps that a peer is slow, so this bounds what it must hold.
constexpr size_t kMostBytesInStep = 1 << 20;

class StreamSocket final : public Socket {
 public:
  explicit StreamSocket(int family) : Socket(family, SOCK_STREAM) {}
  StreamSocket(const StreamSocket& listener, uint32_t client, const wire::Peer& peer)
      : Socket(listener.family(), SOCK_STREAM, client), state_(State::kConnected) {
    set_up_.local = peer.local;
    set_up_.options = listener.set_up_.options;
    remote_ = peer.remote;
    read_timeout_ns = listener.read_timeout_ns;
    write_timeout_ns = listener.write_timeout_ns;
  }

  bool is_stream() const override { return true; }

  uint32_t events() const override {
    if (state_ == State::kNew) return POLLOUT | POLLHUP;
    if (state_ == State::kListening) return waiting_.empty() ? 0 : POLLIN;
    if (state_ == State::kConnecting) return 0;
    const bool has_ended = unread_.has_ended;
    return (unread_.size() > 0 || has_ended ? POLLIN : 0) | (has_ended ? POLLRDHUP : 0) |
           (has_ended_output_ || room() > 0 ? POLLOUT : 0) |
           (has_ended && has_ended_output_ ? POLLHUP : 0) | (error_ != 0 ? POLLERR : 0);
  }

  int64_t unread_bytes() const override {
    return state_ == State::kListening ? -EINVAL : static_cast<int64_t>(unread_.size());
  }

  int64_t read(Transfer& transfer) override {
    if (state_ == State::kNew || state_ == State::kListening) return -ENOTCONN;
    if (unread_.size() == 0 && error_ != 0) return take_error();
    const int64_t count = unread_.read(transfer);
    unread_.pace_host(id());
    return count;
  }

  int64_t write(Transfer& transfer) override {
    if (error_ != 0) return take_error();
    if (state_ == State::kConnecting) return -EAGAIN;
    if (state_ != State::kConnected || has_ended_output_) return -EPIPE;
    if (transfer.left() == 0) return 0;
    if (room() == 0) return -EAGAIN;
    const std::string bytes = transfer.gather(room());
    tickrec_send(id(), bytes.data(), bytes.size());
    note_sent(bytes.size());
    sent_in_step_ += bytes.size();
    return static_cast<int64_t>(bytes.size());
  }

  int listen(int backlog) override {
    if (state_ != State::kNew && state_ != State::kListening) return -EINVAL;
    const int before =
        std::exchange(set_up_.backlog, backlog < 0 ? SOMAXCONN : std::max(backlog, 1));
    if (const int result = ask_host(Request::kListen, local_address()); result < 0)
      return set_up_.backlog = before, result;
    state_ = State::kListening;
    return list_as_port();
  }

  int accept(std::shared_ptr<Socket>& connection) override {
    if (state_ != State::kListening) return -EINVAL;
    if (waiting_.empty()) return -EAGAIN;
    connection = std::move(waiting_.front());
    waiting_.pop_front();
    if (waiting_.size() == kMostWaiting - 1) order_host(wire::Order::Kind::kResume, id());
    return 0;
  }

  int connect(const wire::Address& address) override {
    if (state_ == State::kConnecting) return -EALREADY;
    if (error_ != 0) return take_error();
    if (state_ == State::kConnected && std::exchange(owes_outcome_, false)) return 0;
    if (state_ != State::kNew && state_ != State::kRefused) return -EISCONN;
    if (const int result = ask_host(Request::kConnect, address); result < 0) return result;
    state_ = State::kConnecting;
    remote_ = address;
    owes_outcome_ = true;
    unread_.has_ended = has_ended_output_ = false;
    return -EINPROGRESS;
  }

  int shut_down(bool input, bool output) override {
    if (state_ == State::kListening) {
      if (input) state_ = State::kNew, waiting_.clear();
      if (input) order_host(wire::Order::Kind::kClose, id());
      return note_change(), 0;
    }
    if (state_ != State::kConnected) return -ENOTCONN;
    if (input) unread_.has_ended = true;
    if (output && !std::exchange(has_ended_output_, true))
      order_host(wire::Order::Kind::kEndOutput, id());
    return note_change(), 0;
  }

  wire::Address remote_address() const override {
    return state_ == State::kConnected ? remote_ : wire::Address{};
  }

  void begin_step() override { sent_in_step_ = 0; }

  void end_step() override {
    if (!is_stalled_ && room() == 0) note_change();
  }

  void take_peer(uint32_t client, const wire::Peer& peer) override {
    if (state_ != State::kListening) return;
    waiting_.push_back(std::make_shared<StreamSocket>(*this, client, peer));
    if (waiting_.size() == kMostWaiting) order_host(wire::Order::Kind::kPause, id());
    note_change();
  }

  void take_event(wire::Event event, uint32_t /*client*/, std::string_view data) override {
    if (state_ != State::kConnecting && state_ != State::kConnected) return;
    if (event == wire::Event::kPacket || event == wire::Event::kReply) {
      unread_.append(data);
      unread_.pace_host(id());
    } else if (event == wire::Event::kConnected) {
      state_ = State::kConnected;
    } else if (event == wire::Event::kLeave) {
      end(wire::take<int32_t>(data));
    } else if (event == wire::Event::kNewHost) {
      end(ECONNRESET);
    } else {
      is_stalled_ = event == wire::Event::kStalled;
    }
    note_change();
  }

 private:
  enum class State : uint8_t { kNew, kListening, kConnecting, kRefused, kConnected, kBroken };

  // More wait in the kernel's own queue.
  static constexpr size_t kMostWaiting = 128;

  size_t room() const {
    return is_stalled_ ? 0 : std::min(kMostBytesInStep - sent_in_step_, room_to_send());
  }

  void end(int error) {
    unread_.has_ended = true;
    if (error == 0) return;
    error_ = error;
    has_ended_output_ = true;
    state_ = state_ == State::kConnecting ? State::kRefused : State::kBroken;
  }

  State state_ = State::kNew;
  bool has_ended_output_ = false;
  bool is_stalled_ = false;
  bool owes_outcome_ = false;  // A second connect() reports that the first has worked.
  size_t sent_in_step_ = 0;
  IncomingBytes unread_;
  std::list<std::shared_ptr<Socket>> waiting_;
};

}  // namespace

std::shared_ptr<Socket> make_stream_socket(int family) {
  return std::make_shared<StreamSocket>(family);
}

}  // namespace tickrec::ingame
