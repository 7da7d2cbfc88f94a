#include "base/log.hpp"
#include "cli/command.hpp"
#include "gateway/gateway.hpp"

namespace tickrec::cli {
namespace {

struct Gateway {
  void declare(Arguments& /*arguments*/) {}

  Exit run(Context& context) const {
    const protocol::Settings& settings = context.settings();
    const os::Address listen = settings.listen.empty() ? "127.0.0.1:7400" : settings.listen;
    protocol::Gatekeeper gatekeeper(context.host().loop, settings.credentials.authority);
    const gateway::GatewayOptions options{.listen = listen,
                                          .advertise = settings.advertised(listen),
                                          .peers = settings.gateways,
                                          .data = settings.data,
                                          .copies = settings.copies};
    gateway::Gateway gateway(context.host(), options, gatekeeper);
    log::info("gateway started", "address", gateway.address());
    context.run(context.real().stop_requested());
    return Exit::kOk;
  }
};

const Registered<Gateway> kGateway("gateway",
                                   "Serve the index, the web page and the API; order repairs",
                                   "tickrec gateway --config server.toml --data /var/lib/tickrec");

}  // namespace
}  // namespace tickrec::cli
