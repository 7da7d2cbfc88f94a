#pragma once

#include <list>
#include <map>

#include "uplink/stream.hpp"

namespace tickrec::uplink {

// Rule 40 for a room: decides which of its streams need another recorder. Each move costs a base,
// so a recorder that is well keeps the room (journal/staying-put.md).
//
//  - One that refuses the stream, or that the detector finds silent, is replaced at once.
//  - One that answers but stays behind is replaced only while another keeps up, and at most one a
//    minute. One that says that it is busy gets much longer.
//  - A press does not wait for any of this: its hold brings in another recorder by itself.
class Moves {
 public:
  Moves(LiveSession& session, std::list<Stream>& streams, os::Signal& changed)
      : session_(session), streams_(streams), changed_(changed), watches_(session.loop()) {}

  // Call this often. `is_late` says whether a stream's delivery in progress is overdue, and
  // `may_blame_recorders` whether this machine's own link is above suspicion.
  void review(const std::function<bool(const Stream&)>& is_late, bool may_blame_recorders);
  bool is_replaced(const Stream& stream) const;
  // It has never had the session, and has too many others.
  static bool was_turned_away(const Stream& stream);

  // For leaving a recorder that answers.
  bool may_choose_to_move() const { return session_.now() >= next_chosen_move_; }
  void choose_to_leave(const Stream& stream);

 private:
  struct Doubt {
    os::Time behind_since = os::kNever;
    bool is_watched = false;
    bool is_replaced = false;
  };

  Stream* find(const os::Address& address) const;
  bool owes_an_answer(const Stream& stream) const;
  os::Task<> watch(os::Address address);

  LiveSession& session_;
  std::list<Stream>& streams_;
  os::Signal& changed_;
  std::map<os::Address, Doubt> doubts_;
  os::Time next_chosen_move_ = os::Time::min();
  os::Scope watches_;
};

}  // namespace tickrec::uplink
