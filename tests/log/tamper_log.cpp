// tamper-log FILE keep|remove|repeat|swap|unhash STEP prints a copy of a recording in which that
// step's record is tampered with. Every checksum in the copy is right, so only the chain can tell.
// With `evict`, it lacks the checkpoints between step 0 and that step.
#include <algorithm>
#include <iostream>

#include "base/files.hpp"
#include "format/archive.hpp"
#include "format/log.hpp"

namespace tickrec::format {
namespace {

Object tampered(const Object& run, std::string_view how, Step step) {
  std::vector<StepRecord> records = decode_run(run.content());
  const auto victim = std::ranges::find(records, step, &StepRecord::step);
  if (how == "remove") records.erase(victim);
  if (how == "repeat") records.insert(victim, *victim);
  if (how == "unhash") victim->hash.reset();
  if (how == "swap") std::iter_swap(victim, victim + 1 == records.end() ? victim - 1 : victim + 1);
  return Object(encode_run(records));
}

void tamper(const Bytes& file, std::string_view how, Step step) {
  const Archive in([&](uint64_t offset, size_t size) { return file.substr(offset, size); },
                   file.size());
  ArchiveWriter out([](uint64_t /*offset*/, BytesView bytes) { write_all(1, bytes); },
                    ArchiveKind::kRecording, in.session());
  for (Piece piece : in.pieces()) {
    const Step first(piece.steps().first());
    const bool is_a_checkpoint = piece.kind() == Piece::BASE || piece.kind() == Piece::SHORTCUT;
    if (how == "evict" && is_a_checkpoint && Step(0) < first && first < step) continue;
    const bool hit = piece.kind() == Piece::LOG && to_range(piece.steps()).contains(step);
    for (Bytes& id : *piece.mutable_objects()) {
      Object object = in.object(ObjectId(id)).value();
      if (hit) object = tampered(object, how, step);
      id = object.id().bytes();
      out.add(object);
    }
    out.add(piece);
  }
}

}  // namespace
}  // namespace tickrec::format

int main(int /*argc*/, char** argv) try {
  tickrec::format::tamper(tickrec::read_file(argv[1]), argv[2],
                          tickrec::Step(std::stoull(argv[3])));
  return 0;
} catch (const std::exception& error) {
  std::cerr << "tamper-log: " << error.what() << '\n';
  return 2;
}
