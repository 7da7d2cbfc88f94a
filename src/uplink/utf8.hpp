#pragma once

#include <boost/locale/encoding_utf.hpp>
#include <string>
#include <string_view>

namespace tickrec::uplink {

// Leaves out the bytes that are not UTF-8. One in a tester's note would make the whole hold
// unreadable, since protobuf checks its strings.
inline std::string valid_utf8(std::string_view text) {
  return boost::locale::conv::utf_to_utf<char>(text.data(), text.data() + text.size());
}

}  // namespace tickrec::uplink
