#include "state/compare/literal_ends.hpp"

#include <algorithm>

#include "state/compare/literal_bounds.hpp"

namespace tickrec::types {

LiteralEnds::LiteralEnds(const Program& program)
    : program_(program), ends_(literal_bounds_in(program.file(), Starts::kOfPieces)) {}

BytesView LiteralEnds::with_inner_zero(uint64_t address) const {
  const std::optional<std::string_view> text = program_.literal_at(address);
  const auto end = std::ranges::upper_bound(ends_, address);
  if (!text || end == ends_.end() || program_.wide_literal_around(address)) return {};
  BytesView bytes = program_.file().from(address).substr(0, *end - address);
  bytes = bytes.substr(0, bytes.find_last_not_of('\0') + 1);
  return bytes.size() > text->size() ? bytes : BytesView();
}

}  // namespace tickrec::types
