#include "protocol/access.hpp"

#include <algorithm>
#include <array>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/crc.hpp>

#include "base/limits.hpp"
#include "base/text.hpp"
#include "format/object.hpp"
#include "os/signing.hpp"

namespace tickrec::protocol {
namespace {

constexpr std::array<std::string_view, 7> kRoleNames{"room",    "engineer", "operator", "server",
                                                     "monitor", "viewer",   "signer"};
constexpr std::string_view kTokenPrefix = "tickrec1-";
constexpr size_t kSessionNonceBytes = 10;
constexpr size_t kVerifiedTokens = 100'000;
constexpr size_t kTokenIdDigits = 2 * kTokenIdBytes;
constexpr size_t kCheckDigits = 4;
// A token that is in use is shown at least once a minute.
constexpr auto kInUse = std::chrono::seconds(90);

struct SignedClaims {
  Bytes claims;
  Bytes signature;
  Caller caller;
  std::string signer;  // Its token, unless the cluster's own key has signed this.
};

SignedClaims split_token(std::string_view token) {
  if (token.empty()) {
    fail(Cause::kDenied,
         "no token was given; use a settings file from 'tickrec token', or run 'tickrec login'");
  }
  try {
    if (!token.starts_with(kTokenPrefix)) fail(Cause::kInvalid, "wrong prefix");
    const Bytes bytes = from_hex(token.substr(kTokenPrefix.size()));
    ByteReader outer(bytes);
    SignedClaims parts{Bytes(outer.sized()), Bytes(outer.rest())};
    ByteReader in(parts.claims);
    parts.caller = {std::string(in.sized()), std::string(in.sized()), parse_role(in.sized()),
                    in.fixed<int64_t>()};
    if (!in.done()) parts.signer = std::string(kTokenPrefix) + to_hex(in.sized());
    return parts;
  } catch (const Error&) {
    fail(Cause::kDenied, "the token is malformed; check that all of it was copied");
  }
}

// The prefix keeps a token's signature from being of use as a certificate's, and the reverse.
Bytes to_sign(BytesView claims) { return Bytes(kTokenPrefix).append(claims); }

std::string sign_token(const Caller& caller, const std::string& key, std::string_view signer) {
  check_text("the name", caller.name, limits::kNameBytes);
  Bytes claims;
  ByteWriter fields(claims);
  fields.sized(caller.token_id);
  fields.sized(caller.name);
  fields.sized(role_name(caller.role));
  fields.fixed(caller.expires_unix_ms);
  if (!signer.empty()) fields.sized(from_hex(signer.substr(kTokenPrefix.size())));
  Bytes token;
  ByteWriter(token).sized(claims);
  return std::string(kTokenPrefix) + to_hex(token + os::sign(to_sign(claims), key));
}

void require_genuine(bool is_genuine) {
  if (!is_genuine) fail(Cause::kDenied, "the token is not from this cluster");
}

Caller verify_directly(const SignedClaims& parts, const std::string& authority) {
  require_genuine(parts.signer.empty() &&
                  os::verify(to_sign(parts.claims), parts.signature, authority));
  return parts.caller;
}

bool is_within(Role role, std::string_view highest) {
  for (const Role step : {Role::kViewer, Role::kEngineer, Role::kOperator}) {
    if (step == role) return true;
    if (role_name(step) == highest) break;
  }
  return false;
}

}  // namespace

std::string_view role_name(Role role) { return kRoleNames.at(static_cast<size_t>(role) - 1); }

Role parse_role(std::string_view name) {
  for (size_t index = 0; index < kRoleNames.size(); ++index) {
    if (boost::iequals(kRoleNames[index], name)) return static_cast<Role>(index + 1);
  }
  fail(Cause::kInvalid, "'{}' is not a role; choose from {}", printable(name),
       fmt::join(kRoleNames.begin(), kRoleNames.end() - 1, ", "));
}

void Caller::require(Roles roles, std::string_view action) const {
  if (roles.has(role)) return;
  fail(Cause::kDenied, "'{}' has the role {}, which may not {}", printable(name), role_name(role),
       action);
}

void Caller::require_writer_of(const SessionId& session, Roles others) const {
  if (others.has(role) || is_writer_of(name, session)) return;
  fail(Cause::kDenied, "'{}' may not write session {}, which is another's", printable(name),
       session);
}

bool is_writer_of(std::string_view name, const SessionId& session) {
  return session == session_id_from(session.bytes().substr(0, kSessionNonceBytes), name);
}

SessionId session_id_from(Bytes nonce, std::string_view writer_name) {
  const ObjectId digest = format::object_id(Bytes(nonce).append(writer_name));
  return SessionId(nonce.append(digest.view().substr(0, SessionId::kSize - kSessionNonceBytes)));
}

SessionId new_session_id(std::string_view writer_name, os::Random& random) {
  return session_id_from(random.bytes(kSessionNonceBytes), writer_name);
}

std::string make_token(const Caller& caller, const std::string& authority_key) {
  return sign_token(caller, authority_key, "");
}

std::string signer_name(Role highest, const std::string& private_key) {
  return fmt::format("{} {}", role_name(highest), to_hex(os::public_key_of(private_key)));
}

std::string make_token(const Caller& caller, const Signer& signer) {
  std::ignore = split_token(signer.token);
  return sign_token(caller, signer.private_key, signer.token);
}

Caller verify_token(std::string_view token, const std::string& authority) {
  const SignedClaims parts = split_token(token);
  if (parts.signer.empty()) return verify_directly(parts, authority);
  const Caller signer = verify_directly(split_token(parts.signer), authority);
  const size_t space = signer.name.find(' ');
  require_genuine(signer.role == Role::kSigner && space != std::string::npos);
  require_genuine(os::verify_with_key(to_sign(parts.claims), parts.signature,
                                      from_hex(signer.name.substr(space + 1))));
  Caller caller = parts.caller;
  if (!is_within(caller.role, signer.name.substr(0, space)) ||
      caller.name.find('@') == std::string::npos) {
    fail(Cause::kDenied, "this sign-in may not give the role {}, or that name",
         role_name(caller.role));
  }
  caller.expires_unix_ms = std::min(caller.expires_unix_ms, signer.expires_unix_ms);
  caller.signer_id = signer.token_id;
  return caller;
}

std::string printed_token_id(const std::string& token_id, std::string_view authority) {
  boost::crc_16_type check;
  for (const unsigned char letter : std::string(authority) + token_id) {
    if (std::isspace(letter) == 0) check.process_byte(letter);  // An editor may change line ends.
  }
  return fmt::format("{}{:0{}x}", token_id, check.checksum(), kCheckDigits);
}

bool has_check_digits(std::string_view text) {
  const auto is_digit = [](unsigned char letter) { return std::isxdigit(letter) != 0; };
  const bool checked = text.size() == kTokenIdDigits + kCheckDigits;
  if ((checked || text.size() == kTokenIdDigits) && std::ranges::all_of(text, is_digit))
    return checked;
  fail(Cause::kInvalid, "that is not a token's id, which is the hex on the last line of its file");
}

std::string parse_token_id(std::string_view text, std::string_view authority) {
  const bool checked = has_check_digits(text);
  const std::string token_id = to_hex(from_hex(text.substr(0, kTokenIdDigits)));
  if (checked && !boost::iequals(text, printed_token_id(token_id, authority))) {
    fail(Cause::kInvalid,
         "nothing was revoked: {} is mistyped, or is the id of another cluster's token", text);
  }
  return token_id;
}

Caller read_token(std::string_view token) { return split_token(token).caller; }

Gatekeeper::Gatekeeper(const os::Loop& clock, const std::string& authority)
    : Gatekeeper(clock,
                 [authority](const std::string& token) { return verify_token(token, authority); }) {
  if (authority.empty()) {
    fail(Cause::kInvalid,
         "a server needs the setting 'authority'; give it the server.toml from 'tickrec init'");
  }
  authority_ = authority;
}

void Gatekeeper::require_unrevoked(const std::string& token_id) const {
  if (revoked_.contains(token_id))
    fail(Cause::kDenied, "this token has been revoked; ask an operator for another");
}

Caller Gatekeeper::identify(const std::string& token, Call call) {
  auto known = verified_.find(token);
  if (known == verified_.end()) {
    if (verified_.size() >= kVerifiedTokens) verified_.clear();
    if (verified_.size() >= sweep_at_) {
      std::erase_if(verified_, [&](const auto& old) {
        const Caller& caller = old.second.caller;
        return !caller.signer_id.empty() && caller.expires_unix_ms < now_unix_ms();
      });
      sweep_at_ = 2 * verified_.size();
    }
    known = verified_.emplace(token, Verified{verify_(token)}).first;
  }
  known->second.last_shown = clock_.now();
  require_good(known->second.caller, call);
  return known->second.caller;
}

void Gatekeeper::require_good(const Caller& caller, Call call) const {
  const bool has_signed_in = !caller.signer_id.empty();
  const bool revoked =
      revoked_.contains(caller.token_id) || (has_signed_in && revoked_.contains(caller.signer_id));
  const bool brings_time = call == Call::kMayBringTheTime && caller.role == Role::kServer;
  const int64_t unix_ms = brings_time ? std::min(now_unix_ms(), clock_.unix_ms()) : now_unix_ms();
  if (revoked || unix_ms >= caller.expires_unix_ms) {
    fail(Cause::kDenied, "the token of '{}' {}; {}",
         printable(caller.role == Role::kSigner ? "the gateways' sign-in" : caller.name),
         revoked ? "was revoked" : "has expired",
         has_signed_in || caller.role == Role::kSigner
             ? "sign in again, in the page or with 'tickrec login'"
             : "ask an operator for a new one from 'tickrec token'");
  }
}

void Gatekeeper::hear_agreed_time(int64_t unix_ms) {
  if (unix_ms == 0) return;
  agreed_.reset();
  if (std::abs(unix_ms - clock_.unix_ms()) > kCalendarToleranceMs)
    agreed_ = {unix_ms, clock_.now()};
}

int64_t Gatekeeper::now_unix_ms() const {
  if (!agreed_) return clock_.unix_ms();
  return agreed_->unix_ms + (clock_.now() - agreed_->heard) / std::chrono::milliseconds(1);
}

std::vector<Caller> Gatekeeper::expiring_within(std::chrono::milliseconds time) const {
  std::vector<Caller> callers;
  for (const auto& [token, known] : verified_) {
    if (known.caller.expires_unix_ms < now_unix_ms() + time.count() &&
        known.last_shown > clock_.now() - kInUse && !revoked_.contains(known.caller.token_id))
      callers.push_back(known.caller);
  }
  std::ranges::sort(callers, {}, &Caller::expires_unix_ms);
  return callers;
}

}  // namespace tickrec::protocol
