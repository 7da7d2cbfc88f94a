#include "http/client/curl_client.hpp"

#include <gmock/gmock.h>

#include "http/server.hpp"
#include "os/scope.hpp"

namespace tickrec::http {
namespace {

using namespace std::chrono_literals;

// The server shares the client's loop, so a client that blocked it would get no answer.
class Calls : public testing::Test, Handler {
 protected:
  std::string url(const std::string& path) const { return "http://" + server_.address() + path; }
  Reply send(Call call) { return real_.run(client_.send(std::move(call))); }
  Cause failure_of(Call call) {
    return real_.run(os::attempt(client_.send(std::move(call)))).error().cause();
  }
  os::Task<> until(std::function<bool()> done) {
    while (!done()) co_await os::sleep(real_.loop(), 1ms);
  }

  Admission admit(Request& /*request*/) override { return limits::kMessageBytes; }
  os::Task<Response> answer(Request request) override {
    seen_.push_back(request);
    if (request.path[0] == "never") {
      co_await until(request.has_hung_up);
      ++hung_up_;
    }
    Response response{request.path[0] == "moved" ? 307 : 200, "text/plain", request.body};
    response.headers["Location"] = url("/elsewhere");
    co_return response;
  }

  os::RealHost real_;
  std::vector<Request> seen_;
  int hung_up_ = 0;
  Server server_{real_, "127.0.0.1:0", {}, *this};
  CurlClient client_{real_};
};

TEST_F(Calls, CarryAnyBytesBothWays) {
  const Bytes body = real_.host().random.bytes(5 * limits::kMiB);
  const Reply reply = send({.method = "PUT",
                            .url = url("/a?b=c"),
                            .headers = {{"X-Name", "ana"}, {"Content-Type", "a/b"}},
                            .body = body,
                            .reply_bytes = body.size()});
  EXPECT_TRUE(reply.ok() && !reply.is_cut && reply.body == body);
  EXPECT_EQ(reply.header("content-type"), "text/plain");
  EXPECT_EQ(seen_.at(0).method, "PUT");
  EXPECT_EQ(seen_[0].text("b"), "c");
  EXPECT_EQ(seen_[0].header("x-name"), "ana");
  EXPECT_EQ(seen_[0].header("content-type"), "a/b");
  EXPECT_EQ(send({.method = "HEAD", .url = url("/a")}).status, 200);
}

TEST_F(Calls, FollowNoRedirect) {
  EXPECT_EQ(send({.method = "POST", .url = url("/moved")}).status, 307);
  EXPECT_EQ(seen_.size(), 1U);
}

TEST_F(Calls, ReadNoMoreThanTheyAskFor) {
  const Reply reply =
      send({.method = "POST", .url = url("/a"), .body = "abcdef", .reply_bytes = 4});
  EXPECT_TRUE(reply.ok() && reply.is_cut);
  EXPECT_EQ(reply.body, "abcd");
}

TEST_F(Calls, RefuseOtherSchemesAndSplitHeaders) {
  EXPECT_EQ(failure_of({.url = "file://" TICKREC_SOURCE_DIR "/README.md"}), Cause::kInvalid);
  EXPECT_EQ(failure_of({.url = url("/a"), .headers = {{"A", "b\r\nC: d"}}}), Cause::kInvalid);
  EXPECT_TRUE(seen_.empty());
}

TEST_F(Calls, TimeOut) {
  EXPECT_EQ(failure_of({.url = url("/never"), .timeout = 50ms}), Cause::kUnavailable);
}

TEST_F(Calls, ThatHangDelayNoOtherAndEndWhenCancelled) {
  constexpr size_t kHanging = 20;
  {
    os::Group<size_t, Reply> hanging(real_.loop());
    for (size_t i = 0; i < kHanging; ++i)
      hanging.add(i, client_.send({.url = url("/never"), .timeout = 1h, .stall = 1h}));
    real_.run(until([&] { return seen_.size() == kHanging; }));
    EXPECT_TRUE(send({.url = url("/a")}).ok());
  }
  real_.run(until([&] { return hung_up_ == kHanging; }));
}

}  // namespace
}  // namespace tickrec::http
