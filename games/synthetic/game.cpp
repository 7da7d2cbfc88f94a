// The synthetic game: a world of any size, with a known amount of work and writing in each step.
// docs/internals/workloads.md defines it.
#include <fcntl.h>
#include <unistd.h>
#include <tickrec/game.hpp>

#include <algorithm>
#include <csignal>
#include <vector>

#include "common/arithmetic.hpp"
#include "synthetic/planted_patch.hpp"
#include "synthetic/rules.hpp"

extern "C" {
[[gnu::visibility("default")]] TICKREC_OUTSIDE games::ArithmeticHook exported_stopwatch = nullptr;
}

namespace tickrec::synthetic {

constexpr uint64_t kRefillSteps = 30;
constexpr uint64_t kClusterShare = 20;  // Clustered writes stay in the first twentieth.
constexpr uint64_t kHeapSlackBytes = 4096;

struct alignas(kRecordBytes) Record {
  uint64_t words[4];
  uint64_t zeros[4];  // Never read.
};
TICKREC_DESCRIBE(Record, words, zeros);

#ifdef LOADS_MAP
constexpr bool kLoadsMap = true;
#else
constexpr bool kLoadsMap = false;
#endif

Config parse(std::string_view bytes) {
  Config config;
  if (kLoadsMap ? bytes.size() <= sizeof config + sizeof(MapLoading) || bytes.back() != '\0'
                : bytes.size() != sizeof config)
    tickrec_fail("the synthetic game's config has the wrong size");
  std::memcpy(&config, bytes.data(), sizeof config);
  return config;
}

struct World {
  static uint64_t heap_bytes(std::string_view config) {
    return parse(config).records * kRecordBytes + kHeapSlackBytes;
  }

  World(uint64_t room_seed, std::string_view config_bytes)
      : config(parse(config_bytes)), seed(room_seed), records(config.records) {
    fill(0, 0, kLoadsMap ? config.unique_records : records.size());
    if constexpr (kLoadsMap) load_map(config_bytes.substr(sizeof config));
  }

  void load_map(std::string_view rest_of_config) {
    constexpr size_t kRecordsInRead = 8192;
    MapLoading loading;
    std::memcpy(&loading, rest_of_config.data(), sizeof loading);
    const int file = open(rest_of_config.data() + sizeof loading, O_RDONLY);
    const uint64_t reads = (records.size() - config.unique_records) / kRecordsInRead + 1;
    for (size_t first = config.unique_records; first < records.size(); first += kRecordsInRead) {
      uint64_t words[kRecordsInRead][4];
      const size_t count = std::min(kRecordsInRead, records.size() - first);
      const auto bytes = static_cast<ssize_t>(count * sizeof words[0]);
      if (pread(file, words, bytes, static_cast<off_t>(first * sizeof words[0])) != bytes)
        tickrec_fail("the synthetic game cannot read its map");
      for (size_t i = 0; i < count; ++i) std::ranges::copy(words[i], records[first + i].words);
      worked = games::do_arithmetic(worked ^ words[0][0], loading.operations / reads);
    }
    close(file);
  }

  void step(uint64_t number, Actions applied) {
    for (const tickrec_action& action : applied) {
      actions = digest_action(actions, action.kind, action.client, data_of(action));
    }
    fail_if_asked(number);
    do_work();
    refill(number);
    rewrite(number);
    steps = number;

    Record& patched = records[mix(seed, planted::step()) % records.size()];
    planted::apply(number, patched.words[0], patched.zeros[0]);
    const Progress progress{number, actions};
    tickrec_send(TICKREC_EVERY_CLIENT, &progress, sizeof progress);
  }

  void fail_if_asked(uint64_t number) const {
    if (number == config.crash_step) std::raise(SIGSEGV);
    for (volatile bool hung = number == config.hang_step; hung;) continue;
  }

  void do_work() {
    if (exported_stopwatch != nullptr) exported_stopwatch(true);
    worked = games::do_arithmetic(worked ^ actions, config.work_operations);
    if (exported_stopwatch != nullptr) exported_stopwatch(false);
  }

  void fill(uint64_t round, size_t first, size_t end) {
    const uint64_t map = round == 0 ? config.first_map : Draws(seed, round).below(config.maps);
    const uint64_t own = Draws(seed, "room", round).next();
    const uint64_t shared = map_key(config, map);
    for (size_t i = first; i < end; ++i) {
      uint64_t place = i * 4;
      for (uint64_t& word : records[i].words) {
        word = mix(i < config.unique_records ? own : shared, place++);
      }
    }
  }

  // Fills this step's slice for each round that is under way: short rounds overlap.
  void refill(uint64_t number) {
    if (config.round_steps == 0) return;
    for (uint64_t slice = std::min(number, kRefillSteps); slice-- > 0;) {
      if ((number - slice) % config.round_steps != 0) continue;
      fill((number - slice) / config.round_steps, records.size() * slice / kRefillSteps,
           records.size() * (slice + 1) / kRefillSteps);
    }
  }

  void rewrite(uint64_t number) {
    Draws places(seed, "writes", number);
    const bool clustered = config.pattern == Pattern::kClustered;
    const size_t span = clustered ? (records.size() - 1) / kClusterShare + 1 : records.size();
    if (clustered || config.pattern == Pattern::kDrifting) cursor = places.below(span);
    for (uint64_t i = 0; i < config.dirty_records; ++i) {
      if (config.pattern == Pattern::kScattered) cursor = places.below(span);
      for (uint64_t& word : records[cursor].words) word = mix(word, actions + worked);
      if (++cursor == span) cursor = 0;
    }
  }

  Config config;
  uint64_t seed;
  uint64_t steps = 0;
  uint64_t actions = 0;
  uint64_t worked = 0;
  uint64_t cursor = 0;
#ifdef NEW_FIELD  // For a patch that cannot take the recorded world over.
  uint64_t added = 0;
#endif
  std::vector<Record> records;
};
TICKREC_DESCRIBE_ENUM(Pattern, kClustered, kScattered, kSweep, kDrifting);
TICKREC_DESCRIBE(Config, records, unique_records, map_set, maps, first_map, work_operations,
                 dirty_records, pattern, round_steps, crash_step, hang_step);
TICKREC_DESCRIBE(World, config, seed, steps, actions, worked, cursor, records);

}  // namespace tickrec::synthetic

TICKREC_GAME(tickrec::synthetic::World, "synthetic", tickrec::synthetic::kStepsPerSecond);
