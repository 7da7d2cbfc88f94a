#pragma once

#include <map>
#include <memory>

#include "load/disk_fault.hpp"

#include "load/run.hpp"

namespace tickrec::load {

// One recorder, gateway or worker of this driver's, through all its restarts.
class Server {
 public:
  Server(Run& run, Role role, Machine machine);

  Role role() const { return role_; }
  Machine machine() const { return machine_; }
  std::filesystem::path data() const { return disk() / "data"; }
  std::filesystem::path log() const;
  std::optional<gid_t> group() const { return group_; }
  // Of its process, unless it is down.
  std::vector<pid_t> pids() const;
  void signal(int number) const;

  // Faults may overlap, so it runs again when each stop() has had its start(). It begins stopped.
  void stop(int number);
  os::Task<> ended();
  os::Task<> start();
  void cut_power();
  // Deletes its files. It must have ended.
  os::Task<> wipe();

  // Brings the figures below up to date, and deals with an end that no event caused.
  void observe();
  uint64_t bytes_written() const { return written_; }
  double cpu_s() const { return cpu_s_; }

 private:
  std::filesystem::path disk() const;
  void launch();

  Run& run_;
  Role role_;
  Machine machine_;
  std::optional<gid_t> group_;
  std::optional<Volume> volume_;
  unsigned stops_ = 1;
  std::shared_ptr<Child> child_;

  uint64_t written_ = 0;
  uint64_t written_before_launch_ = 0;
  double cpu_s_ = 0;
  double cpu_before_launch_s_ = 0;
};

// The servers on this driver's machines.
class Servers {
 public:
  explicit Servers(Run& run);

  os::Task<> start();
  // For the observer, returns once the gateways have heard from its recorders.
  os::Task<> wait_until_ready();
  // Null if `machine` has no such server, or is another driver's.
  Server* find(Role role, Machine machine);
  std::vector<Server*> all(Role role);

 private:
  os::Task<> watch();

  Run& run_;
  std::map<std::pair<Role, Machine>, Server> servers_;
  os::Scope scope_;
};

// Where a server at `host` listens: on every address, unless `host` is a loopback one.
os::Address listen_address(os::HostAndPort where);

}  // namespace tickrec::load
