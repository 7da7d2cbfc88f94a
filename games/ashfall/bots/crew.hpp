#pragma once

#include <list>
#include <map>
#include <memory>
#include <vector>

#include "bots/bot.hpp"

namespace ashfall {

struct CrewOptions {
  BotOptions bot;
  size_t players = 16;
  size_t screenshot_clients = 0;  // Those that take one a second. Any bot takes one with its F8.
  uint64_t seed = 1;
  std::string complain = "all";  // The tag of the complaints that are worth an F8, or "none".
  double lead_s = 0;             // How much a complaint asks to keep; 0 for the default.
  bool until_marked = false;     // Stop once a complaint has been answered.
  uint64_t press_at_frame = 0;   // If not 0, the last bot presses F8 once it has shown so many.
  bool commands = false;  // Obey "press NUMBER BOT LEAD_S" on standard input, and stop at its end.
};

// Keeps a room full of bots, on one thread. A newcomer takes the place of each that leaves.
class Crew {
 public:
  explicit Crew(CrewOptions options);

  // Plays until the room closes or a signal comes.
  void run();

 private:
  struct Leaver {
    std::unique_ptr<Bot> bot;
    Clock::time_point deadline;
  };

  bool done() const;
  void wait();
  void read_commands();
  void obey(const std::string& command);
  void complain(Bot& bot, const Complaint& complaint);
  void press_if_due();
  void press(Bot& bot, const Complaint& complaint);
  void replace(size_t place);
  void see_leavers_off();

  CrewOptions options_;
  std::mt19937_64 random_;
  std::vector<std::unique_ptr<Bot>> bots_;
  std::list<Leaver> leavers_;
  uint64_t visits_ = 0;
  uint64_t complaints_ = 0;
  std::map<std::string_view, Clock::time_point> quiet_until_;  // By tag.
  bool commands_ended_ = false;
  std::string unread_commands_;
};

}  // namespace ashfall
