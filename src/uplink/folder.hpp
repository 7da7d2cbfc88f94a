#pragma once

#include <map>
#include <optional>
#include <set>

#include "format/archive.hpp"
#include "protocol/recorder.pb.h"
#include "protocol/rpc.hpp"
#include "uplink/options.hpp"

namespace tickrec::uplink {

// Recording with no cluster. To an uplink this is a network with one recorder on it, which appends
// all that it is sent to FOLDER/SESSION.tickrec. So an uplink has no second way of working.
class Folder : os::Network {
 public:
  // Its uplink's UplinkOptions::writer.
  static constexpr std::string_view kWriter = "folder";

  // `file` is the one at `path`, if that is open already. Otherwise this makes it and its folder,
  // and throws if it cannot.
  Folder(os::Host& machine, os::Path path, std::shared_ptr<os::File> file);

  // What to give the uplink.
  os::Host& host() { return host_; }
  UplinkOptions options() const;

 private:
  using Pieces = google::protobuf::RepeatedPtrField<format::Piece>;
  using Ids = google::protobuf::RepeatedPtrField<Bytes>;

  os::Task<Bytes> call(os::Address to, Bytes request, os::Duration timeout, os::Lane lane) override;
  std::unique_ptr<os::Listener> listen(const os::Address& address, os::Service& service) override;

  void open_by_name();
  void forget_contents();
  void sample_end();
  bool has_lost_contents() const;
  format::Archive read() const;
  void resume(const format::SessionInfo& session);
  template <typename Request>
  typename Request::Reply take_objects(const Request& request, const format::SessionInfo& session,
                                       const Pieces& pieces);
  void list_missing(const Pieces& pieces, Ids& missing) const;
  void forget_damaged(const Pieces& pieces);
  os::Task<> sync();
  os::Task<protocol::Store::Reply> store(protocol::Store request);
  os::Task<protocol::Keep::Reply> keep(protocol::Keep request);
  void require_sound_disk() const;

  os::Host host_;
  os::Path path_;
  std::shared_ptr<os::File> file_;
  std::optional<format::ArchiveWriter> archive_;
  std::set<HoldId> holds_;
  Bytes start_;                        // The header and the session.
  std::map<uint64_t, Bytes> samples_;  // Of the latest writes, by offset.
  bool sync_failed_ = false;
  os::Service* service_ = nullptr;
  protocol::Gatekeeper gatekeeper_;
  protocol::Server server_;
};

}  // namespace tickrec::uplink
