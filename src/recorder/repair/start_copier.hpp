#pragma once

#include <deque>

#include "os/turnstile.hpp"
#include "protocol/object_sender.hpp"
#include "recorder/store/store.hpp"

namespace tickrec::recorder {

// Sends a session's start after each of its marks that is copied: the first base, and the log up to
// the mark. It arrives as history, which eviction then spares, so it costs no press its room.
class StartCopier {
 public:
  // It takes its turns in `turnstile`, so that a drain's copies of history end after its own.
  StartCopier(os::Loop& loop, Store& store, protocol::ObjectSender& sender,
              os::Turnstile& turnstile);

  // `hold` has been copied to `to`. It returns at once.
  void follow(const format::Hold& hold, const os::Address& to);
  // Eviction spares a start only while a mark is here. So that should not be dropped until this is
  // true, for which it waits a moment.
  os::Task<bool> has_sent(SessionId session);

 private:
  struct Job {
    SessionId session;
    MarkId mark;
    StepRange steps;
    os::Address to;
  };

  os::Task<> run();
  os::Task<> send(Job job);
  bool is_held(const Job& job) const;

  os::Loop& loop_;
  Store& store_;
  protocol::ObjectSender& sender_;
  os::Turnstile& turnstile_;
  std::deque<Job> jobs_;  // The first is under way.
  os::Signal changed_;
  os::Scope task_;
};

}  // namespace tickrec::recorder
