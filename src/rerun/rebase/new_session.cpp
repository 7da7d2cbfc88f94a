#include "rerun/rebase/new_session.hpp"

#include "base/files.hpp"
#include "base/limits.hpp"
#include "base/text.hpp"
#include "format/archive.hpp"
#include "format/checkpoint.hpp"
#include "format/first_answers.hpp"
#include "format/stored_readings.hpp"
#include "protocol/mark_tags.hpp"
#include "rerun/replay/restorer.hpp"

namespace tickrec::rerun {
namespace {

using format::Packed;
using format::Piece;
using protocol::kRebasedTag;

// A cluster holds them for as long as the mark, in the marks' share.
constexpr uint64_t kMostBytesBeforeWindow = 16 * limits::kMiB;

Packed pack_checkpoint(const Snapshot& snapshot) {
  const std::span world(snapshot.world->view().data(), snapshot.world->view().size());
  format::CheckpointWriter writer(snapshot.step, world.size());
  for (size_t index = 0; index < format::chunk_count(world.size()); ++index) {
    const auto chunk = format::chunk_of(world, index);
    writer.add(chunk, hash_chunk(index, {chunk.data(), chunk.size()}));
  }
  return std::move(writer).finish(Piece::BASE);
}

std::vector<format::Object> files_read_in_set_up(Recording& recording) {
  std::vector<format::Object> files;
  const auto fetch = [&](const std::vector<ObjectId>& ids) {
    std::vector<protocol::Wanted> wanted;
    for (const ObjectId& id : std::set(ids.begin(), ids.end()))
      wanted.push_back({id, limits::kObjectBytes / 2});
    recording.fetch_all(
        std::move(wanted), [&](format::Object file) { files.push_back(std::move(file)); },
        "the files that the room read");
  };
  const Bytes& stored = recording.session().set_up_readings();
  fetch(format::objects_of_readings(stored));
  fetch(format::further_objects_of_readings(stored, [&](const ObjectId& id) -> BytesView {
    return std::ranges::find(files, id, &format::Object::id)->content();
  }));
  return files;
}

// Cuts records into runs, and passes each on.
class RunPacker {
 public:
  explicit RunPacker(std::function<void(const Packed&)> take) : take_(std::move(take)) {}

  void add(StepRecord record) {
    record.readings = format::store_readings(record.readings, format::kReadingBytesInRun, objects_);
    bytes_ += record.actions.size() + record.readings.size();
    records_.push_back(std::move(record));
    if (records_.size() == format::kMaxRunSteps || bytes_ >= format::kRunActionBytes) end_run();
  }

  void end_run() {
    if (records_.empty()) return;
    Packed run = format::pack_run(std::exchange(records_, {}));
    format::add_objects(run, std::exchange(objects_, {}));
    bytes_ = 0;
    take_(run);
  }

 private:
  std::function<void(const Packed&)> take_;
  std::vector<StepRecord> records_;
  std::vector<format::Object> objects_;
  uint64_t bytes_ = 0;
};

// Each step keeps its actions, its readings and so its chain.
void log_steps(Replay& replay, bool opens_room, RunPacker& runs) {
  for (;;) {
    StepRecord record = replay.record();
    record.hash = StateHash{replay.answer().hash()};
    if (opens_room || replay.step() > replay.steps().first)
      record.messages = MessageDigest{replay.answer().digest()};
    runs.add(std::move(record));
    if (replay.at_end()) break;
    StepRecord unfinished = replay.next_record();
    try {
      replay.advance();
    } catch (const Stopped&) {
      if (unfinished.step != replay.steps().last) throw;
      unfinished.hash.reset();
      unfinished.messages.reset();
      runs.add(std::move(unfinished));
      break;
    }
  }
  runs.end_run();
}

// As much of it as fits, in whole characters.
std::string cut_to_fit(std::string note) {
  size_t size = std::min<size_t>(note.size(), limits::kNoteBytes);
  while (size > 0 && (note[size] & 0xc0) == 0x80) --size;
  note.resize(size);
  return note;
}

format::MarkInfo mark_for(const Recording& recording, StepRange steps, const NewMark& identity) {
  format::MarkInfo mark = *recording.mark();
  mark.set_id(identity.mark.bytes());
  mark.set_session(identity.session.bytes());
  mark.set_step(std::clamp(Step(mark.step()), steps.first, steps.last).number());
  mark.clear_salt();
  mark.set_note(cut_to_fit(identity.note));
  if (std::ranges::count(mark.tags(), kRebasedTag) == 0 &&
      std::cmp_less(mark.tags_size(), limits::kTags))
    mark.add_tags(kRebasedTag);
  return mark;
}

}  // namespace

void record_new_session(Recording& recording, const Snapshot& start, const Snapshot* opening,
                        Step last, const PlayerOptions& player, const NewMark& identity, int file) {
  const StepRange window{start.step, last}, steps{opening != nullptr ? Step(0) : start.step, last};
  Replay replay(recording.session(), opening != nullptr ? *opening : start, steps,
                {.player = player.silent(), .watch = true, .verify = false});
  const Snapshot first = opening != nullptr ? replay.snapshot() : start;
  const format::PackedBuild build = format::pack_build(start.library);
  format::SessionInfo session = recording.session();
  session.set_parent_session(session.id());
  session.set_rebased(true);
  session.set_id(identity.session.bytes());
  session.set_first_step(steps.first.number());
  session.set_build(build.id.bytes());
  session.set_revision(build.revision);
  session.set_world_bytes(first.world->view().size());

  uint64_t written = 0, before_window = 0;
  format::ArchiveWriter archive(
      [&](uint64_t /*offset*/, BytesView bytes) {
        write_all(file, bytes);
        written += bytes.size();
      },
      format::ArchiveKind::kExport, session);
  std::vector<Piece> pieces;
  const auto add = [&](const Packed& packed) {
    const uint64_t so_far = written;
    for (const format::Object& object : packed.objects) archive.add(object);
    pieces.push_back(packed.piece);
    if (packed.piece.kind() != Piece::BUILD && Step(packed.piece.steps().first()) < start.step)
      before_window += written - so_far;
    if (before_window > kMostBytesBeforeWindow)
      fail(Cause::kRefused, "they take more than {}", format_size(kMostBytesBeforeWindow));
  };
  Packed packed = format::pack(Piece::BUILD, {steps.first, steps.first},
                               {build.objects.begin(), build.objects.end()});
  format::add_objects(packed, files_read_in_set_up(recording));
  add(packed);
  if (const BytesView answers =
          start.first_answers ? format::after_set_up(*start.first_answers) : "";
      !answers.empty())
    add(format::pack_first_answers(answers, {steps.first, steps.first}));
  add(pack_checkpoint(first));
  if (opening != nullptr) add(pack_checkpoint(start));
  RunPacker runs(add);
  log_steps(replay, opening != nullptr, runs);

  format::Hold hold = format::hold_for(format::plan_window(pieces, window));
  if (opening != nullptr) {
    for (const Piece& piece : pieces) archive.add(piece);
  }
  hold.set_id(identity.hold);
  *hold.mutable_mark() = mark_for(recording, window, identity);
  *hold.mutable_session() = session;
  archive.add(hold);
  for (const auto& [key, value] : identity.edits) {
    format::Fact fact;
    fact.set_mark(identity.mark.bytes());
    fact.set_key(key);
    fact.set_value(value);
    if (!key.empty() && !value.empty()) archive.add(fact);
  }
  archive.finish();
}

}  // namespace tickrec::rerun
