#include "base/mark_id.hpp"

#include <algorithm>
#include <boost/uuid/name_generator_sha1.hpp>

namespace tickrec {

// A name-based UUID is a one-way hash that spares the room's SDK a link to OpenSSL.
MarkId derive_mark_id(const SessionId& session, BytesView salt) {
  boost::uuids::uuid space{};
  std::ranges::copy(session.view(), space.begin());
  const auto uuid = boost::uuids::name_generator_sha1(space)(salt.data(), salt.size());
  const Bytes bytes(uuid.begin(), uuid.end());
  return MarkId(bytes.substr(0, 6) + bytes.substr(12));  // Bytes 6 and 8 have fixed bits.
}

}  // namespace tickrec
