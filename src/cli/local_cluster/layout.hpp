#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "os/host.hpp"

// A whole cluster on this machine's loopback, for trying tickrec out and for a single developer.
namespace tickrec::local_cluster {

using Flags = std::map<std::string, std::string>;  // Settings, by key.

struct Member {
  std::string role;  // The tickrec command that it runs.
  std::string name;  // Also its machine's name, since each stands for a machine of its own.
  os::Address listen;
  os::Address http;
};

// Where a local cluster's parts listen and keep their files.
class Layout {
 public:
  // By default it has as many recorders as it had before, or else five. It has the same ports if
  // they are free, or else the first free run from 7400. Throws kRefused rather than leave out a
  // recorder that has a folder.
  Layout(std::filesystem::path folder, std::optional<uint64_t> first_port,
         std::optional<uint64_t> size);

  const std::filesystem::path& folder() const { return folder_; }
  const std::vector<Member>& members() const { return members_; }
  std::vector<os::Address> addresses(std::string_view role) const;
  std::string web_page() const { return "http://" + members_.front().http + "/"; }

  std::filesystem::path user_settings() const { return folder_ / "tickrec.toml"; }
  std::filesystem::path server_settings() const { return folder_ / "server.toml"; }
  std::filesystem::path log_of(const Member& member) const {
    return folder_ / "logs" / (member.name + ".log");
  }

  // Writes both settings files with fresh tokens, and the cluster's key if there is none. They keep
  // what was added to them. The budget, share and copies are taken from whichever was edited,
  // unless `flags` or the environment give others.
  void write_settings(os::Host& host, Flags flags) const;

 private:
  // What both files were given, by which an edit to one of them is told.
  std::filesystem::path last_start() const { return folder_ / "last-start"; }

  std::filesystem::path folder_;
  std::vector<Member> members_;
};

}  // namespace tickrec::local_cluster
