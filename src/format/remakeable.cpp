#include "format/remakeable.hpp"

namespace tickrec::format {

std::set<ObjectId> remakeable_objects(const Piece& checkpoint) {
  const Bytes& bits = checkpoint.remakeable();
  std::set<ObjectId> found;
  for (int at = 1; at < checkpoint.objects_size(); ++at) {
    if (checkpoint.steps().first() == 0 ||
        (at / 8 < std::ssize(bits) && (bits[at / 8] >> at % 8 & 1) != 0))
      found.emplace(checkpoint.objects(at));
  }
  return found;
}

void inherit_remakeable(Piece& checkpoint, const Piece& earlier) {
  const std::set<ObjectId> keys = remakeable_objects(earlier);
  Bytes& bits = *checkpoint.mutable_remakeable();
  for (int at = 1; at < checkpoint.objects_size(); ++at) {
    if (!keys.contains(ObjectId(checkpoint.objects(at)))) continue;
    bits.resize(at / 8 + 1);
    bits.back() = static_cast<char>(bits.back() | 1 << at % 8);
  }
}

}  // namespace tickrec::format
