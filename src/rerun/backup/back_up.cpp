#include "rerun/backup/back_up.hpp"

#include <algorithm>
#include <set>
#include <unordered_set>

#include "base/files.hpp"
#include "rerun/backup/newer_edits.hpp"
#include "rerun/source/object_folder.hpp"
#include "rerun/source/transfer.hpp"

namespace tickrec::rerun {
namespace {

using format::Fact;
using format::Hold;
using Shelf = BackupFolder::Shelf;

// Empty if there is none. One that is damaged is made anew.
BackedUpMark earlier_copy(const std::filesystem::path& file) {
  try {
    return BackedUpMark::read(file);
  } catch (const Error& error) {
    if (error.cause() != Cause::kNotFound && error.cause() != Cause::kDamaged) throw;
    return {};
  }
}

bool has_objects(BackupFolder& folder, const BackedUpMark& mark) {
  return folder.contents().has_all(MarkId(mark.holds.at(0).mark().id()), mark.objects());
}

std::vector<Fact> merged(std::vector<Fact> in_cluster, const std::vector<Fact>& backed_up) {
  std::erase_if(in_cluster, [](const Fact& edit) { return !moves_with_its_mark(edit); });
  return edits_to_back_up(backed_up, in_cluster);
}

void copy_holds(Recording& recording, BackedUpMark& copy, BackupContents& contents,
                BackupCounts& counts, Gaps& gaps) {
  for (Hold& hold : holds_to_move(recording, Extent::kEverything)) {
    // They only save time, and the cluster itself keeps but one copy.
    if (hold.purpose() == Hold::SPLITS) continue;
    hold.clear_split_steps();
    try {
      counts.bytes += contents.copy(recording, hold);
    } catch (const Error& error) {
      if (error.cause() != Cause::kUnavailable || copy.holds.empty()) throw;
      gaps.add(error.what());
      continue;
    }
    std::erase_if(copy.holds, [&](const Hold& other) { return keep_the_same(hold, other); });
    copy.holds.push_back(std::move(hold));
  }
  std::ranges::stable_sort(copy.holds, {}, &Hold::purpose);
}

void back_up_mark(const Cluster& cluster, const MarkId& mark, BackupFolder& folder,
                  BackupCounts& counts, std::atomic<bool>& awaits_ledger) {
  Gaps gaps;
  const auto described =
      describe_confirmed(cluster, mark, gaps, awaits_ledger ? kTimeToConfirm : os::Duration());
  awaits_ledger = gaps.empty();  // Or each of many marks would wait for it in vain.
  if (described.summary().state() == protocol::MarkSummary::RELEASED) gaps.require_none();
  if (described.summary().state() == protocol::MarkSummary::RELEASED) return;
  folder.move_to(Shelf::kMarks, mark);
  const BackedUpMark earlier = earlier_copy(folder.file_of(mark));
  const std::vector<Fact> edits(described.edits().begin(), described.edits().end());
  BackedUpMark copy{earlier.holds, described.as_of().confirmed() || earlier.edits.empty()
                                       ? merged(edits, earlier.edits)
                                       : earlier.edits};

  const auto is_copied = [&](const protocol::DescribeMark::Hold& hold) {
    return std::ranges::count(earlier.holds, hold.id(), &Hold::id) > 0;
  };
  const bool was_whole = !earlier.holds.empty() && has_objects(folder, earlier);
  const bool has_every_hold = was_whole && std::ranges::all_of(described.holds(), is_copied);
  if (!has_every_hold) {
    Gaps of_look_up;  // find_holds() tells which of them remain.
    const auto recording = ClusterRecording::of_mark(cluster, mark.hex(), of_look_up);
    recording->find_holds(
        described, [&](const auto& hold) { return was_whole && is_copied(hold); }, gaps);
    copy_holds(*recording, copy, folder.contents(), counts, gaps);
  }

  const auto bytes_of = [](const Fact& edit) { return edit.SerializeAsString(); };
  const bool is_edited = !std::ranges::equal(copy.edits, earlier.edits, {}, bytes_of, bytes_of);
  if (is_edited || !has_every_hold) folder.write(folder.file_of(mark), copy.encode());
  gaps.require_none();
  const bool has_changed = is_edited || !was_whole || copy.holds.size() > earlier.holds.size();
  ++(earlier.holds.empty() ? counts.added : has_changed ? counts.updated : counts.unchanged);
}

bool is_still_released(const Cluster& cluster, const MarkId& mark) try {
  return describe_confirmed(cluster, mark).summary().state() == protocol::MarkSummary::RELEASED;
} catch (const Error& error) {
  // The cluster that released it is gone, and may have undone that since its last backup.
  if (error.cause() == Cause::kNotFound) return false;
  throw;
}

}  // namespace

void back_up(const std::vector<MarkId>& marks, BackupFolder& folder, MarkJobs& jobs,
             BackupCounts& counts) {
  std::atomic<bool> awaits_ledger = true;
  jobs.run(marks, [&](const Cluster& cluster, const MarkId& mark) {
    back_up_mark(cluster, mark, folder, counts, awaits_ledger);
  });
}

void find_incomplete_marks(BackupFolder& folder, Shelf shelf, MarkJobs& jobs) {
  jobs.run(folder.marks(shelf), [&](const Cluster& /*cluster*/, const MarkId& mark) {
    if (!has_objects(folder, BackedUpMark::read(folder.file_of(mark, shelf))))
      fail(Cause::kDamaged, "the backup has lost part of it");
  });
}

uint64_t prune(BackupFolder& folder, MarkJobs& jobs, std::vector<MarkId> not_set_aside) {
  std::vector<MarkId> candidates = std::move(not_set_aside);
  std::ranges::copy(folder.marks(Shelf::kReleased), std::back_inserter(candidates));
  std::mutex noting;
  std::set<MarkId> released;
  jobs.run(candidates, [&](const Cluster& cluster, const MarkId& mark) {
    if (!is_still_released(cluster, mark)) return;
    const std::lock_guard lock(noting);
    released.insert(mark);
  });
  std::unordered_set<ObjectId> named;
  for (const Shelf shelf : {Shelf::kMarks, Shelf::kReleased}) {
    for (const MarkId& mark : folder.marks(shelf)) {
      if (released.contains(mark)) continue;
      for (const ObjectId& id : BackedUpMark::read(folder.file_of(mark, shelf)).objects())
        named.insert(id);
    }
  }
  for (const MarkId& mark : released) {
    for (const Shelf shelf : {Shelf::kMarks, Shelf::kReleased})
      std::filesystem::remove(folder.file_of(mark, shelf));
  }
  folder.contents().prune(released, named);
  return released.size();
}

void copy_backup(const BackupFolder& from, const std::vector<MarkId>& marks, const BackupFolder& to,
                 MarkJobs& jobs) {
  ObjectFolder objects(to.path());
  jobs.run(marks, [&](const Cluster& cluster, const MarkId& mark) {
    const Shelf shelf = exists(from.file_of(mark)) ? Shelf::kMarks : Shelf::kReleased;
    const BackedUpMark copy = BackedUpMark::read(from.file_of(mark, shelf));
    const protocol::ObjectSource source = from.contents().source_of(mark);
    bool is_whole = true;
    for (const ObjectId& id : copy.objects()) {
      if (objects.has(id)) continue;
      const format::Object object(std::move(cluster.real.run(source({id})).at(0)));
      is_whole = is_whole && object.id() == id;
      if (object.id() == id) objects.add({object});
    }
    to.write(to.file_of(mark, shelf), copy.encode());
    if (!is_whole) fail(Cause::kDamaged, "the backup has lost part of it");
  });
  for (const std::filesystem::path& file : std::filesystem::directory_iterator(from.path())) {
    if (file.extension() == ".json") to.write(to.path() / file.filename(), read_file(file));
  }
}

}  // namespace tickrec::rerun
