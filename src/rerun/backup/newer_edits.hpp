#pragma once

#include <string>
#include <vector>

#include "base/ids.hpp"
#include "format/records.hpp"

// Tells whether a backup or a cluster has the later value of a mark's key. Edits are oldest first.
namespace tickrec::rerun {

// For the edit that restores a key of `backed_up`: see protocol/restored_edits.hpp.
uint64_t nonce_to_restore(const MarkId& mark, const std::string& key,
                          const std::vector<format::Fact>& backed_up);

// True if the cluster has no edit of the key, has gone back to one that the backup has left behind,
// or has only what an older backup gave it. Whatever a person has set there since is never older.
bool is_newer_in_backup(const std::string& key, const std::vector<format::Fact>& backed_up,
                        const std::vector<format::Fact>& in_cluster);

// What the backup is to have. A key keeps its edits there while those are the newer, since a
// restore may be yet to come. Otherwise the cluster's follow only those that it was recovered from,
// by which a cluster that returns with them is known to be behind.
std::vector<format::Fact> edits_to_back_up(const std::vector<format::Fact>& backed_up,
                                           const std::vector<format::Fact>& in_cluster);

}  // namespace tickrec::rerun
