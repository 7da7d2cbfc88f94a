#pragma once

#include "graft/addresses.hpp"
#include "graft/image.hpp"

namespace tickrec::graft {

// Gives the image a segment with what the dynamic loader needs, and points the patch's dynamic
// section at that. The pieces must be in place. Returns the address and size of each section that
// it has replaced, by name.
//
// An import's number is that of its gate, whose address the world may have. So each keeps the
// number that it has in the recorded build.
std::map<std::string_view, std::pair<uint64_t, uint64_t>> add_dynamic_tables(
    const Placement& placement, const Addresses& addresses, Image& image);

}  // namespace tickrec::graft
