#pragma once

#include <array>
#include <map>
#include <optional>
#include <ranges>
#include <vector>

#include "recorder/store/coverage.hpp"
#include "recorder/store/objects.hpp"

namespace tickrec::recorder {

// Tells apart the pieces of one kind, and orders them by step.
struct PieceKey {
  Step first;
  Step last;
  uint32_t client = 0;
  ObjectId root;

  static PieceKey of(const format::Piece& piece);
  StepRange steps() const { return {first, last}; }
  auto operator<=>(const PieceKey&) const = default;
};

// The payload of a kPiece entry.
struct PieceEntry {
  SessionId session;
  int64_t arrived_unix_ms = 0;
  format::Piece piece;

  static PieceEntry decode(BytesView payload);
  Bytes encode() const;
};

// The payload of a kSession entry.
struct SessionEntry {
  bool ended = false;
  format::SessionInfo info;
  bool recipe_has_worked = false;
  // The catalogue's, when it was written. It and its pieces' records count unless a row is later.
  uint64_t generation = 0;

  static SessionEntry decode(BytesView payload);
  Bytes encode() const;
};

// What a re-run does not need, and repair does not copy. Only a drain does.
inline constexpr std::array<format::Piece::Kind, 3> kExtraKinds{
    format::Piece::REPORT, format::Piece::FRAMES, format::Piece::SCREENSHOT};

class StoredSession;

// As a PieceKey, in under half the bytes, for a piece that is here.
struct ShelfKey {
  Step first;
  Step last;
  uint32_t client = 0;
  ObjectNumber root{};

  StepRange steps() const { return {first, last}; }
  auto operator<=>(const ShelfKey&) const = default;
};

// There is one for each second of every log, so it has only what its key and its pins do not say.
class StoredPiece final : public Rewritable {
 public:
  StoredPiece(const StoredSession& session, const PieceEntry& entry, Pins pins);

  format::Piece piece() const;
  uint64_t bytes() const { return bytes_; }
  EntryKind entry_kind() const override { return EntryKind::kPiece; }
  Bytes encode() const override;

  const uint8_t kind;  // First, since it then fits the base's padding.
  const Pins pins;
  const int64_t arrived_unix_ms;

 private:
  friend class StoredSession;

  const StoredSession& session_;
  const ShelfKey* key_ = nullptr;
  uint64_t bytes_;
  std::unique_ptr<const format::Piece> unusual_;  // If it has more, such as unhashed steps.
};

// One session's evictable pieces.
class StoredSession {
 public:
  using Kind = format::Piece::Kind;
  using Shelf = std::map<ShelfKey, StoredPiece>;

  StoredSession(const SessionEntry& entry, const ObjectTable& objects);

  // Null if the piece is already here. The caller gives its record a place. A first base takes the
  // place of a recipe, unless it was made from one: its `remakeable` is then set.
  StoredPiece* add(const PieceEntry& entry, Pins pins);
  void remove(Kind kind, const ShelfKey& key);
  void remove(const StoredPiece& piece);
  void remove_recipe();
  // Removes all that ends before `step`, but for the build and the newest report. With `marked`, it
  // also spares the first base and the log up to that step. Those are then its *start*.
  void remove_before(Step step, std::optional<Step> marked = {});
  // False if no piece had lost an object.
  bool remove_damaged();
  void end();
  void note_that_recipe_works();
  void set_generation(uint64_t generation);
  // As they were when it was paged out.
  void set_start(Step base, Step end, uint64_t bytes);

  const Shelf& shelf(Kind kind) const { return shelves_[kind]; }
  // The same, but for the start.
  std::ranges::subrange<Shelf::const_iterator> after_start(Kind kind) const;
  // The step after the start's log, or step 0 if it has no start.
  Step start_end() const { return start_end_; }
  Step start_base() const { return start_base_; }
  uint64_t start_bytes() const { return start_bytes_; }
  const StoredPiece* find(const format::Piece& piece) const;
  // Those whose objects are all here, in order.
  std::vector<format::Piece> touching(Kind kind, StepRange steps) const;
  bool has_build() const;
  // Its first base, if the recipe is still here to make that again.
  const StoredPiece* made_base() const;
  Step newest_step() const;
  const Coverage& coverage() const;
  // Whether the world of `step` follows from an earlier checkpoint here, once its log has come.
  bool leads_to(Step step) const;
  // The steps that remove_damaged() has left unrestorable, whether or not they still are.
  const StepSet& ever_damaged() const { return ever_damaged_; }

  const SessionId& id() const { return id_; }
  format::SessionInfo info() const { return SessionEntry::decode(record.payload).info; }
  uint32_t steps_per_second() const { return steps_per_second_; }
  bool ended() const { return ended_; }
  // Here, or as its room or a repair has said. Until then a recipe is only a guess.
  bool recipe_has_worked() const { return recipe_has_worked_; }
  bool empty() const;
  uint64_t bytes() const { return bytes_; }
  uint64_t generation() const { return generation_; }
  // Shared objects count once for each piece.
  uint64_t pin_count() const { return pin_count_; }
  int64_t last_arrival_unix_ms() const;

  Record record;
  bool has_later_table = false;      // Than its record, which a new piece must then write again.
  os::Time heard = os::Time::min();  // When its uplink last stored anything here.
  bool live = false;                 // Neither ended nor silent for long.
  Step press_base{UINT64_MAX};       // As in protocol::Store.
  // Its log from here on has no base for lack of room, and has yet to be logged as evicted.
  std::optional<Step> baseless_from;

 private:
  void encode_record();
  Shelf::iterator erase(Shelf& shelf, Shelf::iterator piece);

  SessionId id_;
  const ObjectTable& objects_;
  std::array<Shelf, format::Piece::Kind_ARRAYSIZE> shelves_;
  std::array<uint64_t, format::Piece::Kind_ARRAYSIZE> longest_steps_{};  // Bounds a search.
  mutable std::optional<Coverage> coverage_;  // Worked out again after a removal.
  StepSet ever_damaged_;
  uint32_t steps_per_second_;
  bool ended_;
  bool recipe_has_worked_;
  uint64_t generation_;
  uint64_t bytes_ = 0;
  uint64_t pin_count_ = 0;
  Step start_base_;
  Step start_end_;
  uint64_t start_bytes_ = 0;
};

}  // namespace tickrec::recorder
