#include "graft/changes.hpp"

namespace tickrec::graft {
namespace {

std::optional<PieceId> piece_named(const Patch& patch, std::string_view name) {
  const elf::Symbol* const symbol = patch.file().symbol_named(name);
  return symbol != nullptr ? patch.piece_at(symbol->address) : std::nullopt;
}

// It may be of a later release than the recorded build's, but does the same for a game.
bool is_runtimes(const Patch& patch, PieceId id) {
  return std::ranges::any_of(patch.symbols_of(id), [](const elf::Symbol* symbol) {
    return elf::is_runtimes(*symbol) && !symbol->name.starts_with("tickrec_asset");
  });
}

}  // namespace

Changes::Changes(const Placement& placement)
    : placement_(placement),
      patch_(placement.patch()),
      definition_(piece_named(patch_, "tickrec_game_definition")),
      is_affected_(patch_.piece_count()) {
  const auto is_code = [&](PieceId id) { return patch_.region(id) == Region::kCode; };
  std::vector<PieceId> affected;
  for (PieceId id = 0; id < patch_.piece_count(); ++id) {
    if (placement.is_changed(id)) affected.push_back(id);
  }
  are_none_ = affected.empty();
  while (!affected.empty()) {
    const PieceId id = affected.back();
    affected.pop_back();
    if (is_affected_[id] || is_runtimes(patch_, id)) continue;
    is_affected_[id] = true;
    for (const PieceId user : patch_.users_of(id)) {
      const Region region = patch_.region(user);
      if (region != Region::kWorld && (region != Region::kConstants || !is_code(id)))
        affected.push_back(user);
    }
  }

  const std::vector<PieceId> set_up = set_up_functions();
  std::vector<bool> is_set_up(patch_.piece_count());
  for (const PieceId id : set_up) is_set_up[id] = true;
  std::vector<PieceId> others;
  for (const elf::Reference& reference : patch_.table().references) {
    if (reference.takes_address && is_code(reference.target) && !is_set_up[reference.target])
      others.push_back(reference.target);
  }
  const auto is_call = [&](const elf::Reference& reference) {
    return !reference.takes_address && is_code(reference.target);
  };
  is_only_for_set_up_ = patch_.reached_from(set_up, is_call);
  const std::vector<bool> is_played = patch_.reached_from(others, is_call);
  for (PieceId id = 0; id < patch_.piece_count(); ++id) {
    if (is_played[id]) is_only_for_set_up_[id] = false;
  }
}

std::vector<PieceId> Changes::set_up_functions() const {
  std::vector<PieceId> functions;
  const elf::Section* const constructors = patch_.file().section(".tickrec.constructors");
  if (const auto id =
          constructors != nullptr ? patch_.piece_at(constructors->address) : std::nullopt) {
    for (const elf::Reference& pointer : patch_.references_in(*id))
      functions.push_back(pointer.target);
  }
  elf::require_sound(definition_.has_value());
  for (const elf::Reference& pointer : patch_.references_in(*definition_)) {
    const uint64_t offset = pointer.place - patch_.piece(*definition_).address;
    if (offset == offsetof(tickrec_game, create) || offset == offsetof(tickrec_game, heap_bytes))
      functions.push_back(pointer.target);
  }
  return functions;
}

bool Changes::are_only_to_assets() const {
  const auto is_assets = [](const elf::Symbol* one) {
    return one->name.starts_with("tickrec_asset");
  };
  for (PieceId id = 0; id < patch_.piece_count(); ++id) {
    if (placement_.is_changed(id) && patch_.region(id) != Region::kFrames &&
        !is_runtimes(patch_, id) && std::ranges::none_of(patch_.symbols_of(id), is_assets))
      return false;
  }
  return true;
}

bool Changes::may_affect_step_0() const {
  if (are_none_) return false;
  if (patch_.program().definition().owns_its_memory || placement_.is_changed(*definition_) ||
      patch_.symbols_of(*definition_).size() != 1)
    return true;
  std::vector<PieceId> roots = set_up_functions();
  if (const auto runtime = piece_named(patch_, "tickrec_enter")) roots.push_back(*runtime);
  for (const auto& [place, word] : patch_.loaded_words()) {  // The table lacks these references.
    if (word.type == R_X86_64_IRELATIVE) return true;
    if (!word.symbol.starts_with("exported_")) continue;
    if (const auto exported = piece_named(patch_, word.symbol)) roots.push_back(*exported);
  }
  const std::vector<bool> is_reached = patch_.reached_from(
      roots, [&](const elf::Reference& reference) { return reference.target != definition_; });
  for (PieceId id = 0; id < patch_.piece_count(); ++id) {
    if (is_reached[id] && placement_.is_changed(id)) return true;
    // A function's frame says what it catches.
    if (patch_.region(id) == Region::kFrames && placement_.home(id) == 0 &&
        std::ranges::any_of(patch_.references_in(id), [&](const elf::Reference& reference) {
          return is_reached[reference.target] && patch_.region(reference.target) == Region::kCode;
        }))
      return true;
  }
  return false;
}

Bytes Changes::recorded_with_traps() const {
  constexpr char kTrap = '\xcc';
  std::vector<bool> is_touched(patch_.piece_count());
  std::vector<PieceId> touched;
  for (PieceId id = 0; id < patch_.piece_count(); ++id) {
    if (placement_.is_changed(id)) touched.push_back(id);
  }
  while (!touched.empty()) {
    const PieceId id = touched.back();
    touched.pop_back();
    if (is_touched[id] || is_runtimes(patch_, id)) continue;
    is_touched[id] = true;
    if (patch_.region(id) != Region::kCode)
      std::ranges::copy(patch_.users_of(id), std::back_inserter(touched));
  }
  Ranges alike;
  for (PieceId id = 0; id < patch_.piece_count(); ++id) {
    if (patch_.region(id) == Region::kCode && !is_touched[id] && placement_.home(id) != 0)
      alike.add(placement_.home(id), patch_.piece(id).size);
  }
  const elf::File& recorded = placement_.recorded().file();
  Bytes library(recorded.bytes());
  for (const elf::Symbol& symbol : recorded.symbols()) {
    if (symbol.kind != elf::Symbol::Kind::kFunction || elf::is_runtimes(symbol) ||
        alike.overlaps(symbol.address))
      continue;
    const BytesView code = recorded.from(symbol.address).substr(0, symbol.size);
    if (!code.empty())
      library.replace(code.data() - recorded.bytes().data(), code.size(), code.size(), kTrap);
  }
  return library;
}

}  // namespace tickrec::graft
