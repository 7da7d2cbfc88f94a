#pragma once

#include <set>

#include "base/ids.hpp"
#include "ledger/keeper/replica.hpp"

namespace tickrec::ledger {

// Tells each recorder that watches this keeper of the rows that concern it, and of no others, so
// that a recorder's work does not grow with the fleet (rule 19). All of it is only in memory.
class Watches {
 public:
  // `replica` must outlive it.
  Watches(os::Host& host, Replica& replica)
      : loop_(host.loop), replica_(replica), replies_(host.random() / 2) {}

  // Throws kInvalid for a malformed id.
  os::Task<Watch::Reply> answer(Watch request);

  void note(const Entry& chosen);
  // Those that have not been renewed since `time`. Their recorders must start new ones.
  void end_before(os::Time time);

 private:
  struct Watcher {
    explicit Watcher(os::Loop& loop) : news(loop) {}

    uint64_t watch = 0;
    uint64_t sequence = 0;
    uint64_t first_reply = 0;
    os::Time renewed;
    std::set<MarkId> marks;
    // Keys that it has yet to acknowledge, each with the reply that last had it as it is, or 0.
    std::map<Bytes, uint64_t> untold;
    bool has_ended = false;
    os::Signal news;
  };

  std::shared_ptr<Watcher> renew(const Watch& request);
  void end(RecorderId recorder);
  void tell_all_under(Watcher& watcher, BytesView prefix) const;
  static void tell(Watcher& watcher, const Bytes& key);

  os::Loop& loop_;
  Replica& replica_;
  uint64_t replies_;  // It starts anywhere, so that no number is used again after a restart.
  std::map<RecorderId, std::shared_ptr<Watcher>> watchers_;
  std::set<std::pair<MarkId, RecorderId>> holders_;
};

}  // namespace tickrec::ledger
