#include "graft/write_marks.hpp"

#include <xxhash.h>

#include "game/loader/code_map.hpp"
#include "game/loader/marks_header.hpp"
#include "state/types/decoder.hpp"

namespace tickrec::graft {
namespace {

constexpr char kCall = '\xe8', kJump = '\xe9', kShortJump = '\xeb';
constexpr uint64_t kJumpBytes = 5, kShortJumpBytes = 2, kDistanceBytes = 4;

void require(bool is_possible) {
  if (!is_possible) fail(Cause::kRefused, "the marks cannot be moved");
}

void add_to_distance(Bytes& code, uint64_t at, uint64_t change) {
  const uint32_t distance = elf::entry_at<uint32_t>(code, at) + change;
  std::memcpy(&code[at], &distance, sizeof distance);
}

// `code` lies at `address`. Zero unless it has a jump at that offset.
uint64_t target_of_jump(BytesView code, uint64_t address, uint64_t at) {
  if (at >= code.size() || code.size() - at < kJumpBytes || code[at] != kJump) return 0;
  return address + at + kJumpBytes + elf::entry_at<int32_t>(code, at + 1);
}

// The marked copy is shifted as a whole, with the patch's segments. Each detour follows its piece.
class MarkMover {
 public:
  MarkMover(const Placement& placement, const Addresses& addresses, const Image& image)
      : placement_(placement),
        patch_(placement.patch()),
        addresses_(addresses),
        linked_(image.code()) {
    ByteReader in(patch_.contents(game::kMarksSection));
    header_ = in.fixed<game::MarksHeader>();
    code_ = patch_.file().from(header_.code_address);
    require(header_.magic == game::MarksHeader::kMagic && code_.size() == header_.code_bytes &&
            XXH3_64bits(code_.data(), code_.size()) == header_.code_digest && !linked_.empty());
    old_detours_ = in.raw(code_.size());
    copy_ = in.raw(header_.copy_bytes);
    instructions_ = game::CodeMap::decode(in.rest());
    shift_ = addresses.shifted(header_.copy_address) - header_.copy_address;
    is_jump_.resize(code_.size());
    for (const auto& [address, bytes] : linked_)
      segments_[address] = {Bytes(bytes.size(), elf::kTrap), std::vector<bool>(bytes.size())};
  }

  Bytes move() && {
    std::vector<uint64_t> places;
    for (const game::MappedInstruction& instruction : instructions_) {
      require(instruction.original_offset < code_.size());
      places.push_back(addresses_.moved(header_.code_address + instruction.original_offset));
      move_jump(instruction, places.back());
    }
    for (size_t i = 0; i < instructions_.size(); ++i) {
      const uint64_t at = instructions_[i].original_offset;
      const uint64_t end =
          i + 1 < instructions_.size() ? instructions_[i + 1].original_offset : code_.size();
      require(at < end);
      move_instruction(instructions_[i], code_.substr(at, end - at), places[i]);
    }
    for (const auto& [function, entry] : placement_.entries())
      put(entry, linked(entry, kJumpBytes));
    keep_tables();
    for (const auto& [address, target] : short_jumps_) finish_short_jump(address, target);

    const auto& [last_address, last] = *linked_.rbegin();
    game::MarksHeader header{.code_address = linked_.begin()->first,
                             .code_bytes = last_address + last.size() - linked_.begin()->first,
                             .copy_address = header_.copy_address + shift_,
                             .copy_bytes = copy_.size()};
    for (const auto& [address, bytes] : linked_)
      header.code_digest = XXH3_64bits_withSeed(bytes.data(), bytes.size(), header.code_digest);
    for (size_t i = 0; i < places.size(); ++i)
      instructions_[i].original_offset = places[i] - header.code_address;
    Bytes section;
    ByteWriter(section).fixed(header);
    for (const auto& [address, segment] : segments_) section += segment.detours;
    return section + copy_ + game::CodeMap::encode(instructions_);
  }

 private:
  struct Segment {
    Bytes detours;
    std::vector<bool> is_taken;
  };

  BytesView linked(uint64_t address, uint64_t size) const {
    const auto after = linked_.upper_bound(address);
    require(after != linked_.begin());
    return elf::slice(std::prev(after)->second, address - std::prev(after)->first, size);
  }

  // A jump may reach past its own piece, and so meet a new neighbour.
  bool is_free(uint64_t address, uint64_t size) const {
    const auto after = segments_.upper_bound(address);
    if (after == segments_.begin()) return false;
    const auto& [start, segment] = *std::prev(after);
    for (uint64_t at = address - start; at < address - start + size; ++at) {
      if (at >= segment.is_taken.size() || segment.is_taken[at]) return false;
    }
    return true;
  }

  void put(uint64_t address, BytesView bytes) {
    require(is_free(address, bytes.size()));
    auto& [start, segment] = *std::prev(segments_.upper_bound(address));
    bytes.copy(&segment.detours[address - start], bytes.size());
    std::fill_n(segment.is_taken.begin() + static_cast<int64_t>(address - start), bytes.size(),
                true);
  }

  // If the instruction's detour is a jump to its copy, directly or by way of a short one.
  void move_jump(const game::MappedInstruction& instruction, uint64_t place) {
    const uint64_t at = instruction.original_offset;
    const bool is_short = old_detours_[at] == kShortJump && at + 1 < code_.size();
    const uint64_t jump =
        is_short ? at + kShortJumpBytes + static_cast<int8_t>(old_detours_[at + 1]) : at;
    const uint64_t target = header_.copy_address + instruction.copy_offset;
    if (target == 0 || target_of_jump(old_detours_, header_.code_address, jump) != target) return;
    std::fill_n(is_jump_.begin() + static_cast<int64_t>(jump), kJumpBytes, true);
    std::fill_n(is_jump_.begin() + static_cast<int64_t>(at), kShortJumpBytes, true);
    if (!patch_.piece_at(header_.code_address + at)) return;  // After a call that never returns.
    if (is_short) {
      put(place, old_detours_.substr(at, kShortJumpBytes));
      short_jumps_.emplace_back(place, target + shift_);
    } else {
      put_jump(place, target + shift_);
    }
  }

  void put_jump(uint64_t address, uint64_t target) {
    Bytes jump{kJump};
    ByteWriter(jump).fixed(static_cast<uint32_t>(target - address - kJumpBytes));
    put(address, jump);
  }

  void finish_short_jump(uint64_t address, uint64_t target) {
    int distance = INT8_MIN;
    while (distance < INT8_MAX && !is_free(address + kShortJumpBytes + distance, kJumpBytes))
      ++distance;
    put_jump(address + kShortJumpBytes + distance, target);
    auto& [start, segment] = *std::prev(segments_.upper_bound(address));
    segment.detours[address + 1 - start] = static_cast<char>(distance);
  }

  void move_instruction(const game::MappedInstruction& instruction, BytesView bytes,
                        uint64_t place) {
    const uint64_t at = instruction.original_offset, address = header_.code_address + at;
    const std::optional<PieceId> id = patch_.piece_at(address);
    if (!id) return;  // Padding.
    bytes = bytes.substr(0, patch_.piece(*id).address + patch_.piece(*id).size - address);
    const uint64_t in_copy = instruction.copy_offset + instruction.mark_bytes;
    const uint64_t moved_from_copy = place - address - shift_;
    Bytes detour(linked(place, bytes.size()));
    if (target_of_jump(copy_, header_.copy_address, in_copy) == address) {  // A call.
      add_to_distance(copy_, in_copy + 1, moved_from_copy);
      if (old_detours_.substr(at, bytes.size()) != bytes) {  // It goes straight to the copy.
        detour = old_detours_.substr(at, bytes.size());
        require(bytes.size() >= kJumpBytes && detour[bytes.size() - kJumpBytes] == kCall);
        add_to_distance(detour, bytes.size() - kDistanceBytes, -moved_from_copy);
      }
      return put(place, detour);
    }
    for (const elf::Reference& reference : patch_.references_in(address, bytes.size())) {
      const uint64_t field = reference.place - address;
      require(field > 0 && reference.form != elf::Reference::Form::kDistance64);
      if (reference.bytes() > kDistanceBytes) {
        require(in_copy < copy_.size() && field + reference.bytes() <= copy_.size() - in_copy);
        detour.copy(&copy_[in_copy + field], reference.bytes(), field);
        continue;
      }
      // A jump stays within the copy. Only an operand has a ModRM byte of this form.
      if (reference.bytes() < kDistanceBytes || (bytes[field - 1] & 0xc7) != 0x05) continue;
      add_to_distance(copy_, in_copy + field,
                      elf::entry_at<uint32_t>(detour, field) -
                          elf::entry_at<uint32_t>(bytes, field) + moved_from_copy);
    }
    if (!is_jump_[at] && old_detours_.substr(at, bytes.size()) == bytes) put(place, detour);
    if (const auto field = operand_within(patch_.piece(*id), address, bytes))
      add_to_distance(copy_, in_copy + *field, moved_from_copy);
  }

  // The offset of a field that leads into the instruction's own piece, as to a table there, and
  // that the assembler has settled.
  std::optional<uint64_t> operand_within(const elf::Piece& piece, uint64_t address,
                                         BytesView bytes) {
    constexpr uint64_t kLongestInstructionBytes = 15;
    bytes = bytes.substr(0, kLongestInstructionBytes);
    for (uint64_t field = 1; field + kDistanceBytes <= bytes.size(); ++field) {
      // An immediate of up to four bytes may follow.
      const uint64_t near = address + field + kDistanceBytes + elf::entry_at<int32_t>(bytes, field);
      if ((bytes[field - 1] & 0xc7) != 0x05 || !(piece.holds(near) || piece.holds(near + 4)) ||
          !patch_.references_in(address + field, kDistanceBytes).empty())
        continue;
      const cs_insn* const decoded = decoder_.decode(address, bytes);
      require(decoded != nullptr);
      if (!decoder_.is_in(CS_GRP_JUMP) &&
          decoder_.target() == address + decoded->size + elf::entry_at<int32_t>(bytes, field))
        return field;
    }
    return std::nullopt;
  }

  // Assembly may have data among its code, which the old detours have left as it is.
  void keep_tables() {
    for (PieceId id = 0; id < patch_.piece_count(); ++id) {
      const elf::Piece& piece = patch_.piece(id);
      const uint64_t first = piece.address - header_.code_address;
      if (first >= code_.size()) continue;
      const uint64_t place = piece.address + addresses_.moved_by(id);
      for (uint64_t offset = 0; offset < std::min(piece.size, code_.size() - first); ++offset) {
        const uint64_t at = first + offset;
        if (old_detours_[at] == code_[at] && !is_jump_[at] && is_free(place + offset, 1))
          put(place + offset, linked(place + offset, 1));
      }
    }
  }

  const Placement& placement_;
  const Patch& patch_;
  const Addresses& addresses_;
  const std::map<uint64_t, BytesView> linked_;
  types::Decoder decoder_;
  game::MarksHeader header_;
  BytesView code_, old_detours_;
  Bytes copy_;
  std::vector<game::MappedInstruction> instructions_;
  uint64_t shift_ = 0;
  std::vector<bool> is_jump_;  // Of the old detours.
  std::map<uint64_t, Segment> segments_;
  std::vector<std::pair<uint64_t, uint64_t>> short_jumps_;  // With their targets.
};

}  // namespace

Bytes moved_write_marks(const Placement& placement, const Addresses& addresses,
                        const Image& image) {
  // A mark has the address of a global, and may stand for those beside it too.
  const Patch& patch = placement.patch();
  for (PieceId id = 0; id < patch.piece_count(); ++id) {
    if (patch.region(id) == Region::kWorld && placement.home(id) != 0 &&
        addresses.moved_by(id) != 0)
      return "";
  }
  try {
    return MarkMover(placement, addresses, image).move();
  } catch (const Error&) {
    return "";
  }
}

}  // namespace tickrec::graft
