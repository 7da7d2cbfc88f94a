#include "recorder/requests.hpp"

#include "base/limits.hpp"
#include "format/records.hpp"

namespace tickrec::recorder {
namespace {

using format::Piece;
using protocol::Caller;

constexpr uint64_t kHoldBytes = 16 * limits::kMiB;
constexpr uint64_t kSessionBytes = 2 * limits::kConfigBytes;
constexpr uint64_t kLedgerRecordBytes = 16 * limits::kKiB;
constexpr uint64_t kFactIdBytes = 32;
constexpr uint64_t kLastStep = uint64_t{1} << 62;  // Leaves room to add to a step.

template <typename IdType>
void check_id(BytesView bytes) {
  static_cast<void>(IdType(bytes));
}

void check_session(const Caller& caller, const format::SessionInfo& session) {
  caller.require_writer_of(SessionId(session.id()));
  limits::check_bytes("the session's description", session.ByteSizeLong(), kSessionBytes);
}

void check_piece(const Piece& piece) {
  if (!Piece::Kind_IsValid(piece.kind()) || piece.kind() == Piece::KIND_UNKNOWN) {
    fail(Cause::kInvalid, "this recorder does not know pieces of kind {}; check its version",
         static_cast<int>(piece.kind()));
  }
  if (piece.steps().first() > piece.steps().last() || piece.steps().last() > kLastStep) {
    fail(Cause::kInvalid, "a piece cannot cover {}", format::to_range(piece.steps()));
  }
  if (piece.objects().empty()) fail(Cause::kInvalid, "a piece must name at least one object");
  for (const Bytes& id : piece.objects()) check_id<ObjectId>(id);
}

}  // namespace

void check(const Caller& caller, const protocol::Store& request) {
  check_session(caller, request.session());
  if (request.repair() || request.age_ms() > 0) caller.require(protocol::kServers, "repair");
  for (const Piece& piece : request.pieces()) check_piece(piece);
}

void check(const Caller& caller, const protocol::Keep& request) {
  const format::Hold& hold = request.hold();
  check_session(caller, hold.session());
  if (request.repair()) caller.require(protocol::kServers, "repair");
  check_id<HoldId>(hold.id());
  check_id<MarkId>(hold.mark().id());
  if (hold.mark().session() != hold.session().id()) {
    fail(Cause::kInvalid, "a hold's mark must be of the hold's own session");
  }
  limits::check_bytes("the note", hold.mark().note().size(), limits::kNoteBytes);
  limits::check_bytes("the hold", hold.ByteSizeLong(), kHoldBytes);
  for (const Piece& piece : hold.pieces()) check_piece(piece);
}

void check(const Caller& caller, const protocol::Append& request) {
  for (const format::Tombstone& tombstone : request.tombstones()) {
    check_id<MarkId>(tombstone.mark());
    if (tombstone.hold().empty()) {
      caller.require(protocol::kReaders, "release a mark");
    } else {
      check_id<HoldId>(tombstone.hold());
    }
    limits::check_bytes("a tombstone", tombstone.ByteSizeLong(), kLedgerRecordBytes);
  }
  for (const format::Fact& fact : request.facts()) {
    caller.require(protocol::kReaders, "edit a mark");
    if (MarkId(fact.mark()) == MarkId()) caller.require(protocol::kServers, "change the cluster");
    if (fact.id().empty()) fail(Cause::kInvalid, "a fact must have an id");
    limits::check_bytes("a fact's id", fact.id().size(), kFactIdBytes);
    limits::check_bytes("a fact", fact.ByteSizeLong(), kLedgerRecordBytes);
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
