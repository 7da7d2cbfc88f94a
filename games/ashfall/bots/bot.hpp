#pragma once

#include <map>
#include <optional>
#include <random>
#include <tickrec/client.hpp>

#include "bots/connection.hpp"
#include "bots/driver.hpp"
#include "bots/tester.hpp"
#include "wire/console.hpp"

namespace ashfall {

struct BotOptions {
  Endpoint server;
  Conditions conditions;
  double clock_skew_s = 0;   // Its calendar is wrong by up to this much, either way.
  double stay_s = 60;        // How long it plays, on average; 0 for ever.
  double screenshot_kb = 0;  // If not 0, screenshots are this much noise instead of pictures.
  Console console;
};

// One player's visit, from hello to goodbye. This is also how a game's client uses the client SDK.
class Bot {
 public:
  Bot(const BotOptions& options, std::string name, bool takes_screenshots, uint64_t seed);

  Connection& connection() { return connection_; }
  bool seated() const { return view_.has_value(); }
  uint64_t frames() const { return frames_; }
  bool room_closed() const { return room_closed_; }
  bool wants_to_leave() const;
  bool awaits_answer() const { return !presses_.empty(); }

  // Plays the views that have arrived and repeats unanswered requests. Returns what looked wrong.
  std::optional<Complaint> update();
  // Presses F8 about the step on its screen. `lead_s` is 0 for the default window.
  void press(uint64_t number, const Complaint& complaint, double lead_s);
  void take_screenshot(bool for_mark);

  // Says goodbye. Its recording may still have uploads on their way.
  void leave();
  // Uploads what it can. True once every upload is stored or counted as dropped.
  bool upload_the_rest();
  // Waits for the uploads for up to `patience`, and reports how they ended.
  void finish(std::chrono::milliseconds patience);

 private:
  struct Press {
    std::string request;
    Clock::time_point repeat_at;
    bool pending = false;  // The server has said that it is being saved.
  };

  void handle(const Packet& packet);
  void welcome(const Packet& packet);
  void see(const Packet& message);
  void play_frame();
  void send_action(Packet::Kind kind, std::string_view data);
  void show_drops();
  void hear_about_press(const Packet& packet);
  void repeat_requests();

  const BotOptions& options_;
  std::string name_;
  bool takes_screenshots_;
  std::mt19937_64 random_;
  Connection connection_;
  uint64_t secret_ = std::random_device()() * 0x100000001ULL + random_();
  std::time_t clock_error_s_;
  uint64_t stay_frames_;
  uint64_t screenshot_phase_ = random_() % kStepsPerSecond;

  uint32_t client_ = 0;  // 0 until it is welcomed.
  std::optional<tickrec::Client> recording_;
  std::optional<View> view_;  // The one on its screen.
  Driver driver_;
  Tester tester_;
  std::optional<Complaint> complaint_;
  std::map<uint64_t, Press> presses_;
  uint64_t frames_ = 0;
  uint32_t sequence_ = 0;
  uint64_t screenshots_ = 0;
  uint64_t drops_shown_ = 0;
  Clock::time_point hello_at_;
  bool room_closed_ = false;
};

}  // namespace ashfall
