#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "format/contents.hpp"
#include "format/records.hpp"

// A step may read a whole map, which is too much for a run of the log. Such readings go into
// objects of their own, which rooms that read the same files share. See docs/formats/readings.md.
namespace tickrec::format {

// More of one step's readings than this go into objects, which other rooms can share.
constexpr size_t kReadingBytesInRun = 64 << 10;
// The same of a set-up's. A session's description goes with every message about it.
constexpr size_t kReadingBytesInSession = 1024;

// Replaces all but about twice `kept_bytes` of some readings with the names of objects. It takes
// them as they come, so that a level is never copied whole.
class ReadingsWriter {
 public:
  ReadingsWriter(Packer& packer, size_t kept_bytes);

  void add(const Reading& reading);
  Bytes finish() &&;

 private:
  // Packed readings. They are cut anywhere, since they are joined again before they are read.
  struct Stream {
    Bytes rest;
    std::vector<size_t> parts;
  };

  void add_run(const Reading& run);
  void finish(Stream& stream);

  Packer& packer_;
  const size_t kept_bytes_;
  Bytes kept_;
  Stream runs_;  // Until there are enough for `contents_`.
  std::optional<ContentsWriter> contents_;
  Stream others_;
};

// The same for readings that are in memory. It adds the objects to `objects`.
Bytes store_readings(BytesView readings, size_t kept_bytes, std::vector<Object>& objects);

// The objects that such readings name,
std::vector<ObjectId> objects_of_readings(BytesView stored);
// and those that these name in turn. Throws kDamaged.
std::vector<ObjectId> further_objects_of_readings(BytesView stored, const ContentOf& content_of);
// Undoes store_readings(), but for their order. Throws kDamaged.
Bytes load_readings(BytesView stored, const ContentOf& content_of);

// Makes the piece name them too, each once.
void add_objects(Packed& packed, std::vector<Object> objects);

}  // namespace tickrec::format
