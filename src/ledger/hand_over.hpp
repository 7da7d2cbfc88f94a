#pragma once

#include <vector>

#include "ledger/client.hpp"
#include "ledger/state.pb.h"

namespace tickrec::ledger {

// Rows of a superseded lineage, on their way to the one that goes on. They wait in memory.
class HandOver {
 public:
  explicit HandOver(const Lineage& superseded);
  // From one of its keepers.
  explicit HandOver(const Keepers& superseded);

  void add(BytesView key, BytesView value);
  bool empty() const { return changes_.empty(); }
  // Keeps trying until the ledger has them all. `client` must outlive the task.
  static os::Task<> send(HandOver rows, os::Loop& loop, Client& client);

 private:
  Change heading_;              // With no rows.
  std::vector<Bytes> changes_;  // Serialised, which takes far less memory.
};

}  // namespace tickrec::ledger
