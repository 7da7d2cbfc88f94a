#pragma once

#include "gateway/index/index.hpp"
#include "os/host.hpp"
#include "os/scope.hpp"

namespace tickrec::gateway {

// A recorder that is not heard through its delegate may be sound, and the delegate not. So each is
// called once, and asked to report directly, before anything of it is repaired.
class RollCall {
 public:
  RollCall(os::Host& host, Index& index, uint64_t boot);

 private:
  os::Task<> run();
  os::Task<> ask(RecorderId id, os::Address address);

  os::Host& host_;
  Index& index_;
  const uint64_t boot_;
  std::set<RecorderId> being_asked_;
  os::Scope tasks_;
};

}  // namespace tickrec::gateway
