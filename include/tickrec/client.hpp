// The C++ interface to a client's recording. tickrec/client.h states each call's contract.
//
//   tickrec::Client recording(ticket);
//   recording.received(packet.step, packet.message);
//   recording.sent(sequence, input);
//   recording.frame(shown_step);
#pragma once

#include <tickrec/client.h>

#include <chrono>
#include <memory>
#include <stdexcept>
#include <string_view>

namespace tickrec {

class Client {
 public:
  using Status = tickrec_client_status;

  explicit Client(std::string_view ticket)
      : client_(tickrec_client_open(ticket.data(), ticket.size())) {
    if (!client_) throw std::invalid_argument("the ticket is malformed, or its host is unknown");
  }

  void sent(uint32_t sequence, std::string_view input) {
    tickrec_client_sent(get(), sequence, input.data(), input.size());
  }
  void received(uint64_t step, std::string_view message) {
    tickrec_client_received(get(), step, message.data(), message.size());
  }
  void frame(uint64_t shown_step) { tickrec_client_frame(get(), shown_step); }
  void poll() { tickrec_client_poll(get()); }

  void screenshot(uint64_t shown_step, std::string_view image, bool for_mark = false) {
    tickrec_client_screenshot(get(), shown_step, image.data(), image.size(), for_mark);
  }

  Status status() const {
    Status status;
    tickrec_client_read_status(get(), &status);
    return status;
  }

  // Whether every upload so far is stored, or counted as dropped.
  bool settled() const {
    const auto none_left = [](auto of) { return of.offered == of.stored + of.dropped; };
    const Status now = status();
    return none_left(now.frames) && none_left(now.screenshots);
  }

  bool finish(std::chrono::milliseconds wait = std::chrono::seconds(5)) {
    return tickrec_client_finish(get(), static_cast<uint32_t>(wait.count()));
  }

  tickrec_client* get() const { return client_.get(); }

 private:
  struct Close {
    void operator()(tickrec_client* client) const { tickrec_client_close(client); }
  };

  std::unique_ptr<tickrec_client, Close> client_;
};

}  // namespace tickrec
