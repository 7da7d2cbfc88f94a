#pragma once

#include "rerun/backup/backup_folder.hpp"
#include "rerun/source/cluster_recording.hpp"

// A token outlives its cluster's disks, so its revocation must too. `authority` is the cluster's
// certificate (PEM): a cluster with another key has no use for them.
namespace tickrec::rerun {

// Adds the cluster's to the backup's. False if the ledger did not confirm them.
bool back_up_revocations(const Cluster& cluster, const BackupFolder& folder,
                         const std::string& authority);

// Revokes what the backup has revoked and the cluster has not. That takes an operator's token.
void restore_revocations(const Cluster& cluster, const BackupFolder& folder,
                         const std::string& authority);

}  // namespace tickrec::rerun
