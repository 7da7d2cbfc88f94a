#pragma once

#include <atomic>
#include <filesystem>
#include <vector>

#include "base/ids.hpp"

namespace tickrec::api {

// The parts of uploaded patches, in a folder that anybody may empty. Each is a file named by its
// hash, with a checksum and a zstd frame. The least recently used go first. Calls block, and any
// thread may make them.
class PartStore {
 public:
  explicit PartStore(std::filesystem::path folder) : folder_(std::move(folder)) {}

  // Keeps the list, and gives the places in it of the parts to put. Throws kInvalid.
  std::vector<uint32_t> offer(BytesView list);
  // Throws kInvalid if it is no frame of a part.
  void put_frame(BytesView frame);
  void put(BytesView part);
  // Empty if it is not there.
  Bytes frame_of(const ObjectId& hash) const;

 private:
  void write(const ObjectId& hash, BytesView frame);

  const std::filesystem::path folder_;
  std::atomic<uint64_t> untrimmed_bytes_ = UINT32_MAX;  // So the first write looks at the folder.
};

}  // namespace tickrec::api
