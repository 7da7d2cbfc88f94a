#include "simulation/fleet/command.hpp"

#include "protocol/fetcher.hpp"

namespace tickrec::simulation::fleet {

os::Task<protocol::LocateMark::Reply> Command::locate(MarkId mark) {
  protocol::LocateMark request;
  request.set_mark(mark.hex());
  return directory.locate(std::move(request));
}

os::Task<> Command::fetch(protocol::LocateMark::Reply located) {
  std::vector<protocol::Wanted> wanted;
  for (const format::Hold& hold : located.holds()) {
    if (!format::is_window(hold.purpose())) continue;
    for (const format::Piece& piece : hold.pieces()) protocol::want(wanted, piece);
  }
  std::vector<os::Address> holders;
  for (const protocol::RecorderInfo& holder : located.holders())
    holders.push_back(holder.address());
  protocol::Fetcher fetcher(host, std::move(holders));
  const protocol::Fetcher::Take drop = [](const format::Object&) {};
  const std::vector<ObjectId> missing = co_await fetcher.fetch(std::move(wanted), drop);
  if (!missing.empty()) fail(Cause::kUnavailable, "{} of its objects are missing", missing.size());
}

}  // namespace tickrec::simulation::fleet
