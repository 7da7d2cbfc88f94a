#pragma once

#include "protocol/gateway.pb.h"
#include "protocol/rpc.hpp"

namespace tickrec::protocol {

// How a program asks gateways for changes (rule 27). Each request gets a nonce, and the ledger's
// version unless it names one. So it takes effect at most once, and undoes nothing if it arrives
// after its sender has given up. While the sender is still here, a request that named no version is
// made anew if another change comes between. After kUnavailable, a change may still take effect.
class ChangeRequests {
 public:
  // `gateways` must outlive it.
  ChangeRequests(os::Host& host, Gateways& gateways) : host_(host), gateways_(gateways) {}

  os::Task<EditMark::Reply> send(EditMark request);
  os::Task<ReleaseMarks::Reply> send(ReleaseMarks request);
  // Give it the version of the list from which its marks were chosen.
  os::Task<ReleaseMatching::Reply> send(ReleaseMatching request);
  os::Task<RestoreMarks::Reply> send(RestoreMarks request);
  os::Task<Drain::Reply> send(Drain request);

 private:
  template <typename Request>
  os::Task<typename Request::Reply> send_once(Request request);
  template <typename Request>
  os::Task<typename Request::Reply> send_until_unchanged(Request request);

  os::Host& host_;
  Gateways& gateways_;
};

}  // namespace tickrec::protocol
