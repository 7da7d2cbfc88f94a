#include "protocol/access.hpp"

#include <algorithm>
#include <array>
#include <boost/algorithm/string/predicate.hpp>

#include "base/limits.hpp"
#include "base/text.hpp"
#include "format/object.hpp"
#include "os/signing.hpp"

namespace tickrec::protocol {
namespace {

constexpr std::array<std::string_view, 4> kRoleNames{"room", "engineer", "operator", "server"};
constexpr std::string_view kTokenPrefix = "tickrec1-";
constexpr size_t kSessionNonceBytes = 10;
constexpr size_t kVerifiedTokens = 100'000;

struct SignedClaims {
  Bytes claims;
  Bytes signature;
  Caller caller;
};

SignedClaims split_token(std::string_view token) {
  if (token.empty()) {
    fail(Cause::kDenied, "no token was given; use a settings file from 'tickrec token'");
  }
  try {
    if (!token.starts_with(kTokenPrefix)) fail(Cause::kInvalid, "wrong prefix");
    const Bytes bytes = from_hex(token.substr(kTokenPrefix.size()));
    ByteReader outer(bytes);
    SignedClaims parts{Bytes(outer.sized()), Bytes(outer.rest())};
    ByteReader in(parts.claims);
    parts.caller = {std::string(in.sized()), std::string(in.sized()), parse_role(in.sized()),
                    in.fixed<int64_t>()};
    return parts;
  } catch (const Error&) {
    fail(Cause::kDenied, "the token is malformed; check that all of it was copied");
  }
}

// The prefix keeps a token's signature from being of use as a certificate's, and the reverse.
Bytes to_sign(BytesView claims) { return Bytes(kTokenPrefix).append(claims); }

SessionId session_id_from(Bytes nonce, std::string_view writer_name) {
  const ObjectId digest = format::object_id(Bytes(nonce).append(writer_name));
  return SessionId(nonce.append(digest.view().substr(0, SessionId::kSize - kSessionNonceBytes)));
}

}  // namespace

std::string_view role_name(Role role) { return kRoleNames.at(static_cast<size_t>(role) - 1); }

Role parse_role(std::string_view name) {
  for (size_t index = 0; index < kRoleNames.size(); ++index) {
    if (boost::iequals(kRoleNames[index], name)) return static_cast<Role>(index + 1);
  }
  fail(Cause::kInvalid, "'{}' is not a role; choose from {}", printable(name),
       fmt::join(kRoleNames, ", "));
}

void Caller::require(Roles roles, std::string_view action) const {
  if (roles.has(role)) return;
  fail(Cause::kDenied, "'{}' has the role {}, which may not {}", printable(name), role_name(role),
       action);
}

void Caller::require_writer_of(const SessionId& session, Roles others) const {
  if (others.has(role)) return;
  if (session == session_id_from(session.bytes().substr(0, kSessionNonceBytes), name)) return;
  fail(Cause::kDenied, "'{}' may not write session {}, which is another's", printable(name),
       session);
}

SessionId new_session_id(std::string_view writer_name, os::Random& random) {
  return session_id_from(random.bytes(kSessionNonceBytes), writer_name);
}

std::string make_token(const Caller& caller, const std::string& authority_key) {
  check_text("the name", caller.name, limits::kNameBytes);
  Bytes claims;
  ByteWriter fields(claims);
  fields.sized(caller.token_id);
  fields.sized(caller.name);
  fields.sized(role_name(caller.role));
  fields.fixed(caller.expires_unix_ms);
  Bytes token;
  ByteWriter(token).sized(claims);
  return std::string(kTokenPrefix) + to_hex(token + os::sign(to_sign(claims), authority_key));
}

std::string parse_token_id(std::string_view text) {
  const auto is_digit = [](unsigned char letter) { return std::isxdigit(letter) != 0; };
  if (text.size() != 2 * kTokenIdBytes || !std::ranges::all_of(text, is_digit)) {
    fail(Cause::kInvalid,
         "that is not a token's id, which is the {} hex digits on the last line of its file",
         2 * kTokenIdBytes);
  }
  return to_hex(from_hex(text));
}

Caller read_token(std::string_view token) { return split_token(token).caller; }

Gatekeeper::Gatekeeper(const os::Loop& clock, const std::string& authority)
    : Gatekeeper(clock, [authority](const std::string& token) {
        const SignedClaims parts = split_token(token);
        if (!os::verify(to_sign(parts.claims), parts.signature, authority)) {
          fail(Cause::kDenied, "the token is not from this cluster");
        }
        return parts.caller;
      }) {
  if (authority.empty()) {
    fail(Cause::kInvalid,
         "a server needs the setting 'authority'; give it the server.toml from 'tickrec init'");
  }
}

void Gatekeeper::require_unrevoked(const std::string& token_id) const {
  if (revoked_.contains(token_id))
    fail(Cause::kDenied, "this token has been revoked; ask an operator for another");
}

Caller Gatekeeper::identify(const std::string& token) {
  auto known = verified_.find(token);
  if (known == verified_.end()) {
    if (verified_.size() >= kVerifiedTokens) verified_.clear();
    known = verified_.emplace(token, verify_(token)).first;
  }
  const Caller& caller = known->second;
  const bool revoked = revoked_.contains(caller.token_id);
  if (revoked || clock_.unix_ms() >= caller.expires_unix_ms) {
    fail(Cause::kDenied, "the token of '{}' {}; ask an operator for a new one",
         printable(caller.name), revoked ? "was revoked" : "has expired");
  }
  return caller;
}

}  // namespace tickrec::protocol
