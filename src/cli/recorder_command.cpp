#include "cli/command.hpp"
#include "recorder/recorder.hpp"

namespace tickrec::cli {
namespace {

constexpr const char* kDefaultAddress = "127.0.0.1:7410";

struct RunRecorder {
  void declare(Arguments& /*arguments*/) {}

  Exit run(Context& context) const {
    const protocol::Settings& settings = context.settings();
    protocol::Gatekeeper gatekeeper(context.host().loop, settings.credentials.authority);
    recorder::Recorder recorder(
        context.host(),
        {.listen = settings.listen.empty() ? kDefaultAddress : settings.listen,
         .advertise = [&](const os::Address& bound) { return settings.advertised(bound); },
         .machine = settings.machine,
         .zone = settings.zone,
         .gateways = settings.gateways,
         .data = settings.data,
         .budget_bytes = settings.budget_bytes,
         .mark_share = settings.mark_share,
         .copies = settings.copies},
        gatekeeper);
    context.run(context.real().stop_requested());
    context.run(recorder.sync());
    return Exit::kOk;
  }
};

const Registered<RunRecorder> kRecorder(
    "recorder", "Store sessions and marks in a folder, within a budget",
    "tickrec recorder --config server.toml --data /var/lib/tickrec --budget 500GB");

}  // namespace
}  // namespace tickrec::cli
