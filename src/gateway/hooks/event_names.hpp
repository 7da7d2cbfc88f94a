#pragma once

#include <string>
#include <vector>

#include "os/host.hpp"
#include "protocol/hooks.pb.h"

// Hooks as people type and read them.
namespace tickrec::gateway {

// "mark.saved".
std::string_view name_of(protocol::EventType type);
std::string_view name_of(protocol::Hook::Format format);

// With no secret yet. An empty `format` is the standard one, and no `events` means all. Throws
// kInvalid.
protocol::Hook parse_hook(const std::string& url, const std::string& name,
                          const std::string& format, const std::vector<std::string>& events);
// Draws its id and its secret.
protocol::ChangeHook adding(protocol::Hook hook, os::Random& random);
// These two throw kInvalid.
void check_hook(const protocol::Hook& hook);
std::string parse_hook_id(std::string_view text);

}  // namespace tickrec::gateway
