#include "format/stripes.hpp"

#include <algorithm>

#include "base/limits.hpp"
#include "format/compression.hpp"

namespace tickrec::format {
namespace {

bool is_a_checkpoint(const Piece& piece) {
  const auto is_an_id = [](const Bytes& id) { return id.size() == ObjectId::kSize; };
  return piece.kind() == Piece::SHORTCUT && !piece.objects().empty() &&
         std::ranges::all_of(piece.objects(), is_an_id);
}

}  // namespace

size_t stripe_of(BytesView object, size_t stripes) {
  return ByteReader(object).fixed<uint32_t>() % stripes;
}

// Each point names most of the objects of the one before.
void set_striped_points(Hold& hold, const std::vector<Piece>& points) {
  Hold list;
  list.mutable_pieces()->Assign(points.begin(), points.end());
  hold.set_striped_points(compress(list.SerializeAsString()));
}

std::vector<Piece> points_of(const Hold& hold) {
  if (hold.stripes().empty()) return {hold.pieces().begin(), hold.pieces().end()};
  try {
    const auto list =
        parse<Hold>(decompress(hold.striped_points(), limits::kMessageBytes), "split points");
    if (!std::ranges::all_of(list.pieces(), is_a_checkpoint)) return {};
    return {list.pieces().begin(), list.pieces().end()};
  } catch (const Error&) {
    return {};  // They only save time.
  }
}

}  // namespace tickrec::format
