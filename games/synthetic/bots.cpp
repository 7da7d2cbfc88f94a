#include "synthetic/bots.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <openssl/sha.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <sstream>
#include <thread>

#include "common/json_line.hpp"
#include "synthetic/rules.hpp"

namespace tickrec::synthetic {
namespace {

using namespace std::chrono_literals;
using games::print;

constexpr auto kResendTime = 100ms;
constexpr auto kAnswerPatience = 10s;
constexpr auto kScreenshotTime = 1s;

Clock::duration from_ms(double ms) { return Clock::duration(std::llround(ms * 1e6)); }

std::string sha256(std::string_view bytes) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size(), digest.data());
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

}  // namespace

uint64_t Bots::Bot::step_shown(Clock::time_point now) {
  std::erase_if(coming, [&](const auto& snapshot) {
    if (snapshot.first <= now) newest_step = std::max(newest_step, snapshot.second);
    return snapshot.first <= now;
  });
  return newest_step;
}

int64_t Bots::Bot::clock_ms() const {
  return std::chrono::system_clock::now().time_since_epoch() / 1ms + skew_ms;
}

Bots::Bots(const BotsOptions& options)
    : options_(options), draws_(options.seed, "bots"), bots_(options.players) {
  options_.screenshot_clients = std::min(options.screenshot_clients, options.players);
  uint32_t client = 0;
  for (Bot& bot : bots_) {
    bot.client = ++client;
    bot.skew_ms = std::llround((2 * draws_.fraction() - 1) * options.clock_skew_s * 1000);
  }
}

void Bots::run() {
  fcntl(STDIN_FILENO, F_SETFL, O_NONBLOCK);
  greet();
  do {
    const auto next = timers_.empty() ? Clock::now() + 1h : timers_.begin()->first;
    wait_for_input({STDIN_FILENO, socket_.fd()}, next);
    take_packets();
    while (!timers_.empty() && timers_.begin()->first <= Clock::now()) {
      timers_.extract(timers_.begin()).mapped()();
    }
  } while (take_commands());
  finish();
}

std::optional<Clock::time_point> Bots::arrival(Clock::time_point now) {
  if (bots_.empty()) return now;  // With no bots, a press comes straight from the driver.
  if (draws_.percent(options_.loss_percent)) return std::nullopt;
  return now + from_ms(options_.latency_ms * (0.5 + draws_.fraction()));
}

void Bots::transmit(std::function<void()> deliver) {
  if (const auto time = arrival(Clock::now())) timers_.emplace(*time, std::move(deliver));
}

void Bots::after(Clock::duration delay, std::function<void()> action) {
  timers_.emplace(Clock::now() + delay, std::move(action));
}

void Bots::greet() {
  std::vector<Hello> hellos;
  if (!room_step_) hellos.push_back({0});
  for (uint32_t i = 0; i < options_.screenshot_clients; ++i) {
    if (!bots_[i].recording) hellos.push_back({bots_[i].client});
  }
  for (const Hello& hello : hellos) socket_.send(options_.port, hello);
  if (!hellos.empty()) after(kResendTime, [this] { greet(); });
}

bool Bots::take_commands() {
  std::array<char, 4096> buffer;
  const ssize_t size = read(STDIN_FILENO, buffer.data(), buffer.size());
  if (size < 0) return errno == EAGAIN;
  commands_.append(buffer.data(), size);
  for (size_t end = 0; (end = commands_.find('\n')) != std::string::npos;) {
    std::istringstream line(commands_.substr(0, end));
    commands_.erase(0, end + 1);
    std::string verb;
    uint64_t number = 0;
    uint32_t bot = 0;
    double lead_s = 0;
    if (!(line >> verb >> number >> bot >> lead_s) || verb != "press")
      throw std::runtime_error("expected \"press NUMBER BOT LEAD_S\", not: " + line.str());
    press(number, bot, lead_s);
  }
  return size > 0;
}

void Bots::take_packets() {
  for (const Packet& packet : socket_.receive()) {
    if (const auto snapshot = packet.as<Snapshot>()) play(packet.from_port, snapshot->step);
    if (const auto answer = packet.as<Answer>()) {
      transmit([this, number = answer->number] {
        if (unanswered_.erase(number) > 0) print({{"event", "answered"}, {"press", number}});
      });
    }
    if (const auto ticket = packet.as<Ticket>()) {
      Bot& bot = bots_.at(ticket->client - 1);
      if (bot.recording) continue;
      bot.recording.emplace(std::string_view(ticket->bytes, ticket->size));
      const auto phase = from_ms(draws_.fraction() * (kScreenshotTime / 1ms));
      after(phase, [this, &bot] { take_screenshot(bot, Clock::now()); });
    }
  }
}

void Bots::play(uint16_t input_port, uint64_t step) {
  const Clock::time_point now = Clock::now();
  room_step_ = step;
  std::vector<Input> inputs;
  for (Bot& bot : bots_) {
    bot.step_shown(now);
    if (const auto arrives = arrival(now)) bot.coming.emplace_back(*arrives, step);
    if (bot.recording) bot.recording->poll();

    Input input{.client = bot.client, .sequence = ++bot.inputs};
    const uint64_t random = draws_.next();
    std::memcpy(input.random, &random, sizeof input.random);
    if (const auto arrives = arrival(now)) {
      input.arrives = *arrives;
      inputs.push_back(input);
    }
  }
  socket_.send_each<Input>(input_port, inputs);
}

void Bots::press(uint64_t number, uint32_t bot_index, double lead_s) {
  Press press{.number = number, .step = room_step_.value_or(0)};
  // To the SDK, a lead of 0 means its default.
  press.lead_steps = std::max(1L, std::lround(lead_s * kStepsPerSecond));
  if (!bots_.empty()) {
    Bot& bot = bots_.at(bot_index);
    press.client = bot.client;
    press.step = bot.step_shown(Clock::now());
    press.clock_ms = bot.clock_ms();
  }
  print({{"event", "pressed"}, {"press", number}, {"step", press.step}});
  unanswered_.insert(number);
  send_press(press, Clock::now() + kAnswerPatience);
}

void Bots::send_press(Press press, Clock::time_point give_up) {
  if (Clock::now() > give_up) unanswered_.erase(press.number);
  if (!unanswered_.contains(press.number)) return;
  transmit([this, press]() mutable {
    press.arrived = Clock::now();
    socket_.send(options_.port, press);
  });
  after(kResendTime, [this, press, give_up] { send_press(press, give_up); });
}

void Bots::take_screenshot(Bot& bot, Clock::time_point due) {
  const uint64_t step = bot.step_shown(Clock::now());
  const std::string image = draws_.bytes(std::llround(options_.screenshot_kb * 1000));
  print(
      {{"event", "screenshot"}, {"client", bot.client}, {"step", step}, {"image", sha256(image)}});
  bot.recording->screenshot(step, image);
  due += kScreenshotTime;
  timers_.emplace(due, [this, &bot, due] { take_screenshot(bot, due); });
}

void Bots::finish() {
  std::vector<std::jthread> finishing;  // Each may wait for seconds.
  for (Bot& bot : bots_) {
    if (bot.recording) finishing.emplace_back([&bot] { bot.recording->finish(); });
  }
  finishing.clear();
  for (const Bot& bot : bots_) {
    if (!bot.recording) continue;
    const tickrec_client_counts counts = bot.recording->status().screenshots;
    print({{"event", "left"},
           {"client", bot.client},
           {"screenshots_stored", counts.stored},
           {"screenshots_dropped", counts.dropped}});
  }
}

}  // namespace tickrec::synthetic
