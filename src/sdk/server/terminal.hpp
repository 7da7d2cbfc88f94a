#pragma once

#include "sdk/server/step_input.hpp"

namespace tickrec::server {

// What a person does to a live server's process: signals, and its standard input. A process has one
// at a time. A third SIGINT, SIGQUIT or SIGTERM that no step has taken ends the process, as a hung
// step would never take it.
class Terminal {
 public:
  Terminal();
  Terminal(const Terminal&) = delete;
  ~Terminal();

  void receive(StepInput& input);
  void set_paused(bool is_paused) { is_paused_ = is_paused; }
  // How often the server has been told to stop.
  int stop_requests() const { return stop_requests_; }

 private:
  bool is_paused_ = false;
  bool has_ended_ = false;
  int stop_requests_ = 0;
};

}  // namespace tickrec::server
