#include "state/compare/literal_tails.hpp"

#include <algorithm>

#include "state/compare/literal_bounds.hpp"

namespace tickrec::types {

BytesView LiteralTails::with_tail(uint64_t address) {
  const std::optional<std::string_view> text = program_.literal_at(address);
  if (!text || text->empty()) return {};  // An empty one may be the end of anything.
  // Without optimisation, one piece has all of a file's constants.
  if (!bounds_) bounds_ = literal_bounds_in(program_.file(), Starts::kOfSymbols);
  const auto end = std::ranges::upper_bound(*bounds_, address + text->size());
  if (end == bounds_->end()) return {};
  const BytesView all = program_.file().from(address).substr(0, *end - address);
  const size_t size = all.find_last_not_of('\0') + 1;
  return size > text->size() ? all.substr(0, size) : BytesView();
}

}  // namespace tickrec::types
