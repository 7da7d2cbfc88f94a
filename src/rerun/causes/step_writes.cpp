#include "rerun/causes/step_writes.hpp"

#include "rerun/causes/path_state.hpp"
#include "rerun/debug/alarm.hpp"
#include "rerun/debug/stopped_world.hpp"
#include "rerun/debug/traced_replay.hpp"

namespace tickrec::rerun {
namespace {

using types::Value;

constexpr size_t kMostWritesInStep = 20'000;
constexpr uint64_t kLuaAssignmentCodeBytes = 32;  // From storing a value to storing its tag.

// One instruction after which the path has another value.
struct Store {
  PathState result;
  uint64_t instruction = 0;
  std::vector<SourceFrame> stack;  // Empty if it was not seen.
  bool is_on_path = false;
};

// A debug register traps after its instruction, or within a `rep movs` or `rep stos`.
uint64_t storing_instruction(const Tracee& process, const Trap& watch) {
  if (process.last_store() != 0) return process.last_store();
  const user_regs_struct registers = process.registers().general;
  constexpr uint64_t kResumeFlag = 1 << 16;
  const Bytes next = process.read(registers.rip, 3);
  for (const char* const repeats :
       {"\xf3\xa4", "\xf3\xa5", "\xf3\xaa", "\xf3\xab", "\xf3\x48\xa5", "\xf3\x48\xab"}) {
    if (next.starts_with(repeats) && ((registers.eflags & kResumeFlag) != 0 ||
                                      registers.rdi - watch.address - 1 < ingame::kPageBytes))
      return registers.rip;
  }
  return registers.rip - 1;
}

// Follows a path in a game that is stopped within a step. It starts from the deepest part that is
// in the same place before and after the step, so that little has to be watched.
class PathWatcher {
 public:
  PathWatcher(const types::Program& program, const Tracee& process,
              std::span<const types::PathPart> path, const PathState& before,
              const PathState& after)
      : process_(process), world_(program, process), before_(before), after_(after) {
    size_t depth = std::min(before.places.size(), after.places.size()) - 1;
    if (depth == path.size() && !(before.stands_alone && after.stands_alone)) --depth;
    while (depth > 0 && before.places[depth] != after.places[depth]) --depth;
    rest_ = path.subspan(depth);
    std::string prefix;
    for (const types::PathPart& part : path.first(depth)) types::append(prefix, part);
    unless_damaged([&] {
      // The way to it may lead over a thread's stack, which cannot be read within a step.
      const auto& [address, type] = before.places[depth];
      const bool is_plain = type->is_number() || type->kind == types::Kind::kStruct;
      start_ = depth > 0 && is_plain && world_.view().has(address)
                   ? Value(world_.view(), *type, address)
                   : Value::root(world_.view()).find(types::finish_path(prefix));
    });
    watch(before);
  }

  const Traps& watches() const { return watches_; }
  bool is_own(const Trap& watch) const { return own_.contains(watch); }

  // As it was before the watched bytes changed. Both give nothing while it cannot be followed, as
  // when a container is half updated.
  std::optional<PathState> just_before() {
    world_.refresh();
    for (const auto& [address, bytes] : watched_bytes_) world_.pretend(address, bytes);
    return follow();
  }
  // It also moves the watches.
  std::optional<PathState> now() {
    world_.refresh();
    std::optional<PathState> state = follow();
    state ? watch(*state) : keep_watched_bytes();
    return state;
  }

 private:
  static void unless_damaged(const std::function<void()>& read) {
    try {
      read();
    } catch (const Error& error) {
      if (error.cause() != Cause::kDamaged && error.cause() != Cause::kInvalid) throw;
    }
  }

  std::optional<PathState> follow() const {
    std::optional<PathState> state;
    if (!start_) return state;
    start_->forget_step();
    unless_damaged(
        [&] { state = follow_path(world_.view(), *start_, rest_, Targets::kByAddress); });
    return state;
  }

  void watch(const PathState& state) {
    watches_ = own_ = state.own;
    if (own_.empty() || own_ != before_.own || own_ != after_.own ||
        before_.places.back().second != after_.places.back().second) {
      for (const Traps* const more : {&state.route, &after_.own})
        watches_.insert(more->begin(), more->end());
    }
    std::erase_if(watches_,
                  [&](const Trap& trap) { return !world_.view().has(trap.address, trap.size); });
    keep_watched_bytes();
  }

  void keep_watched_bytes() {
    watched_bytes_.clear();
    for (const Trap& trap : watches_)
      watched_bytes_.emplace_back(trap.address, process_.read(trap.address, trap.size));
  }

  const Tracee& process_;
  StoppedWorld world_;
  const PathState &before_, &after_;
  std::optional<Value> start_;
  std::span<const types::PathPart> rest_;
  Traps own_, watches_;
  std::vector<std::pair<uint64_t, Bytes>> watched_bytes_;
};

// A step that can be played under a tracer any number of times.
class TracedStep {
 public:
  TracedStep(Replay& replay, std::span<const types::PathPart> path, bool is_unfinished)
      : replay_(replay),
        step_(replay.step() + 1),
        is_unfinished_(is_unfinished),
        path_(path),
        start_(replay.snapshot()),
        before_(state_of_replay()) {
    if (is_unfinished) {
      after_.places = {before_.places.front()};  // Anything on the path may move.
      return;
    }
    replay.advance();
    after_ = state_of_replay();
  }

  const PathState& before() const { return before_; }

  // Nothing if another thread has run into one of the breakpoints of `tail_calls`.
  std::optional<std::vector<Store>> stores(TailCalls& tail_calls, const Progress& progress) const {
    const Step step = step_;
    PlayerOptions player = replay_.player().options().silent();
    player.debuggable = true;
    auto replay = std::make_unique<Replay>(
        replay_.session(), start_, StepRange{step - 1, step},
        ReplayOptions{.player = player, .wait_at_first_step = true, .verify = !player.is_patch});
    TracedReplay traced(std::move(replay), replay_.program());
    const os::Duration timeout = (is_unfinished_ ? 1 : kStepTimeouts) * player.step_timeout;
    const auto deadline = std::chrono::steady_clock::now() + timeout;
    const Alarm alarm(traced.pid(), [&] {
      if (std::chrono::steady_clock::now() >= deadline)
        fail(Cause::kRefused, "watching step {} took too long; raise --step-timeout", step);
      progress(step, replay_.steps());
    });
    PathWatcher watcher(replay_.program(), traced.process(), path_, before_, after_);
    CallStackReader stacks(traced.pid(), tail_calls);
    std::vector<Store> stores;
    for (tail_calls.begin_step(traced.process());;) {
      Traps traps = tail_calls.traps();
      traps.insert(watcher.watches().begin(), watcher.watches().end());
      TracedReplay::Outcome outcome = traced.run(traps);
      if (outcome.has_ended) break;
      if (is_unfinished_ && outcome.hit.empty() && std::chrono::steady_clock::now() >= deadline)
        break;
      alarm.throw_if_gone_off();
      if (outcome.hit.empty()) continue;
      tail_calls.notice(traced.process());
      std::erase_if(outcome.hit, [](const Trap& trap) { return !trap.is_watch(); });
      if (!outcome.hit.empty()) take(outcome.hit, traced.process(), watcher, stacks, stores);
    }
    if (traced.failure() == kFailureOfOtherThread) return std::nullopt;
    if (!is_unfinished_ && !traced.failure().empty())
      fail(Cause::kSystem, "step {} could not be watched: {}", step, traced.failure());
    if (!is_unfinished_ && is_new(after_, stores)) stores.push_back({after_});
    // As for any step, it does not count if it has put the value back.
    if (is_unfinished_ && !stores.empty() && stores.back().result.identity == before_.identity)
      stores.clear();
    for (Store& store : stores) {
      if (store.result.identity == before_.identity) store.result.text = before_.text;
      if (store.result.identity == after_.identity) store.result.text = after_.text;
    }
    return stores;
  }

 private:
  PathState state_of_replay() const {
    return follow_path(replay_.world(), Value::root(replay_.world()), path_, Targets::kByName);
  }

  bool is_new(const PathState& state, const std::vector<Store>& stores) const {
    return state.identity != (stores.empty() ? before_ : stores.back().result).identity;
  }

  void take(const Traps& hit, const Tracee& process, PathWatcher& watcher, CallStackReader& stacks,
            std::vector<Store>& stores) const {
    // This instruction must not get the blame for a change in memory that nothing watched.
    if (auto earlier = watcher.just_before(); earlier && is_new(*earlier, stores))
      stores.push_back({*std::move(earlier)});
    const bool is_own = std::ranges::any_of(hit, [&](const Trap& t) { return watcher.is_own(t); });
    std::optional<PathState> state = watcher.now();
    if (!state || !is_new(*state, stores)) return;
    if (stores.size() >= kMostWritesInStep)
      fail(Cause::kRefused, "step {} changes the value over {} times; use `tickrec debug`", step_,
           kMostWritesInStep);
    const uint64_t instruction = storing_instruction(process, *hit.begin());
    stores.push_back({*std::move(state), instruction, stacks.read(instruction), !is_own});
  }

  const Replay& replay_;
  const Step step_;
  const bool is_unfinished_;
  const std::span<const types::PathPart> path_;
  const Snapshot start_;
  const PathState before_;
  PathState after_;
};

std::span<const SourceFrame> from_culprit(const std::vector<SourceFrame>& stack) {
  return {std::ranges::find_if(stack, &SourceFrame::is_games_own), stack.end()};
}

// The heap clears what is freed.
bool is_by_heap(const Store& store) {
  return std::ranges::any_of(store.stack, [](const SourceFrame& frame) {
    return frame.function.starts_with("tickrec::ingame::Heap::");
  });
}

// Whether what lay between the two is no value that the game gave it.
bool are_one_write(const Store& first, const Store& second) {
  if (first.stack.empty() || second.stack.empty()) return false;
  if (is_by_heap(first) && second.is_on_path) return true;
  const auto line = [](const SourceFrame& frame) { return std::tie(frame.file, frame.line); };
  if (!std::ranges::equal(from_culprit(first.stack), from_culprit(second.stack), {}, line, line))
    return false;
  return first.is_on_path || second.is_on_path || first.result.is_text || second.result.is_text ||
         is_by_heap(first) ||
         (!second.result.stands_alone &&
          second.instruction - first.instruction - 1 < kLuaAssignmentCodeBytes);
}

// A write that leaves the value as it was is dropped, such as a vector's move to more room.
std::vector<Store> joined(std::vector<Store> stores, const PathState& before) {
  std::vector<Store> writes;
  for (Store& store : stores) {
    while (!writes.empty() && are_one_write(writes.back(), store)) writes.pop_back();
    if (store.result.identity != (writes.empty() ? before : writes.back().result).identity)
      writes.push_back(std::move(store));
  }
  return writes;
}

// A first play shows the calls that lead to each store, and a second the tail calls within those.
std::vector<Store> stores_with_whole_stacks(const TracedStep& step, const elf::File& library,
                                            const Progress& progress) {
  TailCalls none(library);
  const std::optional<std::vector<Store>> first = step.stores(none, progress);
  // Other threads share the libraries' code. Without that, only frames of libraries can be missing.
  for (const bool follows_libraries : {true, false}) {
    if (!first) break;
    TailCalls tail_calls(library);
    for (const Store& store : *first) {
      for (const SourceFrame& frame : store.stack) {
        if (frame.return_address != 0 && (follows_libraries || frame.is_games_own()))
          tail_calls.follow_call(frame.return_address);
        if (frame.is_games_own()) break;
      }
    }
    if (tail_calls.traps().empty()) return *first;
    if (auto second = step.stores(tail_calls, progress)) return *std::move(second);
  }
  fail(Cause::kRefused, "the write could not be watched: {}", kFailureOfOtherThread);
}

}  // namespace

const SourceFrame* ValueWrite::culprit() const {
  return from_culprit(stack).empty() ? nullptr : from_culprit(stack).data();
}

std::vector<ValueWrite> writes_in_next_step(Replay& replay, const std::string& path,
                                            const Progress& progress, bool is_unfinished) {
  const Step number = replay.step() + 1;
  const std::vector<types::PathPart> parts = types::parse_path(path);
  const TracedStep step(replay, parts, is_unfinished);
  std::vector<Store> stores = stores_with_whole_stacks(step, replay.program().file(), progress);

  std::vector<ValueWrite> writes;
  std::string old = step.before().text;
  for (Store& store : joined(std::move(stores), step.before())) {
    writes.push_back({number, std::exchange(old, store.result.text), store.result.text,
                      std::move(store.stack), store.is_on_path});
  }
  return writes;
}

}  // namespace tickrec::rerun
