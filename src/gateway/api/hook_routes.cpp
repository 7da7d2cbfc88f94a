#include "gateway/api/body.hpp"
#include "gateway/api/hook_json.hpp"
#include "gateway/api/routes.hpp"
#include "gateway/hooks/event_names.hpp"

namespace tickrec::api {
namespace {

using http::Request;
using Answer = os::Task<http::Response>;

Answer list_hooks(Backend backend, Request request) {
  const protocol::ListHooks question;
  co_return reply(to_json(co_await backend.gateway.ask(request.caller, question)));
}

Answer add_hook(Backend backend, Request request) {
  Body body(request);
  const auto text = [&](const char* name) { return body.take<std::string>(name).value_or(""); };
  const auto events = body.take<std::vector<std::string>>("events");
  if (events && events->empty()) fail(Cause::kInvalid, "'events' is empty; leave it out for all");
  protocol::Hook hook = gateway::parse_hook(text("url"), text("name"), text("format"),
                                            events.value_or(std::vector<std::string>()));
  body.require_all_taken();
  const protocol::ChangeHook change = gateway::adding(std::move(hook), backend.host.random);
  co_await backend.gateway.ask(request.caller, change);
  co_return reply(added_json(change), 201);
}

Answer remove_hook(Backend backend, Request request) {
  Body(request).require_all_taken();
  protocol::ChangeHook change;
  change.set_id(gateway::parse_hook_id(request.wildcards[0]));
  change.set_remove(true);
  co_await backend.gateway.ask(request.caller, change);
  const Json removed{{"removed", to_hex(change.id())}};
  co_return reply(removed);
}

Answer test_hook(Backend backend, Request request) {
  Body(request).require_all_taken();
  protocol::TestHook test;
  test.set_id(gateway::parse_hook_id(request.wildcards[0]));
  co_return reply(to_json(co_await backend.gateway.ask(request.caller, test)));
}

}  // namespace

void add_hook_routes(http::Site& site, const Backend& backend) {
  const auto add = [&](const char* method, const std::string& path, auto answer) {
    site.add({method, "/api/v1/" + path, protocol::kOperators, std::bind_front(answer, backend)});
  };
  add("GET", "hooks", list_hooks);
  add("POST", "hooks", add_hook);
  add("DELETE", "hooks/*", remove_hook);
  add("POST", "hooks/*/test", test_hook);
}

}  // namespace tickrec::api
