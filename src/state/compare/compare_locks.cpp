// Up to 0.3.0 libc set a world's locks up, and left notes in them that the runtime's own calls do
// not. journal/bugs/older-locks-differ.md
#include <algorithm>
#include <array>

#include "state/compare/walk.hpp"

namespace tickrec::types {
namespace {

constexpr uint32_t kAll = ~0U;

struct LockType {
  std::string_view name;
  std::string_view own_call;       // A build that has it does not leave that call to libc.
  std::array<uint32_t, 14> notes;  // Libc's bits of each four bytes.
};

// What is left of a mutex's kind is its type and its robustness. A condition's flags have moved
// from byte 36 to byte 28 in an update of libc.
constexpr std::array<uint32_t, 14> kConditionsNotes{0, 0, 0, 0, 0, 0, 0, 7, 0, 7};
constexpr std::array kLockTypes{
    LockType{"pthread_mutex_t", "__wrap_pthread_mutex_init", {0, 0, 0, 0, ~0x13U}},
    LockType{"pthread_rwlock_t", "__wrap_pthread_rwlock_init", {0, 0, 0, 0, 0, 0, 0, kAll}},
    LockType{"sem_t", "__wrap_sem_init", {0, 0, kAll}},
    LockType{"pthread_cond_t", "__wrap_pthread_cond_init", kConditionsNotes},
    LockType{"pthread_cond_t", "__wrap_pthread_cond_destroy", kConditionsNotes}};

bool excuses(const LockType& lock, const Walk& walk, const Type& type, Both<uint64_t> at) {
  if (type.name != lock.name || type.size > sizeof lock.notes) return false;
  const auto has_call = for_both([&](Side side) {
    return walk.builds.program(side).file().symbol_named(lock.own_call) != nullptr;
  });
  if (has_call[kOriginal] == has_call[kPatched]) return false;
  for (uint64_t i = 0; i < type.size / sizeof(uint32_t); ++i) {
    const auto parts = for_both([&](Side side) {
      return walk.worlds[side].read<uint32_t>(at[side] + i * sizeof(uint32_t));
    });
    if (((parts[kOriginal] ^ parts[kPatched]) & ~lock.notes.at(i)) != 0) return false;
  }
  return true;
}

}  // namespace

bool differ_only_in_libcs_notes(const Walk& walk, const Match& match, Both<uint64_t> at) {
  return match.same_bytes && std::ranges::any_of(kLockTypes, [&](const LockType& lock) {
           return excuses(lock, walk, match.original(), at);
         });
}

}  // namespace tickrec::types
