#include "protocol/remaking/keys_to_make.hpp"

#include <algorithm>

#include "format/checkpoint.hpp"
#include "format/recipe.hpp"
#include "format/remakeable.hpp"

namespace tickrec::protocol {
namespace {

using namespace std::chrono_literals;

// The worker fetches and unpacks the build for each world.
constexpr os::Duration kTimePerBuildByte = 5ns;
// A core that is shared with rooms has about a third to spare.
constexpr int kPatiencePerTime = 4;

}  // namespace

bool MakingCosts::favour_making(const format::SessionInfo& session, uint64_t key_bytes) const {
  return format::has_recipe(session) &&
         format::time_to_make(session, key_bytes) +
                 kTimePerBuildByte * static_cast<int64_t>(build_bytes) <
             time_per_sent_byte * static_cast<int64_t>(key_bytes);
}

bool KeysToMake::may_be_in(const format::Piece& piece, const Ids& missing) {
  if (piece.kind() != format::Piece::BASE && piece.kind() != format::Piece::SHORTCUT) return false;
  const std::set<ObjectId> keys = format::remakeable_objects(piece);
  return std::ranges::any_of(missing, [&](const Bytes& id) { return keys.contains(ObjectId(id)); });
}

void KeysToMake::add(const format::Piece& checkpoint, BytesView manifest, const Ids& missing) {
  const std::set<ObjectId> keys = format::remakeable_objects(checkpoint);
  const std::set<ObjectId> lacked(missing.begin(), missing.end());
  uint32_t index = 0;
  for (const format::Chunk& chunk : format::decode_manifest(manifest).chunks) {
    const bool is_wanted =
        chunk.key && keys.contains(chunk.key->id) && lacked.contains(chunk.key->id);
    if (is_wanted && chunks_.emplace(chunk.key->id, index).second) bytes_ += chunk.key->size;
    ++index;
  }
}

os::Duration KeysToMake::patience(const format::SessionInfo& session) const {
  return kPatiencePerTime * format::time_to_make(session, bytes_);
}

Remake KeysToMake::request(const format::SessionInfo& session) const {
  Remake request;
  *request.mutable_session() = session;
  for (const auto& [id, chunk] : chunks_) {
    Remake::Key& key = *request.add_keys();
    key.set_chunk(chunk);
    key.set_object(id.bytes());
  }
  std::sort(request.mutable_keys()->pointer_begin(), request.mutable_keys()->pointer_end(),
            [](const Remake::Key* a, const Remake::Key* b) { return a->chunk() < b->chunk(); });
  return request;
}

}  // namespace tickrec::protocol
