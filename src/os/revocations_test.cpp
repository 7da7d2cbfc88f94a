#include "os/revocations.hpp"

#include <gtest/gtest.h>

#include "os/signing.hpp"

namespace tickrec::os {
namespace {

Bytes notice_of(const Identity& server, const Identity& signer) {
  const Bytes digest = certificate_digest(server.certificate);
  return digest + sign(revocation_text(digest), signer.private_key);
}

TEST(Revocations, BelievesOnlyWhatTheClustersKeyHasSigned) {
  const Identity authority = make_authority();
  const Identity sound = make_server_identity(authority);
  const Identity leaked = make_server_identity(authority);
  const Credentials credentials{.authority = authority.certificate};
  Revocations revocations(credentials);
  const Bytes notice = notice_of(leaked, authority);
  revocations.hear(notice_of(sound, leaked) + notice + notice + "rest");
  revocations.hear(certificate_digest(sound.certificate));
  EXPECT_EQ(*revocations.digests(), RevokedCertificates{certificate_digest(leaked.certificate)});
  EXPECT_EQ(revocations.notices(), notice);
}

}  // namespace
}  // namespace tickrec::os
