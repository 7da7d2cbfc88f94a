#include "rerun/source/transfer.hpp"

#include <algorithm>
#include <set>

#include "base/files.hpp"
#include "base/log.hpp"
#include "protocol/gateway.pb.h"
#include "protocol/hold_maker.hpp"
#include "protocol/mark_maker.hpp"

namespace tickrec::rerun {
namespace {

using format::Hold;
using format::Piece;

bool is_window(const Hold& hold) { return format::is_window(hold.purpose()); }

// Those of `pieces` that none of the mark's holds has, each once.
std::vector<Piece> unheld(const Recording& recording, std::vector<Piece> pieces) {
  std::set<Bytes> known;
  for (const Hold& hold : recording.holds()) {
    for (const Piece& piece : hold.pieces()) known.insert(piece.SerializeAsString());
  }
  std::erase_if(
      pieces, [&](const Piece& piece) { return !known.insert(piece.SerializeAsString()).second; });
  return pieces;
}

StepRange shown_steps(const Recording& recording) {
  const StepRange window = recording.window();
  const uint64_t reach = shown_reach_steps(recording.session());
  return {window.first - reach, window.last + reach};
}

// They are held only after the aftermath, and only if the share has room.
std::vector<Piece> unheld_uploads(Recording& recording) {
  const StepRange steps = shown_steps(recording);
  std::vector<Piece> pieces = recording.pieces_around(steps);
  std::erase_if(pieces, [&](const Piece& piece) {
    const Piece::Kind kind = piece.kind();
    return (kind != Piece::SCREENSHOT && kind != Piece::FRAMES && kind != Piece::REPORT) ||
           !format::to_range(piece.steps()).overlaps(steps);
  });
  return unheld(recording, std::move(pieces));
}

// Returns how many were left out, since some object of theirs is out of reach.
size_t add_pieces(format::ArchiveWriter& archive, Recording& recording,
                  const std::vector<Piece>& pieces) {
  std::vector<protocol::Wanted> wanted;
  for (const Piece& piece : pieces) protocol::want(wanted, piece);
  std::erase_if(wanted, [&](const protocol::Wanted& object) { return archive.has(object.id); });
  recording.fetch(wanted, [&](const format::Object& object) { archive.add(object); }, {});
  size_t left_out = 0;
  for (const Piece& piece : pieces) {
    const auto is_there = [&](const Bytes& id) { return archive.has(ObjectId(id)); };
    if (std::ranges::all_of(piece.objects(), is_there)) {
      archive.add(piece);
    } else {
      ++left_out;
    }
  }
  return left_out;
}

// A patch of another layout is played from there.
format::WindowPlan plan_from_start(Recording& recording) {
  const StepRange steps{Step(recording.session().first_step()), recording.window().last};
  return format::plan_window(recording.pieces_around(steps), steps);
}

// Returns whether the archive then has it all.
bool add_start(format::ArchiveWriter& archive, Recording& recording, Gaps& gaps) {
  const format::WindowPlan plan = plan_from_start(recording);
  if (!plan.whole()) return false;
  if (add_pieces(archive, recording, unheld(recording, plan.pieces())) == 0) return true;
  gaps.add("part of the log from the session's start is out of reach");
  return false;
}

void add_holds(format::ArchiveWriter& archive, Recording& recording,
               const std::vector<Hold>& holds) {
  for (const Hold& hold : holds) {
    std::vector<protocol::Wanted> wanted;
    for (const format::Piece& piece : hold.pieces()) protocol::want(wanted, piece);
    std::erase_if(wanted, [&](const protocol::Wanted& object) { return archive.has(object.id); });
    try {
      recording.fetch_all(
          wanted, [&](format::Object object) { archive.add(object); },
          is_window(hold) ? "the mark's window"
                          : "what is held beside the window (try --window-only)");
      archive.add(hold);
    } catch (const Error& error) {
      // A shortcut only saves time: the window's own checkpoint leads to the same world.
      if (hold.purpose() == Hold::SPLITS && error.cause() == Cause::kUnavailable) continue;
      if (hold.purpose() != Hold::SHORTCUT || error.cause() != Cause::kUnavailable) throw;
      log::warning("the export goes without its nearest checkpoint", "why", error.what());
    }
  }
}

// Only rooms and servers may add to a session's history, so an import holds it, as a lead-up.
void hold_start(FileRecording& file, std::vector<Hold>& holds) {
  const format::WindowPlan plan = plan_from_start(file);
  const std::vector<Piece> pieces = unheld(file, plan.pieces());
  if (!plan.whole() || pieces.empty()) return;
  Hold hold = format::hold_for(plan);
  hold.set_purpose(Hold::LEAD_UP);
  *hold.mutable_mark() = holds.front().mark();
  *hold.mutable_session() = holds.front().session();
  hold.mutable_pieces()->Assign(pieces.begin(), pieces.end());
  holds.push_back(std::move(hold));
}

std::vector<Hold> holds_to_import(FileRecording& file) {
  std::vector<Hold> holds = holds_to_move(file, Extent::kEverything);
  hold_start(file, holds);
  const std::vector<Piece> uploads = unheld_uploads(file);
  if (std::ranges::count(uploads, Piece::REPORT, &Piece::kind) == std::ssize(uploads)) return holds;
  Hold& hold = holds.emplace_back(Hold(holds.front()));
  hold.set_purpose(Hold::CLIENTS);
  hold.mutable_pieces()->Assign(uploads.begin(), uploads.end());
  return holds;
}

os::Task<std::vector<Bytes>> read_objects(const FileRecording& file, std::vector<ObjectId> ids) {
  std::vector<Bytes> contents;
  for (const ObjectId& id : ids) {
    const std::optional<format::Object> object = file.object(id);
    contents.push_back(object ? object->content() : "");
  }
  co_return contents;
}

void restore_edits(std::vector<format::Fact> facts, const MarkId& mark, const Cluster& cluster) {
  protocol::EditMark edit;
  edit.set_mark(mark.hex());
  edit.set_nonce(cluster.real.host().random());
  for (const auto& [key, value] : latest_values(std::move(facts)))
    (*edit.mutable_facts())[key] = value;
  if (!edit.facts().empty()) cluster.real.run(cluster.gateways.call(edit));
}

}  // namespace

std::vector<Hold> holds_to_move(const Recording& recording, Extent extent) {
  if (recording.mark() == nullptr) fail(Cause::kInvalid, "this recording has no mark");
  recording.window();
  std::vector<Hold> holds = recording.holds();
  std::erase_if(holds, [&](const Hold& hold) {
    if (!hold.stripes().empty()) return true;  // They would double a file, or more.
    return extent == Extent::kWindow && !is_window(hold) && hold.purpose() != Hold::SHORTCUT;
  });
  for (Hold& hold : holds) {
    hold.clear_hints();
    hold.clear_late_shortcut();
    if (std::ranges::count(holds, Hold::SPLITS, &Hold::purpose) == 0) hold.clear_split_steps();
  }
  std::ranges::stable_sort(holds, {}, &Hold::purpose);
  return holds;
}

bool moves_with_its_mark(const format::Fact& edit) { return !edit.key().starts_with("proof"); }

std::map<std::string, std::string> latest_values(std::vector<format::Fact> edits) {
  std::ranges::sort(edits, {},
                    [](const auto& edit) { return std::pair(edit.counter(), edit.id()); });
  std::map<std::string, std::string> values;
  for (const format::Fact& edit : edits) {
    if (moves_with_its_mark(edit)) values[edit.key()] = edit.value();
  }
  return values;
}

Exported export_mark(Recording& recording, Extent extent, const std::filesystem::path& path) {
  Exported exported;
  const std::vector<format::Fact> facts =
      recording.gather(exported.gaps, extent == Extent::kWindow);
  const std::vector<Hold> holds = holds_to_move(recording, extent);
  OutputFile file(path, 0600);
  format::ArchiveWriter archive([&](uint64_t /*offset*/, BytesView bytes) { file.write(bytes); },
                                format::ArchiveKind::kExport, recording.session());
  add_holds(archive, recording, holds);
  if (extent == Extent::kEverything) {
    recording.want_every_piece();
    exported.missing_uploads = add_pieces(archive, recording, unheld_uploads(recording));
    exported.has_start = add_start(archive, recording, exported.gaps);
    if (const uint64_t count = exported.missing_uploads; count > 0)
      exported.gaps.add(fmt::format("{} of the clients' uploads are out of reach", count));
    if (const unsigned count = recording.silent_recorders(); count > 0) {
      exported.gaps.add(fmt::format(
          "{} of the recorders cannot be heard, and may have the only copy of {}", count,
          exported.has_start ? "a client's upload" : "a client's upload or the session's start"));
    }
  }
  for (const format::Fact& fact : facts) archive.add(fact);
  archive.finish();
  file.finish();
  exported.bytes = archive.size();
  return exported;
}

Imported import_mark(FileRecording& file, const Cluster& cluster, unsigned copies) {
  os::Host& host = cluster.real.host();
  protocol::ObjectSender object_sender(
      host, [&](std::vector<ObjectId> ids) { return read_objects(file, std::move(ids)); });
  Imported imported{host.random.id<MarkId>()};
  protocol::HoldOrder order{.copies = copies,
                            .more = protocol::placed_by(cluster.gateways, file.session())};
  std::vector<Hold> held;
  for (Hold& hold : holds_to_import(file)) {
    hold.mutable_mark()->set_id(imported.mark.bytes());
    hold.mutable_mark()->clear_salt();
    if (hold.mark().origin() == format::MarkInfo::HANG) hold.mutable_mark()->set_was_a_hang(true);
    hold.mutable_mark()->set_origin(format::MarkInfo::IMPORT);
    hold.mutable_mark()->set_is_from_a_recording(file.archive().kind() ==
                                                 format::ArchiveKind::kRecording);
    hold.mutable_session()->set_imported(true);
    hold.mutable_session()->clear_recovered();
    if (hold.purpose() == Hold::SPLITS) {
      protocol::HoldOrder one{.hold = hold,
                              .copies = 1,
                              .candidates = order.candidates,
                              .up_to_percent = format::kShareForSplitsPercent};
      cluster.real.run(protocol::hold_or_withdraw(object_sender, one));
      continue;
    }
    order.hold = hold;
    const bool is_first = order.candidates.empty();
    const protocol::HoldResult result =
        cluster.real.run(protocol::hold_or_withdraw(object_sender, order));
    if (result.held()) {
      if (format::is_window(hold.purpose()))
        cluster.real.run(protocol::note_saved(cluster.gateways, order.hold, result.holders));
      held.push_back(hold);
      imported.window = format::window_of(held).value().steps;
      continue;
    }
    if (is_first) result.require_held();
    imported.problems.push_back(fmt::format("what the file has of {} is not held: {}",
                                            format::window_of(hold), result.problem));
  }
  try {
    restore_edits(file.facts(), imported.mark, cluster);
  } catch (const Error& error) {
    imported.problems.push_back(fmt::format("its edits were not restored: {}", error.what()));
  }
  return imported;
}

}  // namespace tickrec::rerun
