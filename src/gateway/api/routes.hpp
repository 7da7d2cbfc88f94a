#pragma once

#include <filesystem>

#include "base/json.hpp"
#include "gateway/gateway.hpp"
#include "http/site.hpp"

// A gateway's HTTP side, which docs/api.md describes. What the routes are given must outlive the
// site.
namespace tickrec::api {

struct Backend {
  os::Host& host;
  gateway::Gateway& gateway;
  protocol::Gateways& itself;  // The same gateway, as a client sees it.
};

// Searching, describing and changing marks and sessions, and the operator's calls.
void add_catalogue_routes(http::Site& site, const Backend& backend);
void add_hook_routes(http::Site& site, const Backend& backend);
// `sign_in` is null if there is none. `settings` is the text of a file for `tickrec login`.
void add_sign_in_routes(http::Site& site, gateway::Gateway& gateway, sign_in::SignIn* sign_in,
                        std::string settings);
// What is inside a recording: timelines, screenshots and, through a worker, re-runs.
void add_recording_routes(http::Site& site, const Backend& backend);
// Patches that come in parts, which are kept in `folder`. It adds the gateway's own calls for them
// too.
void add_upload_routes(http::Site& site, const Backend& backend, std::filesystem::path folder);
// The `drops` of `tickrec show --json`. Null if they cannot be had soon, since the rest of an
// answer must not wait for recorders.
os::Task<Json> drops_of(Backend backend, protocol::Caller caller, protocol::MarkSummary mark);
os::Task<Json> drops_of(Backend backend, protocol::Caller caller, protocol::SessionSummary session);
// The files in `folder`, at every path that is left. Add them last.
void add_page_routes(http::Site& site, std::filesystem::path folder);

http::Site::Monitor monitor(const gateway::Gateway& gateway);

}  // namespace tickrec::api
