// Calls about the clock, the machine and the game's own process.
#include <fmt/format.h>
#include <sys/stat.h>

#include <csignal>

#include "game/io/calls.hpp"
#include "game/io/machine_facts.hpp"
#include "game/io/thread_pacer.hpp"

namespace tickrec::game::calls {
namespace {

bool has_constructors_answer(const IoState& state, std::initializer_list<ReadingKind> kinds,
                             const char* path) {
  return std::ranges::any_of(kinds, [&](ReadingKind kind) {
    const auto found = state.answers.lower_bound({kind, path, kFirstConstructorsVersion, 0});
    return found != state.answers.end() && found->first.kind == kind && found->first.path == path &&
           is_constructors_version(found->first.version);
  });
}

}  // namespace

bool is_fact_of_a_file(uint64_t fact) {
  return fact <= static_cast<uint64_t>(ingame::Fact::kDiskSpace);
}

bool is_handled_by_game(int signal) {
  struct sigaction action{};
  if (sigaction(signal, nullptr, &action) != 0) return false;
  const auto handler = reinterpret_cast<uint64_t>(action.sa_handler);
  return handler >= ingame::kLibraryAddress && handler < ingame::kWorldAddress;
}

int64_t clock(IoSource& io, const IoCall& call) {
  const std::optional<ClockTimes>& now = io.state.clock;
  if (now) *static_cast<ingame::ClockReading*>(call.data) = {now->unix_us, now->age_us};
  return now ? 0 : -ENODATA;
}

int64_t fact(IoSource& io, const IoCall& call) {
  IoState& state = io.state;
  const auto fact = static_cast<ingame::Fact>(call.number);
  const auto ask = [&] {
    if (!is_fact_of_a_file(call.number)) return ask_machine(fact, call.path);
    return ask_machine(fact, state.machine.former_folders().to_read(call.path).c_str());
  };
  const auto pass_on = [&](int64_t error, BytesView bytes) {
    call.give(bytes);
    return error < 0 ? error : static_cast<int64_t>(bytes.size());
  };
  // As a game loads, and in the log of a build that recorded nothing, there are no readings.
  const bool is_constructors =
      state.held_files && ingame::exchange().running_static == ingame::kConstructorsAsker;
  if (is_constructors
          ? !io.is_live() && !has_constructors_answer(state, {ReadingKind::kFact}, call.path)
          : !state.clock) {
    if (!is_constructors) io.recall_first_answers(call);
    const auto recalled = state.answers.find({ReadingKind::kFact, call.path, 0, call.number});
    if (!is_constructors && recalled != state.answers.end())
      return pass_on(recalled->second.error, recalled->second.bytes);
    const MachineFiles::Result result = ask();
    return pass_on(-result.error, result.bytes);
  }
  const IoAnswer& answer = io.look_up(ReadingKind::kFact, call.path, call.number, ask);
  if (state.held_files && io.is_live() && !is_constructors && !is_fact_of_a_file(call.number))
    state.held_facts.note(call.path, fact, static_cast<int32_t>(-answer.error), answer.bytes);
  return pass_on(answer.error, answer.bytes);
}

int64_t set_mask(IoSource& io, const IoCall& call) {
  const auto mask = static_cast<unsigned>(call.number);
  if (!io.state.clock) return umask(mask);  // As in fact().
  const IoAnswer& before =
      io.ask({ReadingKind::kSetMask, call.path, mask, io.state.progress.masks_set++}, [&] {
        Bytes bytes;
        ByteWriter(bytes).varint(umask(mask));
        return MachineFiles::Result{0, bytes};
      });
  return before.error < 0 ? before.error
                          : static_cast<int64_t>(ByteReader(before.bytes).varint() & ACCESSPERMS);
}

int64_t set_variable(IoSource& io, const IoCall& call) {
  return io
      .ask(
          {ReadingKind::kSetVariable, call.path, io.state.changes.version_of(call.path), 0},
          [&] { return game::set_variable(call.path, call.text(), call.number != 0); },
          IoSource::Asked::kChange)
      .error;
}

// To FileChanges, a variable is a file with its value in it.
void note_variable(IoSource& io, const IoCall& call) {
  const bool replaces = call.number != 0;
  io.state.held_facts.forget(call.path);
  io.state.changes.note_write(call.path, replaces ? 0 : 1,
                              call.text() != nullptr ? fmt::format("={};", call.text()) : ";");
}

int64_t restore_setting(IoSource& io, const IoCall& call) {
  if (!io.is_live()) return 0;
  FormerFolders& former = io.state.machine.former_folders();
  if (call.size == 0)
    return -MachineFiles::outcome(chdir(former.to_return_to(call.path).c_str())).error;
  if (call.text() != nullptr) former.add_value(call.text());
  return -game::set_variable(call.path, call.text(), call.number != 0).error;
}

int64_t log_state(IoSource& io, const IoCall& call) {
  io.log({ReadingKind::kFact, call.path, kStateFact, 0, 0, call.bytes()});
  return 0;
}

int64_t recall_state(IoSource& io, const IoCall& call) {
  if (call.number != 0 && is_handled_by_game(static_cast<int>(call.number))) return 0;
  const auto logged = io.state.answers.find({ReadingKind::kFact, call.path, 0, kStateFact});
  return logged != io.state.answers.end() ? call.give(logged->second.bytes) : 0;
}

// A draw's version is its step. A static that the room built in this step draws as it did there.
int64_t recall_draw(IoSource& io, const IoCall& call) {
  io.recall_first_answers(call);
  const ingame::Exchange& now = ingame::exchange();
  const uint64_t step =
      now.call == ingame::Call::kResume || now.running_static == ingame::kConstructorsAsker
          ? UINT64_MAX
          : now.step;
  const auto& answers = io.state.answers;
  IoQuestion wanted{ReadingKind::kDevice, call.path, step, 0};
  const auto end = answers.lower_bound(wanted);
  for (wanted.version = 0; wanted.version < step; ++wanted.version) {
    wanted.number = 0;
    const auto next = answers.lower_bound(wanted);
    if (next == end) break;
    wanted.version = next->first.version;
    wanted.number = call.number;
    const auto drawn = answers.find(wanted);
    if (drawn != answers.end() && drawn->second.bytes.size() == call.size)
      return call.give(drawn->second.bytes);
  }
  return 0;
}

int64_t keep_draw(IoSource& io, const IoCall& call) {
  if (!io.is_live()) return 0;
  io.log({ReadingKind::kDevice, call.path, call.number, ingame::exchange().step, 0, call.bytes()});
  return 0;
}

int64_t constructors_input(IoSource& io, const IoCall& call) {
  IoState& state = io.state;
  io.settle_runs();
  if (call.number == 0) return state.changes.set_others_turns(0), 0;
  state.changes.note_constructors_turn();
  io.recall_first_answers(call);
  if (io.is_live() || std::string_view(call.path) == ingame::kConstructorsSubject) return 1;
  using enum ReadingKind;
  return has_constructors_answer(state, {kOpen, kStatus, kAccess}, call.path) ? 1 : 0;
}

int64_t begin_results(IoSource& io, const IoCall& call) {
  io.begin_results(*static_cast<ingame::ResultsStart*>(call.data));
  return 0;
}

// Only a re-run reports, to whoever ordered the step.
int64_t report_results(IoSource& io, const IoCall& call) {
  io.state.log.append({ReadingKind::kFact, call.path, call.number});
  return 0;
}

// The step seems to start again, so the constructors ask the same questions as the first time.
int64_t repeat(IoSource& io, const IoCall& call) {
  IoState& state = io.state;
  const bool begins = call.number != 0;
  if (begins == state.before_repeat.has_value()) return 0;
  io.settle_runs();
  if (!begins) return end_repeat(state), 0;
  if (!state.changes.is_empty()) io.note_newer_feature();
  state.before_repeat.emplace(std::exchange(state.progress, {}), state.changes);
  state.changes.forget_step();
  return 0;
}

void end_repeat(IoState& state) {
  if (state.before_repeat)
    std::tie(state.progress, state.changes) = std::move(*state.before_repeat);
  state.before_repeat.reset();
}

// A step asks thousands of times, so only a stop is logged.
int64_t slice(IoSource& io, const IoCall& call) {
  if (!io.is_live())
    return io.state.answers.contains({ReadingKind::kFact, call.path, call.number, kStateFact}) ? 1
                                                                                               : 0;
  const auto& slice = *static_cast<const ingame::ThreadSlice*>(call.data);
  if (!ThreadPacer::of_process().must_stop(call.number, slice)) return 0;
  io.log({.kind = ReadingKind::kFact,
          .path = call.path,
          .number = kStateFact,
          .version = call.number});
  return 1;
}

int64_t sleep(IoSource& /*io*/, const IoCall& call) {
  return sleep_through_signals(static_cast<const timespec*>(call.data));
}

}  // namespace tickrec::game::calls
