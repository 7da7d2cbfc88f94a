#include <nlohmann/json.hpp>

#include "base/text.hpp"
#include "cli/command.hpp"
#include "protocol/authority.hpp"
#include "protocol/settings_file.hpp"

namespace tickrec::cli {
namespace {

constexpr std::chrono::days kPersonsTokenLife(90);

struct Token {
  std::string name;
  std::string role = "engineer";
  std::string life;
  std::string folder = protocol::default_cluster_folder();

  void declare(Arguments& arguments) {
    arguments.required("NAME", name, "Whose it is; shown beside their edits and releases");
    arguments.optional("--role", role,
                       "room, viewer, engineer, operator, server or monitor (default: engineer)");
    arguments.optional("--expires", life,
                       "How long it lasts (default: 90d; 730d for any but a person)");
    arguments.optional("--dir", folder, "The folder of 'tickrec init' or 'tickrec up'");
  }

  Exit run(Context& context) const {
    const protocol::Role its_role = protocol::parse_role(role);
    if (its_role == protocol::Role::kSigner)
      fail(Cause::kInvalid, "a signer comes from 'tickrec provider'");
    const std::chrono::days usual_life =
        protocol::kPeopleAndViewers.has(its_role) ? kPersonsTokenLife : protocol::kMachineTokenLife;
    const auto token_life = life.empty() ? usual_life : parse_long_duration(life);
    const auto authority = protocol::Authority::open(folder);
    auto flags = context.flags();
    flags.emplace("config", std::filesystem::path(folder) / "server.toml");
    const protocol::Settings cluster = protocol::load_settings(flags);
    if (cluster.gateways.empty() && cluster.recorders.empty()) {
      fail(Cause::kInvalid,
           "{} names no gateway. If you sent this command's output there, your shell has emptied "
           "it: copy it back from a server, and write the new one elsewhere",
           printable(cluster.file.native()));
    }
    protocol::Membership member{
        with_added(its_role, "gateways", &protocol::Settings::gateways, cluster),
        with_added(its_role, "recorders", &protocol::Settings::recorders, cluster),
        authority.issue(context.host(), name, its_role, token_life), cluster.copies,
        added_settings(its_role, cluster)};
    std::vector<Bytes>& revoked = member.credentials.revoked_certificates;
    for (const Bytes& digest : cluster.credentials.revoked_certificates) {
      if (std::ranges::count(revoked, digest) == 0) revoked.push_back(digest);
    }
    const protocol::Caller caller = protocol::read_token(member.credentials.token);
    const std::string text = protocol::settings_text(member);
    if (context.json()) {
      Context::print(
          {{"id", protocol::printed_token_id(caller.token_id, member.credentials.authority)},
           {"token", member.credentials.token},
           {"expires_unix_ms", caller.expires_unix_ms},
           {"settings", text}});
    } else {
      fmt::print("{}", text);
    }
    return Exit::kOk;
  }

  std::vector<protocol::SettingLine> old_settings(protocol::Role of) const {
    const auto file =
        std::filesystem::path(folder) / fmt::format("{}.toml", protocol::role_name(of));
    if (protocol::kPeopleAndViewers.has(of) || !exists(file)) return {};
    return protocol::read_settings_file(file);
  }

  // An old list that shares no address with the cluster's is from before a move.
  std::vector<os::Address> with_added(protocol::Role of, const std::string& key,
                                      std::vector<os::Address> protocol::Settings::* list,
                                      const protocol::Settings& cluster) const {
    std::vector<os::Address> addresses = cluster.*list;
    const auto is_listed = [&](const os::Address& address) {
      return std::ranges::count(addresses, address) > 0;
    };
    for (const protocol::SettingLine& line : old_settings(of)) {
      if (line.key != key) continue;
      const std::vector<os::Address> old = protocol::restore_settings({{key, line.value}}).*list;
      if (!old.empty() && !addresses.empty() && std::ranges::none_of(old, is_listed)) {
        fmt::print(stderr,
                   "Left out {}, since {}.toml's {} have none in common with server.toml's.\n",
                   printable(fmt::to_string(fmt::join(old, ", "))), protocol::role_name(of), key);
      }
      if (std::ranges::none_of(old, is_listed)) continue;
      for (const os::Address& address : old) {
        if (is_listed(address)) continue;
        addresses.push_back(address);
        fmt::print(stderr, "Kept {0}, which only {1}.toml lists. If it is retired, take it out.\n",
                   printable(address), protocol::role_name(of));
      }
    }
    return addresses;
  }

  // What an operator has added to the file that the new one will replace.
  std::map<std::string, std::string> added_settings(protocol::Role of,
                                                    const protocol::Settings& cluster) const {
    std::vector<std::string> written_anew{"token", "authority", "certificate", "private_key",
                                          "revoked_certificates"};
    if (!cluster.gateways.empty()) written_anew.emplace_back("gateways");
    if (!cluster.recorders.empty()) written_anew.emplace_back("recorders");
    if (cluster.copies != protocol::Settings().copies) written_anew.emplace_back("copies");
    std::map<std::string, std::string> added;
    for (const protocol::SettingLine& line : old_settings(of)) {
      if (std::ranges::count(written_anew, line.key) == 0) added[line.key] = line.value;
    }
    return added;
  }
};

const Registered<Token> kToken(Topic::kCluster, "token", "Print a settings file with a new token",
                               "tickrec token qa-lead --role engineer --dir studio > qa-lead.toml");

}  // namespace
}  // namespace tickrec::cli
