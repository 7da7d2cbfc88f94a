#include "uplink/unsent_sender.hpp"

#include <set>

#include "base/log.hpp"
#include "os/signal.hpp"
#include "uplink/unsent_file.hpp"
#include "uplink/unsent_folder.hpp"
#include "uplink/uplink.hpp"

namespace tickrec::uplink {
namespace {

using namespace std::chrono_literals;

// Then the next has its turn. Each turn may leave a spare hold on recorders that did answer.
constexpr os::Duration kTurn = 5min;
constexpr os::Duration kRoundPause = 1s;

format::PackedBuild no_build() { fail(Cause::kDamaged, "it has no build"); }

// Whether all of it was saved.
os::Task<bool> send(os::Host& host, const UplinkOptions& options, os::File& file,
                    std::shared_ptr<os::File> spool) {
  const std::unique_ptr<shared_memory::RoomFeed> room =
      read_unsent_file(file, Spool(spool, options.spool_slots));
  Uplink uplink(host, options, *room, spool, no_build);
  co_return co_await uplink.finished();
}

}  // namespace

os::Task<bool> send_unsent(os::Host& host, UplinkOptions options,
                           std::function<std::shared_ptr<os::File>()> new_spool) {
  UnsentFolder folder(host.disk, options);
  options.unsent.clear();  // Each is on the disk already.
  options.linger = kTurn;
  std::set<os::Path> unreadable;
  while (true) {
    std::vector<os::Path> left = folder.sessions();
    std::erase_if(left, [&](const os::Path& path) { return unreadable.contains(path); });
    if (left.empty()) break;
    for (const os::Path& path : left) {
      const std::shared_ptr<os::File> file = folder.claim(path);
      if (!file) continue;
      auto saved = co_await os::attempt(send(host, options, *file, new_spool()));
      if (!saved) {
        log::error("an unsent session cannot be read", "file", path.string(), "why",
                   saved.error().what());
        unreadable.insert(path);
        if (saved.error().cause() == Cause::kDamaged) folder.set_aside(path);
      } else if (*saved) {
        log::info("an unsent session was sent", "file", path.string());
        host.disk.remove(path);
      }
    }
    co_await os::sleep(host.loop, kRoundPause);
  }
  const bool read_all = unreadable.empty();
  co_return read_all;
}

}  // namespace tickrec::uplink
