#pragma once

#include "rerun/backup/backup_folder.hpp"
#include "rerun/source/cluster_recording.hpp"

// A token outlives its cluster's disks, so its revocation must too. They are kept under the
// authority that `settings` names: a cluster with another key has no use for them.
namespace tickrec::rerun {

// Adds the cluster's to the backup's. False if the ledger did not confirm them.
bool back_up_revocations(const Cluster& cluster, const BackupFolder& folder,
                         const protocol::Settings& settings);

// Revokes what the backup has revoked and the cluster has not. That takes an operator's token.
void restore_revocations(const Cluster& cluster, const BackupFolder& folder,
                         const protocol::Settings& settings);

}  // namespace tickrec::rerun
