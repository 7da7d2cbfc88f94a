#include "cold/note.hpp"

#include "base/limits.hpp"
#include "format/compression.hpp"

namespace tickrec::cold {
namespace {

constexpr size_t kPartBytes = limits::kMiB;
constexpr size_t kMostNoteBytes = 256 * limits::kMiB;
constexpr int kLevel = 3;  // Its window reaches from a pack's ids back to the hold that names them.

}  // namespace

format::Packed pack_note(const Note& note) {
  StepRange steps{Step(UINT64_MAX), Step()};
  for (const format::Hold& hold : note.holds()) {
    for (const format::Piece& piece : hold.pieces()) {
      if (piece.kind() == format::Piece::BUILD) continue;
      steps = {std::min(steps.first, Step(piece.steps().first())),
               std::max(steps.last, Step(piece.steps().last()))};
    }
  }
  steps.first = std::min(steps.first, steps.last);
  const Bytes frame = format::compress(note.SerializeAsString(), kLevel);
  std::vector<format::Object> parts;
  for (size_t at = 0; at < frame.size(); at += kPartBytes)
    parts.emplace_back(frame.substr(at, kPartBytes));
  return format::pack(format::Piece::PACKS, steps, std::move(parts));
}

Note unpack_note(std::span<const Bytes> contents) {
  Bytes frame;
  for (const Bytes& part : contents) frame += part;
  return format::parse<Note>(format::decompress(frame, kMostNoteBytes), "a note of packs");
}

std::vector<std::vector<ObjectId>> runs_of(const Note& note, std::unordered_set<ObjectId> seen) {
  std::vector<std::vector<ObjectId>> runs;
  using format::Hold;
  using format::Piece;
  const auto add = [&](const Piece& piece) {
    for (const Bytes& id : piece.objects()) {
      if (seen.emplace(id).second) runs.back().emplace_back(id);
    }
  };
  const auto is_shared = [](const Piece& piece) {
    return piece.kind() == Piece::BASE ||
           (piece.kind() == Piece::BUILD && !format::has_first_answers(piece));
  };
  for (const bool is_rerun : {true, false}) {
    std::vector<const Piece*> own;
    for (const Hold& hold : note.holds()) {
      if ((hold.purpose() <= Hold::SHORTCUT) != is_rerun) continue;
      for (const Piece& piece : hold.pieces()) {
        if (!is_shared(piece)) {
          own.push_back(&piece);
          continue;
        }
        runs.emplace_back();
        add(piece);
      }
    }
    runs.emplace_back();
    for (const Piece* piece : own) add(*piece);
  }
  return runs;
}

Claimant claimant_of(const Note& note) {
  Bytes ids;
  for (const format::Hold& hold : note.holds()) ids += hold.id();
  return {MarkId(note.holds(0).mark().id()),
          format::object_id(ids).bytes().substr(0, Claimant::kTagBytes)};
}

std::vector<ObjectId> ids_of(const PackEntry& pack) {
  return {pack.objects().begin(), pack.objects().end()};
}

}  // namespace tickrec::cold
