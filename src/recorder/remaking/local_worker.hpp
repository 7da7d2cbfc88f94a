#pragma once

#include "os/host.hpp"
#include "protocol/gateway.pb.h"
#include "protocol/remaking/remake.pb.h"

namespace tickrec::recorder {

// The worker of this recorder's machine, if it has one. Game code runs only in its sandbox.
class LocalWorker {
 public:
  // `self` must outlive it.
  LocalWorker(os::Host& host, const protocol::RecorderInfo& self) : host_(host), self_(self) {}

  // It has just called.
  void note(const protocol::WorkerLoad& load);
  bool is_there() const { return host_.loop.now() < heard_until_; }
  // How many worlds it should make at once, of one urgency.
  unsigned lanes() const;

  // The reply has a key for each chunk, or else a failure. A worker that does not answer, or does
  // not know the call, is taken to be gone until it calls again.
  os::Task<protocol::MakeChunks::Reply> call(protocol::MakeChunks request);

 private:
  os::Host& host_;
  const protocol::RecorderInfo& self_;
  os::Address address_;
  unsigned slots_ = 0;
  os::Time heard_until_ = os::Time::min();
};

}  // namespace tickrec::recorder
