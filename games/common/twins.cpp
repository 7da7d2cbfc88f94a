#include "common/twins.hpp"

#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <iostream>
#include <system_error>
#include <thread>

#include "common/json_line.hpp"
#include "common/stopwatch.hpp"

namespace games {
namespace {

using Clock = Twins::Clock;

constexpr size_t kMaxStepBytes = 1 << 20;
// The control plays this far behind, so that it is not late merely because the server was.
constexpr double kControlLagSteps = 15.5;
// The Tick gate allows recording no more than this, so the control is excused no more either.
constexpr double kMostPaddingUs = 1500;

// Calls `play(actions, due, cpu_us)` for each step, until the server has gone.
template <typename Play>
void for_each_step(int socket, const Play& play) {
  std::vector<uint8_t> message(kMaxStepBytes);
  for (ssize_t size = 0; (size = recv(socket, message.data(), message.size(), 0)) > 0;) {
    const Json step = Json::from_cbor(message.begin(), message.begin() + size);
    std::vector<Action> actions;
    for (const Json& action : step.at("actions")) {
      actions.push_back({action[0], action[1], action[2], action[3]});
    }
    play(actions, Clock::time_point(Clock::duration(step.at("due").get<Clock::rep>())),
         step.at("cpu_us").get<double>());
  }
}

void play_plain(int socket, tickrec::Room& room) {
  for_each_step(socket, [&](const auto& actions, Clock::time_point /*due*/, double /*cpu_us*/) {
    const TimedStep step(room, actions);
    Json line{{"event", "twin"}, {"step", room.step_number()}};
    step.cost.write_to(line);
    print(line);
  });
}

void play_control(int socket, tickrec::Room& room, Clock::duration step_time) {
  operations_per_ms();  // Measured now, and not in the first step.
  double all_added_us = 0;
  double steps = 0;
  for_each_step(socket, [&](const auto& actions, Clock::time_point due, double server_cpu_us) {
    due += std::chrono::duration_cast<Clock::duration>(step_time * kControlLagSteps);
    std::this_thread::sleep_until(due);
    const double padding_us = std::clamp(all_added_us / std::max(steps, 1.0), 0.0, kMostPaddingUs);
    const TimedStep step(room, actions, padding_us);
    Json line{{"event", "control"},
              {"step", room.step_number()},
              {"late", Clock::now() > due + step_time}};
    step.cost.write_to(line);
    print(line);
    all_added_us += server_cpu_us - (step.cost.all_cpu_us() - padding_us);
    ++steps;
  });
}

[[noreturn]] void be_twin(int socket, tickrec::Room::Options options, bool is_control,
                          Clock::duration step_time) {
  try {
    json_output();  // Before the game can print.
    options.recording = TICKREC_OFF;
    tickrec::Room room(options);
    Stopwatch::attach_to(options.game);
    is_control ? play_control(socket, room, step_time) : play_plain(socket, room);
  } catch (const std::exception& error) {
    std::cerr << "twin: " << error.what() << '\n';
  }
  _exit(0);
}

}  // namespace

Twins::Twins(Options options, const tickrec::Room::Options& room, Clock::duration step_time) {
  while (sockets_.size() < options.plain + (options.control ? 1 : 0)) {
    std::array<int, 2> ends{};
    if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()) != 0)
      throw std::system_error(errno, std::generic_category(), "could not start a twin");
    sockets_.push_back(ends[0]);
    // It is a grandchild, so that the server's only child is still its uplink.
    const pid_t child = fork();
    if (child == 0) {
      for (const int socket : sockets_) close(socket);
      if (fork() == 0) be_twin(ends[1], room, sockets_.size() > options.plain, step_time);
      _exit(0);
    }
    waitpid(child, nullptr, 0);
    close(ends[1]);
  }
}

Twins::~Twins() {
  for (const int socket : sockets_) close(socket);
}

void Twins::step(std::span<const Action> actions, Clock::time_point due,
                 const StepCost& cost) const {
  if (sockets_.empty()) return;
  Json step{{"actions", Json::array()},
            {"due", due.time_since_epoch().count()},
            {"cpu_us", cost.all_cpu_us()}};
  for (const Action& action : actions)
    step["actions"].push_back({action.kind, action.client, action.sequence, action.data});
  const std::vector<uint8_t> message = Json::to_cbor(step);
  for (const int socket : sockets_) {
    if (send(socket, message.data(), message.size(), MSG_NOSIGNAL) < 0)
      throw std::system_error(errno, std::generic_category(), "a twin has ended");
  }
}

}  // namespace games
