#pragma once

#include <set>

#include "gateway/index/index.hpp"
#include "os/host.hpp"
#include "protocol/ledger.pb.h"

// Calls that bring a gateway and some recorders up to date with each other. None of them throws.
namespace tickrec::gateway {

// Has recorders report now, and returns how many of those reports the index has got. Once one has
// come, the others are waited for only as long as `patience`.
os::Task<size_t> hear_from(os::Host& host, const Index& index, std::set<os::Address> recorders,
                           os::Duration patience);

// Waits until recorders have acted on the ledger as `request` says. Returns those that have not
// within `time`.
os::Task<std::set<os::Address>> have_catch_up(os::Host& host, std::set<os::Address> recorders,
                                              protocol::CatchUp request, os::Duration time);

}  // namespace tickrec::gateway
