#include "game/runtime/processor_model.hpp"

#include <algorithm>
#include <array>
#include <cstring>

#include "game/runtime/clocks.hpp"
#include "game/runtime/process.hpp"

extern "C" {
// libgcc's, if the game asks what the processor supports. Its answers lie between the other two.
[[gnu::weak, gnu::visibility("hidden")]] int __cpu_indicator_init();
[[gnu::weak, gnu::visibility("hidden")]] extern char tickrec_processor_model_begin[],
    tickrec_processor_model_end[];
// Its first three words name the processor. Every other word of the answers is a set of features.
[[gnu::weak, gnu::visibility("hidden")]] extern char __cpu_model[];
}

namespace tickrec::ingame {
namespace {

using Model = std::array<uint32_t, std::size(WorldHeader().processor_model)>;
constexpr size_t kNameWords = 3;

constexpr const char* kSubject = "its processor";

Model machines, resolved_for;

size_t model_bytes() {
  return std::min<size_t>(tickrec_processor_model_end - tickrec_processor_model_begin,
                          sizeof(Model));
}

void give_to_libgcc(const Model& model) {
  std::memcpy(tickrec_processor_model_begin, model.data(), model_bytes());
}

// A version that this machine cannot run is not chosen, since another most often gives the same.
Model as_far_as_possible(const Model& wanted) {
  const size_t name = (__cpu_model - tickrec_processor_model_begin) / sizeof(uint32_t);
  Model possible = wanted;
  for (size_t word = 0; word < possible.size(); ++word) {
    if (word - name >= kNameWords) possible[word] &= machines[word];
  }
  if (possible != wanted) std::copy_n(&machines[name], kNameWords, &possible[name]);
  return possible;
}

void take(const Model& model) {
  if (model == Model() || model_bytes() == 0) return;
  if (resolved_for != model) {
    resolved_for = model;
    give_to_libgcc(as_far_as_possible(model));
    resolve_functions_again();
  }
  give_to_libgcc(model);
}

}  // namespace

void remember_machines_processor() {
  std::memcpy(machines.data(), tickrec_processor_model_begin, model_bytes());
  resolved_for = machines;
}

// libgcc has asked as the library was loaded, where cpuid is not recorded.
void ask_for_processor_model() {
  int (*volatile const ask)() = __cpu_indicator_init;  // A direct call could not reach null.
  if (ask == nullptr) return;
  std::memset(tickrec_processor_model_begin, 0, model_bytes());
  ask();
  std::memcpy(world_header().processor_model, tickrec_processor_model_begin, model_bytes());
  run_aside([](int) { take_processor_model(); });
}

void take_processor_model() { take(std::to_array(world_header().processor_model)); }

// A new room's constructors run before its world has the model.
void take_processor_model_for_constructors() {
  if (model_bytes() == 0) return;
  if (exchange().call == Call::kResume) return take_processor_model();
  Model model = machines;
  ask_loader(is_live_room() ? Request::kLogState : Request::kRecallState, kSubject, 0, model.data(),
             sizeof model);
  take(model);
}

}  // namespace tickrec::ingame
