#include "os/tls.hpp"

#include <gmock/gmock.h>

#include "base/error.hpp"
#include "os/signing.hpp"

namespace tickrec::os {
namespace {

using testing::HasSubstr;
using Side = TlsContext::Side;

struct Conversation {
  Conversation(const Identity& trusted, const Identity& server_identity)
      : Conversation(TlsContext(Side::kClient, {.authority = trusted.certificate}),
                     server_identity) {}
  Conversation(const TlsContext& clients, const Identity& server_identity)
      : client(clients.open(revoked)),
        server(TlsContext(Side::kServer, {.certificate = server_identity.certificate,
                                          .private_key = server_identity.private_key})
                   .open()) {}

  void exchange() {
    const Bytes sent = client->take_output();
    wire += sent;
    server->receive(sent, heard);
    Bytes ignored;
    client->receive(server->take_output(), ignored);
  }

  std::shared_ptr<RevokedCertificates> revoked = std::make_shared<RevokedCertificates>();
  std::unique_ptr<TlsSession> client, server;
  Bytes wire, heard;
};

TEST(Tls, CarriesTextThatTheWireNeverShows) {
  const Identity authority = make_authority();
  Conversation talk(authority, make_server_identity(authority));
  talk.exchange();
  ASSERT_TRUE(talk.client->ready());
  talk.client->send("hidden state");
  talk.exchange();
  EXPECT_EQ(talk.heard, "hidden state");
  EXPECT_THAT(talk.wire, testing::Not(HasSubstr("hidden")));
}

TEST(Tls, AServerOfAnotherClusterIsNotTrusted) {
  Conversation talk(make_authority(), make_server_identity(make_authority()));
  EXPECT_THAT([&] { talk.exchange(); },
              testing::ThrowsMessage<Error>(HasSubstr("not from this cluster")));
}

TEST(Tls, ARevokedCertificateGetsNothingEvenOnAnOpenConnection) {
  const Identity authority = make_authority();
  const Identity leaked = make_server_identity(authority);
  const auto is_refused = testing::ThrowsMessage<Error>(HasSubstr("was revoked"));
  Conversation fresh(authority, leaked);
  fresh.revoked->insert(certificate_digest(leaked.certificate));
  EXPECT_THAT([&] { fresh.exchange(); }, is_refused);

  Conversation open(authority, leaked);
  open.revoked->insert(certificate_digest(make_server_identity(authority).certificate));
  open.exchange();
  open.revoked->insert(certificate_digest(leaked.certificate));
  EXPECT_THAT([&] { open.client->send("a token"); }, is_refused);
}

struct TlsWithATicket : testing::Test {
  TlsWithATicket() { EXPECT_FALSE(resumes_with(first)); }

  bool resumes_with(const Identity& server) const {
    Conversation talk(clients, server);
    talk.exchange();
    talk.client->send("a call");
    talk.exchange();
    EXPECT_EQ(talk.heard, "a call");
    return talk.client->is_resumed();
  }

  const Identity authority = make_authority();
  const Identity first = make_server_identity(authority);
  const TlsContext clients{Side::kClient, {.authority = authority.certificate}};
};

TEST_F(TlsWithATicket, EveryServerWithThatCertificateTakesIt) {
  for (int server = 0; server < 3; ++server) EXPECT_TRUE(resumes_with(first));
}

TEST_F(TlsWithATicket, AServerWithAnotherCertificateGivesItsOwn) {
  const Identity second = make_server_identity(authority);
  EXPECT_FALSE(resumes_with(second));
  EXPECT_TRUE(resumes_with(second));
}

TEST_F(TlsWithATicket, ItLetsNoRevokedOrForeignServerIn) {
  Conversation leaked(clients, first);
  leaked.revoked->insert(certificate_digest(first.certificate));
  EXPECT_THAT([&] { leaked.exchange(); }, testing::ThrowsMessage<Error>(HasSubstr("was revoked")));

  Conversation foreign(clients, make_server_identity(make_authority()));
  EXPECT_THAT([&] { foreign.exchange(); },
              testing::ThrowsMessage<Error>(HasSubstr("not from this cluster")));
}

TEST_F(TlsWithATicket, OneFromARevokedServerDoesNotKeepOutItsSuccessor) {
  Conversation talk(clients, make_server_identity(authority));
  talk.revoked->insert(certificate_digest(first.certificate));
  talk.exchange();
  EXPECT_TRUE(talk.client->ready());
}

}  // namespace
}  // namespace tickrec::os
