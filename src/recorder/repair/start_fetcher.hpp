#pragma once

#include <deque>

#include "recorder/directory/directory.hpp"
#include "recorder/store/store.hpp"

namespace tickrec::recorder {

// Eviction spares a session's start only where all of it lies beside a mark, and a room that has
// moved has left it elsewhere. So a new mark's holder has the session's other recorders send it.
class StartFetcher {
 public:
  // All of these must outlive it.
  StartFetcher(os::Host& host, Store& store, const protocol::RecorderInfo& self,
               Directory& directory);

  // Its maker has got this window held here. It returns at once.
  void follow(const SessionId& session, const HoldId& window);

 private:
  struct Job {
    SessionId session;
    HoldId window;
    os::Time due;
    int tries = 0;
  };

  os::Task<> run();
  // Returns whether it is worth another try.
  os::Task<bool> fetch(Job job);
  // Asks them in turn until those steps are here. Returns whether all who were asked did their
  // part.
  os::Task<bool> gather(SessionId session, StepRange steps, std::vector<os::Address> others);
  bool has(const SessionId& session, StepRange steps) const;

  os::Host& host_;
  Store& store_;
  const protocol::RecorderInfo& self_;
  Directory& directory_;
  std::deque<Job> jobs_;
  os::Signal added_;
  os::Scope task_;
};

}  // namespace tickrec::recorder
