#pragma once

#include <set>

#include "uplink/client_pieces.hpp"
#include "uplink/reporter.hpp"
#include "uplink/streams.hpp"

namespace tickrec::uplink {

// What the marks in progress are about to send.
struct Wants {
  Step from{UINT64_MAX};  // The first step of any that is not yet answered.
  std::set<Step> shortcuts;
};

// Bounds the history. It keeps resident what a new recorder would need for an F8 (the newest base
// that is a window old, and the log since) and whatever the recorders have not synced. Past the
// buffers' limits it sheds routine screenshots, shortcuts, bases that the log can recompute, and
// last the oldest log.
class Retention {
 public:
  Retention(LiveSession& session, History& history, Reporter& reporter, const Streams& streams,
            ClientPieces& clients)
      : session_(session),
        history_(history),
        reporter_(reporter),
        streams_(streams),
        clients_(clients) {}

  // Once the room is gone nothing is shed: its log only moves here, and can grow no more.
  void trim(const Wants& wants, bool is_room_alive);
  // Whether more log could soon make it shed some that the recorders are about to take.
  bool needs_time_for_log();

 private:
  template <typename Predicate>
  std::vector<Entry*> select(History::Entries& entries, Predicate wanted) const;
  void free_what_is_safe(Step anchor);
  void forget_used_shortcuts(const std::set<Step>& wanted);
  void forget_the_distant_past(Step now);
  const Entry* base_of_resident_log() const;
  std::vector<Entry*> spare_checkpoints(Step anchor) const;
  bool is_on_recorders(const Entry& entry) const;
  void shed_checkpoints(Step anchor);
  void shed_log();
  void shed(Entry& entry);

  LiveSession& session_;
  History& history_;
  Reporter& reporter_;
  const Streams& streams_;
  ClientPieces& clients_;
  uint64_t newest_safe_run_ = 0;
  uint64_t progress_ = 0;
  os::Time last_progress_ = session_.now();
};

}  // namespace tickrec::uplink
