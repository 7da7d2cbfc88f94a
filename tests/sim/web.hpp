#pragma once

#include <functional>
#include <optional>

#include "http/client/client.hpp"
#include "os/signal.hpp"

namespace tickrec::sim {

// One process's way to other people's HTTP servers, which a test plays.
class Web : public http::Client {
 public:
  struct Answer {
    std::optional<http::Reply> reply;  // Absent if the connection fails.
    os::Duration after{};
  };
  using Servers = std::function<Answer(const http::Call&)>;

  Web(os::Loop& loop, Servers servers) : loop_(loop), servers_(std::move(servers)) {}

  os::Task<http::Reply> send(http::Call call) override {
    Answer answer = servers_(call);
    co_await os::sleep(loop_, std::min(answer.after, call.timeout));
    if (!answer.reply || answer.after > call.timeout) fail(Cause::kUnavailable, "no answer");
    co_return std::move(*answer.reply);
  }

 private:
  os::Loop& loop_;
  Servers servers_;
};

}  // namespace tickrec::sim
