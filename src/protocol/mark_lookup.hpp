#pragma once

#include "protocol/gateway.pb.h"
#include "protocol/seeds.hpp"

namespace tickrec::protocol {

// Gets a mark's holds from its holders, starting with those that `found` names in its one match.
//
// A holder may have missed the mark's release. So the holds are given out on the word of `copies`
// machines, or of most of those if the mark is only seconds old, and otherwise not until everybody
// has been asked. If some of those were silent, the reply says how many.
//
// It throws kNotFound for a released mark, kDamaged for a lost one, and otherwise kUnavailable.
// `lane` is that of the caller's next calls to the holders, whose connections are then open.
os::Task<LocateMark::Reply> look_up_mark(Seeds& seeds, Findings found, os::Lane lane);

[[noreturn]] void fail_released(const format::Tombstone& release);

}  // namespace tickrec::protocol
