#include <nlohmann/json.hpp>

#include "base/files.hpp"
#include "base/text.hpp"
#include "cli/command.hpp"
#include "protocol/authority.hpp"
#include "protocol/settings_file.hpp"

namespace tickrec::cli {
namespace {

using protocol::Role;

constexpr std::array kRoles{Role::kServer, Role::kRoom, Role::kOperator};

struct Init {
  std::string folder;
  std::string life = fmt::format("{}d", protocol::kMachineTokenLife.count());

  void declare(Arguments& arguments) {
    arguments.required("DIR", folder, "A new folder for the key and the settings files");
    arguments.optional("--expires", life, "How long the tokens last (default: 730d)");
  }

  std::filesystem::path file_of(Role role) const {
    return std::filesystem::path(folder) / fmt::format("{}.toml", protocol::role_name(role));
  }

  Exit run(Context& context) const {
    if (!protocol::is_given(context.flags(), "gateways")) {
      fail(Cause::kInvalid, "say where the gateways will be, as in --gateways gw1:7400,gw2:7400");
    }
    const protocol::Settings& settings = context.settings();
    const auto token_life = parse_long_duration(life);
    for (const Role role : kRoles) {
      if (!exists(file_of(role)) || protocol::Authority::exists_in(folder)) continue;
      fail(Cause::kRefused, "{} is there already, and would be overwritten; choose another folder",
           printable(file_of(role).native()));
    }
    const auto authority = protocol::Authority::create(folder);
    Json files;
    for (const Role role : kRoles) {
      const std::string name(protocol::role_name(role));
      protocol::Membership member{settings.gateways};
      if (protocol::is_given(context.flags(), "copies")) member.copies = settings.copies;
      if (protocol::is_given(context.flags(), "recorders")) member.recorders = settings.recorders;
      member.credentials = authority.issue(context.host(), name, role, token_life);
      write_file(file_of(role), protocol::settings_text(member), 0600);
      files[name] = file_of(role);
    }
    if (context.json()) {
      Context::print(files);
      return Exit::kOk;
    }
    fmt::print(
        "Made a cluster's credentials in {0}:\n"
        "  server.toml    copy to each machine that runs a gateway, recorder or worker\n"
        "  room.toml      copy to each machine that runs rooms\n"
        "  operator.toml  yours\n"
        "  authority.key  signs tokens; keep it off the servers\n"
        "Give each engineer a file of their own:\n"
        "  tickrec token NAME --dir {0} > NAME.toml\n",
        printable(folder));
    if (!protocol::is_given(context.flags(), "recorders")) {
      fmt::print(
          "To start rooms and re-run marks while no gateway is up, add a few recorders to each "
          "file:\n"
          "  recorders = [\"rec1:7410\", \"rec2:7410\", \"rec3:7410\"]\n");
    }
    return Exit::kOk;
  }
};

const Registered<Init> kInit(
    Topic::kCluster, "init", "Make a cluster's credentials and settings files",
    "tickrec init studio --gateways gw1:7400,gw2:7400 --recorders r1:7410,r2:7410,r3:7410");

}  // namespace
}  // namespace tickrec::cli
