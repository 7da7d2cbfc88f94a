#include "state/hand_over/parked_calls.hpp"

#include "base/text.hpp"
#include "state/compare/code_comparer.hpp"
#include "state/hand_over/refusal.hpp"
#include "state/types/frame_tables.hpp"
#include "state/types/threads.hpp"

namespace tickrec::types {
namespace {

// Gives `misfit` a clause for each frame or variable that does not suit the patch.
std::vector<Census::Start> read_frames(BuildPair& builds, const WorldView& world,
                                       const std::function<void(const std::string&)>& misfit) {
  std::vector<Census::Start> starts;
  const FrameTables* const patched = builds.types(kPatched).frames();
  for (const auto& [address, thread] : threads_of(world.program(), world.world())) {
    for (const Frame& frame : frames_of(world, thread.stack)) {
      const std::optional<uint64_t> place = same_place_in_patch(builds, frame.instruction);
      if (!place || patched == nullptr) {
        const elf::Symbol* const function = world.program().file().symbol_at(frame.instruction);
        misfit(fmt::format("a thread waits inside {}, which the patch changes",
                           function != nullptr ? display_name(*function) : "unknown code"));
        continue;
      }
      const std::vector<FrameVariable>& variables = patched->variables_at(*place);
      for (const Local& local : locals_of(world, frame)) {
        const auto namesake = std::ranges::find(variables, local.name, &FrameVariable::name);
        if (namesake == variables.end()) continue;
        const Match& match = builds.match(*local.type, *namesake->type);
        if (match.same_bytes) {
          starts.push_back({&match, thread.stack.copy_of(local.address), nullptr, true});
        } else {
          misfit(fmt::format("a thread's stack has {}, whose type the patch changes", local.name));
        }
      }
    }
  }
  return starts;
}

}  // namespace

std::optional<uint64_t> same_place_in_patch(BuildPair& builds, uint64_t instruction) {
  const elf::Symbol* const function = builds.program(kOriginal).file().symbol_at(instruction);
  const elf::Symbol* const patched =
      function != nullptr ? builds.relocation().counterpart(*function) : nullptr;
  if (patched == nullptr) return std::nullopt;
  const Both<uint64_t> places{instruction, patched->address + (instruction - function->address)};
  const auto rules = for_both([&](Side side) {
    const FrameTables* const tables = builds.types(side).frames();
    return tables != nullptr ? tables->rule_at(places[side]) : nullptr;
  });
  const auto [before, after] = rules;
  const bool keeps_its_shape = function->size == patched->size && before != nullptr &&
                               after != nullptr && before->base == after->base &&
                               before->end == after->end && before->saved == after->saved;
  if (!keeps_its_shape && !is_body_unchanged(builds, *function)) return std::nullopt;
  return places[kPatched];
}

std::vector<Census::Start> parked_variables(BuildPair& builds, const WorldView& world) {
  return read_frames(builds, world, [](const std::string&) {});
}

void check_parked_calls(BuildPair& builds, const WorldView& world) {
  read_frames(builds, world,
              [](const std::string& clause) { refuse_hand_over(printable(clause)); });
}

}  // namespace tickrec::types
