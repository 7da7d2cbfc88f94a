#pragma once

#include <memory>
#include <string>
#include <vector>

#include "os/host.hpp"
#include "protocol/access.hpp"
#include "protocol/inventory.pb.h"
#include "recorder/store/options.hpp"

namespace tickrec::recorder {

// The service that keeps all durable state. It starts in its constructor and stops when destroyed,
// which is as safe at any moment as a crash is. docs/internals/recorder.md describes it.
class Recorder {
 public:
  // Throws if the options are wrong, or the folder or the address cannot be had.
  Recorder(os::Host& host, RecorderOptions options, protocol::Gatekeeper& gatekeeper);
  ~Recorder();

  const protocol::RecorderInfo& info() const;
  // It has read its folder. Until then, calls wait briefly and then fail with kUnavailable.
  bool ready() const;
  protocol::Usage usage() const;
  // Syncs all that was stored, so that a clean stop loses nothing even if the power follows. Throws
  // if the disk fails or hangs.
  os::Task<> sync();

 private:
  class Service;
  std::unique_ptr<Service> service_;
};

}  // namespace tickrec::recorder
