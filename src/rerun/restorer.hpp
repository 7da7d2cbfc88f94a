#pragma once

#include <map>
#include <set>

#include "format/checkpoint.hpp"
#include "rerun/world_file.hpp"

namespace tickrec::rerun {

// Unpacks a checkpoint into a world while its objects are still arriving, in any order. It keeps an
// object only until the chunks that need it are done.
class Restorer {
 public:
  Restorer(const format::Piece& checkpoint, WorldFile& world);

  void take(const format::Object& object);
  // Call it once every object of the piece was given. Returns the hash that the world should now
  // have. Throws kDamaged.
  StateHash finish();

 private:
  void read_manifest(BytesView content);
  void check_hash(size_t index, BytesView chunk) const;
  void restore_if_complete(size_t index);

  const ObjectId manifest_id_;
  const Step step_;
  WorldFile& world_;
  std::optional<format::Manifest> manifest_;
  std::map<ObjectId, format::Object> arrived_;
  std::map<ObjectId, std::set<size_t>> needed_by_;  // Chunks that are not yet restored.
  Bytes buffer_;
};

}  // namespace tickrec::rerun
