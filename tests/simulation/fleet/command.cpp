#include "simulation/fleet/command.hpp"

#include "plays/timed_player.hpp"
#include "protocol/fetcher.hpp"
#include "schedule/roster.hpp"

namespace tickrec::simulation::fleet {

using namespace std::chrono_literals;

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
  protocol::Fetcher fetcher(host, std::move(holders), {},
                            located.holds().empty() ? "" : located.holds(0).session().id());
  const protocol::Fetcher::Take drop = [](const format::Object&) {};
  const std::vector<ObjectId> missing = co_await fetcher.fetch(std::move(wanted), drop);
  if (!missing.empty()) fail(Cause::kUnavailable, "{} of its objects are missing", missing.size());
}

os::Task<schedule::WorkerChoice> Command::find_workers(const protocol::Settings& settings,
                                                       std::vector<os::Address> contacting) {
  std::vector<protocol::WorkerLoad> listed =
      co_await schedule::find_workers(host, settings, schedule::kUsuallyListed, contacting);
  schedule::WorkerChoice choice{
      .workers = [listed] { return listed; }, .timeout = 1min, .waits = false};
  auto probing = scheduler.probe_first(listed);
  choice.probed = co_await probing;
  co_return choice;
}

os::Task<> Command::play(protocol::LocateMark::Reply located, schedule::WorkerChoice choice) {
  for (const protocol::RecorderInfo& holder : located.holders())
    choice.avoided_machines.insert(holder.machine());
  protocol::Query query;
  query.set_is_cold(true);
  query.set_token(token);
  query.set_body(located.SerializeAsString());
  const plays::Window window{.name = "window", .wait_to_open = {}};  // Its plays fetch.
  const os::Time points_come = host.loop.now() + 100ms + host.random.up_to(300ms);
  auto dealing = scheduler.deal(query, window.job(host.loop, points_come), std::move(choice));
  co_await dealing;
}

}  // namespace tickrec::simulation::fleet
