#include "graft/retired.hpp"

#include <set>
#include <unordered_set>

#include "base/text.hpp"

namespace tickrec::graft {
namespace {

constexpr const char* kKeepIt =
    "Keep it in the patch as it was, or use `tickrec rebase` to move the mark to an unfixed build "
    "that has that change.";

void retire(const elf::Symbol& old, std::string_view why, Findings& findings) {
  // A pointer may be at a table's end. One into a function's middle is a return address.
  const uint64_t size = old.kind == elf::Symbol::Kind::kFunction ? 1
                        : types::is_vtable(old)                  ? old.size
                                                                 : old.size + 1;
  const std::string name = types::display_name(old);
  findings.if_pointed_to.push_back(
      {old.address,
       size,
       {Reason::kRetiredSymbol, name, fmt::format("the world points to {}, {}", name, why),
        kKeepIt}});
}

// A lambda's name is its position, so a patch that adds or swaps some gives one another's name. One
// edit among as many as before cannot do that.
void retire_siblings(const Placement& placement, Findings& findings) {
  const Patch& patch = placement.patch();
  std::map<PieceId, std::vector<const elf::Symbol*>> numbered;
  std::vector<PieceId> unsure;
  for (const Counterparts::Siblings& siblings : placement.counterparts().siblings()) {
    std::set<PieceId> changed;
    for (const elf::Symbol* symbol : siblings.patched) {
      const std::optional<PieceId> id = patch.piece_at(symbol->address);
      if (!id) continue;
      numbered[*id].push_back(placement.counterparts().of(*symbol));
      if (placement.is_changed(*id)) changed.insert(*id);
    }
    if (changed.size() > 1 || siblings.recorded.size() != siblings.patched.size())
      unsure.insert(unsure.end(), changed.begin(), changed.end());
  }
  while (!unsure.empty()) {
    const auto piece = numbered.extract(unsure.back());
    unsure.pop_back();
    if (!piece) continue;
    for (const elf::Symbol* old : piece.mapped()) {
      if (old != nullptr)
        retire(*old, "which cannot be told from others like it in the patch", findings);
    }
    // Such as what a std::function calls, which is the same for any lambda unless it is optimised.
    const std::vector<PieceId>& users = patch.users_of(piece.key());
    unsure.insert(unsure.end(), users.begin(), users.end());
  }
}

// A pointer to a row would then lead to another.
bool has_rows_reordered(const Placement& placement, const elf::Symbol& old, const elf::Symbol& now,
                        PieceId id) {
  constexpr uint64_t kMostRows = 512;
  const Patch& patch = placement.patch();
  const types::Catalogue::Global* const global = patch.program().types().global(now);
  if (global == nullptr || global->type->kind != types::Kind::kArray ||
      global->type->element->is_number())
    return false;
  const uint64_t row = global->type->element->size;
  std::vector<uint64_t> changed;
  for (uint64_t at = 0; row > 0 && at + row <= now.size && changed.size() < kMostRows; at += row) {
    if (!placement.is_same(id, at, row, old.address + at)) changed.push_back(at);
  }
  return std::ranges::any_of(changed, [&](uint64_t at) {
    return std::ranges::any_of(
        changed, [&](uint64_t from) { return placement.is_same(id, at, row, old.address + from); });
  });
}

}  // namespace

void find_retired_symbols(const Placement& placement, Findings& findings) {
  const Patch& patch = placement.patch();
  std::set<std::string_view> imports;
  for (const auto& [place, word] : patch.loaded_words()) imports.insert(word.symbol);
  for (const elf::Symbol& old : placement.recorded().file().symbols()) {
    if (old.kind == elf::Symbol::Kind::kThreadLocal) continue;
    const elf::Symbol* const now = placement.counterparts().of(old);
    const std::optional<PieceId> id = patch.piece_at(now != nullptr ? now->address : 0);
    if (old.source == elf::kGatesSymbol && !imports.contains(old.name)) {
      retire(old, "which the patch does not import", findings);
    } else if (!placement.kept().overlaps(old.address)) {
      retire(old,
             now == nullptr          ? "which the patch lacks"
             : now->size != old.size ? "which has another size in the patch"
                                     : "which cannot stay where it was",
             findings);
    } else if (id && patch.region(*id) == Region::kConstants && placement.is_changed(*id) &&
               placement.home(*id) == old.address &&
               has_rows_reordered(placement, old, *now, *id)) {
      retire(old, "whose rows the patch puts in another order", findings);
    }
  }
  retire_siblings(placement, findings);
}

std::vector<uint64_t> pointers_to_build(BytesView world) {
  // The two bytes above an address's low four are the same for all of them.
  constexpr auto kHigh = static_cast<uint16_t>(ingame::kLibraryAddress >> 32);
  constexpr size_t kBlockBytes = 64;
  const auto is_high_at = [bytes = reinterpret_cast<const uint8_t*>(world.data())](size_t at) {
    return static_cast<uint8_t>(bytes[at] == (kHigh & 0xff)) &
           static_cast<uint8_t>(bytes[at + 1] == kHigh >> 8);
  };
  const uint64_t end = world.size() >= sizeof(ingame::WorldHeader)
                           ? elf::entry_at<ingame::WorldHeader>(world).heap_begin
                           : 0;
  std::unordered_set<uint64_t> found;
  for (size_t block = sizeof(uint32_t); block + 1 < world.size(); block += kBlockBytes) {
    if (block + kBlockBytes < world.size()) {  // A compiler makes vector instructions of this.
      uint8_t has_any = 0;
      for (size_t at = 0; at < kBlockBytes; ++at) has_any |= is_high_at(block + at);
      if (has_any == 0) continue;
    }
    for (size_t at = block; at < std::min(block + kBlockBytes, world.size() - 1); ++at) {
      if (is_high_at(at) == 0) continue;
      uint64_t address = 0;
      std::memcpy(&address, &world[at - sizeof(uint32_t)], sizeof(uint32_t) + sizeof kHigh);
      if (address >= ingame::kLibraryAddress && address < end) found.insert(address);
    }
  }
  std::vector<uint64_t> addresses(found.begin(), found.end());
  std::ranges::sort(addresses);
  return addresses;
}

std::optional<Obstacle> retired_literal_at(const Placement& placement, uint64_t address) {
  constexpr size_t kMostShownBytes = 40;
  const Build& recorded = placement.recorded();
  const BytesView bytes = recorded.bytes(address, kMostShownBytes);
  const BytesView text = bytes.substr(0, bytes.find('\0'));
  if (recorded.region_of(address) != Region::kConstants || placement.kept().overlaps(address) ||
      recorded.file().symbol_at(address) != nullptr || text.empty())
    return std::nullopt;
  return Obstacle{
      Reason::kRetiredSymbol, printable(text),
      fmt::format("the world points to the literal \"{}\", which the patch lacks", printable(text)),
      kKeepIt};
}

}  // namespace tickrec::graft
