#pragma once

#include <string>
#include <tickrec/room.hpp>
#include <vector>

namespace ashfall {

// Anything that the server hands to the room for a step.
struct Action {
  uint16_t kind = 0;
  uint32_t client = 0;
  uint32_t sequence = 0;
  std::string data;
};

// A second process that plays the same steps with recording off, and prints what each cost. The
// game's steps vary by more than recording adds, so nothing else can show how much that is.
class Twin {
 public:
  // Call it before this process opens a room or starts a thread.
  explicit Twin(tickrec::Room::Options options);
  Twin(const Twin&) = delete;
  ~Twin();

  void step(const std::vector<Action>& actions) const;

 private:
  int socket_ = -1;
};

}  // namespace ashfall
