// Writes a graph of types and the tables that lead into it, and reads them back. Each struct lists
// its members once, in a transfer() that serves both ways.
#pragma once

#include <deque>
#include <functional>
#include <tuple>
#include <unordered_map>

#include "base/bytes.hpp"
#include "base/error.hpp"
#include "state/types/type.hpp"

namespace tickrec::types {

template <typename T, typename Plain>
concept Is = std::same_as<std::remove_const_t<T>, Plain>;

void transfer(auto& archive, Is<Field> auto& field) {
  auto& [name, offset, type, declarer] = field;
  archive(name, offset, type, declarer);
}

void transfer(auto& archive, Is<VirtualBase> auto& base) {
  auto& [type, from, slot] = base;
  archive(type, from, slot);
}

// A new member of Type is a compiler's error here, until it is listed.
void transfer(auto& archive, Is<Type> auto& type) {
  auto& [a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p, q, r, s, t, u, v, w, x, y, z, aa, ab, ac,
         ad, ae] = type;
  archive(a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p, q, r, s, t, u, v, w, x, y, z, aa, ab, ac,
          ad, ae);
}

class ArchiveWriter {
 public:
  // Every Type that is pointed to must be one of `types`, which it writes first.
  explicit ArchiveWriter(const std::deque<Type>& types) {
    numbers_.reserve(types.size());
    for (const Type& type : types) numbers_.emplace(&type, numbers_.size() + 1);
    put(types);
  }

  void operator()(const auto&... values) { (put(values), ...); }
  Bytes finish() && { return std::move(bytes_); }

 private:
  template <typename T>
  void put(const T& value) {
    if constexpr (std::is_integral_v<T> || std::is_enum_v<T>) {
      out_.varint(static_cast<uint64_t>(value));
    } else if constexpr (std::is_pointer_v<T>) {
      out_.varint(value != nullptr ? numbers_.at(value) : 0);
    } else if constexpr (std::is_convertible_v<T, std::string_view>) {
      out_.sized(value);
    } else if constexpr (requires { value.has_value(); }) {
      put(value.has_value());
      if (value) put(*value);
    } else if constexpr (requires { std::tuple_size<T>::value; }) {
      std::apply(std::ref(*this), value);
    } else if constexpr (std::ranges::range<T>) {
      put(value.size());
      for (const auto& element : value) put(element);
    } else {
      transfer(*this, value);
    }
  }

  Bytes bytes_;
  ByteWriter out_{bytes_};
  std::unordered_map<const Type*, uint64_t> numbers_;
};

// Throws kDamaged. A string_view that it gives borrows from the archive's bytes.
class ArchiveReader {
 public:
  ArchiveReader(BytesView bytes, std::deque<Type>& types) : in_(bytes), types_(types) {
    types.resize(count());
    for (Type& type : types) get(type);
  }

  void operator()(auto&... values) { (get(values), ...); }

 private:
  uint64_t count() {
    const uint64_t count = in_.varint();
    if (count > in_.rest().size()) fail(Cause::kDamaged, "the stored types are cut short");
    return count;
  }

  template <typename T>
  void get(T& value) {
    if constexpr (std::is_integral_v<T> || std::is_enum_v<T>) {
      value = static_cast<T>(in_.varint());
    } else if constexpr (std::is_pointer_v<T>) {
      const uint64_t number = in_.varint();
      if (number > types_.size()) fail(Cause::kDamaged, "a stored type is missing");
      value = number != 0 ? &types_[number - 1] : nullptr;
    } else if constexpr (std::is_convertible_v<T, std::string_view>) {
      value = in_.sized();
    } else if constexpr (requires { value.has_value(); }) {
      if (in_.varint() != 0) get(value.emplace());
    } else if constexpr (requires { std::tuple_size<T>::value; }) {
      std::apply(std::ref(*this), value);
    } else if constexpr (requires { typename T::mapped_type; }) {
      get_each<std::pair<typename T::key_type, typename T::mapped_type>>(value);
    } else if constexpr (requires { typename T::key_type; }) {
      get_each<typename T::key_type>(value);
    } else if constexpr (std::ranges::range<T>) {
      value.resize(count());
      for (auto& element : value) get(element);
    } else {
      transfer(*this, value);
    }
  }

  template <typename Element>
  void get_each(auto& table) {
    for (uint64_t left = count(); left > 0; --left) {
      Element element{};
      get(element);
      table.insert(table.end(), std::move(element));
    }
  }

  ByteReader in_;
  const std::deque<Type>& types_;
};

}  // namespace tickrec::types
