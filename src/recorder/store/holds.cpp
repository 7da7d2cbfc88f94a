#include "recorder/store/holds.hpp"

#include "format/hold_ranges.hpp"
#include "format/window.hpp"
#include "protocol/copies.hpp"

namespace tickrec::recorder {
namespace {

using namespace std::chrono_literals;

// Each call renews it, so this only bounds how long a vanished maker ties up the share.
constexpr os::Duration kReservationLife = 30s;
// Longer than a look-up asks around.
constexpr os::Duration kMoveMemory = 10s;

// Field by field, since a copy of its pieces would cost more than all the rest.
Bytes summarise(const format::Hold& hold) {
  format::Hold summary;
  summary.set_id(hold.id());
  summary.set_purpose(hold.purpose());
  *summary.mutable_mark() = hold.mark();
  *summary.mutable_steps() = hold.steps();
  *summary.mutable_window() = format::to_steps(format::window_of(hold));
  *summary.mutable_asked() = hold.asked();
  summary.set_shortened(hold.shortened());
  summary.set_held_unix_ms(hold.held_unix_ms());
  if (hold.has_packing()) *summary.mutable_packing() = hold.packing();
  *summary.mutable_session() = hold.session();
  summary.mutable_session()->clear_config();
  return summary.SerializeAsString();
}

template <typename Index>
void unlist(Index& index, const typename Index::key_type& key, const HoldId& id) {
  const auto listed = index.find(key);
  listed->second.erase(id);
  if (listed->second.empty()) index.erase(listed);
}

// As every copy of it gives it.
format::Hold content_of(format::Hold hold, const SharedLists& lists) {
  hold.clear_held_unix_ms();
  auto next = lists.begin();
  return format::without_ranges(std::move(hold),
                                [&](const ObjectId&) { return (*next++)->pieces(); });
}

std::vector<const Pins*> pins_of(const SharedLists& lists) {
  std::vector<const Pins*> pins;
  pins.reserve(lists.size());
  for (const auto& list : lists) pins.push_back(&list->pins);
  return pins;
}

}  // namespace

HoldRecord::HoldRecord(const format::Hold& hold, SharedLists lists, const ObjectTable& objects)
    : objects_(objects), lists_(std::move(lists)), payload_bytes_(hold.ByteSizeLong()) {
  format::Hold rest = hold;
  for (format::Piece& piece : *rest.mutable_pieces()) pieces_.add(std::move(piece), objects);
  pieces_.shrink();
  rest.clear_pieces();
  without_pieces_ = rest.SerializeAsString();
}

format::Hold HoldRecord::as_stored() const {
  auto hold = format::parse<format::Hold>(without_pieces_, "a hold");
  for (format::Piece& piece : pieces_.unpack(objects_)) *hold.add_pieces() = std::move(piece);
  return hold;
}

format::Hold HoldRecord::hold() const { return content_of(as_stored(), lists_); }

std::vector<format::Piece> HoldRecord::new_pieces(Seen& seen) const {
  std::vector<format::Piece> pieces;
  for (format::Piece& piece : pieces_.unpack(objects_, &seen)) {
    if (piece.kind() != format::Piece::RANGE) {
      pieces.push_back(std::move(piece));
      continue;
    }
    const auto list = std::ranges::find(lists_, ObjectId(piece.objects(0)), &PieceList::id);
    std::ranges::move((*list)->pieces(), std::back_inserter(pieces));
  }
  return pieces;
}

Receipt::Content Receipt::decode(BytesView payload) {
  if (payload.size() == HoldId::kSize) return {HoldId(payload)};
  return ByteReader(payload).fixed<Content>();
}

Bytes Receipt::encode() const {
  if (content.turn == 0) return content.hold.bytes();
  Bytes payload;
  ByteWriter(payload).fixed(content);
  return payload;
}

Copy::Copy(const format::Hold& hold, const SharedLists& lists, ObjectTable& objects,
           TeamNumber team)
    : id(hold.id()),
      mark(hold.mark().id()),
      session(hold.session().id()),
      purpose(hold.purpose()),
      pins(objects, hold, pins_of(lists), team),
      record(hold, lists, objects),
      summary(summarise(hold)) {
  receipt.content.hold = id;
  for (const auto& list : lists) sums.add(list->sums);
  for (const format::Piece& piece : hold.pieces()) sums.add(piece);
}

uint64_t Copy::record_footprint() const {
  return 2 * kEntryHeaderBytes + record.payload_bytes() + sizeof(Receipt::Content);
}

uint64_t Copy::own_bytes() const {
  uint64_t sum = record_footprint();
  for (const StoredObject* object : pins.objects())
    sum += object->held_pins == 1 ? object->footprint() : 0;
  return sum;
}

Copy& Holds::reserve(const format::Hold& hold, const SharedLists& lists, const Bytes& payload) {
  require_same_session(hold);
  Copy* copy = find(HoldId(hold.id()));
  if (copy == nullptr) {
    copy = &add(hold, lists);
    progressed_.notify();
  } else if (copy->record.encode() != payload &&
             // It may have another date, or be an older release's, with no ranges.
             copy->hold().SerializeAsString() != content_of(hold, lists).SerializeAsString()) {
    fail(Cause::kInvalid, "hold {} is already here with other content; use a new id", copy->id);
  }
  copy->expires = loop_.now() + kReservationLife;
  set_leaving(*copy, std::nullopt);
  return *copy;
}

void Holds::set_state(Copy& copy, Copy::State state) {
  const bool was_reserved = copy.reserved();
  if (std::exchange(copy.state, state) == state) return;
  // What mends it will lie where its table does not say.
  if (std::exchange(copy.is_in_table, false)) volume_.try_write(copy.record, Lane::kHolds);
  review_receipt(copy);
  reserved_.erase(copy.id);
  mended_ += damaged_.erase(copy.id);
  if (state == Copy::State::kDamaged) damaged_.insert(copy.id);
  if (state == Copy::State::kComplete) {
    if (const auto sum = coverages_.find(copy.session); sum != coverages_.end())
      sum->second.add(copy.sums.coverage);
    progressed_.notify();
  } else {
    coverages_.erase(copy.session);
  }
  // Whoever looks for a mark learns of its follow-ups from its holders.
  const bool is_new_follow_up = was_reserved && copy.within_share && copy.follows_up();
  changes_.hold_changed(copy.id, !is_new_follow_up);
  changes_.mark_changed(copy.mark);
  changes_.session_changed(copy.session);
}

void Holds::set_leaving(Copy& copy, std::optional<uint64_t> nonce) {
  if (std::exchange(copy.leaving_nonce, nonce) != nonce) changes_.hold_changed(copy.id);
}

void Holds::set_outside_share(Copy& copy, bool outside) {
  if (std::exchange(copy.is_set_outside_share, outside) == outside) return;
  if (outside) outside_share_until_.emplace_back(loop_.now() + protocol::kLongSilence, copy.id);
  review_share(copy);
}

void Holds::put_in_bin(const MarkId& mark, uint64_t version) {
  const std::optional<SessionId> session = session_of(mark);
  if (!session) return;
  if (std::exchange(bin_[mark], version) != version) catalogue_.note_due(*session);
  newly_binned_.push_back(mark);
  review_bin(mark);
}

void Holds::take_from_bin(const MarkId& mark) {
  if (bin_.erase(mark) > 0) catalogue_.note_due(session_of(mark).value());
  review_bin(mark);
}

void Holds::review_bin(const MarkId& mark) {
  for (const HoldId& id : of_mark(mark)) {
    review_share(copies_.at(id));
    review_receipt(copies_.at(id));
  }
}

// If it is lost, the next keeper that is heard tells of the bin again.
void Holds::review_receipt(Copy& copy) {
  if (copy.reserved() || copy.is_in_table) return;
  const auto binned = bin_.find(copy.mark);
  const uint64_t version = binned == bin_.end() ? 0 : binned->second;
  Receipt::Content& content = copy.receipt.content;
  const bool has_changed = std::exchange(content.release_version, version) != version;
  if (has_changed) ++content.turn;
  if (has_changed || !copy.receipt.placed()) volume_.try_write(copy.receipt, Lane::kHolds);
}

void Holds::review_share(Copy& copy) {
  const bool outside = copy.is_set_outside_share || bin_.contains(copy.mark);
  count_record(copy, -1);
  copy.pins.set_outside_share(outside);
  count_record(copy, 1);
}

void Holds::count_record(const Copy& copy, int sign) {
  const int64_t bytes = sign * static_cast<int64_t>(copy.record_footprint());
  record_bytes_ += bytes;
  if (copy.pins.is_outside_share()) {
    outside_record_bytes_ += bytes;
  } else {
    objects_.charge(copy.pins.team(), bytes);
  }
}

void Holds::assign_to(TeamNumber team) {
  for (auto& [id, copy] : copies_) {
    if (copy.pins.team() != TeamNumber() || !teams_.has_written(team, copy.session)) continue;
    count_record(copy, -1);
    copy.pins.set_team(team);
    count_record(copy, 1);
  }
}

void Holds::end(Copy& copy) {
  const HoldId id = copy.id;
  if (!copy.reserved()) {
    changes_.hold_changed(id);
    changes_.mark_changed(copy.mark);
    changes_.session_changed(copy.session);
  }
  if (!copy.reserved()) catalogue_.note_due(copy.session);
  const MarkId mark = copy.mark;
  forget(copy);
  if (!by_mark_.contains(mark)) bin_.erase(mark);
}

void Holds::end_paged(const HoldId& id) {
  const Glance ended = glance(id).value();
  catalogue_.end(id);
  changes_.hold_changed(id);
  changes_.mark_changed(ended.mark);
  changes_.session_changed(ended.session);
  if (!session_of(ended.mark)) bin_.erase(ended.mark);
}

void Holds::end_of_mark(const MarkId& mark, const std::function<bool(const HoldId&)>& is_covered) {
  for (const HoldId& id : of_mark(mark)) {
    if (is_covered(id)) end(copies_.at(id));
  }
  if (const Row* row = catalogue_.find(mark)) {
    for (const Row::Hold& hold : row->holds) {
      if (hold.mark == mark && !hold.has_ended && is_covered(hold.id)) end_paged(hold.id);
    }
  }
}

void Holds::forget(Copy& copy) {
  const HoldId id = copy.id;
  coverages_.erase(copy.session);
  unlist(by_mark_, copy.mark, id);
  unshared_.erase({copy.arrived, id});
  unlist(copy.is_a_stripe() ? stripes_ : by_session_, copy.session, id);
  reserved_.erase(id);
  damaged_.erase(id);
  count_record(copy, -1);
  copies_.erase(id);
}

void Holds::drop(Copy& copy) {
  if (!copy.reserved() && !copy.is_unshared()) lately_moved_[copy.mark] = loop_.now();
  if (copy.record.placed()) erase_record(copy.record.place());
  end(copy);
}

// Until this is written, a restart brings back a spare copy, and no more.
void Holds::erase_record(const Place& place) {
  Bytes payload;
  ByteWriter(payload).fixed(place.segment->id());
  ByteWriter(payload).fixed(place.offset);
  volume_.try_write(add_erasure(payload), Lane::kHolds);
}

bool Holds::is_erased(const Place& place) const {
  return erasures_.contains({place.segment->id(), place.offset});
}

void Holds::page_in(const format::Hold& hold, const SharedLists& lists) {
  if (copies_.contains(HoldId(hold.id()))) return;
  Copy& copy = add(hold, lists);
  copy.state = Copy::State::kComplete;
  copy.is_in_table = true;
  reserved_.erase(copy.id);
  if (copy.is_a_stripe() && is_binned(copy.mark)) newly_binned_.push_back(copy.mark);
  review(copy);
}

void Holds::page_out(const SessionId& session) {
  for (const Copy* found : all_of_session(session)) {
    Copy& copy = copies_.at(found->id);
    if (copy.record.placed()) erase_record(copy.record.place());
    forget(copy);
  }
}

bool Holds::drop_an_unshared(std::optional<TeamNumber> team) {
  for (const auto& [arrived, id] : unshared_) {
    Copy& copy = copies_.at(id);
    if (team && copy.pins.team() != *team) continue;
    drop(copy);
    return true;
  }
  return false;
}

void Holds::drop_useless_splits() {
  std::vector<HoldId> ids(damaged_.begin(), damaged_.end());
  const auto is_unshared = [this](const HoldId& id) { return copies_.at(id).is_unshared(); };
  for (const auto& [mark, when] : lately_moved_) {
    const std::vector<HoldId> left = of_mark(mark);
    if (std::ranges::all_of(left, is_unshared)) ids.insert(ids.end(), left.begin(), left.end());
  }
  for (const MarkId& mark : std::exchange(newly_binned_, {})) {
    for (const HoldId& id : of_mark(mark)) {
      if (is_binned(mark) && copies_.at(id).is_a_stripe()) ids.push_back(id);
    }
  }
  for (const HoldId& id : ids) {
    if (Copy* copy = find(id); copy != nullptr && copy->is_unshared()) drop(*copy);
  }
}

void Holds::expire() {
  drop_useless_splits();
  while (!outside_share_until_.empty() && outside_share_until_.front().first <= loop_.now()) {
    if (Copy* copy = find(outside_share_until_.front().second)) set_outside_share(*copy, false);
    outside_share_until_.pop_front();
  }
  std::erase_if(lately_moved_,
                [this](const auto& moved) { return moved.second < loop_.now() - kMoveMemory; });
  for (auto id = reserved_.begin(); id != reserved_.end();) {
    Copy& copy = copies_.at(*id++);
    if (copy.expires <= loop_.now()) drop(copy);
  }
  std::erase_if(erasures_, [this](const auto& erasure) {
    return volume_.find(erasure.first.first) == nullptr;
  });
  for (const HoldId& id : damaged_) {
    HoldRecord& record = copies_.at(id).record;
    if (!record.placed() && !volume_.try_write(record, Lane::kHolds)) break;
  }
  for (auto& [erased, erasure] : erasures_) {
    if (!erasure.placed() && !volume_.try_write(erasure, Lane::kHolds)) break;
  }
}

void Holds::review(Copy& copy) {
  if (copy.state == Copy::State::kComplete && !copy.pins.present()) {
    set_state(copy, Copy::State::kDamaged);
  } else if (copy.state == Copy::State::kDamaged && copy.sound()) {
    set_state(copy, Copy::State::kComplete);
  }
}

void Holds::adopt_erasure(const Place& place, BytesView payload) {
  add_erasure(payload).settle(place);
}

void Holds::adopt_bin(const Row& row) {
  for (const Row::Hold& hold : row.holds) {
    if (!hold.has_ended && hold.release_version > 0) bin_[hold.mark] = hold.release_version;
  }
}

void Holds::adopt(const format::Hold& hold, const SharedLists& lists, const Place& place,
                  const FoundReceipt* receipt) {
  if (Copy* known = find(HoldId(hold.id()))) {
    // It may have been mended since its table was written.
    if (std::exchange(known->is_in_table, false)) known->record.settle(place);
    return;
  }
  Copy& copy = add(hold, lists);
  if (receipt == nullptr && !copy.pins.present()) {
    copy.expires = os::Time::min();  // A reservation that the restart cut short.
    return;
  }
  copy.record.settle(place);
  if (receipt != nullptr) {
    copy.receipt.settle(receipt->first);
    copy.receipt.content = receipt->second;
    if (const uint64_t version = receipt->second.release_version) put_in_bin(copy.mark, version);
  }
  set_state(copy, copy.pins.present() ? Copy::State::kComplete : Copy::State::kDamaged);
}

std::optional<SessionId> Holds::session_of(const MarkId& mark) const {
  if (const auto found = by_mark_.find(mark); found != by_mark_.end())
    return copies_.at(*found->second.begin()).session;
  const Row* row = catalogue_.find(mark);
  return row == nullptr ? std::nullopt : std::optional(row->session());
}

std::optional<Holds::Glance> Holds::glance(const HoldId& id) const {
  if (const Copy* copy = find(id))
    return Glance{copy->mark,       copy->session,  copy->purpose,
                  copy->sums.bytes, copy->counts(), copy->made};
  const Row* row = catalogue_.find(id);
  if (row == nullptr) return std::nullopt;
  const Row::Hold& hold = *std::ranges::find(row->holds, id, &Row::Hold::id);
  return Glance{hold.mark,  row->session(),      static_cast<format::Hold::Purpose>(hold.purpose),
                hold.bytes, !hold.is_unshared(), os::Time::min()};
}

std::vector<HoldId> Holds::all_ids() const {
  std::vector<HoldId> all = ids();
  for (const auto& [session, row] : catalogue_.rows()) {
    for (const Row::Hold& hold : row->holds) {
      if (row->is_out && !hold.has_ended) all.push_back(hold.id);
    }
  }
  return all;
}

std::vector<MarkId> Holds::marks(const MarkId& first, size_t most) const {
  std::vector<MarkId> marks;
  const auto add_from = [&](const auto& index) {
    size_t left = most;
    for (auto next = index.lower_bound(first); next != index.end() && left-- > 0; ++next)
      marks.push_back(next->first);
    return marks.size();
  };
  const auto in_memory = static_cast<ptrdiff_t>(add_from(by_mark_));
  add_from(catalogue_.by_mark());
  std::inplace_merge(marks.begin(), marks.begin() + in_memory, marks.end());
  marks.resize(std::min(marks.size(), most));
  return marks;
}

Copy* Holds::find(const HoldId& id) {
  const auto found = copies_.find(id);
  return found == copies_.end() ? nullptr : &found->second;
}

const Copy* Holds::find(const HoldId& id) const { return const_cast<Holds*>(this)->find(id); }

std::vector<HoldId> Holds::of_mark(const MarkId& mark) const {
  const auto found = by_mark_.find(mark);
  if (found == by_mark_.end()) return {};
  return {found->second.begin(), found->second.end()};
}

std::vector<const Copy*> Holds::of_session(const SessionId& session) const {
  std::vector<const Copy*> copies;
  const auto found = by_session_.find(session);
  if (found == by_session_.end()) return copies;
  for (const HoldId& id : found->second) {
    const Copy& copy = copies_.at(id);
    if (!copy.reserved()) copies.push_back(&copy);
  }
  return copies;
}

std::vector<const Copy*> Holds::all_of_session(const SessionId& session) const {
  std::vector<const Copy*> copies;
  for (const auto* index : {&by_session_, &stripes_}) {
    if (const auto found = index->find(session); found != index->end()) {
      for (const HoldId& id : found->second) copies.push_back(&copies_.at(id));
    }
  }
  return copies;
}

const Coverage& Holds::coverage_of(const SessionId& session) const {
  static const Coverage none;
  if (!by_session_.contains(session)) return none;
  const auto [sum, is_new] = coverages_.try_emplace(session);
  if (!is_new) return sum->second;
  for (const Copy* copy : of_session(session)) {
    if (copy->state == Copy::State::kComplete) sum->second.add(copy->sums.coverage);
  }
  return sum->second;
}

std::vector<HoldId> Holds::ids() const {
  std::vector<HoldId> ids;
  for (const auto& [id, copy] : copies_) {
    if (!copy.reserved()) ids.push_back(id);
  }
  return ids;
}

std::vector<SessionId> Holds::sessions() const {
  std::vector<SessionId> ids;
  ids.reserve(by_session_.size());
  for (const auto& [id, holds] : by_session_) ids.push_back(id);
  return ids;
}

uint64_t Holds::weigh(const std::set<MarkId>& marks) const {
  uint64_t bytes = 0;
  std::unordered_map<const StoredObject*, uint32_t> pins;
  for (const MarkId& mark : marks) {
    for (const HoldId& id : of_mark(mark)) {
      const Copy& copy = copies_.at(id);
      if (copy.pins.is_outside_share()) continue;
      bytes += copy.record_footprint();
      for (const StoredObject* object : copy.pins.objects()) {
        if (++pins[object] == objects_.pins_within_share(*object)) bytes += object->footprint();
      }
    }
  }
  return bytes;
}

void Holds::require_same_session(const format::Hold& hold) const {
  const MarkId mark(hold.mark().id());
  const SessionId session(hold.session().id());
  if (session_of(mark).value_or(session) != session)
    fail(Cause::kInvalid, "mark {} is of another session; use a new id", mark);
  if (const HoldId id(hold.id()); catalogue_.find(id) != nullptr)
    fail(Cause::kInvalid, "hold {} is already here with other content; use a new id", id);
}

Copy& Holds::add(const format::Hold& hold, const SharedLists& lists) {
  TICKREC_ASSERT(catalogue_.find(SessionId(hold.session().id())) == nullptr);  // Rule 50.
  const TeamNumber team = teams_.of(SessionId(hold.session().id()));
  Copy& copy = copies_.try_emplace(HoldId(hold.id()), hold, lists, objects_, team).first->second;
  copy.arrived = loop_.now();
  by_mark_[copy.mark].insert(copy.id);
  if (copy.is_unshared()) unshared_.emplace(copy.arrived, copy.id);
  (copy.is_a_stripe() ? stripes_ : by_session_)[copy.session].insert(copy.id);
  reserved_.insert(copy.id);
  count_record(copy, 1);
  review_share(copy);
  return copy;
}

Record& Holds::add_erasure(BytesView payload) {
  ByteReader in(payload);
  const Erased erased{in.fixed<SegmentId>(), in.fixed<uint32_t>()};
  return erasures_.try_emplace(erased, EntryKind::kErasure, Bytes(payload)).first->second;
}

}  // namespace tickrec::recorder
