#include "http/site.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>

#include "base/log.hpp"
#include "base/text.hpp"
#include "os/signal.hpp"

namespace tickrec::http {
namespace {

constexpr const char* kHealthPath = "/health";
constexpr std::string_view kBearer = "Bearer ";

bool matches(const std::vector<std::string>& pattern, Request& request) {
  request.wildcards.clear();
  for (size_t i = 0; i < pattern.size(); ++i) {
    if (pattern[i] == "**") return true;
    if (i == request.path.size() || (pattern[i] != "*" && pattern[i] != request.path[i]))
      return false;
    if (pattern[i] == "*") request.wildcards.push_back(request.path[i]);
  }
  return pattern.size() == request.path.size();
}

// A second line of defence: browsers say where a request comes from, and pages cannot lie about it.
bool is_cross_site(const Request& request) {
  const std::string site = request.header("sec-fetch-site");
  if (!site.empty()) return site != "same-origin" && site != "none";
  const std::string origin = request.header("origin");
  return !origin.empty() && !origin.ends_with("://" + request.header("host"));
}

void require_known(const Fields& query, const std::vector<std::string>& known) {
  for (const auto& [name, value] : query) {
    if (std::ranges::count(known, name) > 0) continue;
    fail(Cause::kInvalid, "'{}' is not a parameter here; this route takes {}", printable(name),
         known.empty() ? "none" : fmt::to_string(fmt::join(known, ", ")));
  }
}

Response ask_for_another_token(const Error& denial) {
  Response response = error_response(401, "denied", denial.what());
  response.headers["WWW-Authenticate"] = "Bearer";
  return response;
}

}  // namespace

Site::Site(os::RealHost& real, const os::Address& address, const os::Credentials& identity,
           protocol::Gatekeeper& gatekeeper, Monitor monitor)
    : loop_(real.loop()),
      started_(loop_.now()),
      gatekeeper_(gatekeeper),
      monitor_(std::move(monitor)),
      allowances_(real.loop()),
      server_(real, address, identity, *this) {
  add({"GET", kHealthPath, std::nullopt, std::bind_front(&Site::health, this)});
  add({"GET", "/metrics", protocol::kMonitors, std::bind_front(&Site::metrics, this)});
}

void Site::add(Route route) {
  std::vector<std::string> pattern = parse_target(route.path).path;
  routes_.emplace_back(std::move(pattern), std::move(route));
}

const Site::Route* Site::route_for(Request& request) const {
  const std::string method = request.method == "HEAD" ? "GET" : request.method;
  for (const auto& [pattern, route] : routes_) {
    if (route.method == method && matches(pattern, request)) return &route;
  }
  return nullptr;
}

Handler::Admission Site::admit(Request& request) {
  const Route* route = route_for(request);
  std::optional<Response> refusal;
  if (route == nullptr) {
    refusal = error_response(404, "not_found", "there is no such path, or not with this method");
  } else if ((route->roles || route->method != "GET") && is_cross_site(request)) {
    refusal = error_response(403, "denied", "another web site may not use this API");
  } else if (route->roles) {
    try {
      const std::string authorization = request.header("authorization");
      if (!boost::istarts_with(authorization, kBearer)) {
        fail(Cause::kDenied, "send a token from 'tickrec token' as 'Authorization: Bearer TOKEN'");
      }
      request.caller = gatekeeper_.identify(authorization.substr(kBearer.size()));
      request.caller.arrived = loop_.now();
    } catch (const Error& error) {
      refusal = ask_for_another_token(error);
    }
  }
  const bool is_public = route != nullptr && !route->roles;
  // A load balancer would take a refusal for ill health, and the answer costs no more.
  if (is_public && route->path == kHealthPath) return uint64_t{0};
  if (!allowances_.admit(request, is_public)) {
    refusal = error_response(
        429, "too_many",
        fmt::format("the limit is {} requests a second; slow down", Allowances::kPerSecond));
    refusal->headers["Retry-After"] = "1";
  }
  if (refusal) return *refusal;
  if (is_public) return route->method == "GET" ? 0 : std::min(route->body_bytes, kSmallBodyBytes);
  request.caller.require(*route->roles, request.method + " " + route->path);
  require_known(request.query, route->parameters);
  return route->body_bytes;
}

os::Task<Response> Site::answer(Request request) {
  const Route* route = route_for(request);
  if (route->roles) co_await wait_for_revocations();
  try {
    gatekeeper_.require_unrevoked(request.caller.token_id);
  } catch (const Error& error) {
    co_return ask_for_another_token(error);
  }
  Response response;
  const os::Time began = loop_.now();
  try {
    os::Task<Response> answering = route->answer(std::move(request));
    response = co_await answering;
  } catch (const Error& error) {
    response = error_response(error);
  } catch (const std::exception& error) {
    log::error("HTTP request failed", "route", route->path, "error", error.what());
    response = error_response(Error(Cause::kInternal, error.what()));
  }
  const std::chrono::duration<double, std::milli> took = loop_.now() - began;
  response.headers["Server-Timing"] = fmt::format("answer;dur={:.1f}", took.count());
  // Recordings hold users' text and images, none of which may ever run as a page.
  response.headers.insert(
      {{"Content-Security-Policy", "default-src 'none'; frame-ancestors 'none'"},
       {"X-Content-Type-Options", "nosniff"},
       {"Cross-Origin-Resource-Policy", "same-origin"},
       {"Referrer-Policy", "no-referrer"},
       {"Cache-Control", "no-store"}});
  co_return response;
}

// Not for long, since a server that is cut off must still be monitored.
os::Task<> Site::wait_for_revocations() {
  using namespace std::chrono_literals;
  while (loop_.now() < started_ + 3s && !monitor_.knows_revocations())
    co_await os::sleep(loop_, 10ms);
}

os::Task<Response> Site::health(Request /*request*/) const {
  const std::string trouble = monitor_.trouble();
  Response response{trouble.empty() ? 200 : 503, "text/plain; charset=utf-8",
                    (trouble.empty() ? "ok" : trouble) + "\n"};
  co_return response;
}

os::Task<Response> Site::metrics(Request /*request*/) const {
  Metrics metrics;
  monitor_.measure(metrics);
  Response response{200, "text/plain; version=0.0.4; charset=utf-8", metrics.text()};
  co_return response;
}

}  // namespace tickrec::http
