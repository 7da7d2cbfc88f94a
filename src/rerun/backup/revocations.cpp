#include "rerun/backup/revocations.hpp"

#include <nlohmann/json.hpp>
#include <set>

#include "base/files.hpp"
#include "base/json.hpp"
#include "base/text.hpp"
#include "os/signing.hpp"

namespace tickrec::rerun {
namespace {

struct Revoked {
  std::set<std::string> tokens;
  std::set<std::string> certificates;  // In hex.
  bool operator==(const Revoked&) const = default;
};

std::filesystem::path file_for(const BackupFolder& folder, const protocol::Settings& settings) {
  const std::string& authority = settings.credentials.authority;
  return folder.path() /
         fmt::format("revoked-{}.json", to_hex(os::certificate_digest(authority).substr(0, 8)));
}

Revoked read(const std::filesystem::path& file) try {
  if (!exists(file)) return {};
  const Json json = Json::parse(read_file(file));
  return {json.at("tokens"), json.at("certificates")};
} catch (const Json::exception&) {
  fail(Cause::kDamaged, "{} is damaged; delete it, and the next backup writes it anew",
       printable(file.native()));
}

// Returns whether the ledger confirmed them.
bool add_those_of(const Cluster& cluster, Revoked& revoked) {
  protocol::GetVersion request;
  request.set_with_revocations(true);
  const auto reply = cluster.real.run(cluster.gateways.call(request));
  revoked.tokens.insert(reply.revocations().tokens().begin(), reply.revocations().tokens().end());
  for (const Bytes& certificate : reply.revocations().certificates())
    revoked.certificates.insert(to_hex(certificate));
  return reply.has_revocations() && reply.as_of().confirmed();
}

}  // namespace

bool back_up_revocations(const Cluster& cluster, const BackupFolder& folder,
                         const protocol::Settings& settings) {
  const std::filesystem::path file = file_for(folder, settings);
  const Revoked earlier = read(file);
  Revoked all = earlier;
  const bool is_confirmed = add_those_of(cluster, all);
  if (all != earlier)
    folder.write(file, to_line({{"tokens", all.tokens}, {"certificates", all.certificates}}));
  return is_confirmed;
}

void restore_revocations(const Cluster& cluster, const BackupFolder& folder,
                         const protocol::Settings& settings) {
  const Revoked wanted = read(file_for(folder, settings));
  if (wanted.tokens.empty()) return;
  Revoked there;
  add_those_of(cluster, there);
  const auto revoke = [&](const std::string& token, const std::string& certificate) {
    protocol::RevokeToken request;
    request.set_token_id(token);
    request.set_certificate(from_hex(certificate));
    cluster.real.run(cluster.gateways.call(request));
  };
  for (const std::string& token : wanted.tokens) {
    if (!there.tokens.contains(token)) revoke(token, "");
  }
  // A request must name a token too, and any that is revoked will do.
  for (const std::string& certificate : wanted.certificates) {
    if (!there.certificates.contains(certificate)) revoke(*wanted.tokens.begin(), certificate);
  }
}

}  // namespace tickrec::rerun
