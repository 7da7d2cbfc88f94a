#include <boost/algorithm/string/trim.hpp>
#include <nlohmann/json.hpp>

#include "base/limits.hpp"
#include "base/text.hpp"
#include "base/text_file.hpp"
#include "cli/command.hpp"
#include "gateway/sign_in/config.hpp"
#include "protocol/authority.hpp"

namespace tickrec::cli {
namespace {

using protocol::Role;

struct Provider {
  sign_in::Config wanted;
  std::string secret_file;
  std::string folder = protocol::default_cluster_folder();

  void declare(Arguments& arguments) {
    arguments.required("ISSUER", wanted.issuer, "The provider's URL, as it names itself");
    arguments.required("--client-id", wanted.client_id, "As it is registered there");
    arguments.optional("--client-secret-file", secret_file, "A file with that client's secret");
    for (const Role role : {Role::kOperator, Role::kEngineer, Role::kViewer}) {
      arguments.optional(fmt::format("--{}s", protocol::role_name(role)), wanted.groups[role],
                         "A group that gets this role, or '*' for every account. Repeat for more");
    }
    arguments.optional("--groups-claim", wanted.groups_claim,
                       "The claim that lists a person's groups (default: groups)");
    arguments.optional("--scopes", wanted.scopes,
                       "With spaces between (default: openid, and those that the provider lists "
                       "of email, profile, groups and offline_access)");
    arguments.flag("--trust-email", wanted.trusts_email,
                   "Name people by their addresses, though the provider sends no email_verified");
    arguments.optional("--token-life", wanted.token_life,
                       "How long a token lasts before the provider is asked again (default: 1h)");
    arguments.optional("--dir", folder, "The folder of 'tickrec init' or 'tickrec up'");
  }

  Exit run(Context& context) const {
    sign_in::Config config = wanted;
    config.check();
    if (!secret_file.empty()) {
      config.client_secret = boost::trim_copy(read_text_file(secret_file));
      check_text("the client's secret", config.client_secret, limits::kNoteBytes);
      if (config.client_secret.empty())
        fail(Cause::kInvalid, "{} is empty", printable(secret_file));
    }
    const auto authority = protocol::Authority::open(folder);
    config.signer = authority.issue_signer(context.host(), config.highest_role());
    config.authority = authority.certificate();
    const std::string text = sign_in::config_text(config);
    if (context.json()) {
      Context::print({{"file", text}});
    } else {
      fmt::print("{}", text);
    }
    return Exit::kOk;
  }
};

const Registered<Provider> kProvider(
    Topic::kCluster, "provider", "Print the gateways' file for sign-in by OpenID Connect",
    "tickrec provider https://login.example --client-id tickrec --client-secret-file secret.txt "
    "\\\n"
    "    --engineers programmers --viewers qa --dir studio > sign-in.toml");

}  // namespace
}  // namespace tickrec::cli
