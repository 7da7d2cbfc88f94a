#include "uplink/unsent_sender.hpp"

#include <map>
#include <ranges>
#include <set>

#include "base/log.hpp"
#include "os/signal.hpp"
#include "uplink/folder.hpp"
#include "uplink/presence.hpp"
#include "uplink/rescue_files.hpp"
#include "uplink/unsent_file.hpp"
#include "uplink/unsent_folder.hpp"
#include "uplink/uplink.hpp"

namespace tickrec::uplink {
namespace {

using namespace std::chrono_literals;

// Then the next has its turn. Each turn may leave a spare hold on recorders that did answer.
constexpr os::Duration kTurn = 5min;
constexpr os::Duration kRoundPause = 1s;
// Longer than a round, so that a sender with newer addresses gets the file.
constexpr os::Duration kPauseAfterTurn = 3 * kRoundPause;

format::PackedBuild no_build() { fail(Cause::kDamaged, "it has no build"); }

// Whether all of it was saved. Throws kRefused if a mark or the token was refused.
os::Task<bool> send(os::Host& host, const UplinkOptions& options, os::File& file,
                    std::shared_ptr<os::File> spool) {
  const std::unique_ptr<shared_memory::RoomFeed> room =
      read_unsent_file(file, Spool(spool, options.spool_slots));
  Uplink uplink(host, options, *room, spool, no_build);
  const bool saved = co_await uplink.finished();
  co_await uplink.keep_unsent();
  if (!saved && !uplink.refusal().empty()) throw Error(Cause::kRefused, uplink.refusal());
  if (!saved && !uplink.was_answered()) {
    log::warning("no server of the cluster answers, so an unsent session waits", "gateways",
                 fmt::to_string(fmt::join(options.gateways, ",")));
  }
  co_return saved;
}

// Does what the killed uplink would have done at its room's end, up to the copy in the unsent
// folder. Only if that has no room does it send. Returns whether the files are no longer needed.
os::Task<bool> rescue(os::Host& host, UplinkOptions options, UnsentFolder& folder,
                      RescueFiles files, std::shared_ptr<os::File> spool) {
  const std::unique_ptr<shared_memory::RoomFeed> room =
      files.read(host.disk, Spool(spool, options.spool_slots), options.spool_slots);
  if (room == nullptr) co_return true;
  // These files may have lagged behind a copy that was made for a waiting press.
  folder.disown(room->start().session, host.random);
  options.is_from_unsent_file = false;
  Uplink uplink(host, options, *room, spool, no_build);
  uplink.poll();
  co_await os::yield(host.loop);  // It takes the first base, if the spool had none.
  co_await uplink.keep_unsent();
  if (uplink.has_copy_of_end()) co_return true;
  const bool saved = co_await uplink.finished();
  co_return saved || uplink.has_copy_of_end();
}

enum class Turn : uint8_t { kLocked, kUnanswered, kRescued, kSent };

os::Task<Turn> take_turn(os::Host& host, const UplinkOptions& options, UnsentFolder& folder,
                         os::Path path,
                         const std::function<std::shared_ptr<os::File>()>& new_spool) {
  const std::shared_ptr<os::File> file = folder.claim(path);
  if (!file) co_return Turn::kLocked;
  if (UnsentFolder::needs_rescue(path)) {
    const RescueFiles files = RescueFiles::named_by(path);
    const bool is_done = co_await rescue(host, options, folder, files, new_spool());
    if (is_done && !files.remove()) fail(Cause::kSystem, "it cannot be removed");
    co_return is_done ? Turn::kRescued : Turn::kUnanswered;
  }
  auto saved = co_await os::attempt(send(host, options, *file, new_spool()));
  if (!saved && saved.error().cause() == Cause::kDamaged) folder.set_aside(path);
  if (!saved) throw Error(saved.error());
  if (!*saved) co_return Turn::kUnanswered;
  log::info("an unsent session was sent", "file", path.string());
  host.disk.remove(path);
  co_return Turn::kSent;
}

// Of a locked file. A live room's uplink keeps its refused mark until someone makes room for it.
std::optional<Error> why_not_to_wait_for(os::Disk& disk, const os::Path& path) try {
  if (const auto refusal = refusal_in_live_copy(*disk.open_to_read(path))) {
    log::error("a running room's mark was refused", "file", path.string(), "why", *refusal);
    return Error(Cause::kRefused, *refusal);
  }
  log::info("waiting for the uplink or sender that has a session", "file", path.string());
  return std::nullopt;
} catch (const Error&) {
  return std::nullopt;  // It has gone, or whoever has it will say what is wrong with it.
}

// The part of a file's name that its session's later copies share.
std::string session_of(const os::Path& path) {
  const std::string name = path.filename();
  return name.substr(0, name.find('-', name.find('-') + 1));
}

os::Task<> finish_recording(os::Host& host, RescueFiles files, std::shared_ptr<os::File> spool) {
  const uint32_t slots = UplinkOptions().spool_slots;
  const std::unique_ptr<shared_memory::RoomFeed> room =
      files.read(host.disk, Spool(spool, slots), slots);
  const os::Path path =
      room ? format::recording_in(files.stem().parent_path(), room->start().session) : "";
  if (exists(path)) {
    Folder folder(host, path, nullptr);
    UplinkOptions options = folder.options();
    options.linger = kTurn;
    Uplink uplink(folder.host(), options, *room, spool, no_build);
    const bool saved = co_await uplink.finished();
    if (!saved) fail(Cause::kSystem, "its recording cannot be written");
  }
  files.remove();
}

}  // namespace

std::vector<os::Path> killed_recordings_in(os::Disk& disk, const os::Path& folder) {
  std::vector<os::Path> paths =
      UnsentFolder(disk, {.unsent = folder, .writer = std::string(Folder::kWriter)}).sessions();
  std::erase_if(paths, std::not_fn(UnsentFolder::needs_rescue));
  return paths;
}

os::Task<std::vector<Error>> finish_killed_recordings(
    os::Host& host, os::Path folder, std::function<std::shared_ptr<os::File>()> new_spool) {
  std::vector<Error> errors;
  const UnsentFolder claims(host.disk, {});
  for (const os::Path& path : killed_recordings_in(host.disk, folder)) {
    std::shared_ptr<os::File> claim;
    while (!(claim = claims.claim(path)) && exists(path))
      co_await os::sleep(host.loop, kRoundPause);
    if (!claim) continue;
    auto done =
        co_await os::attempt(finish_recording(host, RescueFiles::named_by(path), new_spool()));
    if (done) continue;
    log::error("a killed room's files are left", "file", path.string(), "why", done.error().what());
    errors.push_back(done.error());
  }
  co_return errors;
}

os::Task<std::vector<Error>> send_unsent(os::Host& host, UplinkOptions options,
                                         OnRefusal on_refusal,
                                         std::function<std::shared_ptr<os::File>()> new_spool) {
  UnsentFolder folder(host.disk, options);
  RunningUplinks uplinks(host.disk, options);
  options.is_from_unsent_file = true;
  options.linger = kTurn;
  std::map<std::string, Error> given_up;
  std::map<std::string, os::Time> next_try;
  std::set<os::Path> awaited;
  for (uint64_t rounds_of_doubt = 0;;) {
    const bool may_get_more = !uplinks.are_accounted_for();
    std::vector<os::Path> left = folder.sessions();
    std::erase_if(left, [&](const os::Path& path) { return given_up.contains(session_of(path)); });
    if (left.empty() && !may_get_more) break;
    if (may_get_more && ++rounds_of_doubt == 2)
      log::info("waiting for an uplink whose room may have ended");
    os::Duration pause = kRoundPause;
    for (const os::Path& path : left) {
      const auto due = next_try.find(session_of(path));
      if (due != next_try.end() && host.loop.now() < due->second) continue;
      // Whatever goes wrong with one file must not keep the others from their turns.
      auto turn = co_await os::attempt(take_turn(host, options, folder, path, new_spool));
      if (turn) {
        if (*turn == Turn::kRescued) pause = {};
        if (*turn == Turn::kUnanswered)
          next_try[session_of(path)] = host.loop.now() + kPauseAfterTurn;
        if (*turn == Turn::kLocked && on_refusal == OnRefusal::kGiveUp &&
            awaited.insert(path).second) {
          if (const auto refusal = why_not_to_wait_for(host.disk, path))
            given_up.emplace(session_of(path), *refusal);
        }
        continue;
      }
      const Error& error = turn.error();
      log::error("an unsent session is left", "file", path.string(), "why", error.what());
      if (error.cause() == Cause::kRefused && on_refusal == OnRefusal::kKeepTrying) {
        next_try[session_of(path)] = host.loop.now() + kPauseAfterRefusal;
      } else {
        given_up.emplace(session_of(path), error);
      }
    }
    co_await os::sleep(host.loop, pause);
  }
  folder.remove_sign_if_empty();
  std::vector<Error> errors;
  for (const Error& error : given_up | std::views::values) errors.push_back(error);
  co_return errors;
}

}  // namespace tickrec::uplink
