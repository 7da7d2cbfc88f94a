#pragma once

#include <array>
#include <string>
#include <vector>

#include "recorder/store/pools.hpp"

namespace tickrec::recorder {

// The orders in which paged sessions are wanted. Each row has a key for each, and the least goes
// first.
enum class Order : uint8_t {
  kExtras,  // These three are as in Tier.
  kLog,
  kStart,
  kUnshared,   // It has split points, which give way to marks.
  kOldestLog,  // When its oldest log arrived, but for its start.
};
constexpr size_t kOrders = 5;
constexpr int64_t kInNoOrder = INT64_MAX;

// All that stays in memory of a session that is paged out. The rest is in its table. These are much
// of a large recorder's memory, and all that its restart reads of those sessions.
// docs/formats/data-folder.md has the bytes.
struct Row final : Rewritable {
  // Some bytes of a segment, which must stay for as long as the row does.
  struct Claim {
    SegmentId segment{};
    uint32_t end = 0;  // Of the last of them.
    uint32_t bytes : 31 = 0;
    uint32_t is_held : 1 = 0;  // Some of them are.
  };
  struct Entry {
    SegmentId segment{};
    uint32_t offset = 0;
    uint32_t bytes = 0;
  };
  struct Hold {
    uint64_t bytes = 0;            // Of its pieces, shared or not.
    uint64_t release_version = 0;  // 0 unless its mark is in the bin.
    HoldId id;
    MarkId mark;
    uint8_t purpose = 0;
    bool has_ended = false;  // Since the table was written.
    std::array<char, 4> unused{};

    bool is_a_stripe() const { return purpose == format::Hold::STRIPE; }
    bool is_unshared() const { return purpose == format::Hold::SPLITS || is_a_stripe(); }
  };
  struct [[gnu::packed]] PoolUse {
    PoolId pool{};
    Need need = Need::kHistory;
  };
  struct Head {
    SessionId session;
    uint64_t generation = 0;  // Of a session's rows, the highest counts.
    uint64_t digest = 0;      // Of the session as the table has it.
    Entry table;
    Entry listing;
    std::array<int64_t, kOrders> keys{};
    // These leave out what is in pools.
    uint64_t share_bytes = 0;
    uint64_t bin_bytes = 0;
    uint64_t history_bytes = 0;  // That no hold has.
    uint64_t start_bytes = 0;    // Of those.
    bool has_history = false;
    bool needs_memory = false;  // It may not be paged out as it is, so a restart pages it in.
    std::array<char, 6> unused{};
  };

  // Gives its team's name too, which may be empty. Throws kDamaged.
  BytesView decode(BytesView payload);
  EntryKind entry_kind() const override { return EntryKind::kRow; }
  Bytes encode() const override;

  const SessionId& session() const { return head.session; }
  int64_t key(Order order) const { return head.keys[static_cast<size_t>(order)]; }

  bool is_out = false;
  bool was_verified = false;  // All that it holds, since boot (rule 10).
  TeamNumber team{};
  const std::string* team_name = nullptr;
  Head head;
  std::vector<Claim> claims;  // For its objects, by segment.
  std::vector<Hold> holds;
  std::vector<PoolUse> pools;
};

}  // namespace tickrec::recorder
