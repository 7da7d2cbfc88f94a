#include "http/message.hpp"

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <nlohmann/json.hpp>

#include "base/json.hpp"
#include "base/text.hpp"

namespace tickrec::http {
namespace {

std::string unescape(std::string_view text, bool plus_is_space) {
  std::string plain;
  for (size_t i = 0; i < text.size(); ++i) {
    if (text[i] == '%') {
      if (i + 2 >= text.size()) fail(Cause::kInvalid, "the URL ends in the middle of an escape");
      plain += from_hex(text.substr(i + 1, 2));
      i += 2;
    } else {
      plain += plus_is_space && text[i] == '+' ? ' ' : text[i];
    }
  }
  check_text("a part of the URL", plain, text.size());
  return plain;
}

// Takes what comes before the first `separator`, and that, off the front of `text`.
std::string_view take_until(std::string_view& text, char separator) {
  const std::string_view part = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(part.size() + 1, text.size()));
  return part;
}

std::string value_in(const Fields& fields, const std::string& name) {
  const auto field = fields.find(name);
  return field != fields.end() ? field->second : "";
}

}  // namespace

Target parse_target(std::string_view target) {
  if (!target.starts_with('/')) fail(Cause::kInvalid, "the URL's path must start with /");
  Target parsed;
  std::string_view path = take_until(target, '?');
  parsed.depth = std::ranges::count(path, '/') - 1;
  while (!path.empty()) {
    const std::string_view part = take_until(path, '/');
    if (!part.empty()) parsed.path.push_back(unescape(part, false));
  }
  while (!target.empty()) {
    std::string_view value = take_until(target, '&');
    const std::string_view name = take_until(value, '=');
    if (!name.empty() && !parsed.query.emplace(unescape(name, true), unescape(value, true)).second)
      fail(Cause::kInvalid, "the parameter '{}' is given twice", printable(name));
  }
  return parsed;
}

std::string Request::header(const std::string& name) const { return value_in(headers, name); }

std::string Request::text(const std::string& parameter) const { return value_in(query, parameter); }

std::optional<uint64_t> Request::number(const std::string& parameter) const {
  if (!query.contains(parameter)) return std::nullopt;
  return parse_whole_number(query.at(parameter), parameter);
}

bool Request::flag(const std::string& parameter) const {
  const std::string word = boost::to_lower_copy(text(parameter));
  if (query.contains(parameter) && word != "true" && word != "false") {
    fail(Cause::kInvalid, "{}: '{}' is not true or false", parameter, printable(text(parameter)));
  }
  return word == "true";
}

Response error_response(int status, std::string_view cause, std::string_view message) {
  const Json body{{"error", {{"cause", cause}, {"message", message}}}};
  return {status, "application/json", to_line(body)};
}

Response error_response(const Error& error) {
  switch (error.cause()) {
    case Cause::kInvalid:
      return error_response(400, "invalid", error.what());
    case Cause::kDenied:
      return error_response(403, "denied", error.what());
    case Cause::kNotFound:
      return error_response(404, "not_found", error.what());
    case Cause::kRefused:
      return error_response(409, "refused", error.what());
    case Cause::kUnavailable:
      return error_response(503, "unavailable", error.what());
    case Cause::kDamaged:
      return error_response(500, "damaged", error.what());
    default:
      return error_response(500, "internal", error.what());
  }
}

}  // namespace tickrec::http
