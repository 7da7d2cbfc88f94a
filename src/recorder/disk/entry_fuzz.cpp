#include "recorder/disk/entry.hpp"

using namespace tickrec;
using namespace tickrec::recorder;

// Whatever surrounds a sound entry, a scan finds it; and any payload is safe to read as a table.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  constexpr SegmentId kSegment{7};
  const BytesView noise(reinterpret_cast<const char*>(data), size);
  const Bytes entry = encode_entry(kSegment, size, EntryKind::kTable, {noise});

  const Bytes file = Bytes(noise) + entry + Bytes(noise);
  bool found = false;
  for (const Entry& scanned : scan_entries(kSegment, file)) {
    found = found || (scanned.offset == size && scanned.payload == noise);
  }
  TICKREC_ASSERT(found);
  TICKREC_ASSERT(decode_table(kSegment, size, entry)->size() == size / sizeof(TableRow));
  return 0;
}
