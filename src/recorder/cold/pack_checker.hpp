#pragma once

#include <map>

#include "protocol/retry.hpp"
#include "recorder/cold/cold_store.hpp"
#include "recorder/cold/notes.hpp"
#include "recorder/cold/surroundings.hpp"

namespace tickrec::recorder {

// Rule 10 for packs. It reads a note's packs back before they are relied on, after any failed read,
// and in a slow scrub. A mark with a bad pack is reported until it has written that again from the
// mark's other copies.
class PackChecker {
 public:
  // `anywhere` gives objects from this recorder's disk, or from the packs of its open notes.
  PackChecker(os::Host& host, ColdStores& stores, Notes& notes,
              const ColdSurroundings& surroundings, protocol::ObjectSource anywhere,
              const ColdOptions& options);

  // Throws kUnavailable unless all its packs were read back a moment ago. That goes on after it has
  // thrown, so a later call succeeds however slow the store is.
  os::Task<> confirm(SharedNote open);
  void suspect(const SharedNote& open);
  void forget(const MarkId& mark);
  uint64_t mended_packs() const { return mended_packs_; }

 private:
  struct Check {
    SharedNote open;
    os::Time due;  // Never, while it is under way.
    os::Time failing_since = os::kNever;
    bool is_damaged = false;
    protocol::Backoff backoff{std::chrono::seconds(2), std::chrono::seconds(30)};
  };

  void ask_for(const SharedNote& open);
  os::Task<> run();
  os::Task<> see_through(SharedNote open);
  os::Task<> check(SharedNote open);
  os::Task<> check_pack(ColdStore& store, SharedNote open, int pack);
  os::Task<cold::PackStore::Objects> gather(MarkId mark, std::vector<ObjectId> ids);
  os::Task<bool> is_still_held(SharedNote open);
  os::Task<> raise_alarm(SharedNote open);
  void report();
  os::Task<> scrub();
  os::Task<> scrub(MarkId mark, uint64_t round);

  os::Host& host_;
  ColdStores& stores_;
  Notes& notes_;
  const ColdSurroundings& surroundings_;
  const protocol::ObjectSource anywhere_;
  const ColdOptions& options_;
  std::map<ObjectId, Check> checks_;         // By the note's root, as are these:
  std::map<ObjectId, os::Time> sound_at_;    // lately.
  std::map<std::string, os::Time> read_at_;  // Packs, lately.
  std::set<const ColdStore*> overrun_;
  size_t running_ = 0;
  uint64_t mended_packs_ = 0;
  size_t wary_for_ = 0;  // The scrub reads this many more packs whole, and with little rest.
  os::Signal alarmed_;
  os::Signal changed_;
  os::Scope tasks_;
};

}  // namespace tickrec::recorder
