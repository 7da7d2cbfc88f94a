#include "synthetic/server.hpp"

#include <fmt/format.h>
#include <sys/signalfd.h>
#include <tickrec/game.h>
#include <unistd.h>

#include <csignal>
#include <sstream>

namespace tickrec::synthetic {
namespace {

using namespace std::chrono_literals;
using games::Json;
using games::print;

constexpr auto kMostBehind = 100ms;
constexpr size_t kMessageBytes = 128;

// Before the SDK starts its threads, which inherit the mask.
int watch_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal : {SIGINT, SIGTERM, SIGUSR1, SIGUSR2, SIGCONT}) sigaddset(&signals, signal);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return signalfd(-1, &signals, SFD_NONBLOCK | SFD_CLOEXEC);
}

Json describe(const Room::Answer& answer) {
  Json line{{"event", "answer"}, {"press", answer.number}, {"step", answer.step}};
  if (answer.outcome != TICKREC_SAVED) line["text"] = answer.text;
  if (answer.outcome == TICKREC_REFUSED) {
    line["refused"] = answer.reason;
    return line;
  }
  line["mark"] = answer.mark;
  line["first_step"] = answer.first_step;
  line["last_step"] = answer.last_step;
  line["shortened"] = answer.outcome == TICKREC_SHORTENED ? Json(answer.reason) : Json();
  std::istringstream holders(answer.holders);
  for (std::string holder; std::getline(holders >> std::ws, holder, ',');) {
    line["holders"].push_back(holder);
  }
  return line;
}

}  // namespace

Server::Server(ServerOptions options)
    : options_(std::move(options)),
      step_time_(Clock::duration(1s) / (options_.room.steps_per_second > 0
                                            ? options_.room.steps_per_second
                                            : kStepsPerSecond)),
      signals_(watch_signals()),
      twins_(options_.twins, room_options(), step_time_),
      requests_(options_.port),
      draws_(options_.room.seed, "server"),
      room_(room_options()) {
  games::Stopwatch::attach_to(options_.room.game);
}

Room::Options Server::room_options() {
  Room::Options room = options_.room;
  room.config.assign(reinterpret_cast<const char*>(&options_.game), sizeof options_.game);
  room.config += options_.after_config;
  room.on_hash = [this](uint64_t, std::optional<uint64_t> hash) { hashes_.push_back(hash); };
  return room;
}

void Server::run() {
  print({{"event", "started"}, {"session", room_.session()}, {"port", requests_.port()}});
  costs_.push_back({{"event", "step"}, {"step", 0}});
  Clock::time_point due = next_message_ = Clock::now();
  Clock::time_point began = due;
  while (true) {
    print_steps();
    if (bots_port_ != 0) inputs_.send(bots_port_, Snapshot{room_.step_number()});
    if (options_.marks.contains(room_.step_number())) press_now();
    if (room_.step_number() == options_.steps) break;
    due = std::max(due + step_time_, Clock::now() - kMostBehind);
    if (options_.await_hashes) room_.await_hash(1min);
    if (is_ageing()) {
      room_.await_hash(1s);
      due = Clock::now();
    }
    // A room that is behind catches up at double speed.
    const Clock::time_point next =
        options_.room.unpaced || is_ageing() ? began : std::max(due, began + step_time_ / 2);
    do {
      serve_until(next);
    } while (Clock::now() < next && !ending_);
    began = Clock::now();
    if (ending_) break;
    step(due);
  }
  finish();
}

void Server::serve_until(Clock::time_point deadline) {
  wait_for_input({signals_, requests_.fd(), room_.answer_fd()}, deadline);
  take_signals();
  take_requests();
  pass_on_answers();
}

void Server::take_signals() {
  for (signalfd_siginfo taken{}; read(signals_, &taken, sizeof taken) > 0;) {
    if (taken.ssi_signo == SIGUSR1) {
      options_.lose_log_steps.insert(room_.step_number() + 1);
    } else if (taken.ssi_signo == SIGUSR2) {
      press_now();
    } else if (taken.ssi_signo == SIGCONT) {
      was_stopped_ = true;
    } else {
      ending_ = true;
    }
  }
}

void Server::take_requests() {
  for (const Packet& packet : requests_.receive()) {
    bots_port_ = packet.from_port;
    if (const auto pressed = packet.as<Press>()) press(*pressed);
    if (const auto hello = packet.as<Hello>(); hello && hello->client != 0) {
      Ticket ticket{.client = hello->client};
      ticket.size = tickrec_room_ticket(room_.get(), ticket.client, ticket.bytes);
      if (ticket.size > 0) requests_.send(bots_port_, ticket);
    }
  }
}

void Server::take_arrivals() {
  const Clock::time_point now = Clock::now();
  for (auto packets = inputs_.receive(); !packets.empty(); packets = inputs_.receive()) {
    for (const Packet& packet : packets) {
      const auto input = packet.as<Input>();
      if (!input) continue;
      arrivals_.emplace(input->arrives, games::Action{TICKREC_ACTION_INPUT,
                                                      input->client,
                                                      input->sequence,
                                                      {input->random, sizeof input->random}});
    }
  }
  const auto sequence = static_cast<uint32_t>(room_.step_number() + 1);
  const uint32_t made_up = is_ageing() ? options_.age_players : options_.players;
  for (uint32_t client = 1; client <= made_up; ++client) {
    arrivals_.emplace(now, games::Action{TICKREC_ACTION_INPUT, client, sequence,
                                         draws_.bytes(sizeof Input::random)});
  }
  while (options_.messages_per_s > 0 && next_message_ <= now) {
    const std::chrono::duration<double> gap(draws_.exponential(1 / options_.messages_per_s));
    next_message_ += std::chrono::duration_cast<Clock::duration>(gap);
    arrivals_.emplace(next_message_,
                      games::Action{TICKREC_ACTION_BACKEND, 0, 0, draws_.bytes(kMessageBytes)});
  }
}

void Server::press(const Press& press) {
  const bool fresh = !answered_.contains(press.number) && !unanswered_.contains(press.number);
  if (fresh && ending_) return;
  if (fresh) {
    unanswered_[press.number] = press.arrived;
    print({{"event", "press"}, {"press", press.number}});
  }
  try {
    room_.mark({.client = press.client,
                .number = press.number,
                .step = press.step,
                .lead_steps = press.lead_steps,
                .note = options_.note.empty() ? fmt::format("my clock says {} ms", press.clock_ms)
                                              : options_.note,
                .tester = fmt::format("bot {}", press.client)});
  } catch (const RoomError& error) {
    if (!fresh) return;  // The SDK still owes the first request its answer.
    unanswered_.erase(press.number);
    answered_.insert(press.number);
    print({{"event", "answer"},
           {"press", press.number},
           {"refused", "not_taken"},
           {"text", error.what()}});
  }
}

void Server::press_now() {
  press({.arrived = Clock::now(),
         .number = ++own_presses_,
         .step = room_.step_number(),
         .lead_steps = options_.lead_steps});
}

void Server::pass_on_answers() {
  if (const uint32_t percent = room_.saving_percent();
      std::exchange(saving_percent_, percent) < percent)
    print({{"event", "saving"}, {"percent", percent}});
  while (const auto answer = room_.next_answer()) {
    if (const auto first = unanswered_.extract(answer->number)) {
      answered_.insert(answer->number);
      Json line = describe(*answer);
      line["ack_us"] = (Clock::now() - first.mapped()) / 1us;
      print(line);
    }
    if (bots_port_ != 0) requests_.send(bots_port_, Answer{answer->number, answer->outcome});
  }
}

void Server::step(Clock::time_point due) {
  const uint64_t number = room_.step_number() + 1;
  if (options_.lose_hash_steps.contains(number)) lose_hash(room_);
  if (options_.lose_log_steps.contains(number)) {
    lose_log(room_);
    print({{"event", "lost_log"}, {"step", number}});
  }
  take_arrivals();
  std::vector<games::Action> actions;
  for (const auto end = arrivals_.upper_bound(Clock::now()); arrivals_.begin() != end;) {
    const auto& action = actions.emplace_back(arrivals_.extract(arrivals_.begin()).mapped());
    actions_digest_ = digest_action(actions_digest_, action.kind, action.client, action.data);
  }

  const games::TimedStep played(room_, actions);
  const bool late = Clock::now() > due + step_time_;
  twins_.step(actions, due, played.cost);

  const auto progress =
      Packet{0, played.messages.empty() ? "" : played.messages[0].data}.as<Progress>();
  if (progress.value().step != number || progress->actions != actions_digest_)
    throw std::runtime_error(
        fmt::format("step {} did not get the actions that were added", number));

  Json& line = costs_.emplace_back(Json{{"event", "step"}, {"step", number}});
  if (played.cost.blocked_us > 0) take_signals();
  if (std::exchange(was_stopped_, false)) return;  // Time spent under SIGSTOP is no cost.
  played.cost.write_to(line);
  line["late"] = late;
}

void Server::print_steps() {
  if (options_.room.recording == TICKREC_OFF) hashes_.assign(costs_.size(), std::nullopt);
  for (; !costs_.empty() && !hashes_.empty(); costs_.pop_front(), hashes_.pop_front()) {
    const std::optional<uint64_t> hash = hashes_.front();
    costs_.front()["hash"] = hash ? Json(fmt::format("{:016x}", *hash)) : Json();
    print(costs_.front());
  }
}

void Server::finish() {
  ending_ = true;
  const std::chrono::seconds patience(options_.patience_s);
  const Clock::time_point deadline = Clock::now() + patience;
  room_.finish(0ms);
  print_steps();
  print({{"event", "ending"}, {"step", room_.step_number()}});
  while (!unanswered_.empty() && Clock::now() < deadline) serve_until(deadline);
  const bool saved = room_.finish(patience);
  print({{"event", "ended"}, {"step", room_.step_number()}, {"all_saved", saved}});
}

}  // namespace tickrec::synthetic
