#pragma once

#include <deque>
#include <future>
#include <map>
#include <set>

#include "format/checkpoint.hpp"
#include "rerun/world_file.hpp"

namespace tickrec::rerun {

// Unpacks a checkpoint into a world while its objects are still arriving, in any order. It keeps an
// object only until the chunks that need it are done, and uses other cores if there are any.
class Restorer {
 public:
  Restorer(const format::Piece& checkpoint, WorldFile& world);
  Restorer(const Restorer&) = delete;
  ~Restorer();

  void take(const format::Object& object);
  // Call it once every object of the piece was given. Returns the hash that the world should now
  // have. Throws kDamaged.
  StateHash finish();

 private:
  void read_manifest(BytesView content);
  void restore_if_complete(size_t index);
  void unpack(size_t index, const format::Object& key, const std::optional<format::Object>& delta);
  void wait_until_unpacking(size_t most);

  const ObjectId manifest_id_;
  const Step step_;
  WorldFile& world_;
  std::optional<format::Manifest> manifest_;
  std::map<ObjectId, format::Object> arrived_;
  std::map<ObjectId, std::set<size_t>> needed_by_;  // Chunks that are not yet restored.
  std::deque<std::future<void>> unpacking_;
};

}  // namespace tickrec::rerun
