#pragma once

#include "gateway/index/index.hpp"
#include "os/host.hpp"

namespace tickrec::gateway {

// Has each tombstone and fact synced on `copies` machines (rule 12): its mark's holders, and others
// in place of any that fail or are slow. A release that misses a holder needs more. Throws
// kUnavailable if that cannot be done, although some recorders may then have the records, which
// repair will spread. Nothing is sent if too few machines are heard. No recorder takes them after
// `until`.
os::Task<> store_records(os::Host& host, Index& index, protocol::Append records,
                         os::Time until = os::kNever);
// The same, but if fewer machines are heard, all of those will do. It is for an operator's word
// that the rest are gone.
os::Task<> store_on_what_is_left(os::Host& host, Index& index, protocol::Append records);

}  // namespace tickrec::gateway
