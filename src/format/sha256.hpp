#pragma once

#include <span>
#include <vector>

#include "base/bytes.hpp"
#include "base/ids.hpp"

namespace tickrec::format {

// The SHA-256 of `content`.
ObjectId object_id(BytesView content);

// How many contents object_ids() hashes side by side. Four take 57% of the time that they would
// take one after another, and two 69%.
constexpr size_t kHashedTogether = 4;
// The object_id() of each, in order.
std::vector<ObjectId> object_ids(std::span<const Bytes> contents);

}  // namespace tickrec::format
