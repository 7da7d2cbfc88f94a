#pragma once

#include "recorder/cold/cold_store.hpp"
#include "recorder/cold/surroundings.hpp"

namespace tickrec::recorder {

// Deletes the packs of purged marks. Each holder of a note does so at once. What they all leave, by
// crashing first, is found by a sweep of the store that the fleet's recorders share.
class PackCleaner {
 public:
  PackCleaner(os::Host& host, ColdStores& stores, const ColdSurroundings& surroundings);

  // It goes by tombstones alone: a purge, or that of a note whose holds were all withdrawn.
  void clean(const MarkId& mark);

 private:
  struct Line {
    ColdStore& store;
    std::set<MarkId> waiting;
  };

  os::Task<> work(Line& line);
  os::Task<> clean_some(Line& line);
  os::Task<> sweep();
  os::Task<> sweep(Line& line);

  os::Host& host_;
  const ColdSurroundings& surroundings_;
  std::list<Line> lines_;
  os::Signal grew_;
  os::Scope tasks_;
};

}  // namespace tickrec::recorder
