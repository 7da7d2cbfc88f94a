#pragma once

#include <memory>

#include "os/tls.hpp"

namespace tickrec::os {

// A revocation notice is a certificate's digest, and then the cluster's signature of this text. A
// revoked server can thus make no notice of a sound one.
Bytes revocation_text(BytesView certificate_digest);

// The certificates that a process does not trust: those of its settings, and those of which it, or
// an earlier process of its user, has had a notice.
class Revocations {
 public:
  // `credentials` must outlive it.
  explicit Revocations(const Credentials& credentials);

  // A digest or a notice, on the ledger's word.
  void add(BytesView certificate);
  // Notices end to end, on anyone's word. It keeps those that are new and true. Any bytes will do.
  void hear(BytesView notices);

  // For a new connection. The set grows as more are heard of.
  std::shared_ptr<const RevokedCertificates> digests();
  // End to end. It is only ever added to.
  const Bytes& notices() const { return notices_; }

 private:
  // Whether it was new and true.
  bool take(BytesView notice);

  const Credentials& credentials_;
  const std::shared_ptr<RevokedCertificates> digests_;
  Bytes notices_;
};

}  // namespace tickrec::os
