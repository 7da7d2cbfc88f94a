#pragma once

#include <string>

#include "gateway/index.hpp"
#include "gateway/old_releases.hpp"
#include "gateway/roll_call.hpp"
#include "os/host.hpp"

namespace tickrec::gateway {

// Finds marks and sessions by the ids that people type, and the pieces that re-run them. It says
// kNotFound only when every recorder has just said so, and otherwise kUnavailable.
class Locator {
 public:
  Locator(os::Host& host, Index& index, RollCall& roll_call, OldReleases& old_releases)
      : host_(host), index_(index), roll_call_(roll_call), old_releases_(old_releases) {}

  // The mark may be in any state. One that was acknowledged a moment ago is waited for.
  os::Task<MarkRef> find_mark(std::string hex);
  // The same, but throws kNotFound if it was released.
  os::Task<MarkRef> find_unreleased_mark(std::string hex);
  // It is in the index until the next wait.
  os::Task<SessionId> find_session(std::string hex);

  os::Task<protocol::LocateMark::Reply> locate(protocol::LocateMark request);
  os::Task<protocol::LocateSteps::Reply> locate(protocol::LocateSteps request);

 private:
  os::Task<> wait_for_young_copies(const Mark& mark);
  os::Task<protocol::LocateMark::Reply> ask_holders(const Mark& mark);
  os::Task<protocol::LocateSteps::Reply> ask_recorders(SessionId id, format::Steps steps);

  os::Host& host_;
  Index& index_;
  RollCall& roll_call_;
  OldReleases& old_releases_;
};

}  // namespace tickrec::gateway
