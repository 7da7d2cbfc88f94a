#pragma once

#include "base/bytes.hpp"

namespace tickrec::marks {

// A relocatable object has a symbol tickrec_file_N_slot.NAME for each name whose meaning is chosen
// as a server runs, and tickrec_file_N_jump.NAME too if that is a function. In the result, the slot
// stands for the name's entry in the GOT, and the jump for its entry in the PLT. Throws kInvalid.
Bytes with_slots(Bytes object);

}  // namespace tickrec::marks
