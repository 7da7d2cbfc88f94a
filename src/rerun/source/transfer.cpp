#include "rerun/source/transfer.hpp"

#include <algorithm>

#include "base/files.hpp"
#include "base/log.hpp"
#include "protocol/gateway.pb.h"
#include "protocol/hold_maker.hpp"
#include "protocol/mark_maker.hpp"

namespace tickrec::rerun {
namespace {

using format::Hold;

bool is_window(const Hold& hold) { return format::is_window(hold.purpose()); }

// Windows first. Hints name what may never have arrived, so they are left behind.
std::vector<Hold> holds_to_move(const Recording& recording, Extent extent) {
  if (recording.mark() == nullptr) fail(Cause::kInvalid, "this recording has no mark");
  recording.window();
  std::vector<Hold> holds = recording.holds();
  std::erase_if(holds, [&](const Hold& hold) {
    return extent == Extent::kWindow && !is_window(hold) && hold.purpose() != Hold::SHORTCUT;
  });
  for (Hold& hold : holds) {
    hold.clear_hints();
    hold.clear_late_shortcut();
  }
  std::ranges::stable_sort(holds, {}, &Hold::purpose);
  return holds;
}

uint64_t write_archive(Recording& recording, const std::vector<Hold>& holds, OutputFile& file) {
  format::ArchiveWriter archive([&](uint64_t /*offset*/, BytesView bytes) { file.write(bytes); },
                                format::ArchiveKind::kExport, recording.session());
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
      if (hold.purpose() != Hold::SHORTCUT || error.cause() != Cause::kUnavailable) throw;
      log::warning("the export goes without its nearest checkpoint", "why", error.what());
    }
  }
  for (const format::Fact& fact : recording.facts()) archive.add(fact);
  archive.finish();
  file.finish();
  return archive.size();
}

os::Task<std::vector<Bytes>> read_objects(const format::Archive& archive,
                                          std::vector<ObjectId> ids) {
  std::vector<Bytes> contents;
  for (const ObjectId& id : ids) {
    const std::optional<format::Object> object = archive.object(id);
    contents.push_back(object ? object->content() : "");
  }
  co_return contents;
}

void restore_edits(std::vector<format::Fact> facts, const MarkId& mark, const Cluster& cluster) {
  protocol::EditMark edit;
  edit.set_mark(mark.hex());
  edit.set_nonce(cluster.real.host().random());
  std::ranges::sort(facts, {},
                    [](const auto& fact) { return std::pair(fact.counter(), fact.id()); });
  for (const format::Fact& fact : facts) {
    // This cluster's workers prove it for themselves.
    if (!fact.key().starts_with("proof")) (*edit.mutable_facts())[fact.key()] = fact.value();
  }
  if (!edit.facts().empty()) cluster.real.run(cluster.gateways.call(edit));
}

}  // namespace

uint64_t export_mark(Recording& recording, Extent extent, const std::filesystem::path& path) {
  const std::vector<Hold> holds = holds_to_move(recording, extent);
  OutputFile file(path, 0600);
  return write_archive(recording, holds, file);
}

Imported import_mark(FileRecording& file, const Cluster& cluster, unsigned copies) {
  os::Host& host = cluster.real.host();
  protocol::ObjectSender object_sender(host, [&](std::vector<ObjectId> ids) {
    return read_objects(file.archive(), std::move(ids));
  });
  Imported imported{host.random.id<MarkId>()};
  protocol::HoldOrder order{.copies = copies,
                            .more = protocol::placed_by(cluster.gateways, file.session())};
  std::vector<Hold> held;
  for (Hold& hold : holds_to_move(file, Extent::kEverything)) {
    hold.mutable_mark()->set_id(imported.mark.bytes());
    hold.mutable_mark()->clear_salt();
    if (hold.mark().origin() == format::MarkInfo::HANG) hold.mutable_mark()->set_was_a_hang(true);
    hold.mutable_mark()->set_origin(format::MarkInfo::IMPORT);
    hold.mutable_mark()->set_is_from_a_recording(file.archive().kind() !=
                                                 format::ArchiveKind::kExport);
    hold.mutable_session()->set_imported(true);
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
