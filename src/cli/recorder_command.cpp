#include "base/computer.hpp"
#include "base/container.hpp"
#include "base/log.hpp"
#include "base/log_output.hpp"
#include "base/orphans.hpp"
#include "base/priority.hpp"
#include "base/process.hpp"
#include "cli/cold_options.hpp"
#include "cli/command.hpp"
#include "format/object.hpp"
#include "http/client/curl_client.hpp"
#include "http/site.hpp"
#include "http/usage_metrics.hpp"
#include "protocol/press_lock.hpp"
#include "recorder/priority.hpp"
#include "recorder/recorder.hpp"

namespace tickrec::cli {
namespace {

constexpr const char* kDefaultAddress = "127.0.0.1:7410";

http::Site::Monitor monitor(const recorder::Recorder& recorder) {
  return {[&] { return recorder.ready() ? recorder.usage().trouble() : "it is checking its disk"; },
          [&](http::Metrics& metrics) {
            const protocol::Usage usage = recorder.usage();
            http::measure_usage(metrics, usage);
            for (const protocol::TeamUsage& team : usage.teams()) http::measure_team(metrics, team);
          },
          [&] { return recorder.ready(); }};
}

// Empty if the settings say which machine this is. All recorders that cannot tell share one name,
// since they may share one disk.
std::string kernel_name(const protocol::Settings& settings) {
  if (settings.given.contains("machine")) return "";
  const BootIdSource source = boot_id_source();
  if (source == BootIdSource::kContainerManager) {
    log::warning("this container hides its computer, so all such recorders count as one machine",
                 "remedy", "set 'machine' to the computer's name");
    return "machine-not-set";
  }
  if (source == BootIdSource::kOperator) {
    log::warning(
        "this recorder counts as a machine of its own, by a boot id that is not the kernel's",
        "remedy", "set 'machine' to the computer's name");
  }
  return "kernel-" + format::object_id(boot_id()).hex().substr(0, 12);
}

bool set_priority(bool is_raised) { return raise_session(is_raised ? kNicenessBesideSteps : 0); }

struct RunRecorder {
  void declare(Arguments& /*arguments*/) {}

  Exit run(Context& context) const {
    keep_freed_buffers();
    give_way_to_steps();
    take_short_turns();
    reap_orphans_if_first();
    const protocol::Settings& settings = context.settings();
    protocol::Gatekeeper gatekeeper(context.host().loop, settings.credentials.authority);
    const std::string kernel = kernel_name(settings);
    recorder::Priority priority(context.host().loop, set_priority, own_cpu_time);
    http::CurlClient client(context.real());
    recorder::Recorder recorder(
        context.host(),
        {.listen = settings.listen.empty() ? kDefaultAddress : settings.listen,
         .advertise = [&](const os::Address& bound) { return settings.advertised(bound); },
         .machine = kernel.empty() || has_computers_host_name() ? settings.machine : kernel,
         .kernel = kernel,
         .zone = settings.zone,
         .gateways = settings.gateways,
         .seeds = settings.recorders,
         .data = settings.data,
         .uplinks_cache = protocol::uplinks_cache(settings.cache),
         .notes = settings.cache / "recorders",
         .on_press = [&] { priority.note_press(); },
         .budget_bytes = settings.budget_bytes,
         .mark_share = settings.mark_share,
         .start_share = settings.start_share,
         .first_team = std::string(protocol::role_name(protocol::Role::kRoom)),
         .paging = {.idle_bytes = settings.idle_memory_bytes},
         .cores = static_cast<unsigned>(usable_cores()),
         .copies = settings.copies,
         .cold = cold_options(settings, context.real(), client)},
        gatekeeper);
    std::optional<http::Site> site;
    if (!settings.http.empty()) {
      site.emplace(context.real(), settings.http, settings.credentials, gatekeeper,
                   monitor(recorder));
    }
    context.run(context.real().stop_requested());
    if (const os::Outcome<> synced = context.run(os::attempt(recorder.sync())); !synced) {
      log::error("stopped without a last sync", "why", synced.error().what());
      log::finish_writing();
      std::_Exit(
          static_cast<int>(Exit::kCouldNotRun));  // Its threads may wait on the disk for good.
    }
    return Exit::kOk;
  }
};

const Registered<RunRecorder> kRecorder(
    Topic::kServices, "recorder", "Store sessions and marks in a folder, within a budget",
    "tickrec recorder --config server.toml --data /var/lib/tickrec --budget 500GB");

}  // namespace
}  // namespace tickrec::cli
