#pragma once

#include <optional>
#include <string>

#include "base/ids.hpp"
#include "format/records.hpp"

// Facts about the cluster are stored and repaired like any others, under a mark id of all zeros.
namespace tickrec::protocol {

inline const MarkId kCluster;
inline const std::string kRevokedKey = "revoked/";    // Then a token's id.
inline const std::string kDrainingKey = "draining/";  // Then a recorder's id.
// The values of that key. With the last two, nobody waits for the recorder once it is silent.
inline const std::string kDraining = "yes";
inline const std::string kDrained = "done";
inline const std::string kLost = "lost";
// Then the id of a recorder that was replaced, or long silent. While it has a value, an old folder
// that names that recorder does not bring it back. The value is the id of the one that took its
// address, or "yes".
inline const std::string kForgottenKey = "forgotten/";

inline bool wins_over(const format::Fact& fact, const format::Fact& other) {
  return std::pair(fact.counter(), BytesView(fact.id())) >
         std::pair(other.counter(), BytesView(other.id()));
}

// It wins over the drain and over nothing else, so it cannot hide an undo that its maker has yet
// to hear of. Every gateway makes the same one.
inline format::Fact finished(format::Fact drain) {
  drain.mutable_id()->push_back('\0');
  drain.set_value(kDrained);
  return drain;
}

// A request may reach two gateways, and each makes a fact of it whose id starts with its nonce.
// Only the first counts, since the other may have been numbered after later edits.
inline bool repeats(const format::Fact& fact, const format::Fact& first) {
  constexpr size_t kNonceBytes = sizeof(uint64_t);
  return fact.id().size() >= 2 * kNonceBytes && fact.counter() > first.counter() &&
         first.id().starts_with(BytesView(fact.id()).substr(0, kNonceBytes)) &&
         fact.key() == first.key() && fact.value() == first.value();
}

inline std::optional<std::string> token_revoked_by(const format::Fact& fact) {
  if (fact.mark() != kCluster.view() || !fact.key().starts_with(kRevokedKey)) return std::nullopt;
  return fact.key().substr(kRevokedKey.size());
}

}  // namespace tickrec::protocol
