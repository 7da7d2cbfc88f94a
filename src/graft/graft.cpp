#include "graft/graft.hpp"

#include <future>
#include <set>

#include "game/runtime/thread_table.hpp"
#include "game/server/canary.hpp"
#include "graft/addresses.hpp"
#include "graft/globals.hpp"
#include "graft/initialisers.hpp"
#include "graft/layouts.hpp"
#include "graft/numbered_statics.hpp"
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

// By the recorded build's addresses. Code finds thread_local variables by a key that they may
// share.
Ranges variables_near_a_change(const Placement& placement, const Changes& changes) {
  const Patch& patch = placement.patch();
  const auto is_near = [&](PieceId user) {
    return changes.affect(user) || std::ranges::any_of(patch.users_of(user), [&](PieceId caller) {
             return placement.is_changed(caller) && changes.affect(caller);
           });
  };
  Ranges found;
  for (PieceId id = 0; id < patch.piece_count(); ++id) {
    if (patch.region(id) == Region::kWorld && placement.home(id) != 0 &&
        std::ranges::any_of(patch.users_of(id), is_near))
      found.add(placement.home(id), patch.piece(id).size);
  }
  for (const auto& [place, word] : patch.loaded_words()) {
    const auto key = word.type == R_X86_64_DTPMOD64 ? patch.piece_at(place) : std::nullopt;
    if (key && std::ranges::any_of(patch.users_of(*key), is_near))
      found.add(0, ingame::kLibraryAddress);
  }
  return found;
}

}  // namespace

struct Graft::Parts {
  Parts(const types::Program& recorded_program, const types::Program& patched,
        const Options& options);

  Build recorded;
  std::optional<Patch> patch;
  std::optional<Placement> placement;
  std::optional<Changes> changes;
  Findings findings;
  Ranges near_a_change;
  bool changes_anything = true;
  bool may_change_step_0 = true;
  bool changes_only_assets = false;
  SharedBytes library;
  Bytes load_probe;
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
  if (recorded_program.file().symbol_named(ingame::kThreadsSymbol) != nullptr &&
      recorded_program.file().symbol_named(ingame::kCanarySymbol) != nullptr &&
      patched.file().symbol_named(ingame::kCanarySymbol) == nullptr) {
    findings.obstacles.push_back({Reason::kBuild, "", "the patch has another stack canary",
                                  "Link it with this version of tickrec's SDK."});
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
  changes.emplace(*placement);
  changes_anything = !changes->are_none() || options.moves_all_code;
  may_change_step_0 = changes->may_affect_step_0();
  changes_only_assets = changes->are_only_to_assets();
  // The checks of a large build take seconds, and so does its link.
  const bool is_large = patched.file().bytes().size() >= SharedBytes::kLargeBytes;
  auto linking = std::async(is_large ? std::launch::async : std::launch::deferred,
                            [&] { return SharedBytes::for_processes(relink(*placement)); });
  check_globals(*placement, *changes, options.afresh, findings);
  // With the same code and constants, other names for the same bytes make no difference.
  if (changes_anything) {
    check_layouts(*placement, findings);
    check_numbered_statics(*placement, findings);
    check_table_orders(*placement, *changes, findings);
    near_a_change = variables_near_a_change(*placement, *changes);
    find_retired_symbols(*placement, findings);
    find_changed_coroutines(*placement, findings);
    if (patched.definition().owns_its_memory) load_probe = changes->recorded_with_traps();
  }
  findings.obstacles = in_order(std::move(findings.obstacles));
  try {
    if (findings.obstacles.empty()) library = linking.get();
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
const SharedBytes& Graft::library() const { return parts_->library; }
const Bytes& Graft::load_probe() const { return parts_->load_probe; }
bool Graft::may_change_step_0() const { return parts_->may_change_step_0; }
bool Graft::changes_only_assets() const { return parts_->changes_only_assets; }
const std::vector<std::string>& Graft::new_globals() const { return parts_->findings.new_globals; }

std::map<uint64_t, uint64_t> Graft::side_memory() const {
  if (new_globals().empty()) return {};
  const Addresses addresses(*parts_->placement);
  return {{addresses.side_address(), addresses.side_bytes()}};
}

bool Graft::is_near_a_change(const elf::Symbol& variable) const {
  return parts_->near_a_change.overlaps(variable.address);
}

bool Graft::may_change_initialiser(const elf::Symbol& guard) const {
  return graft::may_change_initialiser(*parts_->placement, *parts_->changes, guard);
}

std::vector<Obstacle> Graft::obstacles_in(BytesView world) const {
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

  for (const auto& [address, size, obstacle] : findings.if_written) {
    if (value_in(world, address - ingame::kWorldAddress, size) !=
        value_in(parts_->recorded.file().from(address), 0, size))
      obstacles.push_back(obstacle);
  }
  return in_order(std::move(obstacles));
}

std::optional<Obstacle> Graft::obstacle_at(uint64_t instruction) const {
  return parts_->placement ? replaced_code_at(*parts_->placement, instruction) : std::nullopt;
}

}  // namespace tickrec::graft
