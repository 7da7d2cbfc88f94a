#include "game/runtime/constructors_input.hpp"

#include "game/runtime/process.hpp"

namespace tickrec::ingame {

ConstructorsInput::ConstructorsInput(bool only_reads) {
  if (!only_reads || !is_engines_constructor() || lane().outside_depth != 0 || process.takes_input)
    return;
  static int64_t is_recorded = -1;
  if (is_recorded < 0)
    is_recorded = ask_loader(Request::kConstructorsInput, kConstructorsSubject, 0) > 0 ? 1 : 0;
  is_in_effect_ = process.takes_input = is_recorded != 0;
}

ConstructorsInput::~ConstructorsInput() {
  if (is_in_effect_) process.takes_input = false;
}

}  // namespace tickrec::ingame
