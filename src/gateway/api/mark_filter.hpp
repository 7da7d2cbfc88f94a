#pragma once

#include <map>
#include <span>
#include <string>

#include "protocol/gateway.pb.h"

namespace tickrec::api {

// A way to choose marks. The key `older_than` is the flag --older-than and the URL's older_than.
struct FilterKey {
  const char* name;
  const char* help;
  void (*set)(protocol::MarkFilter& filter, const std::string& text);
};
std::span<const FilterKey> filter_keys();

// Keys that are not filters are left alone. Throws kInvalid, naming the key.
protocol::MarkFilter parse_filter(const std::map<std::string, std::string>& given);

}  // namespace tickrec::api
