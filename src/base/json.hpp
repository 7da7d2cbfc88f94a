#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

// This only declares the type. To use a value, include <nlohmann/json.hpp>, which is slow to
// compile.
namespace tickrec {

using Json = nlohmann::ordered_json;

// One line of ASCII, so that no user's text can steer a terminal that shows it. Text that is not
// UTF-8 is replaced, never an error.
std::string to_line(const Json& value);

}  // namespace tickrec
