#pragma once

#include "uplink/streams.hpp"

namespace tickrec::uplink {

// Moves a stream away from a recorder whose disk has become much slower than the others. A stream
// waits for no sync, so only presses would otherwise find that out (journal/slow-disks.md).
class DiskWatch {
 public:
  DiskWatch(LiveSession& session, History& history, RecorderPool& pool, Streams& streams);

 private:
  os::Task<> run();
  // The slowest of the streams that keep up, if it is far slower than the quickest. May be null.
  Stream* outlier() const;
  os::Task<> ask_for_speeds();
  std::vector<RecorderInfo> spares_for(const RecorderInfo& slow) const;
  os::Task<bool> leave(RecorderInfo slow);

  LiveSession& session_;
  History& history_;
  RecorderPool& pool_;
  Streams& streams_;
  os::Scope task_;
};

}  // namespace tickrec::uplink
