#include <boost/algorithm/string.hpp>
#include <nlohmann/json.hpp>

#include "base/text.hpp"
#include "cli/command.hpp"
#include "cli/table.hpp"
#include "gateway/api/hook_json.hpp"
#include "gateway/hooks/event_names.hpp"
#include "gateway/hooks/sender.hpp"
#include "gateway/hooks/signature.hpp"
#include "ledger/client.hpp"

namespace tickrec::cli {
namespace {

void print_hook(const protocol::ListHooks::Entry& entry, int64_t now_unix_ms) {
  const protocol::Hook& hook = entry.hook();
  const protocol::HookState& state = entry.state();
  const auto when = [&](int64_t unix_ms) { return ago(unix_ms, now_unix_ms); };
  std::vector<std::string_view> events;
  for (const int type : hook.events())
    events.push_back(gateway::name_of(static_cast<protocol::EventType>(type)));

  fmt::print("Hook {}: {}\n", to_hex(state.id()), printable(hook.url()));
  Table table;
  table.add_field("Name", hook.name());
  table.add_field(
      "Sends", fmt::format("{}, in the {} format",
                           events.empty() ? "all events" : fmt::to_string(fmt::join(events, ", ")),
                           gateway::name_of(hook.format())));
  table.add_field("Added", when(entry.added_unix_ms()) + " by " + entry.added_by());
  table.add_field("Delivered", state.delivered() == 0
                                   ? "none"
                                   : fmt::format("{}, the last {}", state.delivered(),
                                                 when(state.delivered_unix_ms())));
  table.add_field("Waiting", state.waiting() == 0
                                 ? "none"
                                 : fmt::format("{}, with no delivery since {}", state.waiting(),
                                               when(state.waiting_since_unix_ms())));
  if (!state.failure().empty()) {
    table.add_field("Failing", fmt::format("since {}: {}", when(state.failing_since_unix_ms()),
                                           state.failure()));
  }
  if (state.is_gone()) {
    table.add_field("Stopped",
                    fmt::format("until `tickrec hook test {}` passes", to_hex(state.id())));
  }
  if (state.dropped() > 0) {
    table.add_field("Lost", fmt::format("{} for lack of room, the last {}", state.dropped(),
                                        when(state.dropped_unix_ms())));
  }
  table.print("  ");
}

void send(Context& context, protocol::ChangeHook change) {
  change.set_nonce(context.host().random());
  const auto sent = context.run(os::attempt(context.gateways().call(change)));
  if (sent) return;
  if (sent.error().cause() != Cause::kUnavailable) throw Error(sent.error());
  fail(Cause::kUnavailable, "'tickrec hook list' will show whether it took effect; {}",
       sent.error().what());
}

struct Hook {
  std::string action;
  std::string subject;
  std::string name;
  std::string format;
  std::string events;

  void declare(Arguments& arguments) {
    arguments.required("ACTION", action,
                       "add, list, test or remove. Only add has options of its own");
    arguments.optional("SUBJECT", subject, "For add, the receiver's URL. Otherwise a hook's id");
    arguments.optional("--name", name, "What to call it in the list");
    arguments.optional("--format", format, "standard or slack (default: standard)");
    arguments.optional("--events", events,
                       "Only these, joined by commas, such as mark.saved,rule.fired");
  }

  void add(Context& context) const {
    if (subject.empty()) fail(Cause::kInvalid, "name the receiver, as in 'tickrec hook add URL'");
    std::vector<std::string> types;
    if (!events.empty()) boost::split(types, events, boost::is_any_of(","));
    protocol::Hook hook = gateway::parse_hook(subject, name, format, types);
    const protocol::ChangeHook change = gateway::adding(std::move(hook), context.host().random);
    send(context, change);
    if (context.json()) return Context::print(api::added_json(change));
    fmt::print(
        "Added hook {0}. Its events are signed with this secret, which is not shown again:\n"
        "  {1}\n"
        "Try it with `tickrec hook test {0}`.\n",
        to_hex(change.id()), gateway::printed_secret(change.add().secret()));
  }

  void list(Context& context) const {
    if (!subject.empty()) fail(Cause::kInvalid, "'tickrec hook list' takes no argument");
    const protocol::ListHooks::Reply listed = context.ask(protocol::ListHooks());
    if (!listed.confirmed())
      fmt::print(stderr, "The ledger has no quorum, so events wait, and this list may be old.\n");
    if (context.json()) return Context::print(api::to_json(listed));
    if (listed.hooks().empty()) fmt::print("There are no hooks.\n");
    for (const auto& entry : listed.hooks()) print_hook(entry, context.host().loop.unix_ms());
  }

  void remove(Context& context) const {
    protocol::ChangeHook change;
    change.set_id(gateway::parse_hook_id(subject));
    change.set_remove(true);
    send(context, change);
    if (context.json()) return Context::print({{"removed", to_hex(change.id())}});
    fmt::print("Removed hook {}, with any events that waited for it.\n", to_hex(change.id()));
  }

  Exit test(Context& context) const {
    // A second gateway would send a second event, so it is asked only once the first is overdue.
    constexpr os::Duration kPatience = gateway::Sender::kTimeout + ledger::Client::kTimeout;
    protocol::TestHook request;
    request.set_id(gateway::parse_hook_id(subject));
    const auto tested = context.run(context.gateways().call(request, 2 * kPatience, kPatience));
    if (context.json()) {
      Context::print(api::to_json(tested));
    } else if (tested.failure().empty()) {
      fmt::print("Delivered: the receiver answered {} in {} ms.\n", tested.status(),
                 tested.took_ms());
    } else {
      fmt::print("Not delivered: {}\n", printable(tested.failure()));
    }
    return tested.failure().empty() ? Exit::kOk : Exit::kCheckFailed;
  }

  Exit run(Context& context) const {
    if (action == "add") {
      add(context);
    } else if (action != "list" && action != "test" && action != "remove") {
      fail(Cause::kInvalid, "'{}' is not add, list, test or remove", printable(action));
    } else if (!name.empty() || !format.empty() || !events.empty()) {
      fail(Cause::kInvalid, "those options are only for 'tickrec hook add'");
    } else if (action == "test") {
      return test(context);
    } else {
      action == "list" ? list(context) : remove(context);
    }
    return Exit::kOk;
  }
};

const Registered<Hook> kHook(Topic::kCluster, "hook",
                             "Tell chat or a tracker of each mark, by webhook",
                             "tickrec hook add https://tracker.example/tickrec\n"
                             "  tickrec hook add https://chat.example/T0/B0/x --format slack\n"
                             "  tickrec hook list\n"
                             "  tickrec hook test 5be0c1a7");

}  // namespace
}  // namespace tickrec::cli
