#include "gateway/sign_in/id_token.hpp"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "base/error.hpp"
#include "gateway/sign_in/test_key.hpp"

namespace tickrec::sign_in {
namespace {

const Json kClaims{{"iss", "https://a"}, {"aud", "us"},   {"sub", "ana"},
                   {"nonce", "n"},       {"iat", 10'000}, {"exp", 10'600}};
const Expected kExpected{"https://a", "us", 10'000'000, "n", "ana"};

Json set_of(const std::vector<Json>& keys) { return {{"keys", keys}}; }

TEST(IdToken, IsTakenWithAnyOfTheProvidersKeys) {
  const TestKey other = TestKey::rsa(), rsa = TestKey::rsa();
  const TestKey curve(cjose_jwk_create_EC_random(CJOSE_JWK_EC_P_256, nullptr));
  const Json keys = set_of({"junk", other.described(), rsa.described(), curve.described()});
  for (const std::string& token :
       {rsa.sign(kClaims, "RS256"), rsa.sign(kClaims, "PS384"), curve.sign(kClaims, "ES256")})
    EXPECT_EQ(signed_claims(token, keys), kClaims);
  EXPECT_EQ(signed_claims(rsa.sign(kClaims, "RS256"), set_of({other.described()})), std::nullopt);
}

TEST(IdToken, IsNotTakenWithAWeakKeyOrOneForAnotherUse) {
  const TestKey weak = TestKey::rsa(1024), key = TestKey::rsa();
  EXPECT_EQ(signed_claims(weak.sign(kClaims, "RS256"), set_of({weak.described()})), std::nullopt);
  for (const Json& limit : {Json{{"use", "enc"}}, Json{{"alg", "PS256"}}}) {
    Json limited = key.described();
    limited.update(limit);
    EXPECT_EQ(signed_claims(key.sign(kClaims, "RS256"), set_of({limited})), std::nullopt);
  }
  EXPECT_THROW(signed_claims(key.sign(kClaims, "RS256", R"(["b64"])"), set_of({key.described()})),
               Error);
}

TEST(IdToken, IsRefusedIfItIsCutOrChanged) {
  const TestKey key = TestKey::rsa();
  const Json keys = set_of({key.described()});
  const std::string token = key.sign(kClaims, "RS256");
  const auto is_taken = [&](const std::string& text) {
    try {
      return signed_claims(text, keys).has_value();
    } catch (const Error&) {
      return false;
    }
  };
  // The last letter of base64 has bits to spare.
  for (size_t place = 0; place + 1 < token.size(); ++place) {
    std::string changed = token;
    changed[place] = changed[place] == 'A' ? 'B' : 'A';
    EXPECT_FALSE(is_taken(token.substr(0, place)) || is_taken(changed)) << place;
  }
}

TEST(IdToken, NeedsEachClaimToBeRight) {
  const auto with = [](const Json& patch) {
    Json claims = kClaims;
    claims.merge_patch(patch);
    return claims;
  };
  check_claims(kClaims, kExpected);
  check_claims(with({{"aud", Json::array({"us"})}, {"azp", "us"}, {"nbf", 10'060}}), kExpected);
  for (const char* wrong :
       {R"({"iss": "https://a/"})", R"({"iss": null})", R"({"aud": ["us", "them"]})",
        R"({"aud": null})", R"({"azp": "them"})", R"({"exp": 9800})", R"({"exp": "never"})",
        R"({"exp": null})", R"({"iat": null})", R"({"nbf": 10200})", R"({"nonce": null})",
        R"({"sub": "bo"})", R"({"sub": 7})"})
    EXPECT_THROW(check_claims(with(Json::parse(wrong)), kExpected), Error) << wrong;
}

}  // namespace
}  // namespace tickrec::sign_in
