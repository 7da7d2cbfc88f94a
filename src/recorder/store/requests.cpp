#include "recorder/store/requests.hpp"

#include "base/limits.hpp"
#include "base/mark_id.hpp"
#include "format/checkpoint.hpp"
#include "format/hold_ranges.hpp"
#include "format/recipe.hpp"
#include "protocol/hold_secret.hpp"
#include "protocol/session_key.hpp"

namespace tickrec::recorder {
namespace {

using format::Piece;
using protocol::Caller;

constexpr uint64_t kHoldBytes = 16 * limits::kMiB;
constexpr uint64_t kSessionBytes = 2 * limits::kConfigBytes;
constexpr uint64_t kMarkBytes = 128 * limits::kKiB;  // Gateways keep it in memory.
constexpr uint64_t kTombstoneBytes = 16 * limits::kKiB;
constexpr uint64_t kLastStep = uint64_t{1} << 62;  // Leaves room to add to a step.

template <typename IdType>
void check_id(BytesView bytes) {
  static_cast<void>(IdType(bytes));
}

void check_session(const format::SessionInfo& session) {
  limits::check_bytes("the session's description", session.ByteSizeLong(), kSessionBytes);
}

// What one recorder takes, the gateways spread to the rest. So a room must prove that a mark is its
// own even where the mark is unknown.
void check_mark(const Caller& caller, const MarkId& mark, BytesView session, BytesView salt) {
  if (mark == MarkId()) fail(Cause::kInvalid, "the id {} is kept for the cluster's facts", mark);
  if (caller.role != protocol::Role::kRoom) return;
  if (session.size() != SessionId::kSize || mark != derive_mark_id(SessionId(session), salt)) {
    fail(Cause::kDenied, "mark {} is not one that this room made", mark);
  }
  caller.require_writer_of(SessionId(session), {});
}

void check_piece(const Piece& piece) {
  if (!Piece::Kind_IsValid(piece.kind()) || piece.kind() == Piece::KIND_UNKNOWN) {
    fail(Cause::kInvalid, "this recorder does not know pieces of kind {}; check its version",
         static_cast<int>(piece.kind()));
  }
  if (piece.steps().first() > piece.steps().last() || piece.steps().last() > kLastStep) {
    fail(Cause::kInvalid, "a piece cannot cover {}", format::to_range(piece.steps()));
  }
  if (piece.kind() == Piece::RECIPE && piece.steps().last() > 0)
    fail(Cause::kInvalid, "a recipe is only of step 0");
  if (piece.objects().empty()) fail(Cause::kInvalid, "a piece must name at least one object");
  for (const Bytes& id : piece.objects()) check_id<ObjectId>(id);
}

void check_streamed(const Piece& piece) {
  check_piece(piece);
  if (piece.kind() == Piece::RANGE) fail(Cause::kInvalid, "only a hold may name a range");
  if (piece.kind() == Piece::PACKS) fail(Cause::kInvalid, "only a hold may name packs");
}

void check_held(const Piece& piece) {
  check_piece(piece);
  if (piece.kind() == Piece::RECIPE) fail(Cause::kInvalid, "no hold may rest on a recipe");
  if (piece.kind() == Piece::RANGE && piece.objects_size() > 1)
    fail(Cause::kInvalid, "a range has only one list");
}

// Hot copies are dropped on the strength of a note.
void check_note(const Caller& caller, const format::Hold& hold) {
  const bool is_note = hold.purpose() == format::Hold::PACKED;
  const int notes = std::ranges::count(hold.pieces(), Piece::PACKS, &Piece::kind);
  if (!is_note && notes == 0 && !hold.has_packing()) return;
  caller.require(protocol::kServers, "move a mark to a cold store");
  if (!is_note || notes != 1 || hold.pieces_size() != 1 || hold.packing().store().empty())
    fail(Cause::kInvalid, "a note of packs has one piece and one store, and nothing else");
  for (const format::Packing::Covered& covered : hold.packing().holds())
    check_id<HoldId>(covered.hold().id());
}

}  // namespace

std::vector<Piece> checked_list(const format::Object& list) {
  std::vector<Piece> pieces;
  try {
    pieces = format::unpack_list(list.content());
  } catch (const Error& error) {
    fail(Cause::kInvalid, "{}", error.what());
  }
  for (const Piece& piece : pieces) {
    check_held(piece);
    if (piece.kind() == Piece::RANGE) fail(Cause::kInvalid, "a range cannot list another");
    if (piece.kind() == Piece::PACKS) fail(Cause::kInvalid, "a range cannot list packs");
  }
  if (format::pack_list(pieces).id() != list.id())
    fail(Cause::kInvalid, "this recorder would not write that list so; name every piece");
  return pieces;
}

void check_hold_size(uint64_t bytes) { limits::check_bytes("the hold", bytes, kHoldBytes); }

void check(const Caller& caller, const protocol::Store& request) {
  caller.require_writer_of(SessionId(request.session().id()), protocol::kServers);
  require_session_key(caller, SessionId(request.session().id()), request.session_key());
  check_session(request.session());
  if (request.repair() || request.age_ms() > 0) caller.require(protocol::kServers, "repair");
  for (const Piece& piece : request.pieces()) check_streamed(piece);
  for (const Piece& piece : request.to_sync()) check_streamed(piece);
}

void check(const Caller& caller, const protocol::Keep& request) {
  const format::Hold& hold = request.hold();
  require_session_key(caller, SessionId(hold.session().id()), request.session_key());
  check_session(hold.session());
  if (request.repair()) caller.require(protocol::kServers, "repair");
  check_id<HoldId>(hold.id());
  check_mark(caller, MarkId(hold.mark().id()), hold.session().id(), hold.mark().salt());
  if (hold.mark().session() != hold.session().id()) {
    fail(Cause::kInvalid, "a hold's mark must be of the hold's own session");
  }
  limits::check_bytes("the note", hold.mark().note().size(), limits::kNoteBytes);
  limits::check_bytes("the mark", hold.mark().ByteSizeLong(), kMarkBytes);
  uint64_t bytes = hold.ByteSizeLong();
  for (const Bytes& list : request.lists()) bytes += list.size();
  check_hold_size(bytes);
  for (const Piece& piece : hold.pieces()) check_held(piece);
  check_note(caller, hold);
}

void check(const Caller& caller, const protocol::Remake& request) {
  const format::SessionInfo& session = request.session();
  caller.require_writer_of(SessionId(session.id()), protocol::kServers);
  require_session_key(caller, SessionId(session.id()), request.session_key());
  check_session(session);
  if (!format::has_recipe(session)) fail(Cause::kInvalid, "this session has no recipe");
  for (const protocol::Remake::Key& key : request.keys()) {
    check_id<ObjectId>(key.object());
    if (key.chunk() >= format::chunk_count(session.world_bytes()))
      fail(Cause::kInvalid, "this session's world has no chunk {}", key.chunk());
  }
}

// Rule 28. Only an older gateway or recorder sends edits, or releases of its own.
void check(const Caller& caller, const protocol::Append& request) {
  if (request.old()) caller.require(protocol::kServers, "repair");
  if (!request.facts().empty()) caller.require(protocol::kServers, "store a fact");
  // An older recorder repairs no hold until its note of the time is taken. That is just dropped.
  bool is_for_the_ledger = std::ranges::any_of(
      request.facts(), [](const format::Fact& fact) { return fact.key() != "received_at"; });
  for (const format::Tombstone& tombstone : request.tombstones()) {
    check_mark(caller, MarkId(tombstone.mark()), request.session(), request.salt());
    if (tombstone.hold().empty()) {
      caller.require(protocol::kServers, "release a mark on a recorder");
      is_for_the_ledger = is_for_the_ledger || !request.purged();
    } else if (HoldId(tombstone.hold()) != protocol::hold_id_from(request.hold_secret())) {
      caller.require(protocol::kServers, "withdraw a hold that another made");
    }
    limits::check_bytes("a tombstone", tombstone.ByteSizeLong(), kTombstoneBytes);
  }
  if (is_for_the_ledger) {
    fail(Cause::kRefused,
         "this recorder takes edits and releases only through the ledger; upgrade every server");
  }
}

std::vector<format::Object> take_objects(google::protobuf::RepeatedPtrField<Bytes>& contents) {
  std::vector<format::Object> objects;
  for (Bytes& content : contents) {
    limits::check_bytes("an object", content.size(), limits::kObjectBytes);
    objects.emplace_back(std::move(content));
  }
  contents.Clear();
  return objects;
}

}  // namespace tickrec::recorder
