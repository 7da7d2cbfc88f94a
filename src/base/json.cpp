#include "base/json.hpp"

#include <nlohmann/json.hpp>

namespace tickrec {

std::string to_line(const Json& value) {
  return value.dump(-1, ' ', true, Json::error_handler_t::replace);
}

}  // namespace tickrec
