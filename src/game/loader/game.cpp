#include "game/loader/game.hpp"

#include <xxhash.h>

#include <algorithm>

#include "base/limits.hpp"
#include "base/text.hpp"
#include "game/loader/library.hpp"

namespace tickrec::game {
namespace {

using namespace ingame;

static_assert(kWorldLimitAddress - kWorldAddress == limits::kWorldBytes);
// A packed action takes at least four bytes, and is padded to at most eight more when unpacked.
constexpr uint64_t kActionAlignment = 8;
static_assert(Exchange::kMostActions * 4 >= limits::kStepBytes);
static_assert(Exchange::kInputBytes >=
              limits::kStepBytes + Exchange::kMostActions * kActionAlignment);

// The gap above the globals lets a patch add some without moving the heap.
uint64_t heap_offset(const Definition& game) {
  const uint64_t gap = std::max<uint64_t>(64 << 10, game.globals_bytes / 8);
  return round_up(kPageBytes + game.globals_bytes + gap, kWorldGrainBytes);
}

void pass_input(std::string_view what, BytesView input) {
  limits::check_bytes(what, input.size(), limits::kConfigBytes);
  exchange().input_bytes = input.size();
  *std::ranges::copy(input, exchange().input).out = '\0';
}

void lay_out_world(const Library& library, uint64_t world_bytes, BytesView config) {
  TICKREC_ASSERT(world_bytes > heap_offset(library.definition()));
  world_header() = {.magic = WorldHeader::kMagic,
                    .heap_begin = kWorldAddress + heap_offset(library.definition()),
                    .heap_end = kWorldAddress + world_bytes};
  library.reset_globals();
  exchange().step = 0;
  pass_input("the config", config);
}

void pass_actions(BytesView packed) {
  limits::check_bytes("a step's actions", packed.size(), limits::kStepBytes);
  Exchange& shared = exchange();
  shared.action_count = 0;
  char* next = shared.input;
  for (const Action& action : unpack_actions(packed)) {
    // Field by field, so that the padding stays zero.
    tickrec_action& passed = shared.actions[shared.action_count++];
    passed.kind = action.kind;
    passed.client = action.client;
    passed.sequence = action.sequence;
    passed.size = action.data.size();
    passed.data = next;
    char* end = std::ranges::copy(action.data, next).out;
    next += round_up(action.data.size() + 1, kActionAlignment);
    std::fill(end, next, '\0');
  }
}

BytesView output() {
  return {exchange().output, std::min(exchange().output_bytes, Exchange::kOutputBytes)};
}

Outgoing outgoing() {
  const BytesView packed = output();
  return {packed, MessageDigest{XXH3_64bits(packed.data(), packed.size())}};
}

}  // namespace

std::vector<Message> unpack_messages(BytesView packed) {
  std::vector<Message> messages;
  for (ByteReader in(packed); !in.done();) {
    const auto header = in.fixed<MessageHeader>();
    messages.push_back({header.client, in.raw(header.size)});
  }
  return messages;
}

std::vector<Shape> unpack_shapes(BytesView packed) {
  std::vector<Shape> shapes;
  for (ByteReader in(packed); !in.done();) {
    const auto shape = in.fixed<ShapeHeader>();
    const BytesView text = in.raw(shape.text_size);
    if (shape.kind > TICKREC_SHAPE_TEXT) continue;
    shapes.push_back({static_cast<tickrec_shape_kind>(shape.kind), shape.rgba, shape.x, shape.y,
                      shape.a, shape.b, text});
  }
  return shapes;
}

Game::Game(const std::filesystem::path& library, Marks marks)
    : library_(std::make_unique<Library>(library, marks)) {}
Game::~Game() = default;

const std::string& Game::name() const { return library_->definition().name; }
uint32_t Game::steps_per_second() const { return library_->definition().steps_per_second; }
const std::optional<std::string>& Game::why_unmarked() const { return library_->why_unmarked(); }

const char* Game::obstacle() const { return library_->obstacle(); }

std::optional<std::string> Game::take_unrecorded_call() { return library_->take_unrecorded_call(); }

std::vector<uint32_t> Game::interrupted_threads() const {
  std::vector<uint32_t> numbers;
  const ingame::ThreadRecord* thread = library_->first_thread();
  for (uint32_t count = 0; thread != nullptr && count < ingame::kMostThreads; ++count) {
    if (thread->state == ingame::ThreadRecord::State::kInterrupted)
      numbers.push_back(thread->number);
    thread = thread->next;
  }
  return numbers;
}

void Game::allow_import(std::string_view name) { library_->allow_import(name); }
void Game::use_job_threads() { library_->jobs().use_threads(); }

GameIo& Game::io() { return library_->io(); }
bool Game::takes_readings() const { return library_->definition().takes_readings; }
bool Game::owns_its_memory() const { return library_->definition().owns_its_memory; }
bool Game::grows() const { return library_->definition().grows; }
uint64_t Game::world_bytes_now() { return world_header().world_bytes(); }

uint64_t Game::world_bytes(BytesView config) {
  if (grows()) return heap_offset(library_->definition()) + kWorldGrainBytes;
  // A scratch world lets the game use its globals and containers to read the config.
  const FixedMapping scratch(kWorldAddress, limits::kWorldBytes);
  lay_out_world(*library_, limits::kWorldBytes, config);
  const uint64_t heap_bytes = library_->call(Call::kHeapBytes);
  limits::check_bytes("the game's heap", heap_bytes, limits::kWorldBytes);

  const uint64_t needed = heap_bytes + world_header().constructor_bytes + kPageBytes;
  const uint64_t bytes = heap_offset(library_->definition()) + round_up(needed, kWorldGrainBytes);
  limits::check_bytes("the game's world", bytes, limits::kWorldBytes);
  return bytes;
}

Outgoing Game::create(uint64_t world_bytes, uint64_t seed, BytesView config) {
  lay_out_world(*library_, world_bytes, config);
  library_->call(Call::kCreate, seed);
  return outgoing();
}

void Game::resume() {
  if (world_header().magic != WorldHeader::kMagic) {
    fail(Cause::kDamaged, "the restored bytes are not a world");
  }
  io().note_restored_world();
  MarkedCode::note_restored_world();
  library_->call(Call::kResume);
}

void Game::require_no_file_in_use() const {
  if (const char* const removed = library_->removed_file()) {
    fail(Cause::kRefused,
         "no room can take this world over: the game keeps {} open after removing it, as tmpfile() "
         "does, so only the recorded room had its bytes. --serve is safe",
         printable(removed));
  }
  const char* const path = library_->file_in_use();
  if (path == nullptr) return;
  fail(Cause::kRefused,
       "no room can take this world over: the game has {} locked or shared, as an open database "
       "does, and the file may have changed since. To play on would spoil it. --serve is safe",
       printable(path));
}

Outgoing Game::step(Step step, BytesView packed_actions) {
  pass_actions(packed_actions);
  exchange().step = step.number();
  library_->call(Call::kStep);
  return outgoing();
}

BytesView Game::draw() {
  if (!library_->definition().draws) return {};
  library_->call(Call::kDraw);
  return output();
}

void Game::adopt(uint64_t constructor_bytes, uint64_t spare_bytes) {
  library_->reset_globals();
  library_->call(Call::kAdopt, constructor_bytes, spare_bytes);
}

uint64_t Game::allocate(uint64_t bytes, uint64_t alignment) {
  return library_->call(Call::kAllocate, bytes, alignment);
}

void Game::release(uint64_t address) { library_->call(Call::kRelease, address); }

void Game::construct(uint64_t function, uint64_t first, uint64_t count) {
  library_->call(Call::kConstruct, function, first, count);
}

bool Game::reload(std::string_view asset) {
  if (!library_->definition().reloads) return false;
  pass_input("an asset's name", asset);
  return library_->call(Call::kReload) != 0;
}

}  // namespace tickrec::game
