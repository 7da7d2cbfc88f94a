#pragma once

#include "uplink/leaving.hpp"

namespace tickrec::uplink {

// Moves a stream away from a recorder whose disk has become much slower than the others. A stream
// waits for no sync, so only presses would otherwise find that out (journal/slow-disks.md).
class DiskWatch {
 public:
  explicit DiskWatch(const Leaving& leaving);

 private:
  os::Task<> run();
  // The slowest of the streams that keep up, if it is far slower than the quickest. May be null.
  Stream* outlier() const;
  os::Task<> ask_for_speeds();

  const Leaving leaving_;
  LiveSession& session_;
  Streams& streams_;
  os::Scope task_;
};

}  // namespace tickrec::uplink
