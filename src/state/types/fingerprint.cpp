#include "state/types/fingerprint.hpp"

#include "state/types/address_search.hpp"
#include "state/types/elements.hpp"
#include "state/types/number.hpp"

namespace tickrec::types {
namespace {

// Even with a tag in its top bits.
bool may_be_address(uint64_t word) {
  constexpr uint64_t kMask = (uint64_t{1} << 8 * kAddressBytes) - 1;
  return (word & kMask) >> 33 == ingame::kWorldAddress >> 33;
}

class Fingerprint {
 public:
  // It looks into `depth` containers and variants within one another.
  Fingerprint(const WorldView& world, Side side, int depth = 0)
      : world_(world), side_(side), depth_(depth) {}

  uint64_t value() const { return hash_; }

  void add(const Match& match, uint64_t address, bool follows_pointers) {
    const Type& type = *match.types[side_];
    if (!match.is_compatible) return;
    if (type.is_number()) {
      const Scalar number = decode_number(type, world_.bytes(address, type.size));
      const auto* whole = std::get_if<int64_t>(&number);
      mix(std::hash<Scalar>()(whole != nullptr ? Scalar(static_cast<uint64_t>(*whole)) : number));
    } else if (type.is_string()) {
      const Elements text = elements_of(world_, type, address);
      mix(text.count > 0 ? world_.bytes(text.first, text.count) : "");
    } else if (type.kind == Kind::kText) {
      const BytesView text = world_.bytes(address, type.size);
      mix(text.substr(0, text.find('\0')));
    } else if (type.is_pointer()) {
      if (follows_pointers) add_target(match, pointer_at(world_, type, address));
    } else if (type.kind == Kind::kStruct) {
      for (const Match::Member& member : match.members)
        add(*member.match, address + member.fields[side_]->offset, follows_pointers);
    } else if (type.kind == Kind::kArray && match.original().length() == match.patched().length()) {
      for (uint64_t at = 0; at < type.size; at += type.element->size)
        add(*match.element, address + at, follows_pointers);
    } else if (depth_ > 0 && follows_pointers) {
      add_contents(match, address);
    }
  }

 private:
  void add_contents(const Match& match, uint64_t address) {
    const Type& type = *match.types[side_];
    if (type.kind == Kind::kUnion || type.kind == Kind::kOpaque) {
      if (match.same_bytes) add_all_but_addresses(address, type.size);
    } else if (type.kind == Kind::kVariant) {
      const Field* held = alternative_of(world_, type, address);
      for (size_t i = 0; i < match.members.size(); ++i) {
        if (match.members[i].fields[side_] == held)
          mix(i + print_of(*match.members[i].match, address));
      }
    } else if (type.kind == Kind::kOptional || type.is_container()) {
      const Elements elements = elements_of(world_, type, address);
      uint64_t sum = 0;
      for (uint64_t i = 0; i < elements.count; ++i)
        sum += types::mix(type.is_table() ? 0 : i, print_of(*match.element, elements.address(i)));
      mix(sum);
    }
  }

  uint64_t print_of(const Match& match, uint64_t address) const {
    Fingerprint inner(world_, side_, depth_ - 1);
    inner.add(match, address, true);
    return inner.value();
  }

  void add_all_but_addresses(uint64_t address, uint64_t size) {
    for (uint64_t at = 0; at < size; at += sizeof at) {
      uint64_t word = 0;
      world_.bytes(address + at, std::min(sizeof at, size - at))
          .copy(reinterpret_cast<char*>(&word), sizeof word);
      if (!may_be_address(word)) mix(word);
    }
  }

  void add_target(const Match& pointer, uint64_t target) {
    const Type* type = pointer.types[side_]->element;
    if (const elf::Symbol* symbol = world_.program().file().symbol_at(target)) {
      mix(symbol->name.substr(0, symbol->name.find('.')));
    } else if (type != nullptr && type->is_character) {
      mix(world_.text_at(target).value_or(""));
    } else if (pointer.element != nullptr && world_.has(target, type->size)) {
      add(*pointer.element, target, false);
    }
  }

  void mix(BytesView bytes) { mix(std::hash<BytesView>()(bytes)); }
  void mix(uint64_t number) { hash_ = types::mix(hash_, number); }

  const WorldView& world_;
  const Side side_;
  const int depth_;
  uint64_t hash_ = 0;
};

}  // namespace

uint64_t fingerprint_of(const WorldView& world, const Match& match, Side side, uint64_t address) {
  Fingerprint fingerprint(world, side);
  fingerprint.add(match, address, true);
  return fingerprint.value();
}

uint64_t full_fingerprint_of(const WorldView& world, const Match& match, Side side,
                             uint64_t address) {
  constexpr int kDeepest = 4;
  Fingerprint fingerprint(world, side, kDeepest);
  fingerprint.add(match, address, true);
  return fingerprint.value();
}

}  // namespace tickrec::types
