#include "game/instrument/decoder.hpp"

#include <gtest/gtest.h>

#include "game/runtime/layout.hpp"

namespace tickrec::marks {
namespace {

using namespace std::string_view_literals;

Store::Kind kind_of_xsave_at(uint64_t target) {
  constexpr std::string_view kXsaveByRip = "\x0f\xae\x25"sv;
  Bytes code(kXsaveByRip);
  const uint64_t end = ingame::kLibraryAddress + code.size() + sizeof(uint32_t);
  ByteWriter(code).fixed(static_cast<uint32_t>(target - end));
  return decode(ingame::kLibraryAddress, code).store.kind;
}

// An unknown store has the whole world scanned, and a server runs such an xsave in every step.
TEST(Decoder, ALargeStoreIsUnknownOnlyIfItMayReachTheWorld) {
  EXPECT_EQ(kind_of_xsave_at(ingame::kRuntimeAddress), Store::Kind::kNone);
  EXPECT_EQ(kind_of_xsave_at(ingame::kGlobalsAddress), Store::Kind::kUnknown);
  EXPECT_EQ(kind_of_xsave_at(ingame::kWorldAddress - 1024), Store::Kind::kUnknown);
  EXPECT_EQ(decode(ingame::kLibraryAddress, "\x0f\xae\x27"sv).store.kind, Store::Kind::kUnknown);
}

}  // namespace
}  // namespace tickrec::marks
