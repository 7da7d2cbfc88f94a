#include "gateway/sign_in/provider.hpp"

#include "gateway/sign_in/test_key.hpp"
#include "os/real_host.hpp"

namespace tickrec::sign_in {
namespace {

// It answers at once, so no clock is involved.
class Naming : public ::testing::Test, http::Client {
 protected:
  std::string name_of(const Json& in_id_token, const Json& in_user_info) {
    Json claims{{"iss", "https://id"}, {"aud", "us"},   {"sub", "7"}, {"iat", 0},
                {"exp", 600},          {"groups", "qa"}};
    claims.update(in_id_token);
    user_info_ = in_user_info;
    user_info_["sub"] = "7";
    Provider provider(real_.loop(), *this, config);
    const Json tokens{{"id_token", key_.sign(claims, "ES256")}, {"access_token", "a"}};
    return real_.run(provider.identify(tokens, {})).name;
  }

  Config config{.issuer = "https://id", .client_id = "us"};

 private:
  os::Task<http::Reply> send(http::Call call) override {
    http::Reply reply{200};
    reply.body = page_at(call.url).dump();
    co_return reply;
  }
  Json page_at(const std::string& url) const {
    if (url == "https://id/me") return user_info_;
    if (url == "https://id/keys") return {{"keys", Json::array({key_.described()})}};
    return {{"issuer", "https://id"},
            {"jwks_uri", "https://id/keys"},
            {"userinfo_endpoint", "https://id/me"}};
  }

  os::RealHost real_;
  const TestKey key_{cjose_jwk_create_EC_random(CJOSE_JWK_EC_P_256, nullptr)};
  Json user_info_;
};

const Json kAna{{"email", "ana@studio"}};
const Json kVerifiedAna{{"email", "ana@studio"}, {"email_verified", true}};

TEST_F(Naming, TakesAnAddressThatEitherSourceHasVerified) {
  EXPECT_EQ(name_of(kVerifiedAna, Json::object()), "ana@studio");
  EXPECT_EQ(name_of(Json::object(), kVerifiedAna), "ana@studio");
  EXPECT_EQ(name_of(kAna, kVerifiedAna), "ana@studio");
  EXPECT_EQ(name_of(kAna, kAna), "7@id");
}

TEST_F(Naming, NeverTakesOneAddressForVerifiedBecauseAnotherIs) {
  config.groups_claim = "roles";  // So that the user info is needed.
  EXPECT_EQ(name_of({{"email", "boss@studio"}}, kVerifiedAna), "7@id");
  EXPECT_EQ(name_of({{"email_verified", true}}, kAna), "7@id");
}

TEST_F(Naming, TrustsAnAddressIfToldToUnlessItIsCalledUnverified) {
  config.trusts_email = true;
  EXPECT_EQ(name_of(kAna, Json::object()), "ana@studio");
  EXPECT_EQ(name_of({{"email", "ana@studio"}, {"email_verified", false}}, kAna), "7@id");
}

}  // namespace
}  // namespace tickrec::sign_in
