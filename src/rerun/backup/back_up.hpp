#pragma once

#include <atomic>

#include "rerun/backup/backup_folder.hpp"
#include "rerun/backup/mark_jobs.hpp"

// Keeps a backup up to date. Whenever one of these is cut short, every mark's file is still whole.
namespace tickrec::rerun {

struct BackupCounts {
  std::atomic<uint64_t> added = 0;
  std::atomic<uint64_t> updated = 0;
  std::atomic<uint64_t> unchanged = 0;
  std::atomic<uint64_t> bytes = 0;  // Of new objects.
};

// Copies what the marks hold, and their edits. It drops no hold that the backup already has. A mark
// has a problem unless its copy has all that the ledger confirms of it.
void back_up(const std::vector<MarkId>& marks, BackupFolder& folder, MarkJobs& jobs,
             BackupCounts& counts);

// Gives `jobs` a problem for each mark whose file is damaged or lacks an object.
void find_incomplete_marks(BackupFolder& folder, BackupFolder::Shelf shelf, MarkJobs& jobs);

// Deletes the marks that were set aside and that the ledger still confirms as released, and the
// objects that no other names. Returns how many marks. If the file of a mark that stays is damaged,
// it throws kDamaged and deletes nothing. `not_set_aside` are taken from the other shelf in the
// same way.
uint64_t prune(BackupFolder& folder, MarkJobs& jobs, std::vector<MarkId> not_set_aside = {});

// Copies these marks as they are, on whichever shelf, with the backup's other files. `to` must be a
// new folder.
void copy_backup(const BackupFolder& from, const std::vector<MarkId>& marks, const BackupFolder& to,
                 MarkJobs& jobs);

}  // namespace tickrec::rerun
