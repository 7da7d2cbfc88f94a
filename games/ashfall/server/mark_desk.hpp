#pragma once

#include <deque>
#include <functional>
#include <map>
#include <tickrec/room.hpp>

#include "wire/console.hpp"
#include "wire/packet.hpp"
#include "wire/udp.hpp"

namespace ashfall {

// Carries F8 presses from clients to the room, and the room's answers back.
class MarkDesk {
 public:
  using Send = std::function<void(uint32_t client, const Packet& packet)>;

  MarkDesk(tickrec::Room& room, Console console, Send send)
      : room_(room), console_(console), send_(std::move(send)) {}

  // A client sends a press again until it hears the answer. It is still one mark.
  void press(uint32_t client, const std::string& tester, const Packet& packet);
  void deliver_answers();
  bool has_pending() const { return presses_.size() > answered_.size(); }

 private:
  using Key = std::pair<uint32_t, uint64_t>;  // A client, and its number for the press.
  struct Press {
    Clock::time_point arrived;
    std::string answer;  // Empty while it is pending.
  };

  void settle(Key key, const Json& answer);

  tickrec::Room& room_;
  Console console_;
  Send send_;
  std::map<Key, Press> presses_;
  std::deque<Key> answered_;  // Oldest first, so that they can be forgotten.
};

}  // namespace ashfall
