#pragma once

#include <unordered_map>

#include "format/records.hpp"
#include "os/loop.hpp"
#include "protocol/remaking/remake.pb.h"

namespace tickrec::protocol {

// Weighs having keys of step 0 made against sending them.
struct MakingCosts {
  uint64_t build_bytes = 0;           // With the recipe's other files.
  os::Duration time_per_sent_byte{};  // For three copies from one core.

  // For a person who waits for one, which takes its time at each end in turn.
  MakingCosts for_one_copy() const { return {build_bytes, time_per_sent_byte * 2 / 3}; }
  bool favour_making(const format::SessionInfo& session, uint64_t key_bytes) const;
};

// Those of a recorder's missing objects that are keys of step 0, which its machine could make.
class KeysToMake {
 public:
  using Ids = google::protobuf::RepeatedPtrField<Bytes>;

  // Whether add() might find any in this piece, so that its manifest is worth reading.
  static bool may_be_in(const format::Piece& piece, const Ids& missing);
  // Throws kDamaged.
  void add(const format::Piece& checkpoint, BytesView manifest, const Ids& missing);

  bool empty() const { return chunks_.empty(); }
  bool has(const Bytes& id) const { return chunks_.contains(ObjectId(id)); }
  uint64_t bytes() const { return bytes_; }
  // Until then it would be a waste to send them too.
  os::Duration patience(const format::SessionInfo& session) const;
  Remake request(const format::SessionInfo& session) const;

 private:
  std::unordered_map<ObjectId, uint32_t> chunks_;
  uint64_t bytes_ = 0;
};

}  // namespace tickrec::protocol
