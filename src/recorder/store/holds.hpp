#pragma once

#include <map>
#include <optional>
#include <set>
#include <unordered_map>
#include <vector>

#include "recorder/store/catalogue.hpp"
#include "recorder/store/changes.hpp"
#include "recorder/store/piece_lists.hpp"

namespace tickrec::recorder {

// A hold as it is stored, with its ranges. Its objects must stay pinned.
class HoldRecord final : public Rewritable {
 public:
  HoldRecord(const format::Hold& hold, SharedLists lists, const ObjectTable& objects);

  // With every piece named.
  format::Hold hold() const;
  // Those of them that are not `seen`, as for NumberedPieces.
  using Seen = NumberedPieces::Seen;
  std::vector<format::Piece> new_pieces(Seen& seen) const;
  const SharedLists& lists() const { return lists_; }
  uint32_t payload_bytes() const { return payload_bytes_; }
  EntryKind entry_kind() const override { return EntryKind::kHold; }
  Bytes encode() const override { return as_stored().SerializeAsString(); }
  format::Hold as_stored() const;

 private:
  const ObjectTable& objects_;
  Bytes without_pieces_;
  NumberedPieces pieces_;
  SharedLists lists_;
  uint32_t payload_bytes_;
};

// What is stored of a copy beside its hold. A new one is written when its mark enters or leaves the
// bin, and the one with the highest `turn` counts.
struct Receipt final : Rewritable {
  struct Content {
    HoldId hold;
    uint64_t turn = 0;
    uint64_t release_version = 0;  // 0 unless it is in the bin.
  };
  static Content decode(BytesView payload);

  EntryKind entry_kind() const override { return EntryKind::kReceipt; }
  Bytes encode() const override;

  Content content;
};

// This recorder's copy of a hold.
struct Copy {
  enum class State : uint8_t {
    kReserved,  // Not yet held: it expires, and is reported to no one.
    kComplete,
    kDamaged,  // It was held, and has lost an object. What it still has stays pinned.
  };

  Copy(const format::Hold& hold, const SharedLists& lists, ObjectTable& objects, TeamNumber team);
  format::Hold hold() const { return record.hold(); }
  bool reserved() const { return state == State::kReserved; }
  // As far as is known, without a look at the disk.
  bool counts() const { return state == State::kComplete && !leaving_nonce && !is_unshared(); }
  // Nobody is told of it, so nobody copies it. It goes if it is damaged, its mark moves away, or
  // another hold needs the room.
  bool is_unshared() const { return purpose == format::Hold::SPLITS || is_a_stripe(); }
  // It makes this recorder no holder of its mark or its session. It also goes once its mark is
  // released.
  bool is_a_stripe() const { return purpose == format::Hold::STRIPE; }
  bool follows_up() const { return purpose >= format::Hold::SHORTCUT; }  // An acknowledgement.
  // Whether it may be counted at this instant (rule 10). `state` follows a little later.
  bool sound() const { return (is_in_table || record.synced()) && pins.sound(); }
  // What it takes on disk, without what other holds have too.
  uint64_t own_bytes() const;
  uint64_t record_footprint() const;

  HoldId id;
  MarkId mark;
  SessionId session;
  format::Hold::Purpose purpose;
  Pins pins;
  HoldRecord record;
  // The record is synced beside its objects, and a power loss may keep it without them. A receipt
  // follows, with no wait for its sync, to tell a copy that was damaged from one never made.
  Receipt receipt;
  Bytes summary;   // The hold as an inventory lists it.
  PieceSums sums;  // Shared or not.

  State state = State::kReserved;
  os::Time expires;                       // Of a reservation.
  os::Time arrived;                       // When it was reserved, or read from the disk.
  os::Time made = os::Time::min();        // When its maker was last told that it is held.
  bool within_share = false;              // Since boot, it was held within the share (rule 13).
  bool is_set_outside_share = false;      // Whether or not its mark is in the bin.
  bool is_in_table = false;               // Its session's table stands for its record and receipt.
  std::optional<uint64_t> leaving_nonce;  // Rule 14.
};

// The table of copies and reservations. A Copy may be removed while a task waits, so tasks keep
// ids. Only what is in memory has a Copy (see Pager), but the totals and the bin cover all.
class Holds {
 public:
  Holds(os::Loop& loop, Volume& volume, ObjectTable& objects, const Teams& teams,
        Catalogue& catalogue, Changes& changes)
      : loop_(loop),
        volume_(volume),
        objects_(objects),
        teams_(teams),
        catalogue_(catalogue),
        changes_(changes),
        progressed_(loop) {}

  // Finds the copy or reserves one, renews its reservation, and cancels its leaving. `payload` is
  // the serialised `hold`, which must be valid.
  Copy& reserve(const format::Hold& hold, const SharedLists& lists, const Bytes& payload);
  void set_state(Copy& copy, Copy::State state);
  void set_leaving(Copy& copy, std::optional<uint64_t> nonce);
  // It is held as before, but for five minutes, or until a restart, counts only in
  // all_held_bytes().
  void set_outside_share(Copy& copy, bool outside);
  // The same for all the copies of a mark, later ones too (rule 28). `version` is the release's.
  void put_in_bin(const MarkId& mark, uint64_t version);
  void take_from_bin(const MarkId& mark);
  // Charges a team that has just become known for the copies of its sessions.
  void assign_to(TeamNumber team);
  // For a copy that a tombstone covers.
  void end(Copy& copy);
  void end_paged(const HoldId& id);
  // Those of a mark's copies that `is_covered`, whether or not they are in memory.
  void end_of_mark(const MarkId& mark, const std::function<bool(const HoldId&)>& is_covered);
  // For a spare copy or a reservation. It is erased on disk too, so that no restart brings it back.
  void drop(Copy& copy);
  // Drops the oldest, if there is any: of that team, or else of any.
  bool drop_an_unshared(std::optional<TeamNumber> team = {});
  void expire();
  // Brings a copy's state into line with its objects.
  void review(Copy& copy);

  // Has a restart ignore the record of a hold, or the row, that lies there.
  void erase_record(const Place& place);
  bool is_erased(const Place& place) const;

  // For the pager. Nobody is told, unless a copy has lost an object.
  void page_in(const format::Hold& hold, const SharedLists& lists);
  void page_out(const SessionId& session);

  // For recovery: all erasures first, then the holds, each with its newest receipt or null.
  void adopt_erasure(const Place& place, BytesView payload);
  void adopt_bin(const Row& row);
  using FoundReceipt = std::pair<Place, Receipt::Content>;
  void adopt(const format::Hold& hold, const SharedLists& lists, const Place& place,
             const FoundReceipt* receipt);

  // These five cover what is paged out too. all_ids() leaves out reservations.
  std::optional<SessionId> session_of(const MarkId& mark) const;
  struct Glance {
    MarkId mark;
    SessionId session;
    format::Hold::Purpose purpose;
    uint64_t bytes;  // Of its pieces.
    bool counts;     // As in Copy.
    os::Time made;
  };
  std::optional<Glance> glance(const HoldId& id) const;
  std::vector<HoldId> all_ids() const;
  // Up to `most` of them, in order, from `first` on. Marks with only reservations are among them.
  std::vector<MarkId> marks(const MarkId& first = {}, size_t most = SIZE_MAX) const;
  size_t size() const { return copies_.size() + catalogue_.hold_count(); }

  // The rest are only of what is in memory.
  Copy* find(const HoldId& id);
  const Copy* find(const HoldId& id) const;
  // Reservations included.
  std::vector<HoldId> of_mark(const MarkId& mark) const;
  const std::map<MarkId, std::set<HoldId>>& by_mark() const { return by_mark_; }
  const std::map<SessionId, std::set<HoldId>>& by_session() const { return by_session_; }
  // Marks of which a spare copy was dropped in the last few seconds, and when.
  const std::map<MarkId, os::Time>& lately_moved() const { return lately_moved_; }
  // Reservations left out.
  std::vector<const Copy*> of_session(const SessionId& session) const;
  // With them, and with stripes.
  std::vector<const Copy*> all_of_session(const SessionId& session) const;
  bool has_in_memory(const SessionId& session) const {
    return by_session_.contains(session) || stripes_.contains(session);
  }
  auto sessions_with_stripes() const { return std::views::keys(stripes_); }
  // Of the session's complete copies together.
  const Coverage& coverage_of(const SessionId& session) const;
  std::vector<HoldId> ids() const;
  std::vector<SessionId> sessions() const;
  const std::set<HoldId>& damaged() const { return damaged_; }
  // How many damaged copies have become complete again, by mending or by repair.
  uint64_t mended() const { return mended_; }
  size_t size_in_memory() const { return copies_.size(); }
  // Notified when a copy is reserved, and when one becomes complete.
  os::Signal& progressed() { return progressed_; }

  // What counts against the share.
  uint64_t held_bytes() const { return all_held_bytes() - outside_share_bytes(); }
  uint64_t outside_share_bytes() const {
    return objects_.outside_share_bytes() + outside_record_bytes_ + catalogue_.bin_bytes();
  }
  uint64_t all_held_bytes() const {
    return objects_.held_bytes() + record_bytes_ + catalogue_.share_bytes() +
           catalogue_.bin_bytes();
  }
  bool is_binned(const MarkId& mark) const { return bin_.contains(mark); }
  const std::map<MarkId, uint64_t>& bin() const { return bin_; }
  size_t binned() const { return bin_.size(); }
  // By how much held_bytes() would fall without these marks, which must be in memory.
  uint64_t weigh(const std::set<MarkId>& marks) const;

 private:
  using Erased = std::pair<SegmentId, uint32_t>;  // Where a dropped copy's record still lies.

  void require_same_session(const format::Hold& hold) const;
  Copy& add(const format::Hold& hold, const SharedLists& lists);
  void forget(Copy& copy);
  void drop_useless_splits();
  // Adds its record to the totals, or with -1 takes it out of them.
  void count_record(const Copy& copy, int sign);
  void review_share(Copy& copy);
  void review_bin(const MarkId& mark);
  void review_receipt(Copy& copy);
  Record& add_erasure(BytesView payload);

  os::Loop& loop_;
  Volume& volume_;
  ObjectTable& objects_;
  const Teams& teams_;
  Catalogue& catalogue_;
  Changes& changes_;
  std::unordered_map<HoldId, Copy> copies_;
  std::map<MarkId, std::set<HoldId>> by_mark_;
  std::map<SessionId, std::set<HoldId>> by_session_;
  std::map<SessionId, std::set<HoldId>> stripes_;  // They are not in the one before.
  // Every report describes each live session, which may have thousands of holds. A sum is made when
  // it is first wanted, grows with new copies, and is dropped when it loses one.
  mutable std::map<SessionId, Coverage> coverages_;
  std::map<MarkId, os::Time> lately_moved_;
  std::set<HoldId> reserved_;
  std::set<HoldId> damaged_;
  std::set<std::pair<os::Time, HoldId>> unshared_;  // By arrival.
  std::map<Erased, Record> erasures_;
  std::map<MarkId, uint64_t> bin_;    // With each release's version.
  std::vector<MarkId> newly_binned_;  // Since expire().
  std::deque<std::pair<os::Time, HoldId>> outside_share_until_;
  uint64_t record_bytes_ = 0;
  uint64_t outside_record_bytes_ = 0;
  uint64_t mended_ = 0;
  os::Signal progressed_;
};

}  // namespace tickrec::recorder
