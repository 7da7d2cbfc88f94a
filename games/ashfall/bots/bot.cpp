#include "bots/bot.hpp"

#include <fmt/format.h>
#include <openssl/sha.h>

#include <algorithm>
#include <utility>

#include "bots/screen.hpp"

namespace ashfall {
namespace {

using namespace std::chrono_literals;

constexpr auto kRepeatEvery = 100ms;
constexpr auto kSilence = 1s;  // After this it says hello again.
constexpr uint64_t kFramesPerChat = 40 * kStepsPerSecond;
constexpr std::array<std::string_view, 5> kChatLines = {
    "wardens on the ridge", "sapper on my tail!", "see you at the next beacon", "gg", "¡vamos!"};

double draw(std::mt19937_64& random, double low, double high) {
  return std::uniform_real_distribution<double>(low, high)(random);
}

// The name under which tickrec stores these bytes.
std::string sha256_hex(std::string_view bytes) {
  std::array<uint8_t, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const uint8_t*>(bytes.data()), bytes.size(), digest.data());
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

}  // namespace

Bot::Bot(const BotOptions& options, std::string name, bool takes_screenshots, uint64_t seed)
    : options_(options),
      name_(std::move(name)),
      takes_screenshots_(takes_screenshots),
      random_(seed),
      connection_(options.server, options.conditions, random_()),
      clock_error_s_(std::time_t(options.clock_skew_s * draw(random_, -1, 1))),
      stay_frames_(uint64_t(options.stay_s * kStepsPerSecond * draw(random_, 0.25, 1.75))) {}

bool Bot::wants_to_leave() const {
  return stay_frames_ > 0 && frames_ >= stay_frames_ && !awaits_answer();
}

std::optional<Complaint> Bot::update() {
  while (!complaint_) {  // A complaint is about the view that is on the screen now.
    const auto datagram = connection_.receive();
    if (!datagram) break;
    if (const auto packet = Packet::decode(*datagram)) handle(*packet);
  }
  repeat_requests();
  return std::exchange(complaint_, std::nullopt);
}

void Bot::handle(const Packet& packet) {
  switch (packet.kind) {
    case Packet::Kind::kWelcome:
      return welcome(packet);
    case Packet::Kind::kMessage:
      return see(packet);
    case Packet::Kind::kPending:
    case Packet::Kind::kAnswer:
      return hear_about_press(packet);
    case Packet::Kind::kBye:
      room_closed_ = true;
      return;
    default:
      return;
  }
}

void Bot::welcome(const Packet& packet) {
  if (packet.number == client_) return;
  finish(0ms);
  client_ = uint32_t(packet.number);
  if (!packet.body.empty()) recording_.emplace(packet.body);
}

void Bot::see(const Packet& message) {
  if (client_ == 0) return;
  hello_at_ = Clock::now() + kSilence;
  if (recording_) recording_->received(message.number, message.body);
  const std::optional<View> view = read_view(message.body);
  if (!view || (view_ && view->step <= view_->step)) return;
  view_ = view;
  play_frame();
}

void Bot::play_frame() {
  send_action(Packet::Kind::kInput, driver_.play(*view_).bytes());
  if (random_() % kFramesPerChat == 0)
    send_action(Packet::Kind::kChat, kChatLines[random_() % kChatLines.size()]);
  complaint_ = tester_.watch(*view_);
  if (takes_screenshots_ && frames_ % kStepsPerSecond == screenshot_phase_) take_screenshot(false);
  if (recording_) recording_->frame(view_->step);
  if (++frames_ % kStepsPerSecond == 0) show_drops();
}

void Bot::send_action(Packet::Kind kind, std::string_view data) {
  connection_.send({kind, ++sequence_, data});
  if (recording_) recording_->sent(sequence_, data);
}

void Bot::take_screenshot(bool for_mark) {
  if (!recording_ || !view_) return;
  std::string image(size_t(options_.screenshot_kb * 1000), '\0');
  std::ranges::generate(image, [&] { return char(random_()); });
  if (image.empty()) image = render_png(*view_, std::time(nullptr) + clock_error_s_);
  recording_->screenshot(view_->step, image, for_mark);
  options_.console.report({{"event", "screenshot"},
                           {"client", client_},
                           {"sequence", ++screenshots_},
                           {"step", view_->step},
                           {"image", sha256_hex(image)}});
}

void Bot::show_drops() {
  if (!recording_) return;
  const tickrec::Client::Status status = recording_->status();
  const uint64_t drops = status.screenshots.dropped + status.frames.dropped;
  if (std::exchange(drops_shown_, drops) == drops) return;
  options_.console.report(
      {{"event", "dropped"}, {"client", client_}, {"cause", status.last_drop_cause}},
      fmt::format("{} sees: {} screenshots and {} frames dropped so far ({})", name_,
                  status.screenshots.dropped, status.frames.dropped, status.last_drop_cause));
}

void Bot::press(uint64_t number, const Complaint& complaint, double lead_s) {
  const uint32_t step = view_ ? view_->step : 0;
  presses_[number].request = to_text({{"step", step},
                                      {"lead_steps", std::lround(lead_s * kStepsPerSecond)},
                                      {"note", complaint.note},
                                      {"tags", Json::array({complaint.tag})}});
  options_.console.report({{"event", "pressed"},
                           {"press", number},
                           {"step", step},
                           {"tester", name_},
                           {"note", complaint.note}},
                          fmt::format("{} presses F8 at step {}: {}", name_, step, complaint.note));
  repeat_requests();
}

void Bot::hear_about_press(const Packet& packet) {
  const auto press = presses_.find(packet.number);
  if (press == presses_.end()) return;
  if (packet.kind == Packet::Kind::kPending) {
    if (std::exchange(press->second.pending, true)) return;
    return options_.console.report({{"event", "pending"}, {"press", packet.number}},
                                   name_ + " sees: saving...");
  }
  const Json answer = Json::parse(packet.body, nullptr, false);
  if (!answer.is_object()) return;
  presses_.erase(press);
  Json event{{"event", "answered"}, {"press", packet.number}, {"client", client_}};
  event.update(answer);
  const std::string why = answer.value("text", "");
  const std::string outcome =
      answer.contains("mark") ? "saved as " + answer.value("mark", "") : "refused";
  options_.console.report(
      event, fmt::format("{} sees: {}{}", name_, outcome, why.empty() ? "" : " (" + why + ")"));
}

void Bot::repeat_requests() {
  const Clock::time_point now = Clock::now();
  if (now >= hello_at_) {
    hello_at_ = now + kRepeatEvery;
    connection_.send({Packet::Kind::kHello, secret_, name_});
    if (recording_) recording_->poll();
  }
  for (auto& [number, press] : presses_) {
    if (now < press.repeat_at) continue;
    press.repeat_at = now + kRepeatEvery;
    connection_.send({Packet::Kind::kPress, number, press.request});
  }
}

void Bot::leave() { connection_.send_at_once({Packet::Kind::kBye}); }

bool Bot::upload_the_rest() {
  if (!recording_) return true;
  recording_->poll();
  return recording_->settled();
}

void Bot::finish(std::chrono::milliseconds patience) {
  if (!recording_) return;
  recording_->finish(patience);
  show_drops();
  const tickrec::Client::Status status = recording_->status();
  recording_.reset();
  drops_shown_ = 0;
  options_.console.report({{"event", "left"},
                           {"client", client_},
                           {"frames_offered", status.frames.offered},
                           {"frames_stored", status.frames.stored},
                           {"screenshots_offered", status.screenshots.offered},
                           {"screenshots_stored", status.screenshots.stored},
                           {"screenshots_dropped", status.screenshots.dropped}});
}

}  // namespace ashfall
