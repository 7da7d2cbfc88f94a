#include "server/server.hpp"

#include <fmt/format.h>
#include <tickrec/game.h>

#include <algorithm>
#include <array>

#include "wire/view.hpp"

namespace ashfall {
namespace {

constexpr auto kStepTime = Clock::duration(std::chrono::seconds(1)) / kStepsPerSecond;
constexpr auto kLastAnswersTime = std::chrono::seconds(10);
constexpr auto kHashPatience = std::chrono::seconds(10);
constexpr uint64_t kSilenceSteps = 10 * kStepsPerSecond;
constexpr int kMaxActionsPerPlayerStep = 32;
constexpr int kMaxPacketsPerWake = 1024;
constexpr size_t kBackendMessageBytes = 128;

tickrec::Room::Options reporting_hashes(tickrec::Room::Options options, StepReport& report) {
  options.on_hash = [&report](uint64_t, std::optional<uint64_t> hash) { report.add_hash(hash); };
  return options;
}

}  // namespace

Server::Server(const ServerOptions& options)
    : options_(options),
      twins_(options.twins, options.room, kStepTime),
      socket_(options.listen),
      report_(options.console, options.room.recording != TICKREC_OFF),
      room_(reporting_hashes(options.room, report_)),
      marks_(room_, options.console, std::bind_front(&Server::send, this)),
      backend_random_(std::random_device()()),
      is_rerun_(room_.step_number() > 0 || room_.replay_steps_left()) {
  options_.console.report(
      {{"event", "started"}, {"session", room_.session()}, {"port", socket_.port()}},
      fmt::format(
          "Room {} is on UDP port {}, {}", options.room.room_name, socket_.port(),
          room_.session().empty() ? "and is not recorded" : "as session " + room_.session()));
  report_.add_cost({.step = room_.step_number()});
}

bool Server::tick() {
  if (room_.replay_steps_left() == 0) return false;
  // A re-run plays one step at once, to learn who is in it, and then waits for its first visitor.
  if (!is_rerun_ || steps_played_ > 0) serve_until_due();
  if (is_rerun_ && steps_played_ == 1 && lobby_.players().empty()) return true;
  if (options_.await_hashes) room_.await_hash(kHashPatience);
  dismiss_the_silent();
  hear_from_backend();
  step();
  return ++steps_played_ != options_.steps;
}

void Server::close() {
  const Clock::time_point deadline = Clock::now() + kLastAnswersTime;
  while (marks_.has_pending() && Clock::now() < deadline) {
    wait_readable(std::array{room_.answer_fd()}, deadline);
    marks_.deliver_answers();
  }
  send(TICKREC_EVERY_CLIENT, {Packet::Kind::kBye});
  room_.finish();
  report_.print_ready();
}

void Server::serve_until_due() {
  const auto everyone_answered = [&] {
    const auto answered = [](const Player& player) { return player.actions_this_step > 0; };
    return !lobby_.players().empty() && std::ranges::all_of(lobby_.players(), answered);
  };
  // Time that was lost in a long stall stays lost.
  due_ = options_.room.unpaced ? Clock::now() + kStepTime
                               : std::max(due_ + kStepTime, Clock::now() - 3 * kStepTime);
  // It catches up at double speed at most, since a heavy step is hashed in the time left idle.
  const Clock::time_point until = std::max(due_, Clock::now() + kStepTime / 2);
  do {
    serve_network(until);
  } while (Clock::now() < until && !(options_.room.unpaced && everyone_answered()));
}

void Server::serve_network(Clock::time_point until) {
  wait_readable(std::array{socket_.fd(), room_.answer_fd()}, until);
  for (int count = 0; count < kMaxPacketsPerWake; ++count) {
    const auto datagram = socket_.receive();
    if (!datagram) break;
    if (const auto packet = Packet::decode(datagram->bytes)) handle(datagram->from, *packet);
  }
  marks_.deliver_answers();
}

void Server::handle(Endpoint from, const Packet& packet) {
  if (packet.kind == Packet::Kind::kHello) return greet(from, packet);
  Player* player = lobby_.at(from);
  if (player == nullptr) return;
  player->heard_at_step = room_.step_number();
  switch (packet.kind) {
    case Packet::Kind::kInput:
      return queue(*player, TICKREC_ACTION_INPUT, packet);
    case Packet::Kind::kChat:
      return queue(*player, TICKREC_ACTION_CHAT, packet);
    case Packet::Kind::kPress:
      return marks_.press(player->client, player->name, packet);
    case Packet::Kind::kBye:
      return dismiss(player->client);
    default:
      return;
  }
}

void Server::greet(Endpoint from, const Packet& hello) {
  Player* player = lobby_.with_secret(hello.number);
  if (player == nullptr) {
    if (lobby_.at(from) != nullptr) return;
    player = lobby_.add(hello.number, hello.body);
    if (player == nullptr) return;
    actions_.push_back(
        {.kind = TICKREC_ACTION_JOIN, .client = player->client, .data = player->name});
  }
  player->endpoint = from;
  player->heard_at_step = room_.step_number();
  send(player->client, {Packet::Kind::kWelcome, player->client, room_.ticket(player->client)});
  send(player->client, {Packet::Kind::kSession, player->client, room_.session()});
}

void Server::queue(Player& player, uint16_t kind, const Packet& packet) {
  if (++player.actions_this_step > kMaxActionsPerPlayerStep) return;
  actions_.push_back({kind, player.client, uint32_t(packet.number),
                      std::string(packet.body.substr(0, kMaxChatBytes))});
}

void Server::dismiss(uint32_t client) {
  actions_.push_back({.kind = TICKREC_ACTION_LEAVE, .client = client});
  lobby_.remove(client);
}

void Server::dismiss_the_silent() {
  const auto silent = std::ranges::find_if(lobby_.players(), [&](const Player& player) {
    return room_.step_number() > player.heard_at_step + kSilenceSteps;
  });
  if (silent != lobby_.players().end()) dismiss(silent->client);
}

// Stands in for a studio's backend, whose replies are actions like any other.
void Server::hear_from_backend() {
  if (options_.backend_messages_per_s <= 0) return;
  std::poisson_distribution<int> arrivals(options_.backend_messages_per_s / kStepsPerSecond);
  for (int left = arrivals(backend_random_); left > 0; --left) {
    std::string message(kBackendMessageBytes, '\0');
    std::ranges::generate(message, [&] { return char(backend_random_()); });
    actions_.push_back({.kind = TICKREC_ACTION_BACKEND, .data = message});
  }
}

void Server::step() {
  const auto [messages, time] = games::TimedStep(room_, actions_);
  const StepReport::Cost cost{room_.step_number(), time, Clock::now() > due_ + kStepTime};
  for (const auto& message : messages)
    send(message.client, {Packet::Kind::kMessage, cost.step, message.data});
  twins_.step(actions_, due_, time);
  actions_.clear();
  for (Player& player : lobby_.players()) player.actions_this_step = 0;
  if (is_rerun_ && (steps_played_ == 0 || room_.replay_steps_left())) recast(messages);
  report_.add_cost(cost);
}

// The recorded players are those whom the game addresses. A watcher whose player has left is let
// go, and becomes another when it next says hello.
void Server::recast(std::span<const tickrec::Room::Message> messages) {
  std::vector<uint32_t> cast;
  for (const auto& message : messages) {
    if (message.client == TICKREC_EVERY_CLIENT) continue;
    cast.insert(message.client == options_.first_identity ? cast.begin() : cast.end(),
                message.client);
  }
  std::erase_if(lobby_.players(), [&](const Player& player) {
    return room_.replay_steps_left() && std::ranges::count(cast, player.client) == 0;
  });
  lobby_.offer_identities(cast);
}

void Server::send(uint32_t client, const Packet& packet) {
  const std::string datagram = packet.encode();
  for (const Player& player : lobby_.players())
    if (client == TICKREC_EVERY_CLIENT || client == player.client)
      socket_.send(player.endpoint, datagram);
}

}  // namespace ashfall
