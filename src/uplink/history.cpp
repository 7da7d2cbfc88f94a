#include "uplink/history.hpp"

#include <algorithm>

#include "base/step_set.hpp"
#include "uplink/parts_on_disk.hpp"
#include "uplink/spooled.pb.h"

namespace tickrec::uplink {
namespace {

constexpr std::string_view kObjectPrefix = "object/";
constexpr std::string_view kHangPrefix = "hung/";
constexpr std::string_view kPiecePrefix = "piece/";
constexpr std::string_view kForgottenKey = "uploads forgotten until";
// Charged for each object at least, so that a bound on bytes also bounds the spool's slots.
constexpr uint64_t kLeastObjectBytes = 4096;

Bytes object_key(BytesView id) { return Bytes(kObjectPrefix).append(id); }
Bytes hang_key(BytesView id) { return Bytes(kHangPrefix).append(id); }
Bytes piece_key(uint64_t number) { return fmt::format("{}{:020}", kPiecePrefix, number); }

}  // namespace

uint64_t Entry::charged_bytes() const { return std::max(kLeastObjectBytes, piece.bytes()); }

History::History(os::Loop& loop, Spool& spool, const PartsOnDisk* on_disk)
    : loop_(loop), spool_(spool), on_disk_(on_disk), grew_(loop) {
  for (const Bytes& key : spool_.keys(kPiecePrefix)) {
    const auto saved = format::parse<SpooledPiece>(spool_.get(key).value(), "a spooled piece");
    next_number_ = std::stoull(key.substr(kPiecePrefix.size()));
    Entry entry{.piece = saved.piece(),
                .essential = saved.essential(),
                .stored = saved.stored(),
                .sent = saved.sent()};
    for (int i = 0; i < saved.upload_numbers_size(); ++i)
      entry.uploads.push_back({saved.upload_clients(i), saved.upload_numbers(i)});
    insert(std::move(entry), saved.resident());
  }
  uploads_forgotten_until_ = Step(std::stoull(spool_.get(kForgottenKey).value_or("0")));
  // The last uplink may have died between a piece's objects and its record.
  for (const Bytes& key : spool_.keys(kObjectPrefix)) {
    if (!objects_.contains(ObjectId(key.substr(kObjectPrefix.size())))) spool_.erase(key);
  }
}

Entry& History::add(const format::Packed& packed, bool essential, std::vector<UploadId> uploads) {
  for (const format::Object& object : packed.objects) put(object);
  Entry& entry =
      insert({.piece = packed.piece, .essential = essential, .uploads = std::move(uploads)}, true);
  save(entry, true);
  grew_.notify();
  return entry;
}

void History::stage(const format::Object& object) {
  put(object);
  staged_.insert(object.id());
}

void History::unstage(const ObjectId& id) {
  const bool was_staged = !staged_.extract(id).empty();
  TICKREC_ASSERT(was_staged);
  erase_unless_needed(id);
}

std::shared_ptr<void> History::lend(format::Object object) {
  std::erase_if(lent_, [](const auto& lent) { return lent.second.expired(); });
  std::weak_ptr<format::Object>& known = lent_[object.id()];
  std::shared_ptr<format::Object> lent = known.lock();
  if (!lent) known = lent = std::make_shared<format::Object>(std::move(object));
  return lent;
}

void History::keep_for_hang(const format::Object& object) {
  spool_.put(hang_key(object.id().view()), object.content());
}

bool History::keeps_any_for_hang() const { return !spool_.keys(kHangPrefix).empty(); }

void History::forget_hangs() {
  for (const Bytes& key : spool_.keys(kHangPrefix)) spool_.erase(key);
}

bool History::is_on_disk(const ObjectId& id) const {
  return on_disk_ != nullptr && on_disk_->has(id);
}

void History::put(const format::Object& object) {
  if (!needs(object.id())) spool_.put(object_key(object.id().view()), object.content());
}

void History::erase_unless_needed(const ObjectId& id) {
  if (!needs(id)) spool_.erase(object_key(id.view()));
}

Entry& History::insert(Entry entry, bool resident) {
  entry.number = next_number_++;
  entry.added = loop_.now();
  if (entry.kind() == format::Piece::LOG) {
    const bool continues = unbroken_log_ && unbroken_log_->last + 1 == entry.steps().first;
    unbroken_log_ = {continues ? unbroken_log_->first : entry.steps().first, entry.steps().last};
  }
  if (!resident) return remembered_[entry.number] = std::move(entry);

  for (const Bytes& id : entry.piece.objects()) {
    ObjectUse& use = objects_[ObjectId(id)];
    if (use.pieces++ > 0) continue;
    use.bytes = std::max(kLeastObjectBytes, is_on_disk(ObjectId(id))
                                                ? on_disk_->size_of(ObjectId(id))
                                                : spool_.size_of(object_key(id)).value());
    use.kind = entry.kind();
    bytes_[use.kind] += use.bytes;
  }
  return resident_[entry.number] = std::move(entry);
}

void History::save(const Entry& entry, bool resident) {
  SpooledPiece saved;
  *saved.mutable_piece() = entry.piece;
  saved.set_resident(resident);
  saved.set_essential(entry.essential);
  saved.set_stored(entry.stored);
  saved.set_sent(entry.sent);
  for (const UploadId& upload : entry.uploads) {
    saved.add_upload_clients(upload.client);
    saved.add_upload_numbers(upload.number);
  }
  spool_.put(piece_key(entry.number), saved.SerializeAsString());
}

void History::note_sent(Entry& entry) {
  if (!std::exchange(entry.sent, true)) save(entry, true);
}

void History::note_stored(Entry& entry) {
  entry.stored = true;
  save(entry, true);
}

void History::note_lost(Entry& entry) {
  entry.stored = false;
  save(entry, false);
}

void History::only_remember(Entry& entry) {
  TICKREC_ASSERT(entry.pins == 0);
  save(entry, false);
  drop_objects(entry.piece);
  remembered_.insert(resident_.extract(entry.number));
}

void History::forget(Entry& entry) {
  TICKREC_ASSERT(entry.pins == 0);
  const uint64_t number = entry.number;
  if (entry.from_client() && entry.stored && !has_forgotten_uploads_from(entry.steps().last)) {
    uploads_forgotten_until_ = entry.steps().last + 1;
    spool_.put(kForgottenKey, std::to_string(uploads_forgotten_until_.number()));
  }
  spool_.erase(piece_key(number));
  ++forgotten_;
  if (entry.kind() == format::Piece::LOG && unbroken_log_) {
    // The newest run stays, since it tells the next uplink where to resume.
    TICKREC_ASSERT(entry.steps().last < unbroken_log_->last);
    unbroken_log_->first = std::max(unbroken_log_->first, entry.steps().last + 1);
  }
  if (resident_.contains(number)) drop_objects(entry.piece);
  resident_.erase(number);
  remembered_.erase(number);
}

void History::drop_objects(const format::Piece& piece) {
  for (const Bytes& id : piece.objects()) {
    ObjectUse& use = objects_.at(ObjectId(id));
    if (--use.pieces > 0) continue;
    bytes_[use.kind] -= use.bytes;
    objects_.erase(ObjectId(id));
    erase_unless_needed(ObjectId(id));
  }
}

std::vector<format::Piece> History::pieces(std::initializer_list<Kind> kinds) const {
  std::vector<format::Piece> found;
  for (const Entries* entries : {&remembered_, &resident_}) {
    for (const auto& [number, entry] : *entries) {
      if (std::ranges::count(kinds, entry.kind()) > 0) found.push_back(entry.piece);
    }
  }
  return found;
}

std::vector<format::Piece> History::pieces_from(Step step) const {
  Step start;
  for (const Entries* entries : {&remembered_, &resident_}) {
    for (const auto& [number, entry] : *entries) {
      if (entry.kind() == format::Piece::BASE && entry.steps().first <= step)
        start = std::max(start, entry.steps().first);
    }
  }
  std::vector<format::Piece> found;
  for (const Entries* entries : {&remembered_, &resident_}) {
    for (const auto& [number, entry] : *entries) {
      const bool is_of_steps =
          entry.kind() == format::Piece::BASE || entry.kind() == format::Piece::LOG;
      if (entry.kind() == format::Piece::BUILD || (is_of_steps && entry.steps().last >= start))
        found.push_back(entry.piece);
    }
  }
  return found;
}

Entry* History::find(const format::Piece& piece) {
  for (Entries* entries : {&resident_, &remembered_}) {
    for (auto& [number, entry] : *entries) {
      if (entry.steps() == format::to_range(piece.steps()) && entry.kind() == piece.kind() &&
          entry.piece.client() == piece.client() && entry.piece.objects(0) == piece.objects(0))
        return &entry;
    }
  }
  return nullptr;
}

Entry* History::latest(Kind kind, Step step) {
  Entry* best = nullptr;
  for (auto& [number, entry] : resident_) {
    if (entry.kind() != kind || entry.steps().first > step) continue;
    if (best == nullptr || entry.steps().first > best->steps().first) best = &entry;
  }
  return best;
}

Step History::start_for(Step step) {
  const Entry* base = latest(format::Piece::BASE, step);
  return base == nullptr ? Step(0) : base->steps().first;
}

std::optional<Bytes> History::read(const ObjectId& id) const {
  if (const auto lent = lent_.find(id); lent != lent_.end() && !lent->second.expired())
    return lent->second.lock()->content();
  if (is_on_disk(id)) return on_disk_->read(id);
  return spool_.get(needs(id) ? object_key(id.view()) : hang_key(id.view()));
}

std::function<Bytes()> History::reader(const ObjectId& id) const {
  if (is_on_disk(id)) return [this, id] { return on_disk_->read(id).value_or(""); };
  return spool_.reader(object_key(id.view()));
}

uint64_t History::resident_bytes(Kind kind) const {
  const auto found = bytes_.find(kind);
  return found == bytes_.end() ? 0 : found->second;
}

uint64_t History::resident_log_bytes_after(Step step) const {
  uint64_t bytes = 0;
  for (const auto& [number, entry] : resident_) {
    if (entry.kind() == format::Piece::LOG && entry.steps().first > step)
      bytes += entry.charged_bytes();
  }
  return bytes;
}

std::vector<StepRange> History::resident_stretches() const {
  StepSet logged;
  std::set<Step> bases;
  for (const auto& [number, entry] : resident_) {
    if (entry.kind() == format::Piece::LOG) logged.add(entry.steps());
    if (entry.kind() == format::Piece::BASE) bases.insert(entry.steps().first);
  }
  std::vector<StepRange> stretches;
  for (const StepRange steps : logged.ranges()) {
    const auto base = bases.lower_bound(steps.first);
    if (base != bases.end() && *base <= steps.last) stretches.push_back({*base, steps.last});
  }
  return stretches;
}

}  // namespace tickrec::uplink
