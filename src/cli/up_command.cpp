#include <csignal>
#include <nlohmann/json.hpp>

#include "base/text.hpp"
#include "cli/command.hpp"
#include "cli/local_cluster/cluster.hpp"
#include "os/scope.hpp"

namespace tickrec::cli {
namespace {

struct Up {
  static constexpr bool kRunsServers = true;

  std::string folder = protocol::default_cluster_folder();
  std::optional<uint64_t> port;
  std::optional<uint64_t> recorders;
  bool detach = false;

  void declare(Arguments& arguments) {
    arguments.optional("--dir", folder, "Its data and settings (default: ~/.local/state/tickrec)");
    arguments.optional("--port", port,
                       "The first of its ports (default: as before, or the first free from 7400)");
    arguments.optional("--size", recorders, "How many recorders (default: as before, or 5)");
    arguments.flag("--detach", detach, "Leave it running, until 'tickrec down'");
  }

  Exit run(Context& context) const {
    for (const char* key : {"machine", "listen", "advertise", "http", "data"}) {
      if (!context.flags().contains(key)) continue;
      fail(Cause::kInvalid,
           "'tickrec up' takes no {}, since each of its servers has its own; --dir chooses their "
           "folder, and --port their ports",
           protocol::setting_flag(key));
    }
    const local_cluster::Layout layout(std::filesystem::absolute(folder), port, recorders);
    local_cluster::Cluster cluster(os::RealHost().host(), layout, context.flags());

    os::RealHost real(protocol::load_settings({{"config", layout.user_settings()}}).credentials);
    real.stop_with_terminal();
    real.run(serve(real, context, layout, cluster));
    return Exit::kOk;
  }

  os::Task<> serve(os::RealHost& real, Context& context, const local_cluster::Layout& layout,
                   local_cluster::Cluster& cluster) const {
    enum class Event : uint8_t { kReady, kStop };
    os::Group<Event> events(real.loop());
    events.add(Event::kStop, real.stop_requested());
    events.add(Event::kReady, cluster.ready(real.host()));
    auto first = co_await events.next();
    if (!first->outcome) throw Error(first->outcome.error());
    if (first->key == Event::kReady) {
      announce(context, layout, cluster);
      if (detach) co_return cluster.detach();
      co_await events.next();
    }
    local_cluster::stop_cluster(layout.folder());
  }

  void announce(Context& context, const local_cluster::Layout& layout,
                const local_cluster::Cluster& cluster) const {
    const auto user = protocol::load_settings({{"config", layout.user_settings()}});
    const std::string web = layout.web_page() + "#token=" + user.credentials.token;
    if (context.json()) {
      Json members;
      for (const auto& [member, process] : cluster.running()) {
        members.push_back({{"name", member.name},
                           {"pid", process.pid()},
                           {"listen", member.listen},
                           {"http", member.http}});
      }
      return Context::print(
          {{"config", layout.user_settings()}, {"web", web}, {"members", members}});
    }
    const size_t size = layout.addresses("recorder").size();
    fmt::print("A cluster of {} recorder{} is running on loopback.\n  Web page: {}\n", size,
               size == 1 ? "" : "s", web);
    const bool usual = layout.folder() == protocol::default_cluster_folder();
    if (protocol::default_settings_file() != layout.user_settings()) {
      fmt::print("  To use it: export TICKREC_CONFIG={}\n",
                 printable(layout.user_settings().native()));
    }
    const std::string down = usual ? "tickrec down" : "tickrec down --dir " + printable(folder);
    fmt::print("  To stop it: {}\n", detach ? down : "Ctrl-C");
    std::fflush(stdout);
  }
};

struct Down {
  std::string folder = protocol::default_cluster_folder();

  void declare(Arguments& arguments) {
    arguments.optional("--dir", folder, "The folder that 'tickrec up' was given");
  }

  Exit run(Context& context) const {
    const size_t stopped = local_cluster::stop_cluster(folder);
    if (context.json()) {
      Context::print({{"stopped", stopped}});
    } else if (stopped == 0) {
      fmt::print("No cluster is running in {}.\n", printable(folder));
    } else {
      fmt::print("Stopped the cluster. Its recordings stay in {}.\n", printable(folder));
    }
    return Exit::kOk;
  }
};

const Registered<Up> kUp(Topic::kCluster, "up", "Start a whole cluster on this machine",
                         "tickrec up --detach --budget 20GB");
const Registered<Down> kDown(Topic::kCluster, "down", "Stop the cluster that 'tickrec up' started",
                             "tickrec down");

}  // namespace
}  // namespace tickrec::cli
