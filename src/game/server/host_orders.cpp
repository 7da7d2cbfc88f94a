#include "game/server/host_orders.hpp"

#include <string>

namespace tickrec::ingame {

void order_host(wire::Order::Kind kind, uint32_t number,
                std::initializer_list<std::string_view> parts) {
  std::string message(wire::bytes_of(wire::Order{kind, number}));
  for (const std::string_view part : parts) message += part;
  tickrec_send(0, message.data(), message.size());
}

int refuse(std::string_view what, int error) {
  order_host(wire::Order::Kind::kRefusal, 0, {what});
  return -error;
}

}  // namespace tickrec::ingame
