#pragma once

#include <array>
#include <cstddef>

namespace tickrec::types {

enum Side : size_t { kOriginal, kPatched };
inline constexpr std::array kSides{kOriginal, kPatched};

// One of something for each of two builds, indexed by Side.
template <typename T>
using Both = std::array<T, 2>;

template <typename Make>
auto for_both(const Make& make) {
  return Both<decltype(make(kOriginal))>{make(kOriginal), make(kPatched)};
}

}  // namespace tickrec::types
