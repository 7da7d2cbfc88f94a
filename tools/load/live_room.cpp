#include "load/live_room.hpp"

#include <csignal>

#include "base/process_time.hpp"
#include "load/observe.hpp"

namespace tickrec::load {
namespace {

// A room that is told to end waits for its answers, and then for its uplink.
constexpr auto kEndPatience = 30s;

}  // namespace

LiveRoom::LiveRoom(Run& run, RoomPlan plan, OnStep on_step)
    : run_(run),
      plan_(std::move(plan)),
      on_step_(std::move(on_step)),
      process_group_(run.new_process_group()),
      launch_(launch_of(run, plan_)),
      session_{.group = plan_.group},
      changed_(run.loop()),
      bots_scope_(run.loop()),
      scope_(run.loop()) {
  launch_.server.group = process_group_;
  server_.emplace(run.real, launch_.server);
  scope_.spawn(live());
}

LiveRoom::~LiveRoom() { destroy(); }

os::Task<> LiveRoom::live() {
  while (const auto line = co_await server_->next_line()) take(Json::parse(*line, nullptr, false));
  background_cpu_s();
  const int status = co_await server_->wait(run_.loop().now() + kEndPatience);
  // Before it has started, a server cannot yet catch the signal that ends it.
  const bool clean = fate_ == Fate::kEnded && (status == 0 || !bots_);
  if (!clean && fate_ != Fate::kKilled) {
    run_.findings.fault(
        run_.findings.cluster, "rooms_died",
        fmt::format("{} ended with {}: {}", plan_.name, status, log_tail(launch_.server.log)));
    fate_ = Fate::kEnded;
  }
  server_gone_ = true;
  changed_.notify();
  if (bots_) {
    bots_->close_input();
    impatience_ = run_.loop().after(kEndPatience, [this] { bots_->signal(SIGKILL); });
  }
  co_await bots_scope_.join();
  impatience_ = {};
  server_.reset();
  bots_.reset();
  over_ = true;
  changed_.notify();
}

os::Task<> LiveRoom::hear_bots() {
  while (const auto line = co_await bots_->next_line()) take(Json::parse(*line, nullptr, false));
  if (const int status = co_await bots_->wait(os::kNever); status != 0) {
    run_.findings.fault(run_.findings.cluster, "rooms_died",
                        fmt::format("the bots of {} ended with {}: {}", plan_.name, status,
                                    log_tail(launch_.bots.log)));
  }
  Tally& tally = run_.findings.of(plan_.group);
  tally.add("screenshots.offered", std::ssize(session_.screenshots));
  const Step last(session_.hashes.size());
  const uint64_t second = plan_.shape.steps_per_s;
  const uint64_t whole_seconds = (last - (plan_.age_steps + second)).number() / second;
  tally.add("screenshots.due",
            whole_seconds * std::min(plan_.clients.screenshot_clients, plan_.shape.players));
}

void LiveRoom::take(const Json& line) {
  if (!line.is_object()) return;
  const std::string event = line.value("event", "");
  const auto press = presses_.find(line.value("press", uint64_t{0}));
  if (event == "step") {
    take_step(line);
  } else if (event == "twin" || event == "control") {
    take_play(event, line);
  } else if (event == "started") {
    session_.id = line.at("session");
    launch_.bots.option("--port", line.at("port").get<int>());
    if (plan_.age_steps == 0) start_bots();
  } else if (event == "lost_log") {
    session_.lost_steps.insert(line.at("step").get<uint64_t>());
  } else if (event == "screenshot") {
    session_.screenshots.push_back(line);
  } else if (event == "left") {
    session_.screenshots_said_stored += line.at("screenshots_stored").get<uint64_t>();
    run_.findings.of(plan_.group).add("screenshots.stored", line.at("screenshots_stored"));
    run_.findings.of(plan_.group).add("screenshots.dropped", line.at("screenshots_dropped"));
  } else if (press != presses_.end()) {
    PressRecord& record = press->second;
    if (event == "pressed") record.step = line.at("step");
    if (event == "press" || event == "answer") record.reached_room = true;
    if (event == "answer" && !record.answer) record.answer = line;
    if (event == "answered") record.answer_reached_bot = true;
  }
  changed_.notify();
}

void LiveRoom::start_bots() {
  bots_.emplace(run_.real, launch_.bots);
  bots_scope_.spawn(hear_bots());
}

void LiveRoom::take_step(const Json& line) {
  const uint64_t step = line.at("step");
  session_.hashes.resize(std::max(session_.hashes.size(), step + 1), kUnhashed);
  session_.hashes[step] = parse_hash(line.at("hash"));
  if (step == plan_.age_steps && !bots_) start_bots();
  if (fate_ == Fate::kRunning) take_play("step", line);
}

void LiveRoom::take_play(const std::string& event, const Json& line) {
  const uint64_t step = line.at("step");
  StepPlays& plays = plays_[step];
  if (event == "step") plays.room = line;
  if (event == "twin") plays.twins.push_back(games::StepCost::read_from(line));
  if (event == "control") plays.control = line;
  const bool others_played =
      plays.twins.size() == plan_.twins.plain && plays.control.is_null() != plan_.twins.control;
  if (!plays.room.is_null() && (others_played || step == 0))
    on_step_(plays_.extract(step).mapped());
}

os::Task<> LiveRoom::wait_until_over() {
  while (!over_) co_await changed_.wait();
}

os::Task<> LiveRoom::reach_step(uint64_t step) {
  while (session_.hashes.size() <= step && !over_) co_await changed_.wait();
}

os::Task<PressRecord> LiveRoom::press(uint64_t number, double lead_s, os::Time deadline) {
  const PressRecord& record = presses_[number];
  const uint64_t bot = run_.draws("bot", number).below(std::max<uint64_t>(plan_.shape.players, 1));
  // A re-run is judged by the hashes of its window, and the last may come after the answer.
  const auto settled = [&] {
    return record.answer && record.answer_reached_bot &&
           record.answer->value("last_step", uint64_t{0}) < session_.hashes.size();
  };
  const double lead = lead_s * static_cast<double>(plan_.shape.steps_per_s) / kStepsPerSecond;
  bool sent = false;
  while (!settled() && !server_gone_ && run_.loop().now() < deadline) {
    if (!sent && bots_) sent = bots_->tell(fmt::format("press {} {} {}\n", number, bot, lead));
    co_await changed_.wait_until(deadline);
  }
  // The bot said which step it saw before the room could answer, but on another pipe.
  while (record.answer && !record.step && !over_) co_await changed_.wait();
  co_return presses_.extract(number).mapped();
}

void LiveRoom::end() {
  if (fate_ != Fate::kRunning) return;
  fate_ = Fate::kEnded;
  signal(Role::kRoom, SIGTERM);
  signal(Role::kRoom, SIGCONT);
  impatience_ = run_.loop().after(kEndPatience, [this] { signal(Role::kRoom, SIGKILL); });
  changed_.notify();
}

void LiveRoom::crash() {
  if (!server_ || server_gone_) return;
  fate_ = Fate::kKilled;
  signal(Role::kRoom, SIGKILL);
  changed_.notify();
}

void LiveRoom::destroy() {
  signal(Role::kRoom, SIGSTOP);  // So that it cannot start another uplink.
  signal(Role::kUplink, SIGKILL);
  crash();
}

void LiveRoom::signal(Role whom, int number) {
  find_uplinks();
  if (whom == Role::kRoom && server_) server_->signal(number);
  if (whom != Role::kUplink) return;
  for (const auto& [pid, uplink] : uplinks_) uplink.signal(number);
}

void LiveRoom::find_uplinks() {
  std::erase_if(uplinks_, [](const auto& entry) { return !entry.second.alive(); });
  if (!server_ || !server_->alive()) return;
  for (const pid_t pid : children_of(server_->pid())) uplinks_.try_emplace(pid, pid);
}

bool LiveRoom::has_uplink() {
  find_uplinks();
  return !uplinks_.empty();
}

std::vector<pid_t> LiveRoom::pids() {
  find_uplinks();
  std::vector<pid_t> all;
  if (server_ && !server_gone_) all.push_back(server_->pid());
  for (const auto& [pid, uplink] : uplinks_) all.push_back(pid);
  return all;
}

double LiveRoom::background_cpu_s() {
  for (const pid_t pid : pids()) {
    const double tick_s = uplinks_.contains(pid) ? 0 : first_thread_cpu_seconds(pid);
    cpu_s_[pid] = std::max(cpu_s_[pid], cpu_seconds(pid) - tick_s);
  }
  double total = 0;
  for (const auto& [pid, used] : cpu_s_) total += used;
  return total;
}

}  // namespace tickrec::load
