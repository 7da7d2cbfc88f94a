#include "http/client/url.hpp"

#include <gmock/gmock.h>

namespace tickrec::http {
namespace {

TEST(Url, EncodesAllButUnreservedLetters) {
  EXPECT_EQ(form_encode({{"a b", "x/y+z&é~"}, {"c", ""}}), "a%20b=x%2Fy%2Bz%26%C3%A9~&c=");
}

TEST(Url, AnOriginLeavesOutWhatMayBeSecret) {
  EXPECT_EQ(origin_of("HTTPS://ana:pw@Chat.Example:8443/T0/x?y#z", "it").text(),
            "https://chat.example:8443");
  EXPECT_EQ(origin_of("http://[::1]?a@b", "it").text(), "http://[::1]");
}

TEST(Url, KnowsLoopback) {
  for (const char* url : {"http://localhost:1", "http://127.0.0.2/", "http://[::1]:80"})
    EXPECT_TRUE(origin_of(url, "it").is_loopback()) << url;
  for (const char* url :
       {"http://localhost.example", "http://127.0.0.1@a.example", "http://10.0.0.1"})
    EXPECT_FALSE(origin_of(url, "it").is_loopback()) << url;
}

TEST(Url, RefusesWhatIsMalformed) {
  for (const char* url : {"", "chat.example", "file:///etc/passwd", "http://", "http://a b/",
                          "http://a:port/", "http://a:65536", "http://a:/", "http://[x]/",
                          "http://a\\@b/", "http://a@b@c/", "http://a/\n"})
    EXPECT_THROW(origin_of(url, "it"), Error) << url;
}

}  // namespace
}  // namespace tickrec::http
