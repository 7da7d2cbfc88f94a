#include <sys/stat.h>

#include "base/files.hpp"
#include "base/log.hpp"
#include "base/priority.hpp"
#include "base/process.hpp"
#include "cli/command.hpp"
#include "format/object.hpp"
#include "http/site.hpp"
#include "http/usage_metrics.hpp"
#include "protocol/press_lock.hpp"
#include "recorder/recorder.hpp"

namespace tickrec::cli {
namespace {

constexpr const char* kDefaultAddress = "127.0.0.1:7410";

http::Site::Monitor monitor(const recorder::Recorder& recorder) {
  return {[&] { return recorder.ready() ? recorder.usage().trouble() : "it is checking its disk"; },
          [&](http::Metrics& metrics) { http::measure_usage(metrics, recorder.usage()); },
          [&] { return recorder.ready(); }};
}

std::string kernel_name() {
  return "kernel-" +
         format::object_id(read_file("/proc/sys/kernel/random/boot_id")).hex().substr(0, 12);
}

// Every container has a host name of its own, so there that says nothing of the machine.
std::string failure_domain(const protocol::Settings& settings) {
  constexpr ino_t kHostsOwnNames = 0xEFFFFFFE;  // The kernel's first UTS namespace.
  struct stat names{};
  if (settings.given.contains("machine") || stat("/proc/self/ns/uts", &names) != 0 ||
      names.st_ino == kHostsOwnNames)
    return settings.machine;
  return kernel_name();
}

struct RunRecorder {
  void declare(Arguments& /*arguments*/) {}

  Exit run(Context& context) const {
    keep_freed_buffers();
    give_way_to_steps();
    const protocol::Settings& settings = context.settings();
    protocol::Gatekeeper gatekeeper(context.host().loop, settings.credentials.authority);
    recorder::Recorder recorder(
        context.host(),
        {.listen = settings.listen.empty() ? kDefaultAddress : settings.listen,
         .advertise = [&](const os::Address& bound) { return settings.advertised(bound); },
         .machine = failure_domain(settings),
         .kernel = settings.given.contains("machine") ? "" : kernel_name(),
         .zone = settings.zone,
         .gateways = settings.gateways,
         .seeds = settings.recorders,
         .data = settings.data,
         .uplinks_cache = protocol::uplinks_cache(settings.cache),
         .notes = settings.cache / "recorders",
         .budget_bytes = settings.budget_bytes,
         .mark_share = settings.mark_share,
         .start_share = settings.start_share,
         .copies = settings.copies},
        gatekeeper);
    std::optional<http::Site> site;
    if (!settings.http.empty()) {
      site.emplace(context.real(), settings.http, settings.credentials, gatekeeper,
                   monitor(recorder));
    }
    context.run(context.real().stop_requested());
    if (const os::Outcome<> synced = context.run(os::attempt(recorder.sync())); !synced) {
      log::error("stopped without a last sync", "why", synced.error().what());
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
