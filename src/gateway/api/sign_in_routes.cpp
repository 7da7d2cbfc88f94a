#include "gateway/api/body.hpp"
#include "gateway/api/routes.hpp"
#include "gateway/sign_in/sign_in.hpp"
#include "http/client/url.hpp"

namespace tickrec::api {
namespace {

using http::Request;
using Answer = os::Task<http::Response>;

struct Desk {
  gateway::Gateway& gateway;
  sign_in::SignIn& sign_in;
  std::string settings;
};

std::string take_text(Body& body, const char* name) {
  return body.take<std::string>(name).value_or("");
}

Answer describe(Json provider, Request /*request*/) {
  const Json answer{{"provider", std::move(provider)}};
  co_return reply(answer);
}

Answer start(Desk desk, Request request) {
  Body body(request);
  const std::string redirect = take_text(body, "redirect");
  const Bytes challenge = from_hex(take_text(body, "challenge"));
  body.require_all_taken();
  const sign_in::SignIn::Started started = co_await desk.sign_in.start(redirect, challenge);
  const Json answer{{"address", started.address}, {"attempt", started.attempt}};
  co_return reply(answer);
}

Answer finish(Desk desk, Request request) {
  Body body(request);
  const sign_in::SignIn::Return returned{take_text(body, "attempt"), take_text(body, "state"),
                                         take_text(body, "code"), take_text(body, "iss")};
  body.require_all_taken();
  co_await desk.gateway.learn_revocations();
  const std::string renewal = co_await desk.sign_in.finish(returned);
  const Json answer{{"renewal", renewal}, {"settings", desk.settings}};
  co_return reply(answer);
}

Answer renew(Desk desk, Request request) {
  Body body(request);
  protocol::RenewToken question;
  question.set_renewal(take_text(body, "renewal"));
  question.set_key(take_text(body, "key"));
  question.set_ends(body.take<bool>("end").value_or(false));
  body.require_all_taken();
  const protocol::RenewToken::Reply renewed = co_await desk.gateway.renew(question);
  const Json answer{{"renewal", renewed.renewal()},
                    {"token", renewed.token()},
                    {"left_ms", renewed.left_ms()},
                    {"trouble", renewed.trouble()}};
  co_return reply(answer);
}

}  // namespace

void add_sign_in_routes(http::Site& site, gateway::Gateway& gateway, sign_in::SignIn* sign_in,
                        std::string settings) {
  const auto add = [&](const char* method, const std::string& path, auto answer) {
    site.add({method, "/api/v1/sign-in" + path, std::nullopt, answer, {}, http::kSmallBodyBytes});
  };
  if (sign_in == nullptr) return add("GET", "", std::bind_front(describe, Json()));
  const std::string provider = http::origin_of(sign_in->config().issuer, "the issuer").host;
  const Desk desk{gateway, *sign_in, std::move(settings)};
  add("GET", "", std::bind_front(describe, Json(provider)));
  add("POST", "/start", std::bind_front(start, desk));
  add("POST", "/finish", std::bind_front(finish, desk));
  add("POST", "/renew", std::bind_front(renew, desk));
}

}  // namespace tickrec::api
