#include "uplink/failures.hpp"

#include <boost/algorithm/string.hpp>
#include <cstring>

#include "game/runtime/thread_slices.hpp"
#include "uplink/machine_cache.hpp"

namespace tickrec::uplink {
namespace {

using shared_memory::RoomState;

constexpr std::chrono::milliseconds kPeriod = std::chrono::minutes(10);
// A few show whether a crash repeats. More only fill the share.
constexpr size_t kMarksOfOnePlace = 3;
// Of one signal, say. A bug that corrupts memory may crash in a new place every time.
constexpr size_t kMarksOfOneKind = 12;

struct Marked {
  int64_t unix_ms;
  ObjectId place;
};

// A frame's address differs from run to run, but its offset in its file does not.
ObjectId place_of(const RoomState& state) {
  std::vector<std::string> frames;
  boost::split(frames, state.backtrace, boost::is_any_of("\n"));
  for (std::string& frame : frames) frame = frame.substr(0, frame.find(" ["));
  return format::object_id(boost::join(frames, "\n"));
}

}  // namespace

bool is_hang(const RoomState& state) {
  return state.phase == RoomState::Phase::kHung ||
         (state.death == RoomState::Death::kGameError &&
          state.backtrace.find(ingame::kDeadlockFailure) != std::string::npos);
}

std::string describe_failure(const RoomState& state) {
  if (is_hang(state)) return fmt::format("The room hung in step {}", state.step);
  if (state.death == RoomState::Death::kExitCall)
    return fmt::format("The room called exit() in step {}", state.step);
  if (state.death == RoomState::Death::kGameError)
    return fmt::format("The game failed in step {}", state.step);
  if (state.signal == 0) return fmt::format("The room was killed at step {}", state.step);
  const char* name = sigabbrev_np(state.signal);
  return fmt::format("The room crashed at step {} with signal {} (SIG{})", state.step, state.signal,
                     name == nullptr ? "?" : name);
}

bool may_mark_failure(const LiveSession& session, const RoomState& state) {
  const std::string kind =
      describe_failure({.phase = state.phase, .signal = state.signal, .death = state.death});
  const ObjectId key = format::object_id(session.info.build() + kind + session.info.room());
  const std::string name = "failures-" + key.hex().substr(0, 16);
  const Marked now{session.loop().unix_ms(), place_of(state)};
  const Bytes earlier = read_cached(session, name, kPeriod);
  Bytes recent;
  size_t of_this_place = 0;
  for (ByteReader in(earlier); in.rest().size() >= sizeof now;) {
    const auto then = in.fixed<Marked>();
    if (then.unix_ms > now.unix_ms || then.unix_ms <= now.unix_ms - kPeriod.count()) continue;
    ByteWriter(recent).fixed(then);
    if (then.place == now.place) ++of_this_place;
  }
  if (of_this_place >= kMarksOfOnePlace || recent.size() / sizeof now >= kMarksOfOneKind)
    return false;
  ByteWriter(recent).fixed(now);
  write_cached(session, name, recent);
  return true;
}

}  // namespace tickrec::uplink
