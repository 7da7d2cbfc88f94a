#pragma once

#include <vector>

#include "format/records.hpp"

// Split points that are too large for one recorder to serve are striped over several. Their hold of
// purpose SPLITS then only describes them: see docs/formats/checkpoint.md.
namespace tickrec::format {

// Which of so many stripes has the object.
size_t stripe_of(BytesView object, size_t stripes);

void set_striped_points(Hold& hold, const std::vector<Piece>& points);
// The points of a hold of purpose SPLITS, striped or not. None if they cannot be read.
std::vector<Piece> points_of(const Hold& hold);

}  // namespace tickrec::format
