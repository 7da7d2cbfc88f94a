#include <gmock/gmock.h>

#include "protocol/access.hpp"
#include "sim/universe.hpp"

namespace tickrec::protocol {
namespace {

using namespace std::chrono_literals;

struct Signers : testing::Test {
  Signer make_signer(Role highest, Role own = Role::kSigner,
                     const os::Identity& by = sim::authority()) const {
    const std::string key = os::make_authority().private_key;
    return {make_token({"signer", signer_name(highest, key), own, now + 60'000}, by.private_key),
            key};
  }
  bool admits(Role role, const Signer& signer, const std::string& name = "ana@a") {
    try {
      return gatekeeper.identify(make_token({"id", name, role, INT64_MAX}, signer)).role == role;
    } catch (const Error& error) {
      EXPECT_EQ(error.cause(), Cause::kDenied);
      return false;
    }
  }

  sim::Universe universe;
  sim::Process process{universe, "a"};
  const int64_t now = process.host().loop.unix_ms();
  Gatekeeper gatekeeper{process.host().loop, sim::authority().certificate};
};

TEST_F(Signers, GiveOnlyPeoplesRolesUpToTheirOwn) {
  const Signer signer = make_signer(Role::kEngineer);
  EXPECT_TRUE(admits(Role::kViewer, signer) && admits(Role::kEngineer, signer));
  EXPECT_FALSE(admits(Role::kOperator, signer));
  EXPECT_FALSE(admits(Role::kEngineer, signer, "room"));
  for (const Role role : {Role::kRoom, Role::kServer, Role::kMonitor, Role::kSigner})
    EXPECT_FALSE(admits(role, make_signer(Role::kOperator)) || admits(role, make_signer(role)));
}

TEST_F(Signers, AreMadeOnlyByTheClustersKey) {
  const Signer signer = make_signer(Role::kOperator);
  const std::string other_key = os::make_authority().private_key;
  EXPECT_FALSE(admits(Role::kViewer, {signer.token, other_key}));
  EXPECT_FALSE(admits(Role::kViewer, make_signer(Role::kOperator, Role::kOperator)));
  EXPECT_FALSE(
      admits(Role::kViewer, make_signer(Role::kOperator, Role::kSigner, os::make_authority())));
  const Caller deputy{"deputy", signer_name(Role::kOperator, other_key), Role::kSigner, INT64_MAX};
  EXPECT_FALSE(admits(Role::kViewer, {make_token(deputy, signer), other_key}));
}

TEST_F(Signers, TakeTheirTokensWithThemWhenTheyExpire) {
  const Signer signer = make_signer(Role::kViewer);
  EXPECT_TRUE(admits(Role::kViewer, signer));
  universe.run_for(61s);
  EXPECT_FALSE(admits(Role::kViewer, signer));
}

TEST_F(Signers, TakeTheirTokensWithThemWhenTheyAreRevoked) {
  const Signer signer = make_signer(Role::kViewer);
  EXPECT_TRUE(admits(Role::kViewer, signer));
  gatekeeper.revoke("signer");
  EXPECT_FALSE(admits(Role::kViewer, signer));
}

}  // namespace
}  // namespace tickrec::protocol
