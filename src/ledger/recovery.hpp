#pragma once

#include <functional>
#include <vector>

#include "ledger/agreement.pb.h"
#include "os/host.hpp"

// What an operator can do with the cluster's key, when there may be no quorum and no gateway.
namespace tickrec::ledger {

struct KeyHolder {
  std::string token_id;                  // Of the token with which it calls.
  std::function<Bytes(BytesView)> sign;  // With the cluster's key.
};

// With the key that is in `folder`. Throws kNotFound if there is none.
KeyHolder key_holder(const os::Path& folder, std::string_view token);

// These throw kDenied unless the key of `authority` (PEM) has signed the order for this token.
void require_consent(const ConfirmMove& request, std::string_view token_id,
                     const std::string& authority);
void require_consent(const Rebuild& request, std::string_view token_id,
                     const std::string& authority);

struct MoveResult {
  enum class Kind : uint8_t {
    kWasNotFenced,
    kMoved,
    kCopied,  // Its original still runs, so it has become a new recorder.
  };
  Kind kind = Kind::kWasNotFenced;
  protocol::RecorderInfo recorder;
  os::Address was_at;
};
// Whether a folder whose original still runs becomes a new recorder.
enum class Originals : uint8_t { kAsk, kIgnore };
// Lets the recorders at these addresses count there (rule 30). Safe to repeat. If one cannot be
// reached at first, it throws before it has changed any.
os::Task<std::vector<MoveResult>> confirm_moves(os::Host& host, KeyHolder holder,
                                                std::vector<os::Address> addresses,
                                                Originals asking = Originals::kAsk);

struct RebuildResult {
  bool was_needed = false;        // If not, the ledger has a quorum, and nothing was done.
  protocol::RecorderInfo source;  // Who had the newest copy.
  protocol::LedgerClock as_of;    // Of that copy. Entry 0 if nobody had any.
  std::vector<os::Address> silent_keepers;
  bool may_have_lost_changes = false;
};
// Starts the ledger again from the newest copy that can be reached through `seeds`, unless it has
// a quorum, and returns once the new one has one. Throws kRefused if a silent keeper is only
// fenced. With `dry_run` it only says what it would do.
os::Task<RebuildResult> rebuild_ledger(os::Host& host, KeyHolder holder,
                                       std::vector<os::Address> seeds, bool dry_run = false);

}  // namespace tickrec::ledger
