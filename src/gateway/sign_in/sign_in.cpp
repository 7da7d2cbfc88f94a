#include "gateway/sign_in/sign_in.hpp"

#include "base/log.hpp"
#include "base/text.hpp"
#include "format/object.hpp"
#include "os/secrets.hpp"
#include "os/signing.hpp"
#include "protocol/rpc.hpp"

namespace tickrec::sign_in {
namespace {

using protocol::RenewToken;
using protocol::SignedIn;
using protocol::SigningIn;
using namespace std::chrono_literals;

constexpr size_t kSecretBytes = 32;
constexpr std::chrono::milliseconds kAttemptLife = 15min;
constexpr unsigned kMostAtProvider = 256;
// For this part of a token's life the provider's word stands, and it is not asked again.
constexpr int kFreshPart = 4;

}  // namespace

// Anyone may start a sign-in, so a provider that hangs must not gather callers without end.
class SignIn::Turn {
 public:
  explicit Turn(unsigned& callers) : callers_(callers) {
    if (callers_ >= kMostAtProvider) protocol::fail_busy("sign-ins");
    ++callers_;
  }
  Turn(const Turn&) = delete;
  ~Turn() { --callers_; }

 private:
  unsigned& callers_;
};

SignIn::SignIn(os::Host& host, http::Client& web, const protocol::Gatekeeper& gatekeeper,
               Config config)
    : host_(host),
      gatekeeper_(gatekeeper),
      config_(std::move(config)),
      signer_(protocol::read_token(config_.signer.token)),
      provider_(host.loop, web, config_) {}

// Each type has a key of its own, so that one cannot be passed off as another.
template <typename Message>
std::string SignIn::seal(const Message& message) const {
  const Bytes key =
      os::derive_key(config_.signer.private_key, message.GetTypeName() + config_.issuer);
  return to_hex(os::seal(key, host_.random.bytes(os::kNonceBytes), message.SerializeAsString()));
}

template <typename Message>
Message SignIn::unseal(const std::string& text) const {
  Message message;
  const Bytes key =
      os::derive_key(config_.signer.private_key, message.GetTypeName() + config_.issuer);
  const std::optional<Bytes> plain = os::unseal(key, from_hex(text));
  if (!plain || !message.ParseFromString(*plain))
    fail(Cause::kDenied, "that sign-in is of another cluster, or its gateways' file has changed");
  return message;
}

void SignIn::require_signer() const {
  if (gatekeeper_.revoked().contains(signer_.token_id) ||
      gatekeeper_.now_unix_ms() >= signer_.expires_unix_ms)
    fail(Cause::kDenied, "{}", warning());
}

std::string SignIn::warning() const {
  const std::chrono::milliseconds left(signer_.expires_unix_ms - gatekeeper_.now_unix_ms());
  const bool is_revoked = gatekeeper_.revoked().contains(signer_.token_id);
  if (!is_revoked && left > protocol::kExpiryNotice) return "";
  return fmt::format(
      "the gateways' sign-in file {}; an operator makes a new one with 'tickrec provider'",
      is_revoked    ? "was revoked"
      : left <= 0ms ? "has expired"
                    : "expires in " + format_duration(left));
}

// All of a person's tokens have one id, and so share their limits, until that id is revoked.
std::string SignIn::token_id_for(const std::string& subject) const {
  const Bytes key = os::derive_key(config_.signer.private_key, "token ids");
  for (uint64_t revocations = 0;; ++revocations) {
    const Bytes digest = os::hmac_sha256(key, fmt::format("{} {}", revocations, subject));
    const std::string id = to_hex(digest.substr(0, protocol::kTokenIdBytes));
    if (!gatekeeper_.revoked().contains(id)) return id;
  }
}

void SignIn::take_word(SignedIn& signed_in, const Person& person) const {
  if (person.name.size() > limits::kNameBytes)
    fail(Cause::kDenied, "that account's name has over {} bytes", limits::kNameBytes);
  const auto role = config_.role_of(person.groups.value_or(std::vector<std::string>()));
  if (!role) {
    fail(Cause::kDenied, "the account {} is in no group that may use tickrec{}",
         printable(person.name),
         person.groups
             ? "; ask an operator"
             : fmt::format(": the provider sent no claim '{}'", printable(config_.groups_claim)));
  }
  signed_in.set_name(person.name);
  signed_in.set_role(std::string(protocol::role_name(*role)));
  signed_in.set_checked_unix_ms(gatekeeper_.now_unix_ms());
}

os::Task<SignIn::Started> SignIn::start(std::string redirect, Bytes challenge) {
  require_signer();
  require_private(redirect, "the page's address");
  if (challenge.size() != ObjectId::kSize) fail(Cause::kInvalid, "the challenge is no SHA-256");
  const auto secret = [&] { return to_hex(host_.random.bytes(kSecretBytes)); };
  SigningIn attempt;
  attempt.set_state(secret());
  attempt.set_nonce(secret());
  attempt.set_verifier(secret());
  attempt.set_redirect(redirect);
  attempt.set_challenge(challenge);
  attempt.set_expires_unix_ms(gatekeeper_.now_unix_ms() + kAttemptLife.count());
  const Turn turn(at_provider_);
  Started started{.attempt = seal(attempt)};
  started.address = co_await provider_.address_for(attempt);
  co_return started;
}

os::Task<std::string> SignIn::finish(Return returned) {
  require_signer();
  const auto attempt = unseal<SigningIn>(returned.attempt);
  if (returned.state != attempt.state())
    fail(Cause::kDenied, "the answer has the state of another sign-in; start again");
  if (gatekeeper_.now_unix_ms() > attempt.expires_unix_ms())
    fail(Cause::kDenied, "signing in took too long; start again");
  const Turn turn(at_provider_);
  const Json tokens = co_await provider_.redeem(attempt, returned.code, returned.issuer);
  const Expected expected{.now_unix_ms = gatekeeper_.now_unix_ms(), .nonce = attempt.nonce()};
  const Person person = co_await provider_.identify(tokens, expected);

  SignedIn signed_in;
  take_word(signed_in, person);
  signed_in.set_subject(person.subject);
  signed_in.set_token_id(token_id_for(person.subject));
  signed_in.set_challenge(attempt.challenge());
  signed_in.set_refresh_token(text_in(tokens, "refresh_token"));
  log::info("signed in", "name", person.name, "role", signed_in.role(), "token",
            protocol::printed_token_id(signed_in.token_id(), gatekeeper_.authority()), "renews",
            !signed_in.refresh_token().empty());
  co_return seal(signed_in);
}

os::Task<RenewToken::Reply> SignIn::renew(RenewToken request) {
  require_signer();
  auto signed_in = unseal<SignedIn>(request.renewal());
  if (format::object_id(request.key()).view() != signed_in.challenge())
    fail(Cause::kDenied, "that sign-in was begun by someone else");
  RenewToken::Reply reply;
  if (request.ends()) {
    const Turn turn(at_provider_);
    if (!signed_in.refresh_token().empty()) co_await provider_.revoke(signed_in.refresh_token());
    co_return reply;
  }
  if (gatekeeper_.revoked().contains(signed_in.token_id()))
    fail(Cause::kDenied, "the sign-in of {} was revoked", printable(signed_in.name()));

  const int64_t life_ms = config_.life().count();
  const int64_t age_ms = gatekeeper_.now_unix_ms() - signed_in.checked_unix_ms();
  const bool can_refresh = !signed_in.refresh_token().empty();
  if (!can_refresh && age_ms >= life_ms)
    fail(Cause::kDenied, "the provider gave no refresh token, so the sign-in has run out");
  if (can_refresh && age_ms >= life_ms / kFreshPart) {
    const Turn turn(at_provider_);
    const Json tokens = co_await provider_.refresh(signed_in.refresh_token());
    if (const std::string next = text_in(tokens, "refresh_token"); !next.empty())
      signed_in.set_refresh_token(next);
    const Expected expected{.now_unix_ms = gatekeeper_.now_unix_ms(),
                            .subject = signed_in.subject()};
    try {
      take_word(signed_in, co_await provider_.identify(tokens, expected));
    } catch (const Error& error) {
      // The old refresh token may be spent, so the caller needs the new one even now.
      reply.set_trouble(error.what());
    }
  }
  reply.set_renewal(seal(signed_in));
  if (!reply.trouble().empty()) co_return reply;
  const protocol::Caller bearer{
      signed_in.token_id(), signed_in.name(), protocol::parse_role(signed_in.role()),
      std::min(signed_in.checked_unix_ms() + life_ms, signer_.expires_unix_ms)};
  reply.set_token(protocol::make_token(bearer, config_.signer));
  reply.set_left_ms(bearer.expires_unix_ms - gatekeeper_.now_unix_ms());
  co_return reply;
}

}  // namespace tickrec::sign_in
