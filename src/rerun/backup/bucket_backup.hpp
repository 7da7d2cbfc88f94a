#pragma once

#include "protocol/settings.hpp"
#include "rerun/backup/backup_contents.hpp"

namespace tickrec::rerun {

bool names_a_bucket(const std::string& place);

// A backup in a bucket has its objects in packs, as a cold store does. Its other files are sealed
// under the setting `backup_secret`. This fetches those into a temporary folder, where they lie as
// in any backup for as long as the contents live.
struct BucketBackup {
  std::filesystem::path folder;
  std::unique_ptr<BackupContents> contents;
};
BucketBackup open_bucket_backup(const std::string& place, const protocol::Settings& settings,
                                bool writes);

}  // namespace tickrec::rerun
