#include "cold/s3_bucket.hpp"

#include <gmock/gmock.h>

#include <deque>

#include "format/object.hpp"
#include "sim/universe.hpp"

namespace tickrec::cold {
namespace {

using testing::ElementsAre;
using testing::EndsWith;
using testing::HasSubstr;

// The examples of "Signature Calculations for the Authorization Header", in the S3 API Reference.
TEST(S3Signing, MatchesAmazonsExamples) {
  const S3Key key{"AKIAIOSFODNN7EXAMPLE", "wJalrXUtnFEMI/K7MDENG/bPxRfiCYEXAMPLEKEY"};
  const auto signature = [&](S3Request request) {
    request.headers["host"] = "examplebucket.s3.amazonaws.com";
    request.body_sha256 = format::object_id("").hex();
    return signed_headers(request, key, "us-east-1", 1'369'353'600'000).at("authorization");
  };
  EXPECT_THAT(signature({"GET", "/test.txt", {}, {{"range", "bytes=0-9"}}}),
              EndsWith("f0e8bdb87c964420e857bd35b5d6ed310bd44f0170aba48dd91039c6036bdb41"));
  EXPECT_THAT(signature({"GET", "/", {{"prefix", "J"}, {"max-keys", "2"}}}),
              EndsWith("34b48302e7b5fa45bde8084f4b7868a86f0a534bc59db6670ed5711ef69dc6f7"));
}

std::string parsed(std::string_view url, const std::string& endpoint = "") {
  try {
    const S3Place place = parse_s3_place(url, "", endpoint);
    return fmt::format("{}://{}{}/{} in {}", place.scheme, place.host, place.root, place.prefix,
                       place.region);
  } catch (const Error& error) {
    return error.what();
  }
}

TEST(S3Place, IsReadAsPeopleWriteIt) {
  EXPECT_EQ(parsed("s3://marks"), "https://marks.s3.us-east-1.amazonaws.com/ in us-east-1");
  EXPECT_EQ(parsed("s3://a.b//old/marks/?region=eu-west-1"),
            "https://s3.eu-west-1.amazonaws.com/a.b/old/marks/ in eu-west-1");
  EXPECT_EQ(parsed("s3://marks/?endpoint=http://store:9000/", "https://other"),
            "http://store:9000/marks/ in us-east-1");
  EXPECT_EQ(parsed("s3://marks", "https://other"), "https://other/marks/ in us-east-1");
  EXPECT_THAT(parsed("s3://"), HasSubstr("no bucket"));
  EXPECT_THAT(parsed("s3://id:secret@marks"), HasSubstr("only letters"));
  EXPECT_THAT(parsed("s3://marks/../x"), HasSubstr("only letters"));
  EXPECT_THAT(parsed("s3://marks?zone=a"), HasSubstr("takes only region"));
  EXPECT_THAT(parsed("s3://marks?endpoint=http://store/marks"), HasSubstr("only a scheme"));
}

struct S3 : testing::Test, http::Client {
  os::Task<http::Reply> send(http::Call call) override {
    urls.push_back(call.url);
    last = call;
    http::Reply reply = replies.at(0);
    replies.pop_front();
    co_return reply;
  }
  void will_reply(int status, Bytes body) { replies.push_back({status, {}, std::move(body)}); }

  std::deque<http::Reply> replies;
  std::vector<std::string> urls;
  http::Call last;
  sim::Universe universe;
  sim::Process process{universe, "one"};
  S3Bucket bucket{
      process.host(), *this, parse_s3_place("s3://b/p", "", "http://store"), {"id", "secret"}};
};

TEST_F(S3, AFileIsMissingOnlyIfTheStoreSaysThatOfTheFile) {
  will_reply(404, "<Error><Code>NoSuchKey</Code></Error>");
  EXPECT_EQ(process.run(bucket.get("f")), std::nullopt);
  for (const char* body : {"<Error><Code>NoSuchBucket</Code></Error>", "<html>Not found", ""}) {
    will_reply(404, body);
    EXPECT_THROW(process.run(bucket.get("f")), Error);
    will_reply(404, body);
    EXPECT_THROW(process.run(bucket.has("f")), Error);
  }
}

TEST_F(S3, ARequestIsRepeatedIfTheStoreAsksForThat) {
  will_reply(500, "<Error><Code>InternalError</Code></Error>");
  will_reply(503, "<Error><Code>SlowDown</Code></Error>");
  will_reply(409, "<Error><Code>ConditionalRequestConflict</Code></Error>");
  will_reply(200, "");
  process.run(bucket.put("f", "abc", Bucket::IfThere::kLeave));
  EXPECT_TRUE(replies.empty());
  EXPECT_EQ(last.body, "abc");
  EXPECT_EQ(last.headers["content-md5"], "kAFQmDzST7DWlj99KOF/cg==");
}

TEST_F(S3, ARequestIsNotRepeatedForEverNorAfterARefusal) {
  for (int i = 0; i < 4; ++i) will_reply(503, "");
  EXPECT_THROW(process.run(bucket.get("f")), Error);
  for (const int status : {400, 403, 409, 507}) {
    will_reply(status, "<Error><Code>Other</Code></Error>");
    EXPECT_THROW(process.run(bucket.get("f")), Error);
  }
  EXPECT_EQ(urls.size(), 8);
}

// A pack is deleted on the strength of an empty listing.
TEST_F(S3, AListingEndsOnlyWhenTheStoreSaysSo) {
  will_reply(200,
             "<ListBucketResult><IsTruncated>true</IsTruncated>"
             "<NextContinuationToken>a/&amp;</NextContinuationToken></ListBucketResult>");
  will_reply(
      200,
      "<ListBucketResult><IsTruncated>false</IsTruncated><Contents><Key>p/f/2</Key></Contents>"
      "<CommonPrefixes><Prefix>p/f/1/</Prefix></CommonPrefixes></ListBucketResult>");
  EXPECT_THAT(process.run(bucket.list("f", "", 5)), ElementsAre("1", "2"));
  EXPECT_THAT(urls.back(), HasSubstr("continuation-token=a%2F%26"));
  for (const char* body : {"", "<html>Sign in</html>", "<ListBucketResult><Contents>"}) {
    will_reply(200, body);
    EXPECT_THROW(process.run(bucket.list("f", "", 5)), Error);
  }
}

}  // namespace
}  // namespace tickrec::cold
