#include "game/types/number.hpp"

#include <bit>
#include <cmath>

namespace tickrec::types {
namespace {

using Wide = __int128;

Wide integer_in(const Type& type, BytesView bytes) {
  uint64_t bits = 0;
  bytes.copy(reinterpret_cast<char*>(&bits), type.size);
  const Type& integer = type.kind == TICKREC_TYPE_ENUM ? *type.element : type;
  if (integer.kind != TICKREC_TYPE_INT) return bits;
  const uint64_t unused = 64 - 8 * type.size;
  return static_cast<int64_t>(bits << unused) >> unused;
}

double real_in(const Type& type, BytesView bytes) {
  return type.size == 4 ? ByteReader(bytes).fixed<float>() : ByteReader(bytes).fixed<double>();
}

const std::string* name_in(const Type& type, Wide value) {
  const auto named = type.enumerators.find(static_cast<int64_t>(value));
  return named == type.enumerators.end() ? nullptr : &named->second;
}

// An enumerator that was renamed keeps its number, unless that now means another of the old names.
std::optional<Wide> renumber(const Type& from, Wide value, const Type& to) {
  const std::string* name = name_in(from, value);
  if (name == nullptr) return value;
  for (const auto& [number, other] : to.enumerators) {
    if (other == *name) return number;
  }
  const std::string* successor = name_in(to, value);
  for (const auto& [number, other] : from.enumerators) {
    if (successor != nullptr && other == *successor) return std::nullopt;
  }
  return value;
}

}  // namespace

Scalar decode_number(const Type& type, BytesView bytes) {
  if (type.kind == TICKREC_TYPE_FLOAT) return real_in(type, bytes);
  const Wide value = integer_in(type, bytes);
  if (type.kind == TICKREC_TYPE_BOOL && value <= 1) return value == 1;
  if (const std::string* name = name_in(type, value)) return *name;
  if (type.kind == TICKREC_TYPE_UINT) return static_cast<uint64_t>(value);
  return static_cast<int64_t>(value);
}

std::optional<Bytes> convert_number(const Type& from, BytesView bytes, const Type& to) {
  Bytes converted;
  if (from.kind == TICKREC_TYPE_FLOAT) {
    const double value = real_in(from, bytes);
    to.size == 4 ? ByteWriter(converted).fixed(static_cast<float>(value))
                 : ByteWriter(converted).fixed(value);
    if (real_in(to, converted) != value && !std::isnan(value)) return std::nullopt;
    return converted;
  }
  const std::optional<Wide> value = renumber(from, integer_in(from, bytes), to);
  if (!value) return std::nullopt;
  ByteWriter(converted).fixed(*value);
  converted.resize(to.size);
  if (integer_in(to, converted) != *value) return std::nullopt;
  return converted;
}

}  // namespace tickrec::types
