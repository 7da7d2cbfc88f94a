#pragma once

namespace tickrec::game {

// What a server in a re-run has done with tickrec_take_input().
struct InputUse {
  bool has_asked = false;
  // It was given one of the live room's that it had not put itself, or none though it had put one.
  bool has_taken_undecoded = false;
};

}  // namespace tickrec::game
