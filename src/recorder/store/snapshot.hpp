#pragma once

#include <memory>
#include <vector>

#include "protocol/inventory.pb.h"
#include "recorder/store/row.hpp"

// Turns a session that is in memory into a table and a row, and back.
namespace tickrec::recorder {

class Store;

// It is true only until the task that took it next waits.
struct Snapshot {
  bool is_empty() const { return !row->head.has_history && row->holds.empty(); }

  std::unique_ptr<Row> row;  // With no generation, and no places for the next two.
  Bytes table;
  protocol::Inventory listing;  // What a gateway is told, but for the report.
  std::vector<ObjectId> reports;
  std::vector<Place> unsynced;  // Of all that the row relies on.
  std::vector<Place> own;       // Of the objects that nothing else pins.
  bool is_verified = true;      // All of those that it holds.
  // Shared objects that are in no pool, in groups that will probably die together. The row is of no
  // use unless there are none.
  std::vector<std::vector<ObjectNumber>> unpooled;
};
Snapshot take_snapshot(const Store& store, const SessionId& session);

// Whether only a write of its table stands between the session and being paged out.
bool may_leave_memory(const Store& store, const SessionId& session);
// The row must have just stopped being out. Nobody is told, unless something turns out to be lost.
void load_table(Store& store, const Row& row, BytesView table);

}  // namespace tickrec::recorder
