#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <set>

#include "format/checkpoint.hpp"
#include "protocol/fetcher.hpp"
#include "rerun/process/world_file.hpp"

namespace tickrec::rerun {

// A chunk's part of the state hash.
uint64_t hash_chunk(size_t index, BytesView chunk);

// A world that is at hand. Any chunk with the same key follows from it by deltas alone.
struct KnownWorld {
  std::shared_ptr<WorldFile> file;  // Null if there is none.
  // The objects that each chunk of the file is believed to be the XOR of.
  std::vector<std::optional<format::Chunk>> chunks;
};

// Unpacks some of a checkpoint's chunks while their objects are still arriving, in any order, and
// checks each against its part of the step's hash. It keeps an object only until the chunks that
// need it are done, and shares the work with other threads if there are cores for them.
class Restorer {
 public:
  // With no `world`, the chunks are only checked. Both must outlive it. `world` may be the file of
  // `known`, which is then changed.
  Restorer(const format::Manifest& manifest, const std::vector<size_t>& chunks, WorldFile* world,
           const KnownWorld& known = {});
  ~Restorer();

  // What one of all the chunks would want.
  static std::vector<protocol::Wanted> wanted_for(const format::Manifest& manifest,
                                                  const KnownWorld& known);
  // The objects that have not been given yet, in the order of their chunks.
  std::vector<protocol::Wanted> wanted() const;
  // It passes over an object that it does not need. This and finish() throw kDamaged.
  void take(const format::Object& object);
  // Call it once every object was given. Returns the chunks for which the known world was not as
  // believed. They are not restored, and need a Restorer that has none (rule 32).
  [[nodiscard]] std::vector<size_t> finish();

 private:
  class Helpers;
  struct Source {
    bool is_known = false;  // The objects are then deltas against the known world's chunk.
    std::vector<format::ObjectRef> objects;
  };
  static Source source_of(const format::Manifest& manifest, size_t index, const KnownWorld& known);
  void restore_if_complete(size_t index);
  void unpack(size_t index, const std::vector<format::Object>& objects) const;
  void derive(size_t index, const std::vector<format::Object>& deltas);

  const format::Manifest& manifest_;
  WorldFile* const world_;
  const std::shared_ptr<WorldFile> known_;
  std::map<size_t, Source> sources_;
  std::map<ObjectId, format::Object> arrived_;
  std::map<ObjectId, std::set<size_t>> needed_by_;  // Chunks that are not yet restored.
  std::mutex mutex_;                                // For the next.
  std::vector<size_t> unmatched_;
  std::unique_ptr<Helpers> helpers_;
};

// The index of each of its chunks.
std::vector<size_t> all_chunks(const format::Manifest& manifest);

}  // namespace tickrec::rerun
