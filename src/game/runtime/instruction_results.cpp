// What rdtsc and its kin give a game (instructions.hpp). A room logs them as each call ends, and a
// re-run gives them again. Any beyond those, as in a patch, are the processor's own.
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <numeric>
#include <span>
#include <utility>

#include "game/runtime/instructions.hpp"
#include "game/runtime/leftovers.hpp"
#include "game/runtime/process.hpp"

extern "C" tickrec::ingame::Leftovers exported_tickrec_leftovers;

namespace tickrec::ingame {
namespace {

// All of these are stored (docs/formats/readings.md).
constexpr const char* kSubject = "its processor";
// Each lane has a list of each kind, so that a patch's profiler does not shift its random numbers.
enum Kind : uint8_t { kCycleCounts, kRandomNumbers, kCallResults, kFixedAnswers, kKinds };
constexpr size_t kLists = (1 + kJobLanes) * kKinds;
// Enough for a profiler's zones. A loop that waits on the counter would fill the log.
constexpr size_t kMostWords = 16384;

struct Logged {
  std::array<uint16_t, kLists> counts;
  std::array<uint64_t, kLists * kMostWords> words;  // Each as its distance from the one before.
};

struct List {
  std::span<const uint64_t> recalled;
  uint64_t* words;
  size_t count;  // It goes on past kMostWords.

  bool is_full() const { return count >= kMostWords; }
  uint64_t take(uint64_t result) {
    if (count < recalled.size()) result = recalled[count];
    return words[count++] = result;
  }
};

struct alignas(64) LaneLists {  // No two share a cache line.
  std::array<List, kKinds> lists;
  uint64_t question;  // Of the instruction that is about to run.
};
std::array<LaneLists, 1 + kJobLanes> lanes;

// Only what is used of these takes memory.
Logged* logged = nullptr;
uint64_t* taken_words = nullptr;

List& list_at(size_t index) { return lanes[index / kKinds].lists[index % kKinds]; }

void recall() {
  logged->counts = {};
  if (exchange().call != Call::kResume && process.may_change_world)
    ask_loader(Request::kRecallState, kSubject, 0, logged, sizeof *logged);
  uint64_t* next = logged->words.data();
  for (size_t index = 0; index < kLists; ++index) {
    const size_t count = std::min<size_t>(logged->counts[index], kMostWords);
    std::partial_sum(next, next + count, next);
    list_at(index) = {{next, count}, taken_words + index * kMostWords, 0};
    next += count;
  }
}

void log() {
  if (exchange().call != Call::kCreate && exchange().call != Call::kStep) return;
  uint64_t* next = logged->words.data();
  for (size_t index = 0; index < kLists; ++index) {
    const List& list = list_at(index);
    logged->counts[index] = static_cast<uint16_t>(std::min(list.count, kMostWords));
    next = std::adjacent_difference(list.words, list.words + logged->counts[index], next);
  }
  const auto bytes = reinterpret_cast<char*>(next) - reinterpret_cast<char*>(logged);
  if (next != logged->words.data()) ask_loader(Request::kLogState, kSubject, 0, logged, bytes);
}

[[gnu::constructor(101)]] void make_lists() {
  logged = static_cast<Logged*>(std::calloc(1, sizeof(Logged)));
  taken_words = static_cast<uint64_t*>(std::malloc(sizeof logged->words));
  if (logged == nullptr || taken_words == nullptr) std::abort();
  recall_instruction_results = recall;
  log_instruction_results = log;
}

[[gnu::destructor(101)]] void free_lists() {
  if (is_in_call()) return;
  std::free(logged);
  std::free(taken_words);
}

// From here on nothing may call an import, which could change the game's wide registers.

uint64_t take_cycles(List& list, uint64_t cycles) {
  if (!list.is_full()) return list.take(cycles);
  // Each further look takes as long as the last ones did, in a stretch that nothing interrupted.
  constexpr size_t kStretches = 8, kLooks = 128;
  uint64_t least = UINT64_MAX;
  for (size_t end = kMostWords - 1; end >= kMostWords - kStretches * kLooks; end -= kLooks)
    least = std::min(least, (list.words[end] - list.words[end - kLooks]) / kLooks + 1);
  return list.words[kMostWords - 1] + (++list.count - kMostWords) * least;
}

uint64_t take_random(List& list, uint64_t bits) {
  if (!list.is_full()) return list.take(bits);
  // SplitMix64, with the logged numbers for its seeds.
  bits = list.words[list.count % kMostWords] + list.count * 0x9e3779b97f4a7c15;
  ++list.count;
  bits = (bits ^ bits >> 30) * 0xbf58476d1ce4e5b9;
  bits = (bits ^ bits >> 27) * 0x94d049bb133111eb;
  return bits ^ bits >> 31;
}

// Within a call it has one answer, so that a patch may ask in any order.
void take_fixed(List& list, Event event, uint64_t question, std::span<uint64_t> answer) {
  constexpr size_t kEntryWords = 6;  // The event, the question, and four registers.
  const auto give_from = [&](std::span<const uint64_t> entries) {
    for (size_t at = 0; at + kEntryWords <= entries.size(); at += kEntryWords) {
      if (entries[at] != static_cast<uint64_t>(event) || entries[at + 1] != question) continue;
      for (size_t word = 0; word < answer.size(); ++word)
        static_cast<volatile uint64_t&>(answer[word]) = entries[at + 2 + word];  // Not memcpy().
      return true;
    }
    return false;
  };
  if (give_from(list.recalled) || give_from({list.words, list.count})) return;
  if (list.count + kEntryWords > kMostWords) return;
  volatile uint64_t* const entry = list.words + std::exchange(list.count, list.count + kEntryWords);
  entry[0] = static_cast<uint64_t>(event);
  entry[1] = question;
  for (size_t word = 0; word + 2 < kEntryWords; ++word)
    entry[2 + word] = word < answer.size() ? answer[word] : 0;
}

// Any other may change the machine or write the world, and a re-run's sandbox refuses most.
void take_system_call(LaneLists& lane, uint64_t& result, uint64_t first_argument,
                      uint64_t second_argument) {
  List& results = lane.lists[kCallResults];
  constexpr size_t kMostResults = 3;
  switch (results.count + kMostResults <= kMostWords ? lane.question : UINT64_MAX) {
    case SYS_getpid:
    case SYS_gettid:
    case SYS_getppid:
    case SYS_getuid:
    case SYS_geteuid:
    case SYS_getgid:
    case SYS_getegid:
      return take_fixed(lane.lists[kFixedAnswers], Event::kSystemCall, lane.question, {&result, 1});
    case SYS_write:
    case SYS_writev:
    case SYS_sched_yield:
    case SYS_nanosleep:
      result = results.take(result);
      return;
    case SYS_clock_gettime:
      result = results.take(result);
      if (result != 0) return;
      for (uint64_t& part : std::span(reinterpret_cast<uint64_t*>(second_argument), 2))
        part = results.take(part);
      return;
    case SYS_getcpu:
      result = results.take(result);
      for (const uint64_t place : {first_argument, second_argument}) {
        auto* const number = reinterpret_cast<uint32_t*>(place);
        if (result == 0 && number != nullptr)
          *number = static_cast<uint32_t>(results.take(*number));
      }
      return;
    default:
      int64_t none = -1;
      exported_tickrec_leftovers.system_call.compare_exchange_strong(
          none, static_cast<int64_t>(lane.question));
  }
}

}  // namespace

extern "C" void tickrec_take_result(Event event, uint64_t* registers) {
  if (!must_be_reproducible() || !is_in_call() || !process.may_change_world) return;
  LaneLists& lane = lanes[lane_number()];
  switch (event) {
    case Event::kCycles: {
      const uint64_t cycles =
          take_cycles(lane.lists[kCycleCounts], registers[1] << 32 | registers[0]);
      registers[0] = static_cast<uint32_t>(cycles);
      registers[1] = cycles >> 32;
      return;
    }
    case Event::kRandom16:
    case Event::kRandom32:
    case Event::kRandom64: {
      const uint64_t mask = event == Event::kRandom16   ? UINT16_MAX
                            : event == Event::kRandom32 ? UINT32_MAX
                                                        : UINT64_MAX;
      const uint64_t bits = take_random(lane.lists[kRandomNumbers], registers[0] & mask);
      registers[0] = (registers[0] & ~mask) | (bits & mask);
      return;
    }
    case Event::kCore:
    case Event::kEnabledFeatures:
      return take_fixed(lane.lists[kFixedAnswers], event, 0, {registers, 1});
    case Event::kBeforeCpuid:
      lane.question = registers[1] << 32 | static_cast<uint32_t>(registers[0]);
      return;
    case Event::kCpuid:
      return take_fixed(lane.lists[kFixedAnswers], event, lane.question, {registers, 4});
    case Event::kBeforeSystemCall:
      lane.question = registers[0];
      return;
    case Event::kSystemCall:
      return take_system_call(lane, registers[0], registers[1], registers[2]);
  }
}

}  // namespace tickrec::ingame
