#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "gateway/index/index.hpp"
#include "os/host.hpp"
#include "protocol/recent_tombstones.hpp"

namespace tickrec::gateway {

// Reads every recorder's tombstones for a range of marks, as one list in order of mark. Its memory
// does not depend on how many there are.
class TombstoneScan {
 public:
  struct Entry {
    format::Tombstone tombstone;
    std::vector<RecorderId> holders;

    bool is_release() const { return tombstone.hold().empty(); }
  };

  // A recorder that is silent, or fails, is waited for until that has lasted `patience`. A scan
  // with any is in no hurry, and spreads out its first calls, each of which may cost a handshake.
  TombstoneScan(os::Host& host, const Index& index, const MarkId& first, const MarkId& last,
                os::Duration patience = {});

  // All the tombstones of the next marks, each mark's release first. There may be none.
  os::Task<std::vector<Entry>> next();
  // The mark with which next() goes on. Nothing, once all are read.
  const std::optional<MarkId>& position() const { return position_; }
  // Recorders whose part is missing, or may be.
  unsigned unheard() const { return unheard_; }

 private:
  struct Source {
    RecorderId recorder;
    std::optional<MarkId> unread;  // Where its next page starts.
    std::deque<format::Tombstone> read;
  };

  os::Task<> refill(Source& source);
  os::Task<> read_page(Source& source, os::Address address);

  os::Host& host_;
  const Index& index_;
  MarkId last_;
  os::Duration patience_;
  std::vector<Source> sources_;
  std::optional<MarkId> position_;
  unsigned unheard_ = 0;
  bool begun_ = false;
};

// These ask many recorders, but never crowd out the gateway's other calls.
constexpr size_t kArchivesAskedAtOnce = 32;
using protocol::kArchiveAnswerTime;

}  // namespace tickrec::gateway
