#include <nlohmann/json.hpp>

#include "base/files.hpp"
#include "base/log.hpp"
#include "cli/command.hpp"
#include "os/scope.hpp"
#include "sdk/shared_memory/shared_feed.hpp"
#include "uplink/client_uploads/listener.hpp"
#include "uplink/folder.hpp"
#include "uplink/uplink.hpp"

namespace tickrec::cli {
namespace {

using namespace std::chrono_literals;

constexpr os::Duration kLastUploadsWait = 3s;
constexpr os::Duration kStopGrace = 5s;

uplink::UplinkOptions cluster_options(const protocol::Settings& settings) {
  if (settings.gateways.empty() && settings.recorders.empty()) {
    fail(Cause::kInvalid,
         "the room has nowhere to record to; start a cluster with 'tickrec up', name one with "
         "TICKREC_CONFIG, or give the room a folder");
  }
  return {.gateways = settings.gateways,
          .recorders = settings.recorders,
          .copies = settings.copies,
          .cache = settings.cache.empty() ? os::Path() : settings.cache / "uplinks"};
}

os::Task<> answer_doorbell(os::RealHost& real, shared_memory::SharedFeed& room,
                           uplink::Uplink& uplink) {
  using Phase = shared_memory::RoomState::Phase;
  for (Phase phase = Phase::kRunning; phase != Phase::kExited && phase != Phase::kCrashed;) {
    co_await real.readable(room.doorbell_fd());
    room.clear_doorbell();
    phase = room.state().phase;
    uplink.poll();
  }
}

os::Task<bool> record(uplink::Uplink& uplink, client_uploads::Listener& listener) {
  co_await uplink.room_ended();
  co_await listener.drain(kLastUploadsWait);
  co_return co_await uplink.finished();
}

// A signal for the uplink is usually meant for its room too, whose last steps are worth a moment.
os::Task<bool> stop_on_signal(os::RealHost& real) {
  co_await real.stop_requested();
  co_await os::sleep(real.loop(), kStopGrace);
  co_return false;
}

// Whether everything was saved.
os::Task<bool> serve(os::RealHost& real, shared_memory::SharedFeed& room, uplink::Uplink& uplink,
                     client_uploads::Listener& listener) {
  // The first base is claimed before the room may step, or a fast one could outrun it.
  uplink.poll();
  co_await os::yield(real.loop());
  room.hello();

  os::Scope doorbell(real.loop());
  doorbell.spawn(answer_doorbell(real, room, uplink));
  os::Group<int, bool> endings(real.loop());
  endings.add(0, record(uplink, listener));
  endings.add(1, stop_on_signal(real));
  auto first = co_await endings.next();
  co_return *first.value().outcome;
}

struct Uplink {
  std::string folder;

  void declare(Arguments& arguments) {
    arguments.optional("--folder", folder, "Record to this folder instead of a cluster");
  }

  Exit run(Context& context) const {
    os::Host& host = context.host();
    const std::unique_ptr<shared_memory::SharedFeed> room =
        shared_memory::SharedFeed::inherit(host.loop);
    const std::string& token = context.settings().credentials.token;
    if (folder.empty() && !token.empty())
      room->name_session(protocol::new_session_id(protocol::read_token(token).name, host.random));
    const shared_memory::SessionStart& start = room->start();
    std::optional<uplink::Folder> local;
    if (!folder.empty()) local.emplace(host, std::filesystem::absolute(folder), start.session);
    uplink::UplinkOptions options = local ? local->options() : cluster_options(context.settings());
    options.machine = context.settings().machine;

    const os::Path spool = fmt::format("/proc/self/fd/{}", room->spool_fd());
    uplink::Uplink uplink(local ? local->host() : host, std::move(options), *room,
                          host.disk.open(spool, os::Disk::IfMissing::kFail),
                          [&] { return format::pack_build(read_file(start.game_path)); });
    client_uploads::Listener listener(context.real(), *room, uplink.clients(), context.settings());

    const bool saved = context.run(serve(context.real(), *room, uplink, listener));
    if (!saved) log::error("stopped before everything was saved", "session", start.session);
    if (context.json()) Context::print({{"session", start.session.hex()}, {"saved", saved}});
    return saved ? Exit::kOk : Exit::kCouldNotRun;
  }
};

const Registered<Uplink> kUplink(Topic::kServices, "uplink",
                                 "Send one room's recording; each room starts its own",
                                 "tickrec uplink --config room.toml");

}  // namespace
}  // namespace tickrec::cli
