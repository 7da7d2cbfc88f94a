#include "sdk/server/watchers.hpp"

namespace tickrec::server {

Watchers::Watchers(const wire::Ports& ports, uint32_t client) : watched_(client) {
  network_.take_over(ports);
}

bool Watchers::admit() {
  StepInput input([this](const Action& action) {
    if (action.kind == TICKREC_ACTION_JOIN) watchers_.push_back(action.client);
    if (action.kind == TICKREC_ACTION_LEAVE) std::erase(watchers_, action.client);
  });
  network_.receive(input);
  return !watchers_.empty();
}

void Watchers::send(uint32_t client, BytesView packet) {
  if (watched_ == 0 && client < wire::kFirstOwnSocket) watched_ = client;
  if (client == 0 || client != watched_) return;
  for (const uint32_t watcher : watchers_) network_.send(watcher, packet);
}

}  // namespace tickrec::server
