#pragma once

#include <cjose/cjose.h>
#include <gtest/gtest.h>

#include <memory>
#include <nlohmann/json.hpp>

#include "base/json.hpp"

namespace tickrec::sign_in {

// A provider's key, for tests.
class TestKey {
 public:
  explicit TestKey(cjose_jwk_t* key) : key_(key, &cjose_jwk_release) {}
  static TestKey rsa(size_t bits = 2048) {
    return TestKey(cjose_jwk_create_RSA_random(bits, nullptr, 0, nullptr));
  }

  Json described() const {
    const std::unique_ptr<char, decltype(&std::free)> text(
        cjose_jwk_to_json(key_.get(), false, nullptr), &std::free);
    return Json::parse(text.get());
  }
  std::string sign(const Json& object, const char* algorithm,
                   const char* critical = nullptr) const {
    const std::unique_ptr<cjose_header_t, decltype(&cjose_header_release)> header(
        cjose_header_new(nullptr), &cjose_header_release);
    cjose_header_set(header.get(), CJOSE_HDR_ALG, algorithm, nullptr);
    if (critical != nullptr) cjose_header_set_raw(header.get(), "crit", critical, nullptr);
    const std::string claims = object.dump();
    const std::unique_ptr<cjose_jws_t, decltype(&cjose_jws_release)> token(
        cjose_jws_sign(key_.get(), header.get(), reinterpret_cast<const uint8_t*>(claims.data()),
                       claims.size(), nullptr),
        &cjose_jws_release);
    const char* text = "";
    EXPECT_TRUE(cjose_jws_export(token.get(), &text, nullptr));
    return text;
  }

 private:
  std::unique_ptr<cjose_jwk_t, decltype(&cjose_jwk_release)> key_;
};

}  // namespace tickrec::sign_in
