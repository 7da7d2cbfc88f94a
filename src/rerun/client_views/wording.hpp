#pragma once

#include <string>

#include "base/json.hpp"
#include "rerun/client_views/evidence.hpp"

// Clients' views, screenshots and drops, for a terminal and as JSON.
namespace tickrec::client_views {

// Indented lines.
std::string to_text(const ClientView& view, Step step);
// One line, such as "3 screenshots of client 7, steps 90 to 150: client_link".
std::string to_text(const format::Drop& drop);

Json to_json(const ClientView& view);
Json to_json(const Screenshot& screenshot);
Json to_json(const std::vector<Screenshot>& screenshots);

}  // namespace tickrec::client_views
