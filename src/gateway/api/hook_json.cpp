#include "gateway/api/hook_json.hpp"

#include <nlohmann/json.hpp>

#include "gateway/hooks/event_names.hpp"
#include "gateway/hooks/signature.hpp"

namespace tickrec::api {
namespace {

Json time_or_null(int64_t unix_ms) { return unix_ms == 0 ? Json() : Json(unix_ms); }
Json text_or_null(const std::string& text) { return text.empty() ? Json() : Json(text); }

Json entry_json(const protocol::ListHooks::Entry& entry) {
  const protocol::HookState& state = entry.state();
  Json events = Json::array();
  for (const int type : entry.hook().events())
    events.push_back(gateway::name_of(static_cast<protocol::EventType>(type)));
  return {{"id", to_hex(state.id())},
          {"name", entry.hook().name()},
          {"origin", entry.hook().url()},
          {"format", gateway::name_of(entry.hook().format())},
          {"events", events.empty() ? Json() : std::move(events)},
          {"added_by", entry.added_by()},
          {"added_unix_ms", entry.added_unix_ms()},
          {"delivered", state.delivered()},
          {"delivered_unix_ms", time_or_null(state.delivered_unix_ms())},
          {"waiting", state.waiting()},
          {"retrying", state.retrying()},
          {"failure", text_or_null(state.failure())},
          {"failing_since_unix_ms", time_or_null(state.failing_since_unix_ms())},
          {"stopped", state.is_gone()},
          {"dropped", state.dropped()},
          {"dropped_unix_ms", time_or_null(state.dropped_unix_ms())}};
}

}  // namespace

Json to_json(const protocol::ListHooks::Reply& listed) {
  Json hooks = Json::array();
  for (const protocol::ListHooks::Entry& entry : listed.hooks()) hooks.push_back(entry_json(entry));
  return {{"hooks", std::move(hooks)}, {"confirmed", listed.confirmed()}};
}

Json to_json(const protocol::TestHook::Reply& tested) {
  return {{"delivered", tested.failure().empty()},
          {"status", tested.status() == 0 ? Json() : Json(tested.status())},
          {"failure", text_or_null(tested.failure())},
          {"took_ms", tested.took_ms()}};
}

Json added_json(const protocol::ChangeHook& change) {
  return {{"id", to_hex(change.id())}, {"secret", gateway::printed_secret(change.add().secret())}};
}

}  // namespace tickrec::api
