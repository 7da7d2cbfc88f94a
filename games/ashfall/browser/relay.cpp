#include "browser/relay.hpp"

#include <boost/asio/as_tuple.hpp>
#include <boost/asio/experimental/awaitable_operators.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <tickrec/client.hpp>

#include "wire/packet.hpp"

namespace ashfall {
namespace {

namespace asio = boost::asio;
using namespace std::chrono_literals;
using asio::awaitable;
using asio::ip::udp;

constexpr size_t kMaxDatagramBytes = 8192;
constexpr size_t kMaxImageBytes = 4 << 20;
constexpr auto kUploadPause = 20ms;
constexpr int kUploadPauses = 250;
constexpr auto kOrError = asio::as_tuple(asio::use_awaitable);

class Relay {
 public:
  Relay(WebSocket page, const udp::endpoint& server)
      : page_(std::move(page)), socket_(page_.get_executor(), udp::v4()) {
    page_.binary(true);
    page_.read_message_max(Packet::kHeaderBytes + kMaxImageBytes);
    socket_.connect(server);
    socket_.non_blocking(true);
  }

  awaitable<void> hear_page() {
    for (;;) {
      std::string message;
      auto buffer = asio::dynamic_buffer(message);
      const auto [error, size] = co_await page_.async_read(buffer, kOrError);
      if (error) co_return;
      if (const auto packet = Packet::decode(message)) from_page(*packet);
    }
  }

  // While the page is slow, datagrams wait in the socket's buffer and are lost past its end.
  awaitable<void> hear_server() {
    std::string datagram(kMaxDatagramBytes, '\0');
    for (;;) {
      const auto [error, size] = co_await socket_.async_receive(asio::buffer(datagram), kOrError);
      if (error == asio::error::operation_aborted) co_return;
      const auto packet = Packet::decode(std::string_view(datagram).substr(0, size));
      if (!packet) continue;
      for (const std::string& message : from_server(*packet)) {
        const auto [failure, sent] = co_await page_.async_write(asio::buffer(message), kOrError);
        if (failure) co_return;
      }
    }
  }

  awaitable<void> leave() {
    to_server({Packet::Kind::kBye});
    asio::steady_timer timer(socket_.get_executor());
    for (int pauses = 0; pauses < kUploadPauses && has_uploads(); ++pauses) {
      timer.expires_after(kUploadPause);
      co_await timer.async_wait(asio::use_awaitable);
    }
    if (recording_) recording_->finish(0ms);
  }

 private:
  void from_page(const Packet& packet) {
    if (packet.kind < Packet::Kind::kShown) to_server(packet);
    if (!recording_) return;
    switch (packet.kind) {
      case Packet::Kind::kInput:
      case Packet::Kind::kChat:
        return recording_->sent(uint32_t(packet.number), packet.body);
      case Packet::Kind::kShown:
        return recording_->frame(packet.number);
      case Packet::Kind::kScreenshot:
      case Packet::Kind::kF8Screenshot:
        return recording_->screenshot(packet.number, packet.body,
                                      packet.kind == Packet::Kind::kF8Screenshot);
      default:
        return;
    }
  }

  // Returns what the page is to be told.
  std::vector<std::string> from_server(Packet packet) {
    if (packet.kind == Packet::Kind::kWelcome) {
      const std::string_view ticket = std::exchange(packet.body, {});
      // The next room on this port may give the same number, but never the same ticket.
      if (std::exchange(ticket_, ticket) != ticket && !ticket.empty()) recording_.emplace(ticket);
    }
    std::vector<std::string> messages{packet.encode()};
    if (!recording_) return messages;
    if (packet.kind == Packet::Kind::kMessage) recording_->received(packet.number, packet.body);
    recording_->poll();  // A hidden tab shows no frames.
    const tickrec::Client::Status status = recording_->status();
    const uint64_t drops = status.screenshots.dropped + status.frames.dropped;
    if (std::exchange(drops_told_, drops) != drops)
      messages.push_back(Packet{Packet::Kind::kDropped, drops, status.last_drop_cause}.encode());
    return messages;
  }

  void to_server(const Packet& packet) {
    boost::system::error_code lost;
    std::ignore = socket_.send(asio::buffer(packet.encode()), 0, lost);
  }

  bool has_uploads() {
    if (!recording_) return false;
    recording_->poll();
    return !recording_->settled();
  }

  WebSocket page_;
  udp::socket socket_;
  std::string ticket_;
  std::optional<tickrec::Client> recording_;
  uint64_t drops_told_ = 0;
};

}  // namespace

awaitable<void> relay(WebSocket page, udp::endpoint server) {
  using asio::experimental::awaitable_operators::operator||;
  Relay relay(std::move(page), server);
  co_await (relay.hear_page() || relay.hear_server());
  co_await relay.leave();
}

}  // namespace ashfall
