#include "uplink/unsent_sender.hpp"

#include <map>
#include <ranges>
#include <set>

#include "base/log.hpp"
#include "os/signal.hpp"
#include "uplink/presence.hpp"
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

enum class Turn : uint8_t { kLocked, kUnanswered, kSent };

os::Task<Turn> take_turn(os::Host& host, const UplinkOptions& options, UnsentFolder& folder,
                         os::Path path,
                         const std::function<std::shared_ptr<os::File>()>& new_spool) {
  const std::shared_ptr<os::File> file = folder.claim(path);
  if (!file) co_return Turn::kLocked;
  auto saved = co_await os::attempt(send(host, options, *file, new_spool()));
  if (!saved && saved.error().cause() == Cause::kDamaged) folder.set_aside(path);
  if (!saved) throw Error(saved.error());
  if (!*saved) co_return Turn::kUnanswered;
  log::info("an unsent session was sent", "file", path.string());
  host.disk.remove(path);
  co_return Turn::kSent;
}

// The part of a file's name that its session's later copies share.
std::string session_of(const os::Path& path) {
  const std::string name = path.filename();
  return name.substr(0, name.find('-', name.find('-') + 1));
}

}  // namespace

os::Task<std::vector<Error>> send_unsent(os::Host& host, UplinkOptions options,
                                         OnRefusal on_refusal,
                                         std::function<std::shared_ptr<os::File>()> new_spool) {
  UnsentFolder folder(host.disk, options);
  RunningUplinks uplinks(host.disk, options);
  options.is_from_unsent_file = true;
  options.linger = kTurn;
  std::map<std::string, Error> given_up;
  std::map<std::string, os::Time> next_try;
  std::set<std::string> awaited;
  for (uint64_t rounds_of_doubt = 0;;) {
    const bool may_get_more = !uplinks.are_accounted_for();
    std::vector<os::Path> left = folder.sessions();
    std::erase_if(left, [&](const os::Path& path) { return given_up.contains(session_of(path)); });
    if (left.empty() && !may_get_more) break;
    if (may_get_more && ++rounds_of_doubt == 2)
      log::info("waiting for an uplink whose room may have ended");
    for (const os::Path& path : left) {
      const auto due = next_try.find(session_of(path));
      if (due != next_try.end() && host.loop.now() < due->second) continue;
      // Whatever goes wrong with one file must not keep the others from their turns.
      auto turn = co_await os::attempt(take_turn(host, options, folder, path, new_spool));
      if (turn) {
        if (*turn == Turn::kUnanswered)
          next_try[session_of(path)] = host.loop.now() + kPauseAfterTurn;
        if (*turn == Turn::kLocked && on_refusal == OnRefusal::kGiveUp &&
            awaited.insert(session_of(path)).second)
          log::info("waiting for the uplink or sender that has a session", "file", path.string());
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
    co_await os::sleep(host.loop, kRoundPause);
  }
  folder.remove_sign_if_empty();
  std::vector<Error> errors;
  for (const Error& error : given_up | std::views::values) errors.push_back(error);
  co_return errors;
}

}  // namespace tickrec::uplink
