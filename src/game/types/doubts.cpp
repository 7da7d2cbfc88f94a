#include "game/types/doubts.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "game/types/address_search.hpp"
#include "game/types/hand_over.hpp"

namespace tickrec::types {
namespace {

using ingame::kLibraryAddress;

constexpr uint64_t kLargestLowTag = 7;
// In a node of the standard library's.
constexpr uint64_t kHashKeyOffset = 8;
constexpr uint64_t kTreeKeyOffset = 32;
constexpr size_t kMostDoubts = 5;

// Whether these two highest bytes are a usual tag: one byte of flags or of a count, or a NaN's.
// One random pair in 121 is.
bool is_usual_tag(uint64_t tag) {
  constexpr uint64_t kNan = 0x7ff0;
  return tag >> 8 == 0 || (tag & 0xff) == 0 || (tag & kNan) == kNan;
}

class Search {
 public:
  Search(const WorldView& world, const TypeChanges& changes, Transplant& transplant,
         const Migration* migration)
      : world_(world),
        header_(world.header()),
        relocation_(transplant.relocation()),
        places_(transplant.places()),
        migration_(migration),
        keyed_table_(changes.address_keyed_table()) {}

  std::vector<std::string> run() {
    const BytesView bytes =
        world_.bytes(ingame::kGlobalsAddress, header_.heap_end - ingame::kGlobalsAddress);
    for_each_possible_address(bytes.substr(0, bytes.size() - 2), [&](size_t start) {
      uint64_t pointer = 0;
      std::memcpy(&pointer, bytes.data() + start, kAddressBytes);
      if (pointer < kLibraryAddress || pointer > header_.heap_end || doubts_.size() >= kMostDoubts)
        return;
      const uint64_t address = ingame::kGlobalsAddress + start;
      if (moves(pointer) && is_beyond_chance(address, pointer)) judge(address, pointer);
    });
    return std::move(doubts_);
  }

 private:
  // Whether it could point to something that the patch moves. Most of a library could not: a
  // pointer is to the start of a function, a table or a text, but for a tag in its lowest bits.
  bool moves(uint64_t pointer) {
    if (pointer >= header_.heap_begin) return migration_ != nullptr && migration_->moves(pointer);
    const Program& program = world_.program();
    if (!program.holds(pointer)) return false;
    const elf::Symbol* symbol = program.file().symbol_at(pointer);
    if (symbol == nullptr)
      return program.literal_at(pointer) && relocation_.translate(pointer) != pointer;
    const bool is_code = symbol->kind == elf::Symbol::Kind::kFunction;
    if (is_code && pointer - symbol->address > kLargestLowTag) return false;
    const uint64_t target = is_code ? symbol->address : pointer;
    return relocation_.translate(target) != target;
  }

  // Six random bytes often spell some address in a large world, so a tagged pointer must show more.
  // journal/doubtful-hand-overs.md works out the odds.
  bool is_beyond_chance(uint64_t address, uint64_t pointer) const {
    const uint64_t tag = world_.read(address) >> 8 * kAddressBytes;
    if (tag == 0) return true;
    if (address % 8 != 0) return false;
    if (pointer >= header_.heap_begin)
      return is_usual_tag(tag) && places_.path_of_target(pointer, nullptr);
    const elf::Symbol* symbol = world_.program().file().symbol_at(pointer);
    return is_usual_tag(tag) || (symbol != nullptr && symbol->address == pointer);
  }

  bool is_tagged_function(uint64_t pointer) const {
    const elf::Symbol* symbol =
        pointer < header_.heap_begin ? world_.program().file().symbol_at(pointer) : nullptr;
    return symbol != nullptr && symbol->kind == elf::Symbol::Kind::kFunction &&
           symbol->address != pointer;
  }

  void judge(uint64_t address, uint64_t pointer) {
    const bool is_plain =
        address % 8 == 0 && world_.read(address) == pointer && !is_tagged_function(pointer);
    const Type* type = places_.type_at(address);
    const bool is_number = type != nullptr && type->is_number();
    if (is_number && (type->size != 8 || places_.locate(address).address != address)) return;
    if (type != nullptr && (type->kind == TICKREC_TYPE_TEXT || type->kind == TICKREC_TYPE_STRING))
      return;
    if (is_number || !is_plain) {
      if (address >= header_.heap_begin && blocks().target_of(address) == nullptr)
        return;  // Freed.
      doubt(address, pointer,
            fmt::format("may be {} pointer",
                        is_number ? "an integer that is a" : "a tagged or unaligned"),
            "It was not corrected");
    } else if ((type == nullptr || !type->owns_elements()) && is_key(address)) {
      doubt(address, pointer, fmt::format("may be a key of {}, and is a pointer", *keyed_table_),
            "The table was not put back in order");
      keyed_table_.reset();
    }
  }

  const HeapBlocks& blocks() { return blocks_ ? *blocks_ : blocks_.emplace(world_); }

  bool is_key(uint64_t address) {
    if (!keyed_table_) return false;
    const HeapBlocks::Block* node = blocks().target_of(address);
    if (node == nullptr) return false;
    const uint64_t first_word = world_.read(node->payload);
    if (address == node->payload + kTreeKeyOffset) {
      const bool has_colour = static_cast<uint32_t>(first_word) <= 1;
      const uint64_t parent = world_.read(node->payload + 8);
      return has_colour && parent >= ingame::kGlobalsAddress && parent < header_.heap_end;
    }
    const HeapBlocks::Block* next = blocks().target_of(first_word);
    return address == node->payload + kHashKeyOffset &&
           (first_word == 0 || (next != nullptr && next->payload == first_word));
  }

  void doubt(uint64_t address, uint64_t pointer, std::string_view what, std::string_view harm) {
    doubts_.push_back(fmt::format("{} {} to {}, which the patch moves. {}, so the patched world {}",
                                  places_.locate(address).name, what, places_.locate(pointer).name,
                                  harm, kDoubt));
  }

  const WorldView& world_;
  const ingame::WorldHeader header_;
  Relocation& relocation_;
  const Locator& places_;
  const Migration* migration_;
  std::optional<std::string> keyed_table_;  // Until it has been named.
  std::optional<HeapBlocks> blocks_;
  std::vector<std::string> doubts_;
};

}  // namespace

std::vector<std::string> find_doubts(const WorldView& original, const TypeChanges& changes,
                                     Transplant& transplant, const Migration* migration) {
  return Search(original, changes, transplant, migration).run();
}

}  // namespace tickrec::types
