#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "os/host.hpp"

// A whole cluster on this machine's loopback, for trying tickrec out and for a single developer.
namespace tickrec::local {

struct Member {
  std::string role;  // The tickrec command that it runs.
  std::string name;  // Also its machine's name, since each stands for a machine of its own.
  os::Address listen;
  os::Address http;
};

// Where a local cluster's parts listen and keep their files.
class Layout {
 public:
  Layout(std::filesystem::path folder, unsigned first_port, unsigned recorders);

  // The first port, from 7400 up, that starts a free run long enough for such a cluster.
  static unsigned find_ports(unsigned recorders);

  const std::filesystem::path& folder() const { return folder_; }
  const std::vector<Member>& members() const { return members_; }
  std::vector<os::Address> addresses(std::string_view role) const;
  std::string web_page() const { return "http://" + members_.front().http + "/"; }

  std::filesystem::path user_settings() const { return folder_ / "tickrec.toml"; }
  std::filesystem::path server_settings() const { return folder_ / "server.toml"; }
  std::filesystem::path log_of(const Member& member) const {
    return folder_ / "logs" / (member.name + ".log");
  }

  // Writes both settings files with fresh tokens, and the cluster's key if there is none.
  void write_settings(os::Host& host) const;

 private:
  std::filesystem::path folder_;
  std::vector<Member> members_;
};

}  // namespace tickrec::local
