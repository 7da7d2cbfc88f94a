#include "recorder/store/stored_session.hpp"

#include <algorithm>

namespace tickrec::recorder {
namespace {

using format::Piece;

constexpr uint32_t kUsualStepsPerSecond = 30;
// The flags of a session's entry.
constexpr uint8_t kEnded = 1;
constexpr uint8_t kRecipeHasWorked = 2;
constexpr uint8_t kHasGeneration = 4;

ShelfKey key_of(const Piece& piece, ObjectNumber root) {
  const StepRange steps = format::to_range(piece.steps());
  return {steps.first, steps.last, piece.client(), root};
}

bool is_rooms_first_base(const Piece& piece) {
  return piece.kind() == Piece::BASE && piece.steps().first() == 0 && piece.remakeable().empty();
}

}  // namespace

PieceKey PieceKey::of(const Piece& piece) {
  const StepRange steps = format::to_range(piece.steps());
  return {steps.first, steps.last, piece.client(), ObjectId(piece.objects(0))};
}

PieceEntry PieceEntry::decode(BytesView payload) {
  ByteReader in(payload);
  return {in.fixed<SessionId>(), in.fixed<int64_t>(), format::parse<Piece>(in.rest(), "a piece")};
}

Bytes PieceEntry::encode() const {
  Bytes payload;
  payload.reserve(sizeof session + sizeof arrived_unix_ms + piece.ByteSizeLong());
  ByteWriter(payload).fixed(session);
  ByteWriter(payload).fixed(arrived_unix_ms);
  piece.AppendToString(&payload);
  return payload;
}

SessionEntry SessionEntry::decode(BytesView payload) {
  ByteReader in(payload);
  const auto flags = in.fixed<uint8_t>();
  const uint64_t generation = (flags & kHasGeneration) != 0 ? in.fixed<uint64_t>() : 0;
  return {(flags & kEnded) != 0, format::parse<format::SessionInfo>(in.rest(), "a session"),
          (flags & kRecipeHasWorked) != 0, generation};
}

Bytes SessionEntry::encode() const {
  const int flags = (ended ? kEnded : 0) | (recipe_has_worked ? kRecipeHasWorked : 0) |
                    (generation > 0 ? kHasGeneration : 0);
  Bytes payload(1, static_cast<char>(flags));
  if (generation > 0) ByteWriter(payload).fixed(generation);
  return payload + info.SerializeAsString();
}

StoredPiece::StoredPiece(const StoredSession& session, const PieceEntry& entry, Pins pins)
    : kind(entry.piece.kind()),
      pins(std::move(pins)),
      arrived_unix_ms(entry.arrived_unix_ms),
      session_(session),
      bytes_(entry.piece.bytes()) {}

Piece StoredPiece::piece() const {
  Piece piece = unusual_ ? *unusual_ : Piece();
  piece.set_kind(static_cast<Piece::Kind>(kind));
  *piece.mutable_steps() = format::to_steps(key_->steps());
  piece.set_client(key_->client);
  piece.set_bytes(bytes_);
  for (const StoredObject* object : pins.objects()) piece.add_objects(object->id.bytes());
  return piece;
}

Bytes StoredPiece::encode() const {
  return PieceEntry{session_.id(), arrived_unix_ms, piece()}.encode();
}

StoredSession::StoredSession(const SessionEntry& entry, const ObjectTable& objects)
    : record(EntryKind::kSession, entry.encode()),
      id_(entry.info.id()),
      objects_(objects),
      steps_per_second_(entry.info.steps_per_second() > 0 ? entry.info.steps_per_second()
                                                          : kUsualStepsPerSecond),
      ended_(entry.ended),
      recipe_has_worked_(entry.recipe_has_worked),
      generation_(entry.generation) {}

StoredPiece* StoredSession::add(const PieceEntry& entry, Pins pins) {
  const Kind kind = entry.piece.kind();
  const ShelfKey key = key_of(entry.piece, pins.numbers().front());
  if (kind == Piece::RECIPE &&
      std::ranges::any_of(touching(Piece::BASE, key.steps()), is_rooms_first_base))
    return nullptr;
  if (is_rooms_first_base(entry.piece)) remove_recipe();
  const auto [stored, is_new] = shelves_[kind].try_emplace(key, *this, entry, std::move(pins));
  if (!is_new) return nullptr;
  stored->second.key_ = &stored->first;
  if (stored->second.piece().SerializeAsString() != entry.piece.SerializeAsString()) {
    Piece rest = entry.piece;
    rest.clear_objects();
    stored->second.unusual_ = std::make_unique<Piece>(rest);
  }
  longest_steps_[kind] = std::max(longest_steps_[kind], key.steps().count());
  bytes_ += stored->second.bytes();
  pin_count_ += stored->second.pins.numbers().size();
  if (coverage_) coverage_->add(kind, key.steps());
  return &stored->second;
}

const StoredPiece* StoredSession::find(const Piece& piece) const {
  const std::optional<ObjectNumber> root = objects_.number_of(ObjectId(piece.objects(0)));
  if (!root) return nullptr;
  const auto found = shelves_[piece.kind()].find(key_of(piece, *root));
  return found == shelves_[piece.kind()].end() ? nullptr : &found->second;
}

void StoredSession::remove(const StoredPiece& piece) {
  remove(static_cast<Kind>(piece.kind), *piece.key_);
}

void StoredSession::remove(Kind kind, const ShelfKey& key) {
  const auto piece = shelves_[kind].find(key);
  bytes_ -= piece->second.bytes();
  pin_count_ -= piece->second.pins.numbers().size();
  shelves_[kind].erase(piece);
  if (kind != Piece::SCREENSHOT && kind != Piece::FRAMES) coverage_.reset();
}

void StoredSession::remove_recipe() {
  while (!shelves_[Piece::RECIPE].empty()) remove(shelves_[Piece::RECIPE].begin()->second);
}

void StoredSession::remove_before(Step step, std::optional<Step> marked) {
  start_end_ = Step();
  start_bytes_ = 0;
  if (marked) start_base_ = shelves_[Piece::BASE].begin()->first.first;
  for (int kind = 0; kind < Piece::Kind_ARRAYSIZE; ++kind) {
    if (kind == Piece::BUILD) continue;
    Shelf& shelf = shelves_[kind];
    for (auto piece = shelf.begin(); piece != shelf.end() && piece->first.first < step;) {
      const StepRange steps = piece->first.steps();
      const bool newest_report = kind == Piece::REPORT && std::next(piece) == shelf.end();
      const bool ends_before = steps.last < step && !newest_report;
      const bool is_spared = marked && ((kind == Piece::LOG && steps.first <= *marked) ||
                                        (kind == Piece::BASE && steps.first == start_base_));
      if (ends_before && is_spared) {
        start_end_ = std::max(start_end_, steps.last + 1);
        start_bytes_ += piece->second.bytes();
      }
      piece = ends_before && !is_spared ? erase(shelf, piece) : std::next(piece);
    }
  }
}

std::ranges::subrange<StoredSession::Shelf::const_iterator> StoredSession::after_start(
    Kind kind) const {
  const Shelf& shelf = shelves_[kind];
  if (start_end_ == Step() || (kind != Piece::LOG && kind != Piece::BASE))
    return {shelf.begin(), shelf.end()};
  return {shelf.lower_bound({kind == Piece::LOG ? start_end_ : start_base_ + 1}), shelf.end()};
}

bool StoredSession::remove_damaged() {
  const StepSet before = coverage().restorable();
  bool removed = false;
  for (Shelf& shelf : shelves_) {
    for (auto piece = shelf.begin(); piece != shelf.end();) {
      const bool damaged = !piece->second.pins.present();
      piece = damaged ? erase(shelf, piece) : std::next(piece);
      removed = removed || damaged;
    }
  }
  if (removed) ever_damaged_.add(before.without(coverage().restorable()));
  return removed;
}

void StoredSession::end() {
  ended_ = true;
  encode_record();
}

void StoredSession::note_that_recipe_works() {
  recipe_has_worked_ = true;
  encode_record();
}

void StoredSession::set_generation(uint64_t generation) {
  if (std::exchange(generation_, generation) != generation) encode_record();
}

void StoredSession::encode_record() {
  record.payload = SessionEntry{ended_, info(), recipe_has_worked_, generation_}.encode();
}

void StoredSession::set_start(Step base, Step end, uint64_t bytes) {
  start_base_ = base;
  start_end_ = end;
  start_bytes_ = bytes;
}

int64_t StoredSession::last_arrival_unix_ms() const {
  const Shelf& log = shelves_[Piece::LOG];
  return log.empty() ? 0 : log.rbegin()->second.arrived_unix_ms;
}

std::vector<Piece> StoredSession::touching(Kind kind, StepRange steps) const {
  std::vector<Piece> pieces;
  const Shelf& shelf = shelves_[kind];
  for (auto piece = shelf.lower_bound({steps.first - longest_steps_[kind]});
       piece != shelf.end() && piece->first.first <= steps.last; ++piece) {
    if (piece->first.steps().overlaps(steps) && piece->second.pins.present()) {
      pieces.push_back(piece->second.piece());
    }
  }
  return pieces;
}

bool StoredSession::has_build() const {
  const Shelf& shelf = shelves_[Piece::BUILD];
  return !shelf.empty() && !format::has_first_answers(Piece::BUILD, shelf.begin()->first.steps());
}

const StoredPiece* StoredSession::made_base() const {
  const Shelf& bases = shelves_[Piece::BASE];
  if (shelves_[Piece::RECIPE].empty() || bases.empty() || bases.begin()->first.first != Step())
    return nullptr;
  return &bases.begin()->second;
}

Step StoredSession::newest_step() const {
  const Shelf& log = shelves_[Piece::LOG];
  return log.empty() ? Step() : log.rbegin()->first.last;
}

const Coverage& StoredSession::coverage() const {
  if (!coverage_) {
    coverage_.emplace();
    for (const Kind kind :
         {Piece::BUILD, Piece::LOG, Piece::BASE, Piece::SHORTCUT, Piece::RECIPE}) {
      for (const auto& [key, piece] : shelves_[kind]) coverage_->add(kind, key.steps());
    }
  }
  return *coverage_;
}

bool StoredSession::leads_to(Step step) const {
  const StepSet restorable = coverage().restorable();
  return std::ranges::any_of(restorable.ranges(), [&](StepRange steps) {
    return steps.first < step && steps.last >= std::min(step, newest_step());
  });
}

bool StoredSession::empty() const { return std::ranges::all_of(shelves_, &Shelf::empty); }

StoredSession::Shelf::iterator StoredSession::erase(Shelf& shelf, Shelf::iterator piece) {
  bytes_ -= piece->second.bytes();
  pin_count_ -= piece->second.pins.numbers().size();
  coverage_.reset();
  return shelf.erase(piece);
}

}  // namespace tickrec::recorder
