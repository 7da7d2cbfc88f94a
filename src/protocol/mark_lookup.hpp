#pragma once

#include "protocol/gateway.pb.h"
#include "protocol/seeds.hpp"

namespace tickrec::protocol {

using OnFound = std::function<void(const LocateMark::Reply&)>;

// Gets a mark's holds from its holders, starting with those that `found` names in its one match.
//
// A command takes the word of a holder that has a lease (rule 38). Otherwise `standing` asks the
// ledger. If that is not confirmed soon, the holds are given out all the same, and the reply says
// so (rule 31). Everybody is asked only if a window is missing.
//
// `on_found` is given the holds before any wait for the ledger, unless the mark seems released.
//
// It throws kNotFound for a released mark, kDamaged for a lost one, and otherwise kUnavailable.
os::Task<LocateMark::Reply> look_up_mark(Seeds& seeds, Findings found,
                                         os::Task<GetStanding::Reply> standing, Locating caller,
                                         OnFound on_found = {});

}  // namespace tickrec::protocol
