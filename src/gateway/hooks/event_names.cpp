#include "gateway/hooks/event_names.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <span>

#include "base/text.hpp"
#include "gateway/hooks/signature.hpp"
#include "http/client/url.hpp"
#include "ledger/hook_rows.hpp"

namespace tickrec::gateway {
namespace {

// By their numbers.
constexpr std::array<std::string_view, protocol::EventType_ARRAYSIZE> kTypes{
    "unknown",     "mark.saved",    "mark.verified", "mark.diverged", "mark.failed",
    "mark.edited", "mark.released", "mark.restored", "rule.fired",    "hook.tested"};
constexpr std::array<std::string_view, protocol::Hook::Format_ARRAYSIZE> kFormats{"standard",
                                                                                  "slack"};

size_t place_of(const std::string& text, std::span<const std::string_view> names,
                std::string_view what) {
  const auto found = std::ranges::find(names, boost::to_lower_copy(boost::trim_copy(text)));
  if (found != names.end()) return found - names.begin();
  fail(Cause::kInvalid, "'{}' is not {}; choose from {}", printable(text), what,
       fmt::join(names, ", "));
}

}  // namespace

std::string_view name_of(protocol::EventType type) {
  return kTypes.at(protocol::EventType_IsValid(type) ? type : protocol::EVENT_UNKNOWN);
}

std::string_view name_of(protocol::Hook::Format format) {
  return protocol::Hook::Format_IsValid(format) ? kFormats.at(format) : "unknown";
}

protocol::Hook parse_hook(const std::string& url, const std::string& name,
                          const std::string& format, const std::vector<std::string>& events) {
  protocol::Hook hook;
  hook.set_url(boost::trim_copy(url));
  std::ignore = http::origin_of(hook.url(), "the hook's URL");
  check_text("the hook's name", name, limits::kNameBytes);
  hook.set_name(name);
  if (!format.empty())
    hook.set_format(static_cast<protocol::Hook::Format>(place_of(format, kFormats, "a format")));
  const auto choices = std::span(kTypes).subspan(protocol::MARK_SAVED, protocol::RULE_FIRED);
  for (const std::string& event : events) {
    const auto type = static_cast<protocol::EventType>(1 + place_of(event, choices, "an event"));
    if (std::ranges::count(hook.events(), type) == 0) hook.add_events(type);
  }
  return hook;
}

protocol::ChangeHook adding(protocol::Hook hook, os::Random& random) {
  protocol::ChangeHook change;
  change.set_id(random.bytes(ledger::kHookIdBytes));
  hook.set_secret(random.bytes(kHookSecretBytes));
  *change.mutable_add() = std::move(hook);
  return change;
}

void check_hook(const protocol::Hook& hook) {
  std::ignore = http::origin_of(hook.url(), "the hook's URL");
  check_text("the hook's name", hook.name(), limits::kNameBytes);
  if (hook.secret().size() != kHookSecretBytes || !protocol::Hook::Format_IsValid(hook.format()) ||
      !std::ranges::all_of(hook.events(), protocol::EventType_IsValid))
    fail(Cause::kInvalid, "this gateway does not know such a hook; check the versions");
}

std::string parse_hook_id(std::string_view text) {
  const auto is_digit = [](unsigned char letter) { return std::isxdigit(letter) != 0; };
  if (text.size() != 2 * ledger::kHookIdBytes || !std::ranges::all_of(text, is_digit))
    fail(Cause::kInvalid, "name a hook by its id, as 'tickrec hook list' prints it");
  return from_hex(text);
}

}  // namespace tickrec::gateway
