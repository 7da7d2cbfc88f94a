#include "state/hand_over/thread_locals.hpp"

#include <set>
#include <tuple>

#include "state/hand_over/refusal.hpp"

namespace tickrec::types {
namespace {

// Each one's name, place and size, and then all their first values.
auto layout_of(const elf::File& library) {
  std::set<std::tuple<std::string_view, uint64_t, uint64_t>> variables;
  for (const elf::Symbol& symbol : library.symbols()) {
    if (symbol.kind == elf::Symbol::Kind::kThreadLocal)
      variables.emplace(symbol.name, symbol.address, symbol.size);
  }
  const elf::Section* const values = library.section(".tdata");
  return std::pair(variables, values != nullptr ? values->data : BytesView());
}

}  // namespace

void check_thread_locals(const BuildPair& builds) {
  if (builds.program(kOriginal).definition().keeps_thread_locals &&
      layout_of(builds.program(kOriginal).file()) != layout_of(builds.program(kPatched).file()))
    refuse_hand_over("the patch changes the game's thread_local variables");
}

}  // namespace tickrec::types
