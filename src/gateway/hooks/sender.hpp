#pragma once

#include "http/client/client.hpp"
#include "ledger/state.pb.h"

namespace tickrec::gateway {

// What came of one attempt.
struct Attempt {
  enum class Kind : uint8_t {
    kDelivered,
    kRefused,  // The receiver is there, and may take other events.
    kDown,
    kGone,
  };
  Kind kind = Kind::kDown;
  int status = 0;
  std::string why;              // It names no secret, and has none of the receiver's body.
  uint64_t retry_after_ms = 0;  // As the receiver has asked.
};

// Sends one signed event to its receiver.
class Sender {
 public:
  static constexpr std::chrono::seconds kTimeout{15};

  // `page` is the address of the web page, for links.
  Sender(const os::Loop& clock, http::Client& web, std::string page)
      : clock_(clock), web_(web), page_(std::move(page)) {}

  // Its arguments must outlive the task. It does not throw.
  os::Task<Attempt> send(const Bytes& hook_id, const protocol::Hook& hook,
                         const ledger::Deliveries::Item& item) const;

 private:
  const os::Loop& clock_;
  http::Client& web_;
  const std::string page_;
};

}  // namespace tickrec::gateway
