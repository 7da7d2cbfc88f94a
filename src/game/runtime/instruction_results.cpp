// What rdtsc and its kin give a game (instructions.hpp). A room logs them as each call ends, and a
// re-run gives them again. Any beyond those, as in a patch, are made up from the room's clock.
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdlib>
#include <span>
#include <utility>

#include "game/runtime/instructions.hpp"
#include "game/runtime/leftovers.hpp"
#include "game/runtime/process.hpp"
#include "game/runtime/result_series.hpp"

extern "C" tickrec::ingame::Leftovers exported_tickrec_leftovers;

namespace tickrec::ingame {
namespace {

using Source = ResultsStart::Source;

// A profiler's readings would fill the log. So after this many runs the counter follows the real
// one in strides: the time since the step's first reading, times the runs so far, over
// kStrideParts.
constexpr size_t kExactRuns = 256;
constexpr uint64_t kStrideParts = 1 << 15;
// Between strides it still counts one for each reading, which is logged too, up to this many runs.
constexpr size_t kCountingRuns = 4096;
// Of a counter that is made up.
constexpr uint64_t kCyclesInMicrosecond = 3000;
constexpr uint64_t kCyclesInLook = 33;
// A place that looks this often at time that stands still is waiting, so each further look lets
// some pass.
constexpr uint64_t kMostStillLooks = 1000;

// Within a call each question has one answer, so that a patch may ask in any order.
struct FixedAnswers {
  static constexpr size_t kMost = 2048;
  struct Entry {
    uint64_t event, question;
    std::array<uint64_t, 4> registers;
  };
  size_t count;
  std::array<Entry, kMost> entries;
};

// Each kind is apart, so that a patch's profiler does not shift its random numbers.
struct LaneResults {
  ResultSeries cycles, random_numbers, call_results;
  FixedAnswers fixed;
  uint64_t question;  // Of the instruction that is about to run.
  uint64_t first_cycles, last_cycles;
  uint64_t invented_cycles, invented_numbers;

  std::array<ResultSeries*, 3> series() { return {&cycles, &random_numbers, &call_results}; }
  bool is_used() const {
    return cycles.runs() + random_numbers.runs() + call_results.runs() + fixed.count > 0;
  }
};
constexpr size_t kLanes = 1 + kJobLanes;
constexpr size_t kMostLoggedBytes =
    kLanes * (3 * ResultSeries::kMostBytes + 2 * sizeof(FixedAnswers));

// Only what is used of these takes memory.
LaneResults* lanes = nullptr;
uint8_t* logged = nullptr;

ResultsStart start;
uint64_t age_us = 0;
uint64_t later_cycles = 0;  // In a step that no room has played, and that has the last one's log.
bool is_rooms_build = false;
std::atomic<bool> is_log_due = false;
bool has_read_counter = false;  // In this process.

std::span<LaneResults> all_lanes() { return {lanes, kLanes}; }
bool is_live() { return start.source == Source::kProcessor; }
bool is_logged_call() { return exchange().call == Call::kCreate || exchange().call == Call::kStep; }

void read_log(NumberReader in) {
  is_rooms_build = in.next() == build_digest();
  later_cycles = (age_us - in.next()) * kCyclesInMicrosecond;
  start.cycles = in.next() + later_cycles;
  while (!in.done()) {
    LaneResults& lane = lanes[in.next() % kLanes];
    for (ResultSeries* const series : lane.series()) series->read(in);
    if (later_cycles != 0) lane.random_numbers.clear();
    lane.fixed.count = std::min(in.next(), FixedAnswers::kMost);
    for (FixedAnswers::Entry& entry : std::span(lane.fixed.entries).first(lane.fixed.count))
      entry = {in.next(), in.next(), {in.next(), in.next(), in.next(), in.next()}};
  }
}

void recall() {
  for (LaneResults& lane : all_lanes()) {
    for (ResultSeries* const series : lane.series()) series->clear();
    lane.fixed.count = lane.first_cycles = lane.invented_cycles = lane.invented_numbers = 0;
  }
  ClockReading clock{};
  ask_loader(Request::kClock, nullptr, 0, &clock, sizeof clock);
  age_us = clock.age_us;
  later_cycles = 0;
  start = {Source::kProcessor, (clock.age_us + 1'000'000'000) * kCyclesInMicrosecond};
  const int64_t bytes =
      exchange().call == Call::kResume || !process.may_change_world
          ? 0
          : ask_loader(Request::kRecallState, kResultsSubject, 0, logged, kMostLoggedBytes);
  if (bytes > 0) {
    start.source = Source::kLog;  // An older loader does not say.
    read_log(NumberReader({logged, static_cast<size_t>(bytes)}));
  }
  ask_loader(Request::kBeginResults, kResultsSubject, 0, &start, sizeof start);
  for (LaneResults& lane : all_lanes()) lane.last_cycles = is_live() ? 0 : start.cycles;
  is_log_due = is_live() && is_logged_call();
}

void report() {
  uint64_t found = 0;
  for (LaneResults& lane : all_lanes()) {
    if (lane.invented_cycles + lane.invented_numbers > 0) found |= kInvented | kStrayed;
    if (lane.cycles.has_strayed() || lane.call_results.has_strayed()) found |= kStrayed;
  }
  if (found != 0) ask_loader(Request::kReportResults, kReportSubject, found);
}

// Once the game has read the counter each step logs it, so that a patch's readings fit the room's.
PackedResults pack() {
  NumberWriter out(logged);
  for (const uint64_t number : {build_digest(), age_us, start.cycles}) out.put(number);
  const size_t header_bytes = out.size();
  for (LaneResults& lane : all_lanes()) {
    if (!lane.is_used()) continue;
    has_read_counter |= lane.cycles.runs() > 0;
    out.put(&lane - lanes);
    for (const ResultSeries* const series : lane.series()) series->write(out);
    out.put(lane.fixed.count);
    for (const auto& [event, question, words] :
         std::span(lane.fixed.entries).first(lane.fixed.count)) {
      for (const uint64_t number : {event, question, words[0], words[1], words[2], words[3]})
        out.put(number);
    }
  }
  return {logged, has_read_counter || out.size() > header_bytes ? out.size() : 0};
}

void log() {
  if (!is_live() && is_logged_call()) report();
  if (const size_t size = is_log_due.exchange(false) ? pack().size : 0; size > 0)
    ask_loader(Request::kLogState, kResultsSubject, 0, logged, size);
}

[[gnu::constructor(101)]] void make_lanes() {
  lanes = static_cast<LaneResults*>(std::calloc(kLanes, sizeof(LaneResults)));
  logged = static_cast<uint8_t*>(std::malloc(kMostLoggedBytes));
  if (lanes == nullptr || logged == nullptr) {
    load_failure = "the machine has no memory for its instructions' results";
    return;
  }
  recall_instruction_results = recall;
  log_instruction_results = log;
}

[[gnu::destructor(101)]] void free_lanes() {
  if (is_in_call()) return;
  std::free(lanes);
  std::free(logged);
}

// From here on nothing may call an import, which could change the game's wide registers.

// A profiler has state outside the world, so it may ask more or less often than in the room. A
// patch's places are not the room's, so it has only the order to go by.
std::optional<uint64_t> recalled(ResultSeries& series, const CallPath& path) {
  return is_rooms_build ? series.next_for(path) : series.next_in_order(path);
}

uint64_t still_cycles(ResultSeries& series, const CallPath& path) {
  const uint64_t waits = std::max(series.count_look(path), kMostStillLooks) - kMostStillLooks;
  return start.cycles + waits * waits;
}

// It gathers pace, so that a long wait ends. The second way differs in its size and its last bit.
uint64_t invent_cycles(LaneResults& lane) {
  const uint64_t look = ++lane.invented_cycles;
  lane.last_cycles += kCyclesInLook + look / kCyclesInLook;
  if (start.source != Source::kLogButInventOthers) return lane.last_cycles;
  return lane.last_cycles + look * 10'000 * kCyclesInMicrosecond + 1;
}

uint64_t note_cycles(LaneResults& lane, const CallPath& path, uint64_t real) {
  const size_t runs = lane.cycles.runs();
  if (runs == 0) lane.first_cycles = real;
  const uint64_t passed = std::max(real, lane.first_cycles) - lane.first_cycles;
  const uint64_t stride = runs < kExactRuns ? 0 : passed * runs / kStrideParts;
  if (real > lane.last_cycles + stride) {
    lane.last_cycles = real;
  } else if (runs < kCountingRuns) {
    ++lane.last_cycles;
  }
  lane.cycles.add_rising(path, lane.last_cycles);
  return lane.last_cycles;
}

uint64_t take_cycles(LaneResults& lane, const CallPath& path, uint64_t real) {
  if (start.source == Source::kLogButStandStill) return still_cycles(lane.cycles, path);
  if (is_live()) return lane.cycles.is_full() ? invent_cycles(lane) : note_cycles(lane, path, real);
  const std::optional<uint64_t> cycles = recalled(lane.cycles, path);
  return cycles ? lane.last_cycles = *cycles + later_cycles : invent_cycles(lane);
}

uint64_t take_random(LaneResults& lane, const CallPath& path, uint64_t bits) {
  ResultSeries& series = lane.random_numbers;
  if (is_live() && !series.is_full()) return series.add(path, bits);
  if (const auto number = is_live() ? std::nullopt : recalled(series, path)) return *number;
  // SplitMix64, with the logged numbers for its seeds.
  const uint64_t count = ++lane.invented_numbers;
  const uint64_t seed = series.runs() > 0 ? series.first_of(count % series.runs()) : start.cycles;
  bits = seed + (count * kLanes + (&lane - lanes)) * 0x9e3779b97f4a7c15;
  bits = (bits ^ bits >> 30) * 0xbf58476d1ce4e5b9;
  bits = (bits ^ bits >> 27) * 0x94d049bb133111eb;
  bits ^= bits >> 31;
  return start.source == Source::kLogButInventOthers ? ~bits : bits;
}

// Beyond the log it is the machine's own.
uint64_t take_result(LaneResults& lane, const CallPath& path, uint64_t real) {
  if (is_live()) return lane.call_results.is_full() ? real : lane.call_results.add(path, real);
  if (start.source == Source::kLogButStandStill) return real;
  return recalled(lane.call_results, path).value_or(real);
}

void take_time(LaneResults& lane, const CallPath& path, std::span<uint64_t, 2> time) {
  constexpr uint64_t kSecondNs = 1'000'000'000;
  for (uint64_t& part : time) part = take_result(lane, path, part);
  if (start.source != Source::kLogButStandStill) return;
  const uint64_t ns = still_cycles(lane.call_results, path);
  time[0] = ns / kSecondNs;
  time[1] = ns % kSecondNs;
}

void take_fixed(FixedAnswers& fixed, Event event, uint64_t question, std::span<uint64_t> answer) {
  const auto copy = [&](const uint64_t* from, volatile uint64_t* to) {  // Not memcpy().
    for (size_t word = 0; word < answer.size(); ++word) to[word] = from[word];
  };
  for (const FixedAnswers::Entry& entry : std::span(fixed.entries).first(fixed.count)) {
    if (entry.event == static_cast<uint64_t>(event) && entry.question == question)
      return copy(entry.registers.data(), answer.data());
  }
  if (fixed.count == FixedAnswers::kMost) return;
  FixedAnswers::Entry& entry = fixed.entries[fixed.count++];
  entry = {static_cast<uint64_t>(event), question, {}};
  copy(answer.data(), entry.registers.data());
}

// Any other may change the machine or write the world, and a re-run's sandbox refuses most.
void take_system_call(LaneResults& lane, const CallPath& path, uint64_t& result,
                      uint64_t first_argument, uint64_t second_argument) {
  constexpr size_t kMostResults = 3;
  const bool has_room =
      !is_live() || lane.call_results.runs() + kMostResults <= ResultSeries::kMostRuns;
  switch (has_room ? lane.question : UINT64_MAX) {
    case SYS_getpid:
    case SYS_gettid:
    case SYS_getppid:
    case SYS_getuid:
    case SYS_geteuid:
    case SYS_getgid:
    case SYS_getegid:
      return take_fixed(lane.fixed, Event::kSystemCall, lane.question, {&result, 1});
    case SYS_write:
    case SYS_writev:
    case SYS_sched_yield:
    case SYS_nanosleep:
      result = take_result(lane, path, result);
      return;
    case SYS_clock_gettime:
      result = take_result(lane, path, result);
      if (result == 0)
        take_time(lane, path, *reinterpret_cast<std::array<uint64_t, 2>*>(second_argument));
      return;
    case SYS_getcpu:
      result = take_result(lane, path, result);
      for (const uint64_t place : {first_argument, second_argument}) {
        auto* const number = reinterpret_cast<uint32_t*>(place);
        if (result != 0 || number == nullptr) continue;
        if (start.source == Source::kLogButStandStill) *number = 0;
        *number = static_cast<uint32_t>(take_result(lane, path, *number));
      }
      return;
    default:
      int64_t none = -1;
      exported_tickrec_leftovers.system_call.compare_exchange_strong(
          none, static_cast<int64_t>(lane.question));
  }
}

}  // namespace

extern "C" [[gnu::retain, gnu::used]] PackedResults tickrec_pack_results() {
  return is_log_due ? pack() : PackedResults{};
}

// Nothing orders such a thread's results, so they cannot be given again. It may wait by a raw call.
extern "C" [[gnu::noinline, gnu::used]] void tickrec_note_threads_result(Event event) {
  if (event != Event::kBeforeSystemCall && event != Event::kSystemCall)
    exported_tickrec_leftovers.has_threads_result = true;
}

// The event is below the registers, and below that is the address in the stub to return to.
extern "C" void tickrec_take_result(Event event, uint64_t* registers, uint64_t frame_pointer) {
  if (event == Event::kTurn) return take_turn_keeping_vectors();
  if (!must_be_reproducible() || !process.may_change_world) return;
  if (!is_in_call()) return tickrec_note_threads_result(event);
  LaneResults& lane = lanes[lane_number()];
  const auto path = [&] { return call_path(registers - 1, frame_pointer); };
  switch (event) {
    case Event::kCycles: {
      const uint64_t cycles = take_cycles(lane, path(), registers[1] << 32 | registers[0]);
      registers[0] = static_cast<uint32_t>(cycles);
      registers[1] = cycles >> 32;
      return;
    }
    case Event::kEventCount:
      for (uint64_t& half : std::span(registers, 2)) half = take_result(lane, path(), half);
      return;
    case Event::kRandom16:
    case Event::kRandom32:
    case Event::kRandom64: {
      const uint64_t mask = event == Event::kRandom16   ? UINT16_MAX
                            : event == Event::kRandom32 ? UINT32_MAX
                                                        : UINT64_MAX;
      const uint64_t bits = take_random(lane, path(), registers[0] & mask);
      registers[0] = (registers[0] & ~mask) | (bits & mask);
      return;
    }
    case Event::kCore:
    case Event::kEnabledFeatures:
      return take_fixed(lane.fixed, event, 0, {registers, 1});
    case Event::kBeforeCpuid:
      lane.question = registers[1] << 32 | static_cast<uint32_t>(registers[0]);
      return;
    case Event::kCpuid:
      return take_fixed(lane.fixed, event, lane.question, {registers, 4});
    case Event::kBeforeSystemCall:
      lane.question = registers[0];
      return;
    case Event::kSystemCall:
      return take_system_call(lane, path(), registers[0], registers[1], registers[2]);
    case Event::kTurn:
      return;
  }
}

}  // namespace tickrec::ingame
