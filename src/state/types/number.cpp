#include "state/types/number.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>
#include <set>

namespace tickrec::types {
namespace {

using Wide = __int128;
using Bits = unsigned __int128;

uint64_t bits_in(const Type& type) { return type.bit_count != 0 ? type.bit_count : 8 * type.size; }

Wide integer_in(const Type& type, BytesView bytes) {
  if (type.flag_values) return (*type.flag_values)[bytes.front() & 1];
  Bits bits = 0;
  bytes.copy(reinterpret_cast<char*>(&bits), type.size);
  const uint64_t unused = 8 * sizeof bits - bits_in(type);
  bits = bits >> type.first_bit << unused;
  const Type& integer = type.kind == Kind::kEnum ? *type.element : type;
  return integer.kind == Kind::kInt ? static_cast<Wide>(bits) >> unused
                                    : static_cast<Wide>(bits >> unused);
}

bool write_integer(const Type& type, Wide value, char* to) {
  if (type.flag_values) {
    *to = static_cast<char>(value == type.flag_values->back());
    return integer_in(type, {to, type.size}) == value;
  }
  Bits bits = 0;
  std::memcpy(&bits, to, type.size);
  const Bits mask = ((Bits{1} << bits_in(type)) - 1) << type.first_bit;
  bits = (bits & ~mask) | (static_cast<Bits>(value) << type.first_bit & mask);
  std::memcpy(to, &bits, type.size);
  return integer_in(type, {to, type.size}) == value;
}

double real_in(const Type& type, BytesView bytes) {
  if (type.kind != Kind::kFloat) return static_cast<double>(integer_in(type, bytes));
  return type.size == 4 ? ByteReader(bytes).fixed<float>() : ByteReader(bytes).fixed<double>();
}

template <typename Number>
Number number_in(BytesView bytes) {
  Number number{};
  bytes.copy(reinterpret_cast<char*>(&number), sizeof number);
  return number;
}

template <typename Part>
std::string complex_in(BytesView bytes) {
  const auto [real, imaginary] = number_in<std::array<Part, 2>>(bytes);
  return fmt::format("{}{:+}i", real, imaginary);
}

std::optional<int64_t> renumber_enumerator(const Type& from, int64_t value, const Type& to) {
  std::set<int64_t> numbers;
  for (const auto& [name, its_value] : from.enumerators) {
    if (const int64_t* number = its_value == value ? to.enumerator_value(name) : nullptr)
      numbers.insert(*number);
  }
  if (numbers.size() > 1) {
    // A name such as FIRST_MONSTER has gone on to mark another enumerator.
    for (const auto& [name, number] : to.enumerators) {
      const int64_t* before = from.enumerator_value(name);
      if (before == nullptr || *before != value) numbers.erase(number);
    }
    if (numbers.size() != 1) return std::nullopt;
  }
  if (!numbers.empty()) return *numbers.begin();
  // One that was renamed keeps its number, unless that now means another of the old names.
  const std::string* successor = to.enumerator_name(value);
  if (successor != nullptr && from.enumerator_value(*successor) != nullptr) return std::nullopt;
  return value;
}

// Each enumerator is zero, a bit, or made of bits that have names.
bool is_of_flags(const Type& type) {
  uint64_t single_bits = 0;
  uint64_t all_bits = 0;
  for (const auto& [name, value] : type.enumerators) {
    all_bits |= value;
    if (std::has_single_bit(static_cast<uint64_t>(value))) single_bits |= value;
  }
  return single_bits == all_bits && std::popcount(all_bits) > 1;
}

}  // namespace

std::optional<int64_t> renumber(const Type& from, int64_t value, const Type& to) {
  if (from.kind != Kind::kEnum || to.kind != Kind::kEnum) return value;
  if (from.enumerator_name(value) != nullptr) return renumber_enumerator(from, value, to);
  if (value < 0 || !is_of_flags(from)) return value;
  int64_t flags = 0;
  for (uint64_t rest = value; rest != 0; rest &= rest - 1) {
    const auto bit = static_cast<int64_t>(rest & -rest);
    const std::string* name = from.enumerator_name(bit);
    const std::optional<int64_t> moved = name ? renumber_enumerator(from, bit, to) : bit;
    if (!moved || !std::has_single_bit(static_cast<uint64_t>(*moved))) return value;
    flags |= *moved;
  }
  return flags;
}

bool share_a_name(const Type& from, int64_t value, const Type& to, int64_t other) {
  return std::ranges::any_of(from.enumerators, [&](const auto& enumerator) {
    const int64_t* number =
        enumerator.second == value ? to.enumerator_value(enumerator.first) : nullptr;
    return number != nullptr && *number == other;
  });
}

int64_t integer_of(const Type& type, BytesView bytes) {
  return static_cast<int64_t>(integer_in(type, bytes));
}

Type as_flag(Type integer, std::array<int64_t, 2> values) {
  for (int64_t& value : values)  // Debug information has a negative one as unsigned.
    value = integer_of(integer, {reinterpret_cast<const char*>(&value), integer.size});
  integer.flag_values = values;
  integer.size = integer.alignment = 1;
  return integer;
}

Scalar decode_number(const Type& type, BytesView bytes) {
  if (type.kind == Kind::kFloat) return real_in(type, bytes);
  const Wide value = integer_in(type, bytes);
  if (type.kind == Kind::kBool && value <= 1) return value == 1;
  if (const std::string* name = type.enumerator_name(static_cast<int64_t>(value))) return *name;
  if (type.kind == Kind::kUint || value > INT64_MAX) return static_cast<uint64_t>(value);
  return static_cast<int64_t>(value);
}

Scalar decode_rare_number(RareNumber sort, BytesView bytes) {
  switch (sort) {
    case RareNumber::kInt128:
      if (const auto value = number_in<Wide>(bytes); value < 0) {
        if (value >= INT64_MIN) return static_cast<int64_t>(value);
        return fmt::format("{:040}", value);
      }
      [[fallthrough]];
    case RareNumber::kUint128:
      if (const auto value = number_in<Bits>(bytes); value > UINT64_MAX)
        return fmt::format("{:039}", value);
      return number_in<uint64_t>(bytes);
    case RareNumber::kFloat16:
      return static_cast<double>(number_in<_Float16>(bytes));
    case RareNumber::kBfloat16:
      return double{std::bit_cast<float>(uint32_t{number_in<uint16_t>(bytes)} << 16)};
    case RareNumber::kLongDouble:
      return static_cast<double>(number_in<long double>(bytes));
    case RareNumber::kFloat128:
      return static_cast<double>(number_in<__float128>(bytes));
    case RareNumber::kComplex:
      return bytes.size() == 2 * sizeof(float) ? complex_in<float>(bytes)
                                               : complex_in<double>(bytes);
    case RareNumber::kNone:
      break;
  }
  return {};
}

bool are_equal_numbers(const Type& type, BytesView bytes, const Type& other,
                       BytesView other_bytes) {
  if (type.kind == Kind::kFloat || other.kind == Kind::kFloat) {
    if (type.kind == other.kind && type.size == other.size) return bytes == other_bytes;
    const double value = real_in(type, bytes);
    const double other_value = real_in(other, other_bytes);
    return value == other_value || (std::isnan(value) && std::isnan(other_value));
  }
  const Wide value = integer_in(type, bytes);
  if (type.kind != Kind::kEnum) return value == integer_in(other, other_bytes);
  return renumber(type, static_cast<int64_t>(value), other) ==
         static_cast<int64_t>(integer_in(other, other_bytes));
}

bool convert_number(const Type& from, BytesView bytes, const Type& to, char* converted) {
  if (to.kind == Kind::kFloat) {
    const double value = real_in(from, bytes);
    const auto narrow = static_cast<float>(value);
    std::memcpy(converted, to.size == 4 ? static_cast<const void*>(&narrow) : &value, to.size);
    return are_equal_numbers(from, bytes, to, {converted, to.size});
  }
  if (from.kind == Kind::kFloat) return false;
  const Wide value = integer_in(from, bytes);
  if (from.kind != Kind::kEnum) return write_integer(to, value, converted);
  const std::optional<int64_t> number = renumber(from, static_cast<int64_t>(value), to);
  return number && write_integer(to, *number, converted);
}

}  // namespace tickrec::types
