#include "server/twin.hpp"

#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <system_error>

#include "common/stopwatch.hpp"
#include "wire/console.hpp"

namespace ashfall {
namespace {

constexpr size_t kMaxStepBytes = 1 << 20;

// Plays one step for each message, until the server has gone.
void follow(int socket, tickrec::Room::Options options) {
  options.recording = TICKREC_OFF;
  tickrec::Room room(options);
  std::vector<uint8_t> message(kMaxStepBytes);
  for (ssize_t size = 0; (size = recv(socket, message.data(), message.size(), 0)) > 0;) {
    std::vector<Action> actions;
    for (const Json& action : Json::from_cbor(message.begin(), message.begin() + size)) {
      actions.push_back({action[0], action[1], action[2], action[3]});
    }
    const games::Stopwatch stopwatch;
    for (const Action& action : actions)
      room.add(action.kind, action.client, action.sequence, action.data);
    room.step();
    const games::Stopwatch::Reading time = stopwatch.read();
    Console{.json = true}.report({{"event", "twin"},
                                  {"step", room.step_number()},
                                  {"unrecorded_cpu_us", time.cpu_us},
                                  {"unrecorded_wall_us", time.wall_us}});
  }
}

}  // namespace

Twin::Twin(tickrec::Room::Options options) {
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()) != 0)
    throw std::system_error(errno, std::generic_category(), "could not start a twin");
  // It is a grandchild, so that the server's only child is still its uplink.
  const pid_t child = fork();
  if (child == 0) {
    close(ends[0]);
    if (fork() == 0) follow(ends[1], std::move(options));
    _exit(0);
  }
  waitpid(child, nullptr, 0);
  close(ends[1]);
  socket_ = ends[0];
}

Twin::~Twin() { close(socket_); }

void Twin::step(const std::vector<Action>& actions) const {
  Json list = Json::array();
  for (const Action& action : actions)
    list.push_back({action.kind, action.client, action.sequence, action.data});
  const std::vector<uint8_t> message = Json::to_cbor(list);
  if (send(socket_, message.data(), message.size(), MSG_NOSIGNAL) < 0)
    throw std::system_error(errno, std::generic_category(), "the twin has ended");
}

}  // namespace ashfall
