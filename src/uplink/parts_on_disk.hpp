#pragma once

#include <map>
#include <optional>

#include "uplink/live_session.hpp"
#include "uplink/packing/parts.hpp"

namespace tickrec::uplink {

// Those objects of a session's BUILD piece that are in files. The spool has only their list, and so
// have its copies.
class PartsOnDisk {
 public:
  static constexpr std::string_view kSpoolKey = "parts on disk";

  explicit PartsOnDisk(const LiveSession& session);

  void set(Spool& spool, const PartList& list);
  bool has(const ObjectId& id) const { return parts_.contains(id); }
  uint64_t size_of(const ObjectId& id) const { return parts_.at(id).part.bytes; }
  // Before compression. Nothing if it is no part on the disk.
  std::optional<uint64_t> raw_size_of(const ObjectId& id) const;
  // Nothing if its files are gone or damaged. Any thread may call it.
  std::optional<Bytes> read(const ObjectId& id) const;
  // Makes them outlast a power cut.
  os::Task<> sync() const;

 private:
  struct Known {
    Part part;
    mutable std::atomic<uint64_t> checksum;  // 0 until it has been read and found sound.
  };

  void take(const PartList& list);

  os::Disk& disk_;
  const std::vector<os::Path> sessions_folders_;
  std::vector<os::Path> folders_;  // To look in. The first is the session's own.
  os::Path machine_folder_;
  std::map<ObjectId, Known> parts_;
};

}  // namespace tickrec::uplink
