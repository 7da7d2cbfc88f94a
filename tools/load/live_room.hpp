#pragma once

#include <functional>
#include <map>
#include <memory>

#include "common/twins.hpp"
#include "load/ledger.hpp"
#include "load/run.hpp"

namespace tickrec::load {

constexpr auto kPressPatience = 10s;

struct RoomPlan {
  std::string name;
  RoomGroup shape;
  Workload::Clients clients;
  size_t group = kNoGroup;
  Machine machine = 0;
  uint64_t seed = 0;
  bool recorded = true;
  bool new_build = false;
  uint64_t age_steps = 0;  // It plays these at once, before its bots come.
  games::Twins::Options twins;
};

// All that was said of one step.
struct StepPlays {
  Json room;  // The server's line.
  std::vector<games::StepCost> twins;
  Json control;  // Its line, if the room has one.
};

// How a room is started. `bots` lacks the port, which the room chooses.
struct RoomLaunch {
  Launch server;
  Launch bots;
};
RoomLaunch launch_of(const Run& run, const RoomPlan& plan);

// What the bot and the room have said of one press.
struct PressRecord {
  std::optional<uint64_t> step;
  bool reached_room = false;
  std::optional<Json> answer;
  bool answer_reached_bot = false;
};

// One life of one room: its server, its uplink and its bots. All that they say goes into `session`.
class LiveRoom {
 public:
  enum class Fate : uint8_t { kRunning, kEnded, kKilled };
  using OnStep = std::function<void(const StepPlays& plays)>;

  LiveRoom(Run& run, RoomPlan plan, OnStep on_step);
  ~LiveRoom();

  const RoomPlan& plan() const { return plan_; }
  const std::filesystem::path& log() const { return launch_.server.log; }
  const Session& session() const { return session_; }
  Fate fate() const { return fate_; }
  // Its server and bots have ended. Its uplink may go on.
  bool over() const { return over_; }
  os::Signal& changed() { return changed_; }
  os::Task<> wait_until_over();
  // Also returns if the room is over first.
  os::Task<> reach_step(uint64_t step);

  // Returns when the bot has its answer, the room has gone, or at `deadline`.
  os::Task<PressRecord> press(uint64_t number, double lead_s, os::Time deadline);

  void end();
  void crash();
  // Also its uplink, with all that it had not sent.
  void destroy();
  void signal(Role whom, int number);
  bool has_uplink();

  std::optional<gid_t> process_group() const { return process_group_; }
  // Of its server and uplinks, as far as they are running.
  std::vector<pid_t> pids();
  // Of the uplinks, and of the server's threads other than its tick thread, so far.
  double background_cpu_s();

 private:
  os::Task<> live();
  os::Task<> hear_bots();
  void take(const Json& line);
  void take_step(const Json& line);
  void start_bots();
  void take_play(const std::string& event, const Json& line);
  void find_uplinks();

  Run& run_;
  RoomPlan plan_;
  OnStep on_step_;
  std::optional<gid_t> process_group_;
  RoomLaunch launch_;
  Session session_;
  std::map<uint64_t, PressRecord> presses_;  // Those that somebody waits for.
  std::map<uint64_t, StepPlays> plays_;      // By step, until all have played it.
  Fate fate_ = Fate::kRunning;
  bool server_gone_ = false;
  bool over_ = false;

  std::map<pid_t, double> cpu_s_;

  std::optional<Child> server_;
  std::optional<Child> bots_;
  std::map<pid_t, Grandchild> uplinks_;
  os::Signal changed_;
  os::Timer impatience_;
  os::Scope bots_scope_;
  os::Scope scope_;
};

}  // namespace tickrec::load
