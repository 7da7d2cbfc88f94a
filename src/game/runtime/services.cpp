// The functions that tickrec/game.h offers to a game.
#include <algorithm>
#include <atomic>
#include <cerrno>
#include <cstdio>
#include <cstring>

#include "game/runtime/carried_state.hpp"
#include "game/runtime/process.hpp"
#include "game/runtime/thread_locals.hpp"

namespace tickrec::ingame {
namespace {

struct Asset {
  const char* name;  // Null ends the table.
  const void* data;
  size_t size;
};

void output(const void* data, size_t size) {
  take_turn();
  Exchange& call = exchange();
  if (size > Exchange::kOutputBytes - call.output_bytes) {
    fail_call("it sent or drew more than %zu bytes in one step", Exchange::kOutputBytes);
  }
  std::copy_n(static_cast<const char*>(data), size, call.output + call.output_bytes);
  call.output_bytes += size;
}

}  // namespace

extern "C" {

// Written by tickrec_add_game(), if the game has assets.
[[gnu::weak]] extern const Asset tickrec_assets[];

void tickrec_wipe_traces();  // In enter.S.

void tickrec_send(uint32_t client, const void* data, size_t size) {
  if (exchange().call != Call::kStep && exchange().call != Call::kCreate) return;
  const MessageHeader header{client, static_cast<uint32_t>(size)};
  output(&header, sizeof header);
  output(data, size);
}

void tickrec_draw(const tickrec_shape* shape) {
  if (exchange().call != Call::kDraw) return;
  const auto text_size = static_cast<uint32_t>(shape->text != nullptr ? strlen(shape->text) : 0);
  const ShapeHeader header{shape->kind, shape->rgba, shape->x, shape->y,
                           shape->a,    shape->b,    text_size};
  output(&header, sizeof header);
  output(shape->text, text_size);
}

// Lua's lstate.c calls this only to make a seed out of three addresses. The order of pairs()
// follows the seed, so it would change with any patch that moves code.
unsigned __wrap_luaS_hash() { return 0; }
unsigned __wrap__Z9luaS_hashPKcmj() { return 0; }

const void* tickrec_asset(const char* name, size_t* size) {
  for (const Asset* asset = tickrec_assets; asset != nullptr && asset->name != nullptr; ++asset) {
    if (std::strcmp(asset->name, name) != 0) continue;
    if (size != nullptr) *size = asset->size;
    return asset->data;
  }
  return nullptr;
}

void tickrec_save(const void* data, size_t size) {
  if (!owns_its_memory()) fail_call("it called tickrec_save(), but has no save callback");
  const WorldHeader& world = world_header();
  const uint64_t room = world.heap_end - world.heap_begin;
  if (size > room - process.saved_bytes && !grow_world(size - (room - process.saved_bytes))) {
    char need[64];
    std::snprintf(need, sizeof need, "it saved more than %lu bytes", room);
    fail_as_full(need);
  }
  // Only what changed is written, so that only that is hashed and stored again.
  char* to = reinterpret_cast<char*>(world.heap_begin + process.saved_bytes);
  const char* from = static_cast<const char*>(data);
  for (size_t done = 0; done < size; done += kPageBytes) {
    const size_t length = std::min(kPageBytes, size - done);
    if (std::memcmp(to + done, from + done, length) != 0) memcpy(to + done, from + done, length);
  }
  process.saved_bytes += size;
}

// A patch's play may change processes for as long as this stands still:
// rerun/trial/outside_state.hpp.
std::atomic<uint64_t> tickrec_scopes_entered;

// What these notes load may differ in a re-run, so they come where the traces are wiped.
void tickrec_outside_begin() {
  tickrec_scopes_entered.fetch_add(1, std::memory_order_relaxed);
  if (is_in_call() && lane().outside_depth == 0) lane().error_before_scope = errno;
  if (allocates_in_world() && !is_in_job()) note_start_of_scope();
  enter_scope();
}

void tickrec_outside_end() {
  leave_scope();
  if (allocates_in_world() && !is_in_job()) note_end_of_scope();
  if (is_in_call() && lane().outside_depth == 0) errno = lane().error_before_scope;
  tickrec_wipe_traces();
}

void tickrec_fail(const char* reason) { fail_call("%s", reason); }

}  // extern "C"
}  // namespace tickrec::ingame
