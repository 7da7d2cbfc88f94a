// Describes C++ types for the schema, one line a type, in the type's own namespace:
//
//   TICKREC_DESCRIBE_ENUM(Goal, kIdle, kChase);
//   TICKREC_DESCRIBE(Enemy, position, health, goal, path);
//
// A field may be a number, bool, enum, pointer, array, described struct, or a std:: string, array,
// vector, span, deque, optional, pair, unique_ptr, map, set, unordered_map or unordered_set. A
// field of any other type is still recorded and restored, but tools show only its bytes.
#pragma once

#include <array>
#include <cstddef>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <type_traits>
#include <unordered_map>
#include <unordered_set>
#include <utility>
#include <vector>

#include "tickrec/schema.h"

#if !defined(__GLIBCXX__) || defined(_GLIBCXX_DEBUG) || !_GLIBCXX_USE_CXX11_ABI
#error "A game's schema needs libstdc++'s default layout of containers."
#endif

namespace tickrec::describe {

template <typename T>
struct Tag {};

template <size_t Count>
struct Description {
  const char* name;
  std::array<tickrec_member, Count> members;
};

template <typename... Members>
constexpr Description<sizeof...(Members)> description(const char* name, Members... members) {
  return {name, {members...}};
}

// `value` is defined below, so that a type can contain a vector of itself.
template <typename T>
struct TypeOf {
  static const tickrec_type value;
};

template <typename T>
constexpr const tickrec_type* type_of() {
  return &TypeOf<std::remove_cv_t<T>>::value;
}

template <typename First, typename Second>
constexpr auto tickrec_describe(Tag<std::pair<First, Second>>) {
  constexpr auto kAlignment = alignof(Second);
  constexpr auto kSecond = (sizeof(First) + kAlignment - 1) / kAlignment * kAlignment;
  return description("", tickrec_member{"first", 0, type_of<First>()},
                     tickrec_member{"second", kSecond, type_of<Second>()});
}

template <typename T>
concept Described = requires { tickrec_describe(Tag<T>{}); };

template <Described T>
inline constexpr auto kDescription = tickrec_describe(Tag<T>{});

template <tickrec_type_kind Kind, typename Element = void>
struct Is {
  static constexpr tickrec_type_kind kKind = Kind;
  using ElementType = Element;
};

template <typename T>
constexpr auto classify() {
  if constexpr (std::is_same_v<T, bool>) {
    return Is<TICKREC_TYPE_BOOL>{};
  } else if constexpr (std::is_enum_v<T>) {
    return Is<TICKREC_TYPE_ENUM, std::underlying_type_t<T>>{};
  } else if constexpr (std::is_integral_v<T> && sizeof(T) <= 8) {
    return Is<std::is_signed_v<T> ? TICKREC_TYPE_INT : TICKREC_TYPE_UINT>{};
  } else if constexpr (std::is_same_v<T, float> || std::is_same_v<T, double>) {
    return Is<TICKREC_TYPE_FLOAT>{};
  } else if constexpr (std::is_pointer_v<T>) {
    using Target = std::remove_cv_t<std::remove_pointer_t<T>>;
    constexpr bool kIsKnown = std::is_arithmetic_v<Target> || Described<Target>;
    return Is<TICKREC_TYPE_POINTER, std::conditional_t<kIsKnown, Target, void>>{};
  } else if constexpr (Described<T>) {
    return Is<TICKREC_TYPE_STRUCT>{};
  } else {
    return Is<TICKREC_TYPE_OPAQUE>{};
  }
}

// clang-format off
template <typename T> struct Shape : decltype(classify<T>()) {};
template <size_t N> struct Shape<char[N]> : Is<TICKREC_TYPE_TEXT> {};
template <size_t N> struct Shape<std::array<char, N>> : Is<TICKREC_TYPE_TEXT> {};
template <typename T, size_t N> struct Shape<T[N]> : Is<TICKREC_TYPE_ARRAY, T> {};
template <typename T, size_t N> struct Shape<std::array<T, N>> : Is<TICKREC_TYPE_ARRAY, T> {};
template <> struct Shape<std::string> : Is<TICKREC_TYPE_STRING> {};
template <> struct Shape<std::vector<bool>> : Is<TICKREC_TYPE_OPAQUE> {};
template <typename T> struct Shape<std::vector<T>> : Is<TICKREC_TYPE_VECTOR, T> {};
template <typename T> struct Shape<std::span<T>> : Is<TICKREC_TYPE_SPAN, T> {};
template <typename T> struct Shape<std::deque<T>> : Is<TICKREC_TYPE_DEQUE, T> {};
template <typename T> struct Shape<std::optional<T>> : Is<TICKREC_TYPE_OPTIONAL, T> {};
template <typename T> struct Shape<std::unique_ptr<T>> : Is<TICKREC_TYPE_OWNER, T> {};
template <typename T> struct Shape<std::unique_ptr<T[]>> : Is<TICKREC_TYPE_POINTER> {};
template <typename K, typename Less>
struct Shape<std::set<K, Less>> : Is<TICKREC_TYPE_TREE, K> {};
template <typename K, typename V, typename Less>
struct Shape<std::map<K, V, Less>> : Is<TICKREC_TYPE_TREE, std::pair<K, V>> {};
template <typename K, typename Hash>
struct Shape<std::unordered_set<K, Hash>> : Is<TICKREC_TYPE_HASH_TABLE, K> {};
template <typename K, typename V, typename Hash>
struct Shape<std::unordered_map<K, V, Hash>> : Is<TICKREC_TYPE_HASH_TABLE, std::pair<K, V>> {};
// clang-format on

template <typename T>
void construct(void* first, size_t count) {
  for (size_t i = 0; i < count; ++i) new (static_cast<T*>(first) + i) T();
}

template <typename T>
constexpr tickrec_type make_type() {
  tickrec_type type{};
  type.kind = Shape<T>::kKind;
  type.alignment = alignof(T);
  type.size = sizeof(T);
  if constexpr (!std::is_void_v<typename Shape<T>::ElementType>) {
    type.element = type_of<typename Shape<T>::ElementType>();
  }
  if constexpr (Described<T>) {
    type.name = kDescription<T>.name;
    type.members = kDescription<T>.members.data();
    type.member_count = kDescription<T>.members.size();
  }
  if constexpr (std::is_class_v<T> && std::is_default_constructible_v<T>) {
    type.construct = &construct<T>;
  }
  return type;
}

template <typename T>
constinit const tickrec_type TypeOf<T>::value = make_type<T>();

}  // namespace tickrec::describe

// Expands to `, macro(x)` for each of up to 86 arguments.
#define TICKREC_EACH(macro, ...) TICKREC_RESCAN(TICKREC_EACH_STEP(macro, __VA_ARGS__))
#define TICKREC_EACH_STEP(macro, first, ...) \
  , macro(first) __VA_OPT__(TICKREC_EACH_AGAIN TICKREC_PARENTHESES(macro, __VA_ARGS__))
#define TICKREC_EACH_AGAIN() TICKREC_EACH_STEP
#define TICKREC_PARENTHESES ()
#define TICKREC_RESCAN(...) \
  TICKREC_RESCAN_16(TICKREC_RESCAN_16(TICKREC_RESCAN_16(TICKREC_RESCAN_16(__VA_ARGS__))))
#define TICKREC_RESCAN_16(...) \
  TICKREC_RESCAN_4(TICKREC_RESCAN_4(TICKREC_RESCAN_4(TICKREC_RESCAN_4(__VA_ARGS__))))
#define TICKREC_RESCAN_4(...) \
  TICKREC_RESCAN_1(TICKREC_RESCAN_1(TICKREC_RESCAN_1(TICKREC_RESCAN_1(__VA_ARGS__))))
#define TICKREC_RESCAN_1(...) __VA_ARGS__

// clang-format off
#define TICKREC_FIELD(field) \
  tickrec_member{#field, offsetof(Self, field), ::tickrec::describe::type_of<decltype(Self::field)>()}
#define TICKREC_ENUMERATOR(name) tickrec_member{#name, static_cast<int64_t>(Self::name), nullptr}

#define TICKREC_DESCRIBE_WITH(member, Type, ...)                                      \
  _Pragma("GCC diagnostic push")                                                      \
  _Pragma("GCC diagnostic ignored \"-Winvalid-offsetof\"")                            \
  [[maybe_unused]] constexpr auto tickrec_describe(::tickrec::describe::Tag<Type>) {  \
    using Self = Type;                                                                \
    return ::tickrec::describe::description(#Type TICKREC_EACH(member, __VA_ARGS__)); \
  }                                                                                   \
  _Pragma("GCC diagnostic pop")                                                       \
  static_assert(true)
// clang-format on

#define TICKREC_DESCRIBE(Type, ...) TICKREC_DESCRIBE_WITH(TICKREC_FIELD, Type, __VA_ARGS__)
#define TICKREC_DESCRIBE_ENUM(Type, ...) \
  TICKREC_DESCRIBE_WITH(TICKREC_ENUMERATOR, Type, __VA_ARGS__)

// Put this inside a class whose private fields are described.
#define TICKREC_DESCRIBES_PRIVATE(Type) \
  friend constexpr auto tickrec_describe(::tickrec::describe::Tag<Type>)
