#include "bots/crew.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <sstream>

namespace ashfall {
namespace {

using namespace std::chrono_literals;

constexpr auto kLongestWait = 20ms;
constexpr auto kQuietAfterComplaint = 60s;  // One report of a bug is enough.
constexpr auto kUploadPatience = 20s;
constexpr auto kLastUploadPatience = 5s;
constexpr size_t kMaxCommandBytes = 1 << 16;
constexpr uint64_t kFirstComplaintNumber = uint64_t{1} << 48;  // Clear of the commanded presses.
constexpr Complaint kCommanded{"scripted", "a scripted press"};
constexpr std::array<std::string_view, 8> kNames = {"ada",  "bjorn", "chiara", "dev",
                                                    "emre", "fumi",  "greta",  "hugo"};

}  // namespace

Crew::Crew(CrewOptions options)
    : options_(std::move(options)), random_(options_.seed), bots_(options_.players) {
  for (size_t place = 0; place < bots_.size(); ++place) replace(place);
}

void Crew::run() {
  while (!stop_requested() && !done()) {
    for (size_t place = 0; place < bots_.size(); ++place) {
      Bot& bot = *bots_[place];
      while (const auto complaint = bot.update()) complain(bot, *complaint);
      if (bot.wants_to_leave()) replace(place);
    }
    press_if_due();
    see_leavers_off();
    wait();
  }
  for (auto& bot : bots_) {
    bot->leave();
    leavers_.push_back({.bot = std::move(bot)});
  }
  for (Leaver& leaver : leavers_) leaver.deadline = Clock::now() + kLastUploadPatience;
  for (; !leavers_.empty(); wait_readable({}, Clock::now() + kLongestWait)) see_leavers_off();
}

bool Crew::done() const {
  if (options_.until_marked && complaints_ > 0 && std::ranges::none_of(bots_, &Bot::awaits_answer))
    return true;
  return commands_ended_ || std::ranges::any_of(bots_, &Bot::room_closed);
}

void Crew::wait() {
  Clock::time_point deadline = Clock::now() + kLongestWait;
  std::vector<int> fds;
  for (const auto& bot : bots_) {
    fds.push_back(bot->connection().fd());
    deadline = std::min(deadline, bot->connection().next_due());
  }
  fds.push_back(options_.commands ? STDIN_FILENO : -1);
  const std::vector<bool> readable = wait_readable(fds, deadline);
  for (size_t place = 0; place < bots_.size(); ++place)
    if (readable[place]) bots_[place]->connection().read_socket();
  if (readable.back()) read_commands();
}

void Crew::read_commands() {
  std::array<char, 4096> buffer{};
  const ssize_t size = read(STDIN_FILENO, buffer.data(), buffer.size());
  if (size <= 0 || unread_commands_.size() > kMaxCommandBytes) {
    commands_ended_ = true;
    return;
  }
  unread_commands_.append(buffer.data(), size);
  for (size_t end = 0; (end = unread_commands_.find('\n')) != std::string::npos;) {
    obey(unread_commands_.substr(0, end));
    unread_commands_.erase(0, end + 1);
  }
}

void Crew::obey(const std::string& command) {
  std::istringstream words(command);
  std::string verb;
  uint64_t number = 0;
  size_t place = 0;
  double lead_s = 0;
  if (!(words >> verb >> number >> place >> lead_s) || verb != "press" || place >= bots_.size())
    return fmt::print(stderr, "ashfall-bots: expected \"press NUMBER BOT LEAD_S\"\n");
  // A newcomer has seen nothing yet, so a neighbour presses for it.
  const auto seated = std::ranges::find_if(bots_, &Bot::seated);
  Bot& bot = bots_[place]->seated() || seated == bots_.end() ? *bots_[place] : **seated;
  bot.press(number, kCommanded, lead_s);
}

void Crew::complain(Bot& bot, const Complaint& complaint) {
  const bool wanted = options_.complain == "all" || options_.complain == complaint.tag;
  if (!wanted || Clock::now() < quiet_until_[complaint.tag]) return;
  quiet_until_[complaint.tag] = Clock::now() + kQuietAfterComplaint;
  press(bot, complaint);
}

void Crew::press_if_due() {
  uint64_t& frame = options_.press_at_frame;
  if (frame == 0 || bots_.empty() || bots_.back()->frames() < frame) return;
  frame = 0;
  press(*bots_.back(), kCommanded);
}

void Crew::press(Bot& bot, const Complaint& complaint) {
  bot.press(kFirstComplaintNumber + complaints_++, complaint, options_.lead_s);
  bot.take_screenshot(true);
}

void Crew::replace(size_t place) {
  if (bots_[place]) {
    bots_[place]->leave();
    leavers_.push_back({std::move(bots_[place]), Clock::now() + kUploadPatience});
  }
  const uint64_t visit = ++visits_;
  bots_[place] = std::make_unique<Bot>(options_.bot,
                                       fmt::format("{}-{}", kNames[visit % kNames.size()], visit),
                                       place < options_.screenshot_clients, random_());
}

void Crew::see_leavers_off() {
  leavers_.remove_if([](const Leaver& leaver) {
    if (!leaver.bot->upload_the_rest() && Clock::now() < leaver.deadline) return false;
    leaver.bot->finish(0ms);
    return true;
  });
}

}  // namespace ashfall
