#pragma once

#include <array>
#include <nlohmann/json.hpp>
#include <set>

#include "base/text.hpp"
#include "gateway/api/json.hpp"
#include "http/message.hpp"

// JSON in and out of HTTP bodies.
namespace tickrec::api {

inline http::Response reply(const Json& json, int status = 200) {
  return {status, "application/json", to_line(json)};
}

// A request's JSON object. No body counts as an empty one. All of it throws kInvalid.
class Body {
 public:
  explicit Body(const http::Request& request) {
    std::array<std::set<std::string>, 3> names;  // Of the open object at each depth.
    const auto shallow = [&](int depth, Json::parse_event_t event, const Json& parsed) {
      if (depth > 2) fail(Cause::kInvalid, "the body is nested too deeply");
      if (event == Json::parse_event_t::object_start && depth < 2) names.at(depth + 1).clear();
      if (event == Json::parse_event_t::key &&
          !names.at(depth).insert(parsed.get<std::string>()).second)
        fail(Cause::kInvalid, "'{}' is given twice", printable(parsed.get<std::string>()));
      return true;
    };
    if (!request.body.empty()) json_ = Json::parse(request.body, shallow, false);
    if (!json_.is_object()) fail(Cause::kInvalid, "the body must be a JSON object");
  }

  // Takes a field out, if it is there.
  template <typename T>
  std::optional<T> take(const std::string& name) {
    if (!json_.contains(name)) return std::nullopt;
    const Json value = std::move(json_[name]);
    json_.erase(name);
    try {
      if (!std::is_same_v<T, uint64_t> || value.is_number_unsigned()) return value.get<T>();
    } catch (const Json::type_error& error) {
      fail(Cause::kInvalid, "'{}' has the wrong type: {}", printable(name), error.what());
    }
    fail(Cause::kInvalid, "'{}' must be a whole number", printable(name));
  }
  // A misspelt "dry_run" must not be taken for a real release.
  void require_all_taken() const {
    if (!json_.empty())
      fail(Cause::kInvalid, "'{}' is not a field here", printable(json_.begin().key()));
  }

 private:
  Json json_ = Json::object();
};

}  // namespace tickrec::api
