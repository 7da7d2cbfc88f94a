#pragma once

#include <map>

#include "rerun/backup/backup_folder.hpp"
#include "rerun/source/cluster_recording.hpp"

// Which marks lay on which recorders. Marks share most of their objects, so they take the least
// room where they have fitted once. It is only advice: a backup is whole without it.
namespace tickrec::rerun {

// Notes where these marks are now. It does nothing on a full disk, or while a recorder is down.
void back_up_layout(const Cluster& cluster, const BackupFolder& folder,
                    const google::protobuf::RepeatedPtrField<protocol::MarkSummary>& marks);

using Layout = std::map<MarkId, std::vector<protocol::RecorderInfo>>;
// The same places in this cluster. Empty unless it has as many recorders, all up, with as much room
// each, and grouped alike into machines and zones.
Layout layout_to_restore(const Cluster& cluster, const BackupFolder& folder);

}  // namespace tickrec::rerun
