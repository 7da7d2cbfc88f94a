#include "ledger/judge.hpp"
#include "ledger/judging.hpp"

using namespace tickrec;
using namespace tickrec::ledger;

// No run of changes stops a keeper, or leaves a purged mark with other rows. A byte gives each
// one's length.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const Rows none;
  Table table(none);
  Context context{.copies = 1, .bin_time_ms = 3};
  for (BytesView rest(reinterpret_cast<const char*>(data), size); !rest.empty();) {
    const BytesView change = rest.substr(1, static_cast<uint8_t>(rest[0]));
    rest.remove_prefix(1 + change.size());
    context.time_ms = ++context.entry;
    judge(table, context, change);
    on_tick(table, context);
  }
  const TypedTable rows(table);
  for (const auto& [key, purge] : rows.under<PurgeRow>(kPurgeRows)) {
    const MarkId id = mark_in(key);
    TICKREC_ASSERT(!rows.has(mark_key(id)) && !rows.has(bin_key(id)));
    TICKREC_ASSERT(rows.under<EditRow>(edits_prefix(id)).empty());
  }
  return 0;
}
