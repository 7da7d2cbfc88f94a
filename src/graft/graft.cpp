#include "graft/graft.hpp"

#include <future>
#include <set>

#include "graft/globals.hpp"
#include "graft/initialisers.hpp"
#include "graft/layouts.hpp"
#include "graft/parked.hpp"
#include "graft/relinker.hpp"
#include "graft/retired.hpp"
#include "graft/table_orders.hpp"

namespace tickrec::graft {
namespace {

std::vector<Obstacle> in_order(std::vector<Obstacle> obstacles) {
  std::ranges::sort(obstacles, {},
                    [](const Obstacle& one) { return std::tie(one.reason, one.what); });
  obstacles.erase(std::ranges::unique(obstacles).begin(), obstacles.end());
  return obstacles;
}

// Without the zeros at its end, which a library's file may leave out.
BytesView value_in(BytesView bytes, uint64_t offset, uint64_t size) {
  bytes = bytes.substr(std::min(offset, bytes.size()), size);
  return bytes.substr(0, bytes.find_last_not_of('\0') + 1);
}

}  // namespace

struct Graft::Parts {
  Parts(const types::Program& recorded_program, const types::Program& patched,
        const Options& options);

  Build recorded;
  std::optional<Patch> patch;
  std::optional<Placement> placement;
  Findings findings;
  bool changes_anything = true;
  bool may_change_step_0 = true;
  Bytes library;
};

Graft::Parts::Parts(const types::Program& recorded_program, const types::Program& patched,
                    const Options& options)
    : recorded(recorded_program) {
  const elf::Section* const section = patched.file().section(elf::kPiecesSection);
  std::optional<elf::PieceTable> table =
      elf::PieceTable::decode(section != nullptr ? section->data : "");
  if (!table) {
    findings.obstacles.push_back(
        {Reason::kBuild, "", "the patch has no table of its pieces",
         "Link it with this version of tickrec's SDK, which says why if it cannot make one."});
    return;
  }
  if (recorded_program.definition().owns_its_memory != patched.definition().owns_its_memory) {
    findings.obstacles.push_back({Reason::kBuild, "", "only one of the two builds has OWN_MEMORY",
                                  "Build the patch as the recorded build was built."});
    return;
  }
  // Reading the debug information takes longer than all the rest.
  auto recorded_types = std::async([&] { recorded_program.types(); });
  patch.emplace(patched, std::move(*table));
  patched.types();
  recorded_types.get();

  placement.emplace(recorded, *patch, options.moves_all_code);
  const Changes changes(*placement);
  changes_anything = !changes.are_none() || options.moves_all_code;
  may_change_step_0 = changes.may_affect_step_0();
  check_globals(*placement, changes, options.afresh, findings);
  // With the same code and constants, other names for the same bytes make no difference.
  if (changes_anything) {
    check_layouts(*placement, findings);
    check_table_orders(*placement, changes, findings);
    check_initialisers(*placement, changes, findings);
    find_retired_symbols(*placement, findings);
    find_changed_coroutines(*placement, findings);
  }
  findings.obstacles = in_order(std::move(findings.obstacles));
  try {
    if (findings.obstacles.empty()) library = relink(*placement);
  } catch (const Error& error) {
    if (error.cause() != Cause::kRefused) throw;
    findings.obstacles.push_back(
        {Reason::kBuild, "", error.what(), "It can still be played from step 0."});
  }
}

Graft::Graft(const types::Program& recorded, const types::Program& patched,
             const Options& options) {
  try {
    parts_ = std::make_unique<Parts>(recorded, patched, options);
  } catch (const Error& error) {
    elf::require_sound(error.cause() != Cause::kDamaged);
    throw;
  }
  TICKREC_ASSERT(obstacles().empty() != library().empty());  // Rule 22.
}

Graft::~Graft() = default;

const std::vector<Obstacle>& Graft::obstacles() const { return parts_->findings.obstacles; }
bool Graft::depends_on_world() const { return parts_->placement && parts_->changes_anything; }
const Bytes& Graft::library() const { return parts_->library; }
bool Graft::may_change_step_0() const { return parts_->may_change_step_0; }
const std::vector<std::string>& Graft::new_globals() const { return parts_->findings.new_globals; }

std::vector<Obstacle> Graft::obstacles_in(BytesView world, BytesView step_0) const {
  if (!depends_on_world()) return {};
  const Findings& findings = parts_->findings;
  std::vector<Obstacle> obstacles = parked_fibres(*parts_->placement, world);

  const std::vector<uint64_t> pointers = pointers_to_build(world);
  for (const auto& [address, size, obstacle] : findings.if_pointed_to) {
    const auto next = std::ranges::lower_bound(pointers, address);
    if (next != pointers.end() && *next - address < size) obstacles.push_back(obstacle);
  }
  for (const uint64_t pointer : pointers) {
    if (const auto obstacle = retired_literal_at(*parts_->placement, pointer))
      obstacles.push_back(*obstacle);
  }

  const auto add_written = [&](const std::vector<Findings::Conditional>& globals,
                               BytesView earlier) {
    for (const auto& [address, size, obstacle] : globals) {
      const uint64_t offset = address - ingame::kWorldAddress;
      const BytesView before = earlier.empty()
                                   ? value_in(parts_->recorded.file().from(address), 0, size)
                                   : value_in(earlier, offset, size);
      if (value_in(world, offset, size) != before) obstacles.push_back(obstacle);
    }
  };
  add_written(findings.if_written, "");
  add_written(findings.if_written_after_step_0, step_0);
  return in_order(std::move(obstacles));
}

std::optional<Obstacle> Graft::obstacle_at(uint64_t instruction) const {
  return parts_->placement ? replaced_code_at(*parts_->placement, instruction) : std::nullopt;
}

}  // namespace tickrec::graft
