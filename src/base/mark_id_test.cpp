#include "base/mark_id.hpp"

#include <gtest/gtest.h>

namespace tickrec {
namespace {

// Rooms and recorders of different versions must agree. Python's uuid5(NAMESPACE_DNS, "python.org")
// is 886313e1-3b8a-5372-9b90-0c9aee199e5d.
TEST(MarkId, IsTheEndsOfANameBasedUuid) {
  const auto session = SessionId::parse("6ba7b8109dad11d180b400c04fd430c8");
  EXPECT_EQ(derive_mark_id(session, "python.org").hex(), "886313e13b8aee199e5d");
}

}  // namespace
}  // namespace tickrec
