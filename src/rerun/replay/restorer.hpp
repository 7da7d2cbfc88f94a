#pragma once

#include <map>
#include <memory>
#include <set>

#include "format/checkpoint.hpp"
#include "protocol/fetcher.hpp"
#include "rerun/process/world_file.hpp"

namespace tickrec::rerun {

// A chunk's part of the state hash.
uint64_t hash_chunk(size_t index, BytesView chunk);

// Unpacks some of a checkpoint's chunks while their objects are still arriving, in any order, and
// checks each against its part of the step's hash. It keeps an object only until the chunks that
// need it are done, and shares the work with other threads if there are cores for them.
class Restorer {
 public:
  // With no `world`, the chunks are only checked. Both must outlive it.
  Restorer(const format::Manifest& manifest, const std::vector<size_t>& chunks, WorldFile* world);
  ~Restorer();

  // The objects that have not been given yet, in the order of their chunks.
  std::vector<protocol::Wanted> wanted() const;
  // It passes over an object that it does not need. This and finish() throw kDamaged.
  void take(const format::Object& object);
  // Call it once every object was given.
  void finish();

 private:
  class Helpers;
  void restore_if_complete(size_t index);
  void unpack(size_t index, const std::vector<format::Object>& objects) const;

  const format::Manifest& manifest_;
  const std::vector<size_t> chunks_;
  WorldFile* const world_;
  std::map<ObjectId, format::Object> arrived_;
  std::map<ObjectId, std::set<size_t>> needed_by_;  // Chunks that are not yet restored.
  std::unique_ptr<Helpers> helpers_;
};

}  // namespace tickrec::rerun
