#pragma once

#include <boost/locale/utf.hpp>
#include <string>
#include <string_view>

namespace tickrec::uplink {

// Puts "?" for each byte that is not UTF-8, so the text stays within its limit. One in a tester's
// note would make the whole hold unreadable, since protobuf checks its strings.
inline std::string valid_utf8(std::string_view given) {
  namespace utf = boost::locale::utf;
  std::string text(given);
  for (auto at = text.begin(); at != text.end();) {
    const auto start = at;
    const utf::code_point code = utf::utf_traits<char>::decode(at, text.end());
    if (code == utf::illegal || code == utf::incomplete) *(at = start) = '?';
  }
  return text;
}

}  // namespace tickrec::uplink
