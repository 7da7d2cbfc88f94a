// Rule 36. Inputs pass through the loader, which logs each as it is taken. A re-run takes the
// logged ones, and a proof's other plays take those from other steps.
#include <list>
#include <string>

#include "game/runtime/process.hpp"
#include "game/server/events.hpp"
#include "game/server/lasting.hpp"
#include "tickrec/server.h"

namespace tickrec::ingame {
namespace {

constexpr const char* kSubject = "its decoder";

// Each is a player's number and an input. They are never left in a live room.
Lasting<std::list<std::string>> untaken_inputs;
// Nothing in it outlasts a call.
TICKREC_OUTSIDE std::array<char, sizeof(uint32_t) + TICKREC_INPUT_BYTES> input_buffer{};

// Empty if there is none.
std::string_view take_from_loader(bool is_after_step) {
  const int64_t size = ask_loader(Request::kTakeInput, kSubject, is_after_step ? 1 : 0,
                                  input_buffer.data(), input_buffer.size());
  return {input_buffer.data(), static_cast<size_t>(std::max<int64_t>(size, 0))};
}

size_t give(std::string_view entry, uint32_t* player, void* input, size_t room) {
  const auto whose = wire::take<uint32_t>(entry);
  if (player != nullptr && !entry.empty()) *player = whose;
  entry.copy(static_cast<char*>(input), room);
  return entry.size();
}

}  // namespace

void keep_untaken_inputs() {
  for (std::string_view next; !(next = take_from_loader(true)).empty();)
    untaken_inputs->emplace_back(next);
}

extern "C" {

void tickrec_put_input(uint32_t player, const void* input, size_t size) {
  if (size > TICKREC_INPUT_BYTES)
    fail_call("it gave tickrec_put_input() %zu bytes; the limit is %d", size, TICKREC_INPUT_BYTES);
  if (size == 0) return;
  take_turn();
  std::memcpy(mempcpy(input_buffer.data(), &player, sizeof player), input, size);
  ask_loader(Request::kPutInput, kSubject, 0, input_buffer.data(), sizeof player + size);
}

size_t tickrec_take_input(uint32_t* player, void* input, size_t room) {
  if (untaken_inputs->empty()) return give(take_from_loader(false), player, input, room);
  const size_t size = give(untaken_inputs->front(), player, input, room);
  untaken_inputs->pop_front();
  return size;
}

}  // extern "C"
}  // namespace tickrec::ingame
