#pragma once

#include <functional>
#include <vector>

#include "format/records.hpp"

// A step may read a whole map, which is too much for a run of the log. Such readings go into
// objects of their own, which rooms that read the same files share. See docs/formats/readings.md.
namespace tickrec::format {

// More of one step's readings than this go into objects, which other rooms can share.
constexpr size_t kReadingBytesInRun = 64 << 10;

// Returns the readings with all but about twice `kept_bytes` of them replaced by the names of
// objects, which it adds to `objects`.
Bytes store_readings(BytesView readings, size_t kept_bytes, std::vector<Object>& objects);

// The objects that such readings name.
std::vector<ObjectId> objects_of_readings(BytesView stored);
// Undoes store_readings(), but for their order. Throws kDamaged.
Bytes load_readings(BytesView stored, const std::function<BytesView(const ObjectId&)>& content_of);

// Makes the piece name them too, each once.
void add_objects(Packed& packed, std::vector<Object> objects);

}  // namespace tickrec::format
