#include "protocol/authority.hpp"

#include <sstream>

#include "base/files.hpp"
#include "base/text.hpp"
#include "protocol/settings_file.hpp"

namespace tickrec::protocol {
namespace {

constexpr const char* kKeyFile = "authority.key";
constexpr const char* kCertificateFile = "authority.pem";
constexpr const char* kRevokedFile = "revoked-certificates";  // A digest on each line.

// Only the key cannot be replaced: every server's settings have the certificate too.
std::string certificate_in(const std::filesystem::path& folder) {
  const std::filesystem::path servers = folder / "server.toml";
  if (!exists(folder / kCertificateFile) && exists(servers)) {
    for (const SettingLine& line : read_settings_file(servers)) {
      if (line.key == "authority") return line.value;
    }
  }
  return read_file(folder / kCertificateFile);
}

}  // namespace

bool Authority::exists_in(const std::filesystem::path& folder) {
  return std::filesystem::exists(folder / kKeyFile);
}

Authority Authority::create(const std::filesystem::path& folder) {
  if (exists_in(folder)) {
    fail(Cause::kRefused, "{} already has a cluster's key; choose another folder",
         printable(folder.native()));
  }
  const os::Identity identity = os::make_authority();
  std::filesystem::create_directories(folder);
  sync_name(folder);
  write_file(folder / kCertificateFile, identity.certificate);
  write_file(folder / kKeyFile, identity.private_key, 0600);
  return Authority(folder, identity);
}

Authority Authority::open(const std::filesystem::path& folder) {
  if (!exists_in(folder)) {
    fail(Cause::kNotFound, "{} has no {}; give --dir the folder that 'tickrec init' made",
         printable(folder.native()), kKeyFile);
  }
  return Authority(folder, {certificate_in(folder), read_file(folder / kKeyFile)});
}

os::Credentials Authority::issue(os::Host& host, const std::string& name, Role role,
                                 std::chrono::milliseconds life) const {
  const Caller caller{to_hex(host.random.bytes(kTokenIdBytes)), name, role,
                      host.loop.unix_ms() + life.count()};
  os::Credentials credentials{make_token(caller, identity_.private_key), identity_.certificate};
  credentials.revoked_certificates = revoked_certificates();
  if (role == Role::kServer) {
    os::Identity server = os::make_server_identity(identity_);
    credentials.certificate = std::move(server.certificate);
    credentials.private_key = std::move(server.private_key);
  }
  return credentials;
}

Signer Authority::issue_signer(os::Host& host, Role highest) const {
  const std::string key = os::make_authority().private_key;
  return {issue(host, signer_name(highest, key), Role::kSigner, kMachineTokenLife).token, key};
}

std::vector<Bytes> Authority::revoked_certificates() const {
  std::vector<Bytes> digests;
  std::istringstream list(exists(folder_ / kRevokedFile) ? read_file(folder_ / kRevokedFile) : "");
  for (std::string hex; list >> hex;) digests.push_back(from_hex(hex));
  return digests;
}

void Authority::note_revoked(BytesView certificate_digest) const {
  std::string list;
  for (const Bytes& digest : revoked_certificates()) {
    if (digest != certificate_digest) list += to_hex(digest) + "\n";
  }
  write_file(folder_ / kRevokedFile, list + to_hex(certificate_digest) + "\n");
}

}  // namespace tickrec::protocol
