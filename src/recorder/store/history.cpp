#include "recorder/store/history.hpp"

namespace tickrec::recorder {
namespace {

using namespace std::chrono_literals;
using format::Piece;

// A room may be cut off for this long without a gap, so its session counts as live until then.
constexpr os::Duration kLiveSilence = 10min;
// A piece's objects follow it within a round trip or a few. If not, its sender has gone.
constexpr os::Duration kUnfinishedLife = 30s;
constexpr size_t kMostUnfinishedPieces = 200'000;

}  // namespace

std::set<ObjectId> History::store(const protocol::Store& request,
                                  std::span<const format::Object> objects) {
  const SessionId id(request.session().id());
  StoredSession& session = open(request.session());
  if (!request.repair()) session.heard = loop_.now();
  if (request.has_press_base()) session.press_base = Step(request.press_base());
  session.live = is_live(session);
  changes_.session_changed(id);

  // An object is written only if it is pinned, so the pins come first.
  std::vector<Pins> pins;
  for (const Piece& piece : request.pieces()) pins.emplace_back(objects_, piece);
  objects_.put(objects,
               request.repair() ? ObjectTable::Arrival::kRepair : ObjectTable::Arrival::kStream);

  const int64_t arrived_unix_ms = loop_.unix_ms() - request.age_ms();
  std::set<ObjectId> missing;
  for (size_t i = 0; i < pins.size(); ++i) {
    const Piece& piece = request.pieces(static_cast<int>(i));
    const UnfinishedKey key(id, piece.kind(), PieceKey::of(piece));
    unfinished_.erase(key);
    if (pins[i].present()) {
      add(session, {id, arrived_unix_ms, piece}, std::move(pins[i]));
      continue;
    }
    if (unfinished_.size() >= kMostUnfinishedPieces) {
      fail(Cause::kUnavailable, "too many pieces are waiting for their objects; try again");
    }
    for (const ObjectId& object : pins[i].missing()) missing.insert(object);
    unfinished_.emplace(key, Unfinished{std::move(pins[i]), loop_.now() + kUnfinishedLife});
  }
  if (request.recipe_has_worked()) note_that_recipe_works(id);
  if (request.ended()) end(id);
  return missing;
}

void History::abandon(const SessionId& id, const Piece& piece) {
  unfinished_.erase({id, piece.kind(), PieceKey::of(piece)});
}

void History::end(const SessionId& id) {
  const auto found = sessions_.find(id);
  if (found == sessions_.end()) return;
  StoredSession& session = found->second;
  changes_.session_changed(id);
  changes_.hurry_sessions();
  if (session.ended()) return;
  session.end();
  session.live = false;
  write_flags(session);
}

void History::remove(const SessionId& id) {
  changes_.session_changed(id);
  sessions_.erase(SessionId(id));
}

void History::note_that_recipe_works(const SessionId& id) {
  const auto found = sessions_.find(id);
  if (found == sessions_.end() || found->second.recipe_has_worked()) return;
  found->second.note_that_recipe_works();
  write_flags(found->second);
  changes_.session_changed(id);
  if (found->second.ended()) changes_.hurry_sessions();
}

void History::drop_recipe(const SessionId& id) {
  const auto found = sessions_.find(id);
  if (found == sessions_.end()) return;
  found->second.remove_recipe();
  changes_.session_changed(id);
}

void History::expire() {
  std::erase_if(unfinished_,
                [this](const auto& entry) { return entry.second.expires <= loop_.now(); });
  oldest_log_unix_ms_ = catalogue_.first_key(Order::kOldestLog);
  for (auto entry = sessions_.begin(); entry != sessions_.end();) {
    auto& [id, session] = *entry++;
    if (const auto log = session.after_start(Piece::LOG); !log.empty()) {
      const int64_t arrived = log.begin()->second.arrived_unix_ms;
      oldest_log_unix_ms_ = std::min(oldest_log_unix_ms_.value_or(arrived), arrived);
    }
    if (session.live != is_live(session)) {
      session.live = !session.live;
      changes_.session_changed(id);
    }
    if (!session.live && session.empty()) remove(id);
  }
}

void History::remove_damaged() {
  for (auto& [id, session] : sessions_) {
    if (session.remove_damaged()) changes_.session_changed(id);
  }
}

StoredSession& History::page_in(BytesView entry,
                                const google::protobuf::RepeatedPtrField<Bytes>& pieces,
                                bool may_be_live) {
  const SessionEntry decoded = SessionEntry::decode(entry);
  StoredSession& session =
      sessions_.try_emplace(SessionId(decoded.info.id()), decoded, objects_).first->second;
  for (const Bytes& payload : pieces) {
    const PieceEntry piece = PieceEntry::decode(payload);
    session.add(piece, Pins(objects_, piece.piece));
    if (may_be_live) note_arrival(session, piece.arrived_unix_ms);
  }
  if (session.remove_damaged()) changes_.session_changed(session.id());
  return session;
}

void History::note_table(const SessionId& id) {
  if (const auto found = sessions_.find(id); found != sessions_.end())
    found->second.has_later_table = true;
}

void History::adopt_session(const Place& place, const SessionEntry& entry) {
  StoredSession& session =
      sessions_.try_emplace(SessionId(entry.info.id()), entry, objects_).first->second;
  if (entry.ended) session.end();
  if (entry.recipe_has_worked) session.note_that_recipe_works();
  session.set_generation(std::max(session.generation(), entry.generation));
  // Flags are only ever set, so the latest entry has them all.
  if (entry.ended == session.ended() && entry.recipe_has_worked == session.recipe_has_worked() &&
      entry.generation == session.generation())
    session.record.settle(place);
}

void History::adopt_piece(const Place& place, BytesView payload) {
  const auto found = sessions_.find(ByteReader(payload).fixed<SessionId>());
  if (found == sessions_.end()) return;
  const PieceEntry entry = PieceEntry::decode(payload);
  if (!objects_.has_all(entry.piece)) return;

  StoredSession& session = found->second;
  StoredPiece* stored = session.add(entry, Pins(objects_, entry.piece));
  if (stored != nullptr) stored->settle(place);
  note_arrival(session, entry.arrived_unix_ms);
}

void History::note_arrival(StoredSession& session, int64_t unix_ms) const {
  const std::chrono::milliseconds age(loop_.unix_ms() - unix_ms);
  if (age < kLiveSilence) session.heard = std::max(session.heard, loop_.now() - std::max(age, 0ms));
}

const StoredSession* History::find(const SessionId& id) const {
  const auto found = sessions_.find(id);
  return found == sessions_.end() ? nullptr : &found->second;
}

uint64_t History::live_sessions_bytes() const {
  uint64_t bytes = 0;
  for (const auto& [id, session] : sessions_) bytes += session.live ? session.bytes() : 0;
  return bytes;
}

StoredSession& History::open(const format::SessionInfo& info) {
  const SessionId id(info.id());
  auto found = sessions_.find(id);
  if (found == sessions_.end()) {
    TICKREC_ASSERT(catalogue_.find(id) == nullptr);  // Rule 50.
    found = sessions_.try_emplace(id, SessionEntry{false, info}, objects_).first;
    changes_.hurry_sessions();
  }
  StoredSession& session = found->second;
  if (!session.record.placed() || session.has_later_table) write_record(session);
  return session;
}

void History::write_record(StoredSession& session) {
  session.set_generation(catalogue_.generation());
  volume_.write(session.record, Lane::kPieces);
  session.has_later_table = false;
}

void History::write_flags(StoredSession& session) {
  session.set_generation(catalogue_.generation());
  if (volume_.try_write(session.record, Lane::kPieces)) session.has_later_table = false;
}

void History::add(StoredSession& session, const PieceEntry& entry, Pins pins) {
  StoredPiece* stored = session.add(entry, std::move(pins));
  if (stored == nullptr) return;
  try {
    volume_.write(*stored, Lane::kPieces);
  } catch (const Error&) {
    session.remove(*stored);
    throw;
  }
  if (entry.piece.kind() == Piece::REPORT) changes_.report_changed(entry.session);
  if (session.ended()) changes_.hurry_sessions();
}

bool History::is_live(const StoredSession& session) const {
  return !session.ended() && session.heard > loop_.now() - kLiveSilence;
}

}  // namespace tickrec::recorder
