// Readings that only a server asks for.
#pragma once

#include <cerrno>
#include <string>
#include <vector>

#include "game/runtime/exchange.hpp"
#include "game/server/scheduler.hpp"

namespace tickrec::ingame {

extern uint64_t outside_calls_made;

// Repeats `ask`, in each step, until the loader has finished the call. Only this thread waits.
// `ask` is given the call's number.
int64_t await_outside(const char* what, const auto& ask) {
  for (const uint64_t call = ++outside_calls_made;; park(&outside_events, kNever, what)) {
    if (const int64_t result = ask(call); result != -EINPROGRESS) return result;
  }
}

// An answer that is a list of texts: see docs/formats/server.md.
struct Fields {
  int error = 0;  // An errno.
  std::vector<std::string> texts;
};

Fields ask_fields(Fact fact, const std::string& subject);

}  // namespace tickrec::ingame
