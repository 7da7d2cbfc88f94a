#pragma once

#include <set>

#include "base/ids.hpp"
#include "ledger/keeper/lessee.hpp"

namespace tickrec::ledger {

// Tells each recorder that watches this keeper of the rows that concern it, and of no others, so
// that a recorder's work does not grow with the fleet (rule 19). All of it is only in memory.
//
// It also passes the keeper's lease on, with a word on each of the recorder's marks. Rule 38: a
// reply has a lease only if it has every word that has changed.
class Watches {
 public:
  // `replica` and `lessee` must outlive it.
  Watches(os::Host& host, Replica& replica, Lessee& lessee)
      : loop_(host.loop), replica_(replica), lessee_(lessee), replies_(host.random() / 2) {}

  // Throws kInvalid for a malformed id.
  os::Task<Watch::Reply> answer(Watch request);

  void note(const Entry& chosen);
  // These two are as in Lessee::Owner.
  void note_recall(const MarkId& mark);
  bool is_vouched_for(const MarkId& mark) const;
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
    bool wants_lease = false;
    os::Time leased_until = os::Time::min();
    bool has_ended = false;
    os::Signal news;
  };

  std::shared_ptr<Watcher> renew(const Watch& request);
  void end(RecorderId recorder);
  void tell_all_under(Watcher& watcher, BytesView prefix) const;
  void tell_holders(const MarkId& mark, const Bytes& key, bool is_urgent = true);
  void add_word(const Watcher& watcher, const MarkId& mark, Watch::Reply& reply) const;
  static void tell(Watcher& watcher, const Bytes& key, bool is_urgent = true);

  os::Loop& loop_;
  Replica& replica_;
  Lessee& lessee_;
  uint64_t replies_;  // It starts anywhere, so that no number is used again after a restart.
  std::map<RecorderId, std::shared_ptr<Watcher>> watchers_;
  std::set<std::pair<MarkId, RecorderId>> holders_;
  std::vector<std::shared_ptr<Watcher>> ended_;  // Their recorders may not know, and have leases.
};

}  // namespace tickrec::ledger
