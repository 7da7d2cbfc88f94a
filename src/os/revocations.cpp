#include "os/revocations.hpp"

#include "base/files.hpp"
#include "base/ids.hpp"
#include "base/log.hpp"
#include "os/signing.hpp"

namespace tickrec::os {
namespace {

constexpr size_t kDigestBytes = 32;
constexpr size_t kNoticeBytes = kDigestBytes + 64;
constexpr size_t kMostNotices = 1000;  // From one source, since each false one costs a check.

}  // namespace

Bytes revocation_text(BytesView certificate_digest) {
  return Bytes("tickrec revokes ").append(certificate_digest);
}

Revocations::Revocations(const Credentials& credentials)
    : credentials_(credentials),
      digests_(std::make_shared<RevokedCertificates>(credentials.revoked_certificates.begin(),
                                                     credentials.revoked_certificates.end())) {}

void Revocations::add(BytesView certificate) {
  digests_->emplace(certificate.substr(0, kDigestBytes));
  hear(certificate);
}

// Each has an empty file of its own, so processes need no lock, and none can be half written.
void Revocations::hear(BytesView notices) {
  const std::filesystem::path folder = credentials_.revocations_folder;
  notices = notices.substr(0, kMostNotices * kNoticeBytes);
  for (; notices.size() >= kNoticeBytes; notices.remove_prefix(kNoticeBytes)) {
    const BytesView notice = notices.substr(0, kNoticeBytes);
    if (!take(notice) || folder.empty()) continue;
    try {
      std::filesystem::create_directories(folder);
      if (!exists(folder / to_hex(notice))) write_file(folder / to_hex(notice), "");
    } catch (const std::exception& error) {
      log::debug("could not keep the notice of a revoked certificate", "why", error.what());
    }
  }
}

std::shared_ptr<const RevokedCertificates> Revocations::digests() {
  std::error_code none;
  for (const auto& file :
       std::filesystem::directory_iterator(credentials_.revocations_folder, none)) {
    const std::string name = file.path().filename();
    if (name.size() == 2 * kNoticeBytes &&
        name.find_first_not_of("0123456789abcdef") == std::string::npos)
      take(from_hex(name));
  }
  return digests_;
}

bool Revocations::take(BytesView notice) {
  const BytesView digest = notice.substr(0, kDigestBytes);
  if (notices_.find(notice) != Bytes::npos || credentials_.authority.empty() ||
      !verify(revocation_text(digest), notice.substr(kDigestBytes), credentials_.authority))
    return false;
  digests_->emplace(digest);
  notices_.append(notice);
  return true;
}

}  // namespace tickrec::os
