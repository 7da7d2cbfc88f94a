#include "state/types/address_search.hpp"

#include <gtest/gtest.h>

#include <cstring>

namespace tickrec::types {
namespace {

TEST(AddressSearch, FindsAnAddressAtAnyOffset) {
  for (const uint64_t address : {ingame::kLibraryAddress, ingame::kWorldLimitAddress}) {
    for (size_t offset = 0; offset + kAddressBytes <= 300; ++offset) {
      Bytes bytes(300, '*');
      std::memcpy(&bytes[offset], &address, kAddressBytes);
      std::vector<size_t> found;
      for_each_possible_address(bytes, [&](size_t start) { found.push_back(start); });
      ASSERT_EQ(found, std::vector{offset});
    }
  }
}

}  // namespace
}  // namespace tickrec::types
