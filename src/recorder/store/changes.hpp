#pragma once

#include <functional>
#include <set>
#include <vector>

#include "base/ids.hpp"
#include "os/signal.hpp"

namespace tickrec::recorder {

// What one gateway has yet to be told.
struct Backlog {
  explicit Backlog(os::Loop& loop) : grew(loop) {}

  std::set<HoldId> holds;
  std::set<SessionId> sessions;
  std::set<SessionId> reports;   // Sessions that have a new REPORT.
  std::set<SessionId> paged;     // Sessions of which all is to be told, from their listings.
  uint64_t tombstones_sent = 0;  // A position in Tombstones::published().
  bool sessions_due = false;
  bool pressing = false;    // It should not wait even for a heartbeat that the gateway has slowed.
  bool wanted_now = false;  // Nor for the gap that the gateway has asked for between reports.
  os::Signal grew;          // By something that should not wait for the next heartbeat.
};

// Where the store notes its changes, for each gateway.
class Changes {
 public:
  // It must be removed before it is destroyed.
  void add(Backlog& backlog) { backlogs_.emplace_back(backlog); }
  void remove(const Backlog& done) {
    std::erase_if(backlogs_, [&](const Backlog& backlog) { return &backlog == &done; });
  }

  void hold_changed(const HoldId& id, bool pressing = true) {
    for (Backlog& backlog : backlogs_) {
      backlog.pressing = backlog.pressing || pressing;
      backlog.holds.insert(id);
      backlog.grew.notify();
    }
  }
  void tombstones_grew() {
    for (Backlog& backlog : backlogs_) backlog.grew.notify();
  }
  void mark_changed(const MarkId& id) const {
    if (on_mark_changed) on_mark_changed(id);
    if (on_id_changed) on_id_changed(id.view());
  }
  void session_changed(const SessionId& id) {
    if (on_id_changed) on_id_changed(id.view());
    for (Backlog& backlog : backlogs_) backlog.sessions.insert(id);
  }
  // For a session that someone may look for at once: one that has just begun or ended.
  void hurry_sessions() {
    for (Backlog& backlog : backlogs_) {
      backlog.sessions_due = true;
      backlog.grew.notify();
    }
  }
  // A gateway has been asked about something that it may not have heard of.
  void hurry() {
    for (Backlog& backlog : backlogs_) backlog.wanted_now = true;
    hurry_sessions();
  }
  void report_changed(const SessionId& id) {
    for (Backlog& backlog : backlogs_) backlog.reports.insert(id);
  }

  // Told of each mark and session that may have come or gone.
  std::function<void(BytesView id)> on_id_changed;
  std::function<void(const MarkId&)> on_mark_changed;

 private:
  std::vector<std::reference_wrapper<Backlog>> backlogs_;
};

}  // namespace tickrec::recorder
