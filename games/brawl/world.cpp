// Brawl: 64 tanks against a swarm of drones, on Debian's Chipmunk and Lua, unmodified. It is the
// heavy room that capture is measured on, so its rules are frozen (docs/internals/workloads.md).
//
// It takes the synthetic game's config and sends its Progress, so synthetic-room can serve it.
#include "brawl/script.hpp"
#include "synthetic/planted_patch.hpp"
#include "synthetic/rules.hpp"

namespace brawl {

namespace synthetic = tickrec::synthetic;

// The ground takes 32 MB, and the rest peaks near 5 between two of Lua's collections.
constexpr uint64_t kLeastHeapBytes = 40'000'000;

struct World {
  static uint64_t heap_bytes(std::string_view config) {
    return std::max(kLeastHeapBytes, parse(config).records * synthetic::kRecordBytes);
  }

  World(uint64_t seed, std::string_view config)
      : field(synthetic::mix(parse(config).map_set, parse(config).first_map)),
        script(field, seed) {}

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
    tickrec::planted::apply(number, hits, never_read);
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
