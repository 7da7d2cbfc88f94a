#include "sdk/shared_memory/client_keys.hpp"

#include <gtest/gtest.h>

namespace tickrec::shared_memory {
namespace {

TEST(ClientKeys, ATicketThatIsGivenAgainCountsAsNew) {
  const auto keys = std::make_unique<ClientKeys>();
  for (uint32_t client = 0; client < ClientKeys::kClients; ++client) keys->issue(client);
  const ClientKey again = keys->issue(0);
  keys->issue(ClientKeys::kClients);
  EXPECT_EQ(keys->find(0), again);
  EXPECT_EQ(keys->find(1), std::nullopt);
  EXPECT_NE(keys->find(2), std::nullopt);
}

}  // namespace
}  // namespace tickrec::shared_memory
