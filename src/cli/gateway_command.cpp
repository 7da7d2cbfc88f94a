#include <arpa/inet.h>
#include <ifaddrs.h>
#include <net/if.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <set>

#include "base/fd.hpp"
#include "base/files.hpp"
#include "base/log.hpp"
#include "base/process.hpp"
#include "cli/command.hpp"
#include "cli/rule_runner.hpp"
#include "gateway/api/routes.hpp"
#include "gateway/sign_in/sign_in.hpp"
#include "http/client/curl_client.hpp"
#include "http/client/url.hpp"
#include "os/address.hpp"
#include "os/signing.hpp"
#include "os/tls.hpp"
#include "protocol/settings_file.hpp"

namespace tickrec::cli {
namespace {

namespace fs = std::filesystem;

constexpr const char* kDefaultAddress = "127.0.0.1:7400";

// The next port, unless the settings name one.
os::Address http_address(const protocol::Settings& settings, const os::Address& listening) {
  if (!settings.http.empty()) return settings.http;
  os::HostAndPort parts = os::split_address(listening);
  ++parts.port;
  return os::join_address(parts);
}

// Such a machine may have no ::1. On any other, 127.0.0.1 at the same port would be a stranger.
bool ipv6_listeners_take_ipv4() {
  const Fd socket(::socket(AF_INET6, SOCK_STREAM | SOCK_CLOEXEC, 0), "open a socket");
  int is_ipv6_only = 1;
  socklen_t size = sizeof is_ipv6_only;
  ::getsockopt(socket.get(), IPPROTO_IPV6, IPV6_V6ONLY, &is_ipv6_only, &size);
  return is_ipv6_only == 0;
}

// Its own machine may have no way to the address that a server advertises.
os::Address local_address(const os::Address& listening) {
  os::HostAndPort parts = os::split_address(listening);
  if (parts.host == "0.0.0.0") parts.host = "127.0.0.1";
  if (parts.host == "::") parts.host = ipv6_listeners_take_ipv4() ? "127.0.0.1" : "::1";
  return os::join_address(parts);
}

// A pod's name may resolve only once it is ready, for which recorders must reach it first. Of
// several addresses, nobody can tell which they would use.
os::Address address_by_number(const protocol::Settings& settings, const os::Address& listen) {
  os::HostAndPort parts = os::split_address(listen);
  ifaddrs* first = nullptr;
  if (settings.advertised(listen) == listen || (parts.host != "0.0.0.0" && parts.host != "::") ||
      ::getifaddrs(&first) != 0)
    return {};
  const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> owned(first, ::freeifaddrs);
  unsigned found = 0;
  for (const ifaddrs* each = first; each != nullptr; each = each->ifa_next) {
    if (each->ifa_addr == nullptr || each->ifa_addr->sa_family != AF_INET ||
        (each->ifa_flags & (IFF_UP | IFF_LOOPBACK)) != IFF_UP)
      continue;
    std::array<char, INET_ADDRSTRLEN> text{};
    parts.host = ::inet_ntop(AF_INET, &reinterpret_cast<sockaddr_in*>(each->ifa_addr)->sin_addr,
                             text.data(), text.size());
    ++found;
  }
  return found == 1 ? os::join_address(parts) : os::Address();
}

// On loopback the page is served in plain as well, so a bad file stops only HTTPS.
os::Credentials read_web_identity(const fs::path& file) {
  const Bytes pem = read_file(file);
  const os::Credentials identity{.certificate = pem, .private_key = pem};
  try {
    const os::TlsContext tried(os::TlsContext::Side::kServer, identity);
  } catch (const Error& error) {
    log::warning("HTTPS needs a certificate and its key, not encrypted, in this file", "file",
                 file.native(), "why", error.what());
  }
  return identity;
}

// Browsers do not accept the cluster's kind of certificate. An operator can replace this file.
os::Credentials web_identity(const protocol::Settings& settings, const os::Address& advertised) {
  const fs::path file = settings.data / "web.pem";
  const bool kept = !settings.data.empty();
  if (kept && fs::exists(file)) return read_web_identity(file);
  // Callers know it by one of the names in the settings, and it cannot tell which is its own.
  std::set<std::string> hosts{os::split_address(advertised).host};
  for (const os::Address& gateway : settings.gateways)
    hosts.insert(os::split_address(gateway).host);
  const os::Identity made = os::make_web_identity(hosts);
  if (kept) {
    fs::create_directories(settings.data);
    write_file(file, made.certificate + made.private_key, 0600);
  }
  return {.certificate = made.certificate, .private_key = made.private_key};
}

// A link to this gateway itself works when it is sent, whichever others are down.
std::string page_url(const protocol::Settings& settings, const os::Address& bound,
                     const os::Address& advertised) {
  if (!settings.web_url.empty()) return settings.web_url;
  if (http::origin_of("http://" + bound, "the address").is_loopback()) return "http://" + bound;
  os::HostAndPort parts = os::split_address(bound);
  const bool is_wildcard = parts.host == "0.0.0.0" || parts.host == "::";
  if (is_wildcard || settings.http.empty()) parts.host = os::split_address(advertised).host;
  return "https://" + os::join_address(parts);
}

// None of it is secret. The signer's token lets a command connect, to renew its own.
std::string settings_for_login(const protocol::Settings& settings, const os::Address& self,
                               const sign_in::Config& config) {
  const os::Credentials credentials{
      .token = config.signer.token,
      .authority = settings.credentials.authority,
      .revoked_certificates = settings.credentials.revoked_certificates};
  return protocol::settings_text({settings.gateways.empty() ? std::vector{self} : settings.gateways,
                                  settings.recorders, credentials, settings.copies});
}

// The build folder and an installation have the same layout.
fs::path page_folder() { return own_program().parent_path().parent_path() / "share/tickrec/web"; }

struct Gateway {
  void declare(Arguments& /*arguments*/) {}

  Exit run(Context& context) const {
    const protocol::Settings& settings = context.settings();
    os::Host& host = context.host();
    const os::Address listen = settings.listen.empty() ? kDefaultAddress : settings.listen;
    protocol::Gatekeeper gatekeeper(host.loop, settings.credentials.authority);
    http::CurlClient web(context.real());
    std::optional<sign_in::SignIn> sign_in;
    if (!settings.sign_in.empty()) {
      sign_in.emplace(host, web, gatekeeper,
                      sign_in::read_config(settings.sign_in, settings.credentials.authority));
    }
    const gateway::GatewayOptions options{.listen = listen,
                                          .advertise = settings.advertised(listen),
                                          .peers = settings.gateways,
                                          .data = settings.data,
                                          .copies = settings.copies,
                                          .seeds = settings.recorders,
                                          .by_number = address_by_number(settings, listen),
                                          .sign_in = sign_in ? &*sign_in : nullptr};
    gateway::Gateway gateway(host, options, gatekeeper);

    protocol::Gateways itself(host, {local_address(gateway.address()), options.advertise});
    const api::Backend backend{host, gateway, itself};
    http::Site site(context.real(), http_address(settings, gateway.address()),
                    web_identity(settings, options.advertise), gatekeeper, api::monitor(gateway));
    api::add_catalogue_routes(site, backend);
    api::add_hook_routes(site, backend);
    api::add_sign_in_routes(
        site, gateway, options.sign_in,
        sign_in ? settings_for_login(settings, options.advertise, sign_in->config()) : "");
    api::add_recording_routes(site, backend);
    api::add_upload_routes(site, backend, settings.cache.empty() ? "" : settings.cache / "uploads");
    api::add_page_routes(site, page_folder());
    gateway.hooks().start_delivering(web, page_url(settings, site.address(), options.advertise));
    const RuleRunner rule_runner(settings, itself.addresses());

    log::info("gateway started", "address", gateway.address(), "http", site.address());
    context.run(context.real().stop_requested());
    return Exit::kOk;
  }
};

const Registered<Gateway> kGateway(
    Topic::kServices, "gateway", "Serve the index, the web page and the API; order repairs",
    "tickrec gateway --config server.toml --listen 0.0.0.0:7400 --data /srv/gateway");

}  // namespace
}  // namespace tickrec::cli
