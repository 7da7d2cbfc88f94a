#include "graft/obstacle.hpp"

#include <array>

namespace tickrec::graft {

std::string_view name_of(Reason reason) {
  constexpr std::array kNames{"build",         "layout",         "new_global", "set_up",
                              "static_set_up", "retired_symbol", "parked_code"};
  return kNames.at(static_cast<size_t>(reason));
}

Obstacle other_set_up() {
  return {Reason::kSetUp, "", "the patch creates another world at step 0",
          "To try the rest of it from the recorded world, leave out the change to set-up."};
}

Obstacle other_load() {
  return {Reason::kLayout, "load",
          "the patch changes code that loads the saved state, and so may misread it",
          "To try the rest of it from the recorded world, leave that code as it was."};
}

}  // namespace tickrec::graft
