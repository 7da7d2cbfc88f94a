#include "protocol/session_key.hpp"

#include "format/object.hpp"

namespace tickrec::protocol {
namespace {

constexpr size_t kKeyBytes = 16;
// The start of such an id is this much of its key's digest, and then the tag.
constexpr size_t kDigestBytes = 7;
constexpr std::string_view kTag = "key";

Bytes nonce_of(BytesView key) {
  return format::object_id(key).bytes().substr(0, kDigestBytes).append(kTag);
}

}  // namespace

Bytes new_session_key(os::Random& random) { return random.bytes(kKeyBytes); }

SessionId session_id_of_key(BytesView key, std::string_view writer_name) {
  return session_id_from(nonce_of(key), writer_name);
}

void require_session_key(const Caller& caller, const SessionId& session, BytesView key) {
  const bool has_key = session.view().substr(kDigestBytes).starts_with(kTag);
  if (caller.role != Role::kRoom || !has_key || session.view().starts_with(nonce_of(key))) return;
  fail(Cause::kDenied, "session {} is another room's", session);
}

}  // namespace tickrec::protocol
