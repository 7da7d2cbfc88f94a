#include "rerun/debug/reversible_run.hpp"

#include "rerun/debug/alarm.hpp"

namespace tickrec::rerun {
namespace {

using Kind = Trap::Kind;

constexpr Trap kInstruction{Kind::kInstruction};
// Stepping through as many takes about as long as starting the game again.
constexpr uint64_t kShortWalk = 1500;

struct SearchInterrupted {};

// Where the instruction that has just run may start, the likeliest first: just before this one, or
// at the call that the top of the stack returns to.
std::vector<uint64_t> guesses_at_last_instruction(const Tracee& process) {
  const uint64_t pc = process.pc();
  const uint64_t top = process.read_word(process.registers().general.rsp);
  std::vector<uint64_t> guesses{pc - 3, pc - 4,  pc - 2,  top - 5, pc - 5,  pc - 6,  pc - 7, pc - 8,
                                pc - 1, pc - 10, top - 2, top - 3, top - 6, pc - 11, pc - 9};
  std::erase_if(guesses, [&](uint64_t address) { return process.read(address, 1).empty(); });
  return guesses;
}

// The instruction that has just run, if it wrote to a guarded page or may have been a plain call to
// here. Otherwise zero.
uint64_t likely_last_instruction(const Tracee& process) {
  if (process.last_store() != 0) return process.last_store();
  const uint64_t top = process.read_word(process.registers().general.rsp);
  const auto distance = static_cast<int32_t>(process.read_word(top - 4));
  return process.read(top - 5, 1) == "\xe8" && top + distance == process.pc() ? top - 5 : 0;
}

Traps among(const Traps& hit, const Traps& sought) {
  Traps both;
  std::ranges::set_intersection(hit, sought, std::inserter(both, both.end()));
  return both;
}

Traps watches_of(Traps traps) {
  std::erase_if(traps, [](const Trap& trap) { return !trap.is_watch(); });
  return traps;
}

}  // namespace

void ReversibleRun::Moment::add(const Trap& trap, uint64_t times) {
  RunTo* const last = moves.empty() ? nullptr : std::get_if<RunTo>(&moves.back());
  if (last != nullptr && last->trap == trap) {
    last->times += times;
  } else {
    moves.emplace_back(RunTo{trap, times});
  }
}

std::optional<Trap> ReversibleRun::Moment::take_last() {
  while (!moves.empty() && !std::holds_alternative<RunTo>(moves.back())) moves.pop_back();
  if (moves.empty()) return std::nullopt;
  auto& last = std::get<RunTo>(moves.back());
  const Trap trap = last.trap;
  if (--last.times == 0) moves.pop_back();
  return trap;
}

ReversibleRun::ReversibleRun(Seeker& seeker, Step step) : seeker_(seeker) { go_to(step); }

void ReversibleRun::go_to(Step step) {
  if (!steps().contains(step)) {
    fail(Cause::kInvalid, "step {} is not among steps {} to {}; --from and --to give others", step,
         steps().first, steps().last);
  }
  restart(step);
  now_ = {step};
}

void ReversibleRun::restart(Step step) {
  replay_ = std::make_unique<TracedReplay>(seeker_.replay_at(step - 1), program());
  pid_ = replay_->pid();
  place_ = Place::kExact;
  in_step_ = since_now_ = {};
}

bool ReversibleRun::write(uint64_t address, BytesView bytes) {
  if (!replay_->process().write(address, bytes)) return false;
  if (place_ == Place::kExact) now_.moves.emplace_back(Write{address, Bytes(bytes)});
  return true;
}

void ReversibleRun::set_registers(const Registers& registers) {
  replay_->process().set_registers(registers);
  if (place_ == Place::kExact) now_.moves.emplace_back(std::make_shared<Registers>(registers));
}

// It is paused once it has run for `most`.
TracedReplay::Outcome ReversibleRun::run_timed(const Traps& traps,
                                               std::optional<os::Duration> most) {
  const os::Time began = std::chrono::steady_clock::now();
  std::optional<Alarm> alarm;
  if (most) {
    alarm.emplace(pid_, [&] {
      if (std::chrono::steady_clock::now() - began >= *most) throw SearchInterrupted();
    });
  }
  TracedReplay::Outcome outcome = replay_->run(traps);
  const os::Duration taken = std::chrono::steady_clock::now() - began;
  in_step_ += taken, since_now_ += taken;
  return outcome;
}

ReversibleRun::Arrival ReversibleRun::forwards(const Traps& traps) {
  for (;;) {
    const os::Duration timeout = seeker_.step_timeout();
    if (ends_at_hangs_ && (since_now_ >= timeout || in_step_ >= kStepTimeouts * timeout)) {
      failure_ = fmt::format("the game did not finish step {} within --step-timeout", now_.step);
      place_ = Place::kAfterStep;
      return {Arrival::Kind::kEnd};
    }
    const TracedReplay::Outcome outcome =
        run_timed(traps, ends_at_hangs_ ? std::optional(timeout) : std::nullopt);
    if (outcome.has_ended) {
      failure_ = replay_->failure();
      if (replay_->is_gone()) play_to(now_);  // So that there is something to look at.
      place_ = Place::kAfterStep;
      return {Arrival::Kind::kEnd};
    }
    if (outcome.begins_step) {
      now_ = {replay_->step()};
      place_ = Place::kExact;
      in_step_ = since_now_ = {};
    } else if (outcome.hit.empty()) {
      place_ = Place::kLater;
    } else if (place_ == Place::kExact) {
      now_.add(*outcome.hit.rbegin());
      since_now_ = {};
    }
    if (!outcome.hit.empty()) return {Arrival::Kind::kTrap, outcome.hit};
    if (is_interrupted_) return {Arrival::Kind::kInterrupted};
  }
}

ReversibleRun::Arrival ReversibleRun::backwards(const Traps& traps) {
  try {
    return traps.contains(kInstruction) ? undo_instruction(traps) : search_backwards(traps);
  } catch (const SearchInterrupted&) {
    go_to(replay_->step());
    return {Arrival::Kind::kInterrupted};
  } catch (const Error&) {
    go_to(now_.step);
    throw;
  }
}

// No trap names that moment. So this runs on from now_ for as long as the game had, and takes the
// last hit after which all that is watched is as it was then.
std::optional<ReversibleRun::Hit> ReversibleRun::play_to_interruption(const Traps& sought) {
  constexpr os::Duration kSlack = std::chrono::seconds(1);
  const auto watched = [&] {
    Bytes all;
    for (const Trap& watch : watches_of(sought)) all += process().read(watch.address, watch.size);
    return all;
  };
  const Bytes then = watched();
  const os::Duration most = std::min(since_now_, seeker_.step_timeout()) + kSlack;
  std::optional<Hit> last = play_to(now_, sought);
  bool is_found = watched() == then;
  for (std::map<Trap, uint64_t> times; !sought.empty() && since_now_ < most;) {
    const TracedReplay::Outcome outcome = run_timed(sought, most - since_now_);
    if (is_interrupted_) throw SearchInterrupted();
    if (outcome.begins_step || outcome.has_ended) break;
    const Traps hit = among(outcome.hit, sought);
    for (const Trap& trap : hit) ++times[trap];
    if (hit.empty() || watched() != then) continue;
    is_found = true;
    last = {now_, hit};
    last->moment.add(*hit.begin(), times[*hit.begin()]);
  }
  if (!is_found)
    fail(Cause::kRefused,
         "step {} changes what is watched too often to go back from here; this is its start",
         now_.step);
  return last;
}

ReversibleRun::Arrival ReversibleRun::search_backwards(const Traps& traps) {
  std::optional<Hit> hit = place_ == Place::kAfterStep ? play_steps({now_.step, now_.step}, traps)
                           : place_ == Place::kLater   ? play_to_interruption(traps)
                                                       : play_to(now_, traps);
  // Ever longer stretches, so that a trap that is often hit is not followed through many steps.
  Step searched = now_.step;
  for (uint64_t count = 1; !hit && !traps.empty() && searched > steps().first; count *= 4) {
    const Step first = searched - std::min(count, searched - steps().first);
    hit = play_steps({first, searched - 1}, traps);
    searched = first;
  }
  if (!hit) {
    go_to(steps().first);
    return {Arrival::Kind::kStart};
  }
  play_to(now_ = hit->moment);
  // Going backwards, a place is reached before the instruction that led to it is undone.
  if (Traps places = hit->traps;
      std::erase_if(places, std::mem_fn(&Trap::is_watch)), !places.empty())
    return {Arrival::Kind::kTrap, places};
  play_to(now_ = instruction_before(now_).value_or(now_));
  return {Arrival::Kind::kTrap, hit->traps};
}

ReversibleRun::Arrival ReversibleRun::undo_instruction(const Traps& traps) {
  std::map<Trap, Bytes> watched;
  for (const Trap& watch : watches_of(traps))
    watched[watch] = process().read(watch.address, watch.size);
  if (place_ == Place::kExact) {
    const std::optional<Moment> before = instruction_before(now_);
    if (!before) return {Arrival::Kind::kStart};
    now_ = *before;
  }
  play_to(now_);
  Traps hit{kInstruction};
  for (const auto& [watch, bytes] : watched) {
    if (process().read(watch.address, watch.size) != bytes) hit.insert(watch);
  }
  return {Arrival::Kind::kTrap, hit};
}

TracedReplay::Outcome ReversibleRun::run_within_step(const Traps& traps) {
  TracedReplay::Outcome outcome = replay_->run(traps);
  if (outcome.begins_step || outcome.has_ended) {
    fail(Cause::kDamaged,
         "step {} ran differently this time, as it may if you have changed a value", now_.step);
  }
  return outcome;
}

std::optional<ReversibleRun::Hit> ReversibleRun::play_to(const Moment& moment,
                                                         const Traps& sought) {
  restart(moment.step);
  Moment reached{moment.step};
  // A place counts only once it has been left. A watch was set off before the stop that shows it.
  std::optional<Hit> last;
  Hit here{reached, among({{Kind::kBreakpoint, process().pc()}}, sought)};
  for (const auto& move : moment.moves) {
    if (const auto* const write = std::get_if<Write>(&move)) {
      replay_->process().write(write->address, write->bytes);
    } else if (const auto* const run = std::get_if<RunTo>(&move)) {
      Traps traps = sought;
      traps.insert(run->trap);
      for (std::map<Trap, uint64_t> times; times[run->trap] < run->times;) {
        if (!here.traps.empty()) last = here;
        const Traps hit = run_within_step(traps).hit;
        for (const Trap& trap : hit) ++times[trap];
        here.traps = among(hit, sought);
        if (here.traps.empty()) continue;
        here.moment = reached;
        here.moment.add(*here.traps.begin(), times[*here.traps.begin()]);
        if (const Traps watches = watches_of(here.traps); !watches.empty())
          last = {here.moment, watches};
      }
    } else {
      replay_->process().set_registers(*std::get<std::shared_ptr<const Registers>>(move));
      here.traps.clear();  // As when gdb calls a function, and then comes back here.
    }
    reached.moves.push_back(move);
  }
  return last;
}

std::optional<ReversibleRun::Hit> ReversibleRun::play_steps(StepRange steps, const Traps& sought) {
  restart(steps.first);
  std::optional<Hit> last;
  std::map<Trap, uint64_t> times;
  for (TracedReplay::Outcome outcome{{{Kind::kBreakpoint, process().pc()}}, true};
       !outcome.has_ended && replay_->step() <= steps.last; outcome = replay_->run(sought)) {
    if (is_interrupted_) throw SearchInterrupted();
    const Traps hit = among(outcome.hit, sought);
    for (const Trap& trap : hit) ++times[trap];
    if (outcome.begins_step) times.clear();
    if (hit.empty()) continue;
    last = {{replay_->step()}, hit};
    if (!outcome.begins_step) last->moment.add(*hit.begin(), times[*hit.begin()]);
  }
  return last;
}

// The process is at `moment`. Stepping there from the stop before would always find the answer, but
// may take millions of instructions. Probes only find a nearer start, so a wrong guess is harmless.
std::optional<ReversibleRun::Moment> ReversibleRun::instruction_before(Moment moment) {
  std::vector<Trap> guesses;
  if (const uint64_t likely = likely_last_instruction(process()))
    guesses.push_back({Kind::kBreakpoint, likely});
  if (has_debug_registers()) {
    for (const uint64_t guess : guesses_at_last_instruction(process()))
      guesses.push_back({Kind::kProbe, guess});
  }
  const std::optional<Trap> goal = moment.take_last();
  if (!goal) return std::nullopt;
  if (goal == kInstruction) return moment;
  for (size_t next = 0; next < guesses.size();) {
    Traps traps{*goal};
    while (traps.size() < kDebugRegisters && next < guesses.size()) traps.insert(guesses[next++]);
    play_to(moment);
    std::map<Trap, uint64_t> times;
    std::optional<Trap> nearest;
    for (Traps hit; hit = run_within_step(traps).hit, !hit.contains(*goal);) {
      if (is_interrupted_) throw SearchInterrupted();
      for (const Trap& trap : hit) ++times[nearest.emplace(trap)];
    }
    if (!nearest) continue;
    // An instruction does start there, and a breakpoint is the quicker to pass.
    moment.add(nearest->is_place() ? Trap{Kind::kBreakpoint, nearest->address} : *nearest,
               times[*nearest]);
    if (walk_up_to(moment, *goal, kShortWalk)) return moment;
  }
  walk_up_to(moment, *goal, UINT64_MAX);
  return moment;
}

// Moves `from` to one instruction before the next `goal`. False if that is too far.
bool ReversibleRun::walk_up_to(Moment& from, const Trap& goal, uint64_t most_instructions) {
  // The last few are kept as single instructions, so that undoing them needs no search.
  constexpr size_t kKeptSingly = 200;
  play_to(from);
  std::vector<uint64_t> places;
  for (Traps hit; hit = run_within_step({goal, kInstruction}).hit, !hit.contains(goal);) {
    if (is_interrupted_) throw SearchInterrupted();
    if (hit.contains(kInstruction)) places.push_back(process().pc());
    if (places.size() == most_instructions) return false;
  }
  const size_t singly = std::min(places.size(), kKeptSingly);
  places.resize(places.size() - singly);
  if (!places.empty())
    from.add({Kind::kBreakpoint, places.back()}, std::ranges::count(places, places.back()));
  if (singly > 0) from.add(kInstruction, singly);
  return true;
}

}  // namespace tickrec::rerun
