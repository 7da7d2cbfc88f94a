// Brawl: 64 tanks against a swarm of drones, on Debian's Chipmunk and Lua, unmodified. It is the
// heavy room that capture is measured on, so its rules are frozen (docs/internals/workloads.md).
//
// It takes the synthetic game's config and sends its Progress, so synthetic-room can serve it.
#include <sys/mman.h>

#include <cstdio>
#include <cstdlib>
#include <ctime>

#include "brawl/script.hpp"
#include "synthetic/planted_patch.hpp"
#include "synthetic/rules.hpp"

namespace brawl {

namespace synthetic = tickrec::synthetic;

// A room is given this much memory, or more if its config says so. The ground, the first entities
// and the rules take the second figure, and the rest is an arena that nothing uses. Play then needs
// a few megabytes more, between two of Lua's collections.
constexpr uint64_t kLeastRoomBytes = 40'000'000;
constexpr uint64_t kStartingBytes = 35'000'000;
constexpr uint64_t kStepsBetweenTips = uint64_t{10} * synthetic::kStepsPerSecond;

struct World {
  World(uint64_t seed, std::string_view config)
      : field(synthetic::mix(parse(config).map_set, parse(config).first_map)), script(field, seed) {
    const uint64_t bytes =
        std::max(kLeastRoomBytes, parse(config).records * synthetic::kRecordBytes);
    if (mmap(nullptr, bytes - kStartingBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS,
             -1, 0) == MAP_FAILED) {
      tickrec_fail("brawl's config asks for too much memory");
    }
    std::srand(static_cast<unsigned>(seed));
  }

  void step(uint64_t number, tickrec::Actions applied) {
    for (const tickrec_action& action : applied) {
      const std::string_view data = tickrec::data_of(action);
      actions = synthetic::digest_action(actions, action.kind, action.client, data);
      script.call(action.kind == TICKREC_ACTION_INPUT ? "on_input" : "on_chat", action.client,
                  data);
    }
    const synthetic::Progress progress{number, actions};
    tickrec_send(TICKREC_EVERY_CLIENT, &progress, sizeof progress);

    script.call("on_step", number);
    field.advance(1.0 / synthetic::kStepsPerSecond);
    for (const Hit& hit : field.hits) script.call("on_hit", hit.shot, hit.victim);
    hits += field.hits.size();
#ifdef NEW_FIELD  // For a patch that cannot take the recorded world over.
    [[gnu::used]] static uint64_t added = 0;
    ++added;
#endif
    tickrec::planted::apply(number, hits, never_read);
    if (number % kStepsBetweenTips != 0) return;
    send_a_tip();
    write_log();
  }

  // An operator may edit the file while the room runs.
  static void send_a_tip() {
    FILE* const file = std::fopen("tips.txt", "r");
    if (file == nullptr) return;
    std::vector<std::string> tips;
    for (std::array<char, 256> line{}; std::fgets(line.data(), line.size(), file) != nullptr;)
      tips.emplace_back(line.data());
    std::fclose(file);
    if (!tips.empty()) tickrec::send_message(TICKREC_EVERY_CLIENT, tips[std::rand() % tips.size()]);
  }

  // If the server's folder has one for logs.
  void write_log() const {
    FILE* const file = std::fopen("logs/brawl.log", "a");
    if (file == nullptr) return;
    const time_t now = std::time(nullptr);
    std::fprintf(file, "%lu hits by %s", hits, std::ctime(&now));
    std::fclose(file);
  }

  void draw() const {
    constexpr std::array<uint32_t, 4> kColours{0x3388ffff, 0xee5544ff, 0xaa8855ff, 0xffdd44ff};
    tickrec::draw::view(0, 0, kFieldMetres, kFieldMetres);
    for (const auto& [id, entity] : field.entities) {
      tickrec::draw::circle(static_cast<float>(entity.x), static_cast<float>(entity.y),
                            static_cast<float>(radius_of(entity.kind)),
                            kColours.at(static_cast<size_t>(entity.kind)),
                            "field.entities[" + std::to_string(id) + "]");
    }
  }

  // An empty config is the default one.
  static synthetic::Config parse(std::string_view bytes) {
    synthetic::Config config;
    if (bytes.empty()) return config;
    if (bytes.size() != sizeof config) tickrec_fail("brawl's config has the wrong size");
    std::memcpy(&config, bytes.data(), sizeof config);
    return config;
  }

  Field field;
  Script script;
  uint64_t actions = 0;  // A digest of all so far.
  uint64_t hits = 0;
  uint64_t never_read = 0;  // For a planted patch.
};
TICKREC_DESCRIBE(World, field, script, actions, hits, never_read);

}  // namespace brawl

TICKREC_GAME(brawl::World, "brawl", tickrec::synthetic::kStepsPerSecond);
