#pragma once

#include <list>
#include <vector>

#include "uplink/moves.hpp"

namespace tickrec::uplink {

// Keeps the session flowing to recorders on `copies` machines. When Moves gives one up, another is
// brought in beside it. Whichever catches up first stays.
class Streams {
 public:
  Streams(LiveSession& session, History& history, RecorderPool& pool,
          protocol::ObjectSender& object_sender);

  // Whether `copies` machines have the entry; for a client's piece, whether one has.
  bool is_safe(const Entry& entry) const;
  // Whether as many have synced it.
  bool is_synced(const Entry& entry) const;
  // Whether `copies` machines are keeping up, or have everything.
  bool flowing() const;
  // Or would be, but that recorders have no room. Those answer a press, and may have room for that.
  bool are_heard() const;
  // Whether they are not, for a recorder that has failed or fallen behind. One that is only slow to
  // start is no trouble.
  bool in_trouble() const;
  // The same, but not for one that is only late.
  bool has_lost_a_recorder() const;
  bool are_placed() const { return streams_.size() >= session_.options.copies; }
  uint64_t progress() const { return object_sender_.progress(); }
  bool drained() const;
  // Whether a recorder has ever taken anything.
  bool was_answered() const;
  // Whether `copies` machines have had a base, so that a hold will normally have little to send.
  bool established() const { return established_; }

  // The recorders that are keeping up.
  std::vector<os::Address> current() const;
  // Whether one of those has no room for all its rooms' checkpoints.
  bool tight() const;
  // For a hold, best first.
  std::vector<RecorderInfo> candidates() const;
  // Holds pass it over until it has caught up. That alone does not move the room.
  void suspect(const os::Address& address);
  // Whether the room may now leave a recorder that answers.
  bool may_move() const { return moves_.may_choose_to_move(); }
  // It counts as troubled until then, however well it keeps up.
  void leave_until(Stream& stream, os::Time time);
  // It may be null, and is good until the caller next waits.
  Stream* find(const os::Address& address);

  os::Signal& changed() { return changed_; }

 private:
  template <typename Predicate>
  std::set<std::string> machines_that(Predicate qualifies) const;
  bool has_copies(const Entry& entry, bool (Stream::*has)(const Entry&) const) const;
  os::Task<> manage();
  bool is_sound(const Stream& stream) const { return !moves_.is_replaced(stream); }
  std::set<std::string> sound_machines() const;
  void review();
  void retire_surplus();
  bool add_from(const std::vector<RecorderInfo>& recorders);
  bool make_room();
  os::Task<> search();

  LiveSession& session_;
  History& history_;
  RecorderPool& pool_;
  protocol::ObjectSender& object_sender_;
  os::Signal changed_;
  std::list<Stream> streams_;  // Oldest first.
  Moves moves_;
  os::Time next_rotation_;
  bool established_ = false;
  bool searching_ = false;
  bool settled_ = false;  // The pool knows which streams are in use.
  os::Scope tasks_;
};

}  // namespace tickrec::uplink
