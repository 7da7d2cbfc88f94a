#pragma once

#include <cstdint>
#include <functional>
#include <initializer_list>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/ids.hpp"
#include "os/host.hpp"

// Who is calling, and what they may do. A tester's client has no token of this kind: it gets a
// ticket from its room, which only that room's uplink accepts.
namespace tickrec::protocol {

enum class Role : uint8_t {
  kRoom = 1,      // Writes its own sessions and their marks.
  kEngineer = 2,  // Reads, re-runs, marks, edits and releases.
  kOperator = 3,  // An engineer who may also change the cluster.
  kServer = 4,    // A recorder, gateway or worker.
  kMonitor = 5,   // Reads metrics, and nothing else.
  kViewer = 6,    // Reads and re-runs, and changes nothing.
  kSigner = 7,    // See Signer. Its bearer may only renew a sign-in.
};

std::string_view role_name(Role role);
Role parse_role(std::string_view name);

class Roles {
 public:
  constexpr Roles(std::initializer_list<Role> roles) {
    for (const Role role : roles) bits_ |= 1U << static_cast<unsigned>(role);
  }
  constexpr bool has(Role role) const { return (bits_ >> static_cast<unsigned>(role) & 1U) != 0; }

 private:
  unsigned bits_ = 0;
};

// Whoever may record or make marks.
constexpr Roles kAnyone{Role::kRoom, Role::kEngineer, Role::kOperator, Role::kServer};
// These two have viewers, and so are only for calls that change nothing.
constexpr Roles kRoomsAndReaders{Role::kRoom, Role::kEngineer, Role::kOperator, Role::kServer,
                                 Role::kViewer};
constexpr Roles kReaders{Role::kEngineer, Role::kOperator, Role::kServer, Role::kViewer};
constexpr Roles kEditors{Role::kEngineer, Role::kOperator, Role::kServer};
constexpr Roles kMonitors{Role::kEngineer, Role::kOperator, Role::kServer, Role::kMonitor,
                          Role::kViewer};
constexpr Roles kPeople{Role::kEngineer, Role::kOperator};
constexpr Roles kPeopleAndViewers{Role::kEngineer, Role::kOperator, Role::kViewer};
constexpr Roles kOperators{Role::kOperator};
constexpr Roles kServers{Role::kServer};

// What a token says of its bearer.
struct Caller {
  std::string token_id;  // What revocation names.
  std::string name;
  Role role = Role::kRoom;
  int64_t expires_unix_ms = 0;
  os::Time gives_up = os::kNever;  // On the call that is being answered.
  os::Time arrived = os::kNever;   // That call, on this machine.
  std::string signer_id;           // Of a token from a sign-in. Revoking that ends this too.

  // Throws kDenied unless this caller has one of `roles`. `action` completes "may not ...".
  void require(Roles roles, std::string_view action) const;
  // Throws kDenied unless `session` is one that this caller's name made, or it has one of `others`.
  void require_writer_of(const SessionId& session, Roles others) const;
};

// A session's id ends in a digest of its writer's name, so that any recorder can tell whose it is.
SessionId new_session_id(std::string_view writer_name, os::Random& random);
// The same, with these ten bytes for its start.
SessionId session_id_from(Bytes nonce, std::string_view writer_name);
bool is_writer_of(std::string_view name, const SessionId& session);

constexpr size_t kTokenIdBytes = 8;
// No server has a list of tokens, so people are given the id with four check digits. They cover the
// cluster's certificate (PEM) too.
std::string printed_token_id(const std::string& token_id, std::string_view authority);
// Whether a typed id has them: an older tickrec printed none. Throws kInvalid if it is no id at
// all, without repeating the text, which may be a whole token.
bool has_check_digits(std::string_view text);
// Throws kInvalid as above, or if the check digits are wrong.
std::string parse_token_id(std::string_view text, std::string_view authority);

// Of the tokens of servers and rooms, whose expiry stops a studio.
constexpr std::chrono::days kMachineTokenLife(730);

// Signs with the cluster's private key (PEM).
std::string make_token(const Caller& caller, const std::string& authority_key);
// A key with which gateways make tokens for people who have signed in, and for nobody else.
struct Signer {
  std::string token;  // By the cluster's key. Its name is the highest role, and the public key.
  std::string private_key;
};
std::string signer_name(Role highest, const std::string& private_key);
// The name must have an @, which keeps it apart from those of rooms.
std::string make_token(const Caller& caller, const Signer& signer);
// Throws kDenied for a forgery. It may have expired, or been revoked.
Caller verify_token(std::string_view token, const std::string& authority);
// What a token claims, unverified: for its own bearer. Throws kDenied if it is malformed.
Caller read_token(std::string_view token);

// Time to take a new file to every machine, even over a holiday.
constexpr std::chrono::days kExpiryNotice(30);

// Calendars that are closer than this agree. It is more than a press takes, or than clocks drift.
constexpr int64_t kCalendarToleranceMs = std::chrono::milliseconds(std::chrono::minutes(2)).count();

// Turns tokens into callers.
class Gatekeeper {
 public:
  // `verify` throws kDenied for a forgery, and is asked once for each token.
  using Verify = std::function<Caller(const std::string& token)>;
  Gatekeeper(const os::Loop& clock, Verify verify, std::string authority = "")
      : clock_(clock), verify_(std::move(verify)), authority_(std::move(authority)) {}
  // Trusts tokens that were signed by the key of the cluster's certificate (PEM).
  Gatekeeper(const os::Loop& clock, const std::string& authority);

  // The agreed time comes with some calls of servers, so it alone must never shut those out.
  enum class Call : uint8_t { kOrdinary, kMayBringTheTime };

  // Throws kDenied for a token that is forged, expired or revoked.
  Caller identify(const std::string& token, Call call = Call::kOrdinary);
  void revoke(const std::string& token_id) { revoked_.insert(token_id); }
  // For a caller who was identified some time ago. Throws kDenied.
  void require_unrevoked(const std::string& token_id) const;
  // The same, and it must not have expired.
  void require_good(const Caller& caller, Call call = Call::kOrdinary) const;
  // What most of the cluster's machines say that the time is, or 0 if that is not known. Tokens
  // expire by it, so that one wrong calendar neither keeps a token good nor locks one out.
  void hear_agreed_time(int64_t unix_ms);
  int64_t now_unix_ms() const;
  const std::set<std::string>& revoked() const { return revoked_; }
  const std::string& authority() const { return authority_; }
  // The unrevoked tokens that were shown lately and end within `time`, or have ended. Soonest
  // first.
  std::vector<Caller> expiring_within(std::chrono::milliseconds time) const;

 private:
  struct Verified {
    Caller caller;
    os::Time last_shown;
  };

  struct Reading {
    int64_t unix_ms;
    os::Time heard;
  };

  const os::Loop& clock_;
  std::optional<Reading> agreed_;  // Only while this machine's calendar is wrong.
  Verify verify_;
  std::string authority_;
  std::map<std::string, Verified> verified_;
  size_t sweep_at_ = 0;  // The size of that at which expired sign-ins leave it.
  std::set<std::string> revoked_;
};

}  // namespace tickrec::protocol
