#include <fcntl.h>
#include <malloc.h>
#include <sys/file.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "base/files.hpp"
#include "base/log.hpp"
#include "base/priority.hpp"
#include "base/process.hpp"
#include "base/text.hpp"
#include "cli/command.hpp"
#include "os/real_disk.hpp"
#include "os/scope.hpp"
#include "protocol/cluster_name.hpp"
#include "protocol/press_lock.hpp"
#include "protocol/session_key.hpp"
#include "sdk/capture/mapping.hpp"
#include "sdk/shared_memory/shared.hpp"
#include "sdk/shared_memory/shared_feed.hpp"
#include "uplink/client_uploads/listener.hpp"
#include "uplink/folder.hpp"
#include "uplink/machine_folders.hpp"
#include "uplink/packing/room_packing.hpp"
#include "uplink/parts_on_disk.hpp"
#include "uplink/self_restart.hpp"
#include "uplink/session_priority.hpp"
#include "uplink/unsent_folder.hpp"
#include "uplink/unsent_sender.hpp"
#include "uplink/uplink.hpp"

namespace tickrec::cli {
namespace {

using namespace std::chrono_literals;

constexpr os::Duration kLastUploadsWait = 3s;
constexpr os::Duration kStopGrace = 5s;
// How long `tickrec record` stays after its server for what is on the disk too. A pod's disk may go
// with it, but a server should not wait long for its restart.
constexpr os::Duration kSupervisorsWait = 10s;
constexpr os::Duration kSupervisorsWaitWhileSending = 60s;
constexpr os::Duration kSupervisorCheckInterval = 250ms;
constexpr os::Duration kUnsentCheckInterval = 10s;
// Longer than it takes to pack and send a shortcut, and short beside the time between two.
constexpr os::Duration kTrimInterval = 2s;

// For a file's name.
std::string short_digest(BytesView text) { return format::object_id(text).hex().substr(0, 16); }

os::Path inherited_path(int fd) { return fmt::format("/proc/self/fd/{}", fd); }

std::shared_ptr<os::File> open_memory_file(os::Host& host, int fd) {
  return host.disk.open(inherited_path(fd), os::Disk::IfMissing::kFail);
}

// By the time that a room starts another uplink, its server may have changed its folder or its
// user, and the settings file may be another cluster's.
void keep_to_the_first_settings(Context& context) {
  shared_memory::SharedFeed::require_room();
  const Bytes first = read_file(inherited_path(shared_memory::kSettingsFd));
  if (!first.empty()) {
    std::map<std::string, std::string> given;
    ByteReader in(first);
    for (uint64_t left = in.varint(); left > 0; --left) {
      std::string& text = given[std::string(in.sized())];
      text = in.sized();
    }
    return context.use_settings(protocol::restore_settings(given));
  }
  Bytes encoded;
  ByteWriter out(encoded);
  out.varint(context.settings().given.size());
  for (const auto& [key, text] : context.settings().given) {
    out.sized(key);
    out.sized(text);
  }
  write_all(shared_memory::kSettingsFd, encoded);
}

// Null for a room's first uplink.
std::shared_ptr<os::File> inherited_recording(os::Loop& loop, const os::Path& path) {
  if (!is_regular_file(inherited_path(shared_memory::kRecordingFd))) return nullptr;
  Fd copy(fcntl(shared_memory::kRecordingFd, F_DUPFD_CLOEXEC, 0), "take the room's recording");
  return os::adopt_file(loop, path, std::move(copy));
}

uplink::Spool spool_of(os::Host& host, const shared_memory::SharedFeed& room) {
  return {open_memory_file(host, room.spool_fd()), uplink::UplinkOptions().spool_slots};
}

// A later uplink of the room finds the first one's key, and so gives the same name.
void name_session(os::Host& host, shared_memory::SharedFeed& room, const std::string& token) {
  using uplink::LiveSession;
  uplink::Spool spool = spool_of(host, room);
  const Bytes key =
      spool.get(LiveSession::kKeyEntry).value_or(protocol::new_session_key(host.random));
  spool.put(LiveSession::kKeyEntry, key);
  room.name_session(protocol::session_id_of_key(key, protocol::read_token(token).name));
}

uplink::UplinkOptions cluster_options(const protocol::Settings& settings) {
  if (settings.gateways.empty() && settings.recorders.empty()) {
    fail(Cause::kInvalid,
         "the room has nowhere to record to; start a cluster with 'tickrec up', name one with "
         "TICKREC_CONFIG, or give the room a folder");
  }
  const std::string& token = settings.credentials.token;
  const std::string name = token.empty() ? "" : protocol::read_token(token).name;
  uplink::UplinkOptions options{.gateways = settings.gateways,
                                .recorders = settings.recorders,
                                .copies = settings.copies,
                                .machine = settings.machine,
                                .writer = short_digest(settings.credentials.authority + name),
                                .cluster = protocol::cluster_name(settings.credentials)};
  uplink::choose_folders(settings, options);
  return options;
}

// Names the sessions that this command's user and settings cannot send. Returns how many there are.
size_t report_others_sessions(os::Disk& disk, const uplink::UplinkOptions& options) {
  size_t count = 0;
  const uplink::UnsentFolder folder(disk, options);
  for (const os::Path& path : folder.damaged_sessions()) {
    fmt::print(stderr, "{} is damaged, and cannot be sent. Remove it to give it up.\n",
               printable(path.native()));
    ++count;
  }
  for (const os::Path& path : folder.other_writers_sessions()) {
    fmt::print(stderr,
               "{} is of another cluster or token name. Send it with those settings. If only the "
               "cluster's certificate has changed, end its name in -{}{}.\n",
               printable(path.native()), options.writer, path.extension().native());
    ++count;
  }
  std::map<os::Path, os::Path> closed_folders = folder.closed_folders();
  std::vector<os::Path> of_other_users = folder.forbidden_sessions();
  for (const os::Path& index : uplink::other_users_indexes()) {
    const uplink::UnsentFolder theirs(disk, {.unsent_index = index, .cluster = options.cluster});
    if (!uplink::may_enter(index)) {
      if (!exists(theirs.sign())) continue;
      fmt::print(stderr, "The owner of {} has unsent sessions. Run this command as that user.\n",
                 printable(index.native()));
      ++count;
      continue;
    }
    std::ranges::move(theirs.all_sessions(), std::back_inserter(of_other_users));
    closed_folders.merge(theirs.closed_folders());
  }
  for (const auto& [closed, note] : closed_folders) {
    fmt::print(stderr, "{} has had sessions, and cannot be read. Remove {} to give it up.\n",
               printable(closed.native()), printable(note.native()));
  }
  for (const os::Path& path : of_other_users) {
    fmt::print(stderr, "{} is another user's. Run this command as its owner.\n",
               printable(path.native()));
  }
  return count + closed_folders.size() + of_other_users.size();
}

// Starts `tickrec uplink --send-unsent` when a session on the disk has nobody to send it. That is a
// process of its own, so that it costs no room's uplink its memory, and outlives them all.
class UnsentWatch {
 public:
  explicit UnsentWatch(Context& context)
      : context_(context),
        options_(cluster_options(context.settings())),
        folder_(context.host().disk, options_) {}
  ~UnsentWatch() {
    if (sender_) sender_->detach();
  }

  os::Task<> run() {
    while (true) {
      check();
      co_await os::sleep(context_.host().loop, kUnsentCheckInterval);
    }
  }

  void check() try {
    const std::optional<ProcessEnd> end = sender_ ? sender_->poll() : ProcessEnd();
    if (!end) return;
    const std::vector<os::Path> sessions = folder_.sessions();
    for (const os::Path& path : sessions) {
      // One that failed would fail again on these. The next room's uplink will try them.
      if (end->code != 0 && std::ranges::count(given_to_sender_, path) > 0) continue;
      if (see_to(path, sessions)) return;
    }
  } catch (const Error& error) {
    log::debug("unsent sessions not looked for", "error", error.what());
  }

 private:
  // Whether it needed a sender, and now has one.
  bool see_to(const os::Path& session, const std::vector<os::Path>& sessions) try {
    const os::Path folder = session.parent_path();
    if (folder_.claim(session) == nullptr && !has_sender(folder)) return false;
    const os::Path place_of_lock =
        access(folder.c_str(), W_OK) == 0 ? folder : options_.volatile_unsent;
    context_.host().disk.make_folder(place_of_lock);
    start_sender(place_of_lock, sessions);
    return true;
  } catch (const Error& error) {
    log::debug("an unsent session got no sender", "error", error.what());
    return false;
  }

  // It may be one that gets nowhere, and has the session only for the moment.
  bool has_sender(const os::Path& folder) const {
    os::Disk& disk = context_.host().disk;
    return std::ranges::any_of(disk.list(folder), [&](const std::string& name) {
      return name.ends_with(".lock") && !disk.is_forbidden(folder / name) &&
             folder_.claim(folder / name) == nullptr;
    });
  }

  // The sender inherits a lock, so there is one for each user, token and list of addresses: one
  // whose token has expired, or whose cluster has moved, does not keep out the next.
  void start_sender(const os::Path& folder, const std::vector<os::Path>& sessions) {
    const protocol::Settings& settings = context_.settings();
    const std::string name = short_digest(
        fmt::format("{} {} {} {}", geteuid(), settings.credentials.token,
                    fmt::join(settings.gateways, ","), fmt::join(settings.recorders, ",")));
    const os::Path path = folder / (name + ".lock");
    const Fd lock(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600), "open " + path.string());
    if (flock(lock.get(), LOCK_EX | LOCK_NB) != 0) return;
    ProcessOptions options{
        .arguments = {"/proc/self/exe", "uplink", "--send-unsent", "--keep-trying"},
        .fds = {{STDERR_FILENO + 1, lock.get()}}};
    for (const auto& [key, value] : context_.flags())
      options.arguments.push_back(protocol::setting_flag(key) + "=" + value);
    sender_.emplace(options);
    given_to_sender_ = sessions;
  }

  Context& context_;
  uplink::UplinkOptions options_;
  uplink::UnsentFolder folder_;
  std::optional<Process> sender_;
  std::vector<os::Path> given_to_sender_;
};

void see_to_killed_recordings(os::Disk& disk, const os::Path& folder) try {
  if (uplink::killed_recordings_in(disk, folder).empty()) return;
  Process({.arguments = {"/proc/self/exe", "uplink", "--send-unsent", "--folder", folder}})
      .detach();
} catch (const Error& error) {
  log::debug("killed rooms' recordings not looked for", "error", error.what());
}

// Fresh memory costs more than the copying that it is for, so a burst uses its buffers again. But
// there are thousands of uplinks, and none may keep them for good.
void reuse_buffers() {
  keep_freed_buffers();
  mallopt(M_ARENA_MAX, 1);  // malloc_trim() leaves the end of any other thread's arena alone.
}

os::Task<> trim_heap_regularly(os::Loop& loop) {
  for (;; malloc_trim(0)) co_await os::sleep(loop, kTrimInterval);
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

os::Task<> adjust_priority(uplink::SessionPriority& priority, uplink::Uplink& uplink) {
  for (;;) priority.set(co_await uplink.is_awaited_at_next_poll());
}

// An older room passes nothing as that number, so it may be one of this process's own.
bool has_supervisor() { return fcntl(shared_memory::kSupervisorFd, F_GETFD) == 0; }

// Most uplinks have exited by then, with everything saved.
os::Task<> release_supervisor(os::Loop& loop, uplink::Uplink& uplink) {
  co_await uplink.room_ended();
  const os::Time ended = loop.now();
  const auto patience = [&] {
    return uplink.is_sending() ? kSupervisorsWaitWhileSending : kSupervisorsWait;
  };
  while (loop.now() < ended + patience() || uplink.has_only_copy())
    co_await os::sleep(loop, kSupervisorCheckInterval);
  log::warning(
      "tickrec record ends before everything was saved; keep this machine's unsent folder");
  close(shared_memory::kSupervisorFd);
}

enum class Ending : uint8_t { kSaved, kRefused, kOutOfTime, kStopped };

os::Task<Ending> record(uplink::Uplink& uplink, client_uploads::Listener& listener) {
  co_await uplink.room_ended();
  co_await listener.drain(kLastUploadsWait);
  const bool saved = co_await uplink.finished();
  if (saved) co_return Ending::kSaved;
  co_return uplink.refusal().empty() ? Ending::kOutOfTime : Ending::kRefused;
}

// A signal for the uplink is usually meant for its room too, whose last steps are worth a moment.
os::Task<Ending> stop_on_signal(os::RealHost& real) {
  co_await real.stop_requested();
  co_await os::sleep(real.loop(), kStopGrace);
  co_return Ending::kStopped;
}

os::Task<Ending> serve(os::RealHost& real, shared_memory::SharedFeed& room, uplink::Uplink& uplink,
                       client_uploads::Listener& listener) {
  // The first base is claimed before the room may step, or a fast one could outrun it.
  uplink.poll();
  co_await os::yield(real.loop());
  co_await uplink.opened();
  // The next poll would be too late for the room's first step (journal/giving-way.md).
  uplink::SessionPriority priority(real.loop());
  priority.set(/*is_awaited=*/false);
  room.hello();

  os::Scope tasks(real.loop());
  tasks.spawn(answer_doorbell(real, room, uplink));
  tasks.spawn(adjust_priority(priority, uplink));
  if (has_supervisor()) tasks.spawn(release_supervisor(real.loop(), uplink));
  os::Group<int, Ending> endings(real.loop());
  endings.add(0, record(uplink, listener));
  endings.add(1, stop_on_signal(real));
  auto first = co_await endings.next();
  const Ending ending = *first.value().outcome;
  co_await uplink.keep_unsent();
  co_return ending;
}

struct Uplink {
  std::string folder;
  bool send_unsent = false;
  bool keep_trying = false;
  std::optional<uint64_t> pack_set_up;

  void declare(Arguments& arguments) {
    arguments.optional("--folder", folder, "Record to this folder instead of a cluster");
    arguments.flag("--send-unsent", send_unsent,
                   "Serve no room, but send what ended rooms left on this machine");
    arguments.flag("--keep-trying", keep_trying,
                   "As the sender that rooms start: wait for refusals to end, and name no others");
    arguments.optional("--pack-set-up", pack_set_up,
                       "As the packer that a room starts for much set-up: its start, in Unix ms");
  }

  Exit run(Context& context) const {
    if (pack_set_up) return pack_for_room(context, static_cast<int64_t>(*pack_set_up));
    if (!send_unsent) return run_for_room(context) ? Exit::kOk : Exit::kCouldNotRun;
    const Exit exit = send_all_unsent(context);
    uplink::remove_unused_part_folders(folders_for_parts(context).rescue_folders);
    return exit;
  }

  uplink::UplinkOptions folders_for_parts(Context& context) const {
    if (folder.empty()) return cluster_options(context.settings());
    return {.cache = protocol::uplinks_cache(context.settings().cache),
            .rescue_folders = {std::filesystem::absolute(folder)}};
  }

  Exit pack_for_room(Context& context, int64_t started_unix_ms) const try {
    auto room = shared_memory::SetUpReader::inherit();
    give_way_to_steps();
    reuse_buffers();
    const uplink::UplinkOptions options = folders_for_parts(context);
    uplink::RoomPacking(options.rescue_folders, options.cache).pack_set_up(room, started_unix_ms);
    return Exit::kOk;
  } catch (const Error& error) {
    if (error.cause() != Cause::kUnavailable) throw;
    return Exit::kCouldNotRun;  // The room has given up, and says why itself.
  }

  Exit send_all_unsent(Context& context) const {
    os::Host& host = context.host();
    const auto new_spool = [&] {
      return open_memory_file(host, capture::MemoryFile("tickrec-spool", 0).fd());
    };
    if (!folder.empty()) {
      const bool saved = context
                             .run(uplink::finish_killed_recordings(
                                 host, std::filesystem::absolute(folder), new_spool))
                             .empty();
      if (context.json()) Context::print({{"saved", saved}});
      return saved ? Exit::kOk : Exit::kCouldNotRun;
    }
    uplink::UplinkOptions options = cluster_options(context.settings());
    if (!keep_trying) options.others_presence = uplink::other_users_presence();
    const auto on_refusal =
        keep_trying ? uplink::OnRefusal::kKeepTrying : uplink::OnRefusal::kGiveUp;
    const std::vector<Error> errors =
        context.run(uplink::send_unsent(host, options, on_refusal, new_spool));
    const size_t left =
        errors.size() + (keep_trying ? 0 : report_others_sessions(host.disk, options));
    if (context.json()) Context::print({{"saved", left == 0}});
    const auto is_unreadable = [](const Error& error) { return error.cause() != Cause::kRefused; };
    if (std::ranges::any_of(errors, is_unreadable)) return Exit::kCouldNotRun;
    return left == 0 ? Exit::kOk : Exit::kRefused;
  }

  bool run_for_room(Context& context) const {
    reuse_buffers();
    keep_to_the_first_settings(context);
    os::Host& host = context.host();
    const std::unique_ptr<shared_memory::SharedFeed> room =
        shared_memory::SharedFeed::inherit(host.loop);
    uplink::restart_on_crash();
    std::optional<UnsentWatch> unsent;
    os::Scope watching(host.loop);
    watching.spawn(trim_heap_regularly(host.loop));
    if (folder.empty()) {
      watching.spawn(unsent.emplace(context).run());
    } else {
      see_to_killed_recordings(host.disk, folder);
    }

    auto ending = Ending::kStopped;
    try {
      ending = serve_room(context, *room);
    } catch (const std::exception& error) {
      if (shared_memory::has_hung_up(room->doorbell_fd()))
        log::error("the uplink failed", "why", error.what());
      uplink::restart_if_room_is_gone();
      throw;
    }
    if ((ending == Ending::kOutOfTime || ending == Ending::kRefused) && unsent) unsent->check();
    const bool saved = ending == Ending::kSaved;
    const SessionId& session = room->start().session;
    if (saved) room->say_result(shared_memory::Result::kAllSaved);
    if (ending == Ending::kRefused) room->say_result(shared_memory::Result::kRefused);
    if (!saved) log::error("stopped before everything was saved", "session", session);
    if (context.json()) Context::print({{"session", session.hex()}, {"saved", saved}});
    return saved;
  }

  Ending serve_room(Context& context, shared_memory::SharedFeed& room) const {
    os::Host& host = context.host();
    const std::string& token = context.settings().credentials.token;
    if (folder.empty() && !token.empty()) name_session(host, room, token);
    const shared_memory::SessionStart& start = room.start();
    std::optional<uplink::Folder> local;
    if (!folder.empty()) {
      const os::Path path = format::recording_in(std::filesystem::absolute(folder), start.session);
      local.emplace(host, path, inherited_recording(host.loop, path));
    }
    uplink::UplinkOptions options = local ? local->options() : cluster_options(context.settings());
    options.machine = context.settings().machine;

    uplink::RoomPacking packing(options.rescue_folders,
                                local ? folders_for_parts(context).cache : options.cache);
    if (const auto parts = spool_of(host, room).get(uplink::PartsOnDisk::kSpoolKey))
      packing.keep(uplink::PartList::decode(*parts));
    uplink::Uplink uplink(local ? local->host() : host, std::move(options), room,
                          open_memory_file(host, room.spool_fd()),
                          [&] { return packing.pack_start(room, shared_memory::kGameFd); });
    client_uploads::Listener listener(context.real(), room, uplink.clients(), context.settings());
    return context.run(serve(context.real(), room, uplink, listener));
  }
};

const Registered<Uplink> kUplink(Topic::kServices, "uplink",
                                 "Send one room's recording; each room starts its own",
                                 "tickrec uplink --config room.toml");

}  // namespace
}  // namespace tickrec::cli
