#pragma once

#include "gateway/index/index.hpp"
#include "os/host.hpp"

// A release cannot be undone, so it must not rest on a token that has been revoked elsewhere. The
// witnesses are the cluster's machines, or a fixed few of a large fleet, but for those that have
// been retired. A release first asks over half of them for their revocations, so one that half
// have synced stops every release.
namespace tickrec::gateway {

// Adds what most of the witnesses know to the index. Throws kUnavailable if too few answer, or
// if there may be witnesses that this gateway has never heard of.
os::Task<> learn_revocations(os::Host& host, Index& index);

// Tells every recorder, and says which did not confirm.
os::Task<protocol::RevokeToken::Reply> spread_revocation(os::Host& host, const Index& index,
                                                         std::string token_id);

}  // namespace tickrec::gateway
