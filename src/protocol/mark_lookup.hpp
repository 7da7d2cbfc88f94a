#pragma once

#include "protocol/gateway.pb.h"
#include "protocol/seeds.hpp"

namespace tickrec::protocol {

// Gets a mark's holds from its holders, starting with those that `found` names in its one match.
//
// A holder may have missed the mark's release. So the holds are given out on the word of `copies`
// machines, or of most of those if the mark is only seconds old, and otherwise not until everybody
// has been asked. If enough of those were silent to hide a release, it is refused. A gateway hears
// of releases by itself, so for it any holder will do, unless the match is doubted.
//
// It throws kNotFound for a released mark, kDamaged for a lost one, and otherwise kUnavailable.
os::Task<LocateMark::Reply> look_up_mark(Seeds& seeds, Findings found, Locating caller);

[[noreturn]] void fail_released(const format::Tombstone& release);

}  // namespace tickrec::protocol
