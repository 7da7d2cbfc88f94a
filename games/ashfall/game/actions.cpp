#include "game/actions.hpp"

#include <string>

#include "game/vehicles.hpp"

namespace ashfall {
namespace {

void steer(World& world, const tickrec_action& action) {
  Vehicle* vehicle = vehicle_of(world, action.client);
  const auto input = tickrec::data_as<Input>(action);
  if (vehicle != nullptr && input) vehicle->input = *input;
}

void relay_chat(World& world, const tickrec_action& action) {
  const Vehicle* vehicle = vehicle_of(world, action.client);
  if (vehicle == nullptr) return;
  std::string message{char(MessageKind::kChat), char(vehicle - world.vehicles.data())};
  message += tickrec::data_of(action).substr(0, kMaxChatBytes);
  tickrec::send_message(TICKREC_EVERY_CLIENT, message);
}

// The studio's backend sends a raffle ticket. It stirs the dice, and the seat drawn is repaired.
void hold_raffle(World& world, std::string_view ticket) {
  for (const char byte : ticket) world.random.state = scramble(world.random.state + uint8_t(byte));
  Vehicle& winner = world.vehicles[world.random.below(kSeats)];
  if (winner.driving()) winner.health = kVehicleHealth;
}

}  // namespace

void apply(World& world, const tickrec_action& action) {
  switch (action.kind) {
    case TICKREC_ACTION_INPUT:
      return steer(world, action);
    case TICKREC_ACTION_JOIN:
      return join(world, action.client);
    case TICKREC_ACTION_LEAVE:
      return leave(world, action.client);
    case TICKREC_ACTION_CHAT:
      return relay_chat(world, action);
    case TICKREC_ACTION_BACKEND:
      return hold_raffle(world, tickrec::data_of(action));
    default:
      return;
  }
}

}  // namespace ashfall
