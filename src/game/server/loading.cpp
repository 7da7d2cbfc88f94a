#include "game/server/loading.hpp"

#include <dlfcn.h>

#include <algorithm>
#include <cstring>
#include <ranges>
#include <utility>
#include <vector>

#include "game/server/exit.hpp"
#include "game/server/linked_files.hpp"
#include "game/server/scheduler.hpp"

extern "C" {
bool tickrec_is_unloading = false;
}

namespace tickrec::ingame {
namespace {

using Numbers = std::vector<int>;
using Range = LinkedFile::Range;

const LinkedFile& file(int number) { return tickrec_files[number]; }
LinkedFile::State& state(int number) { return *file(number).state; }

bool has(const auto& list, const auto& item) { return std::ranges::count(list, item) > 0; }

std::span<const Binding> bindings_of(int number) {
  return list_at(file(number).bindings, [](const Binding& binding) { return binding.root == 0; });
}

bool is_in_force(const Binding& binding, int number) {
  const bool has_own_root = binding.lazy != nullptr && binding.lazy->root != 0;
  return binding.root == (has_own_root ? binding.lazy->root : state(number).root);
}

bool is_put_off(const Binding& binding, int number) {
  return binding.lazy != nullptr && state(number).is_lazy && !binding.lazy->is_called;
}

std::span<const LinkedFile::Call> calls_at(const LinkedFile::Call* first) {
  return list_at(first, [](LinkedFile::Call call) { return call == nullptr; });
}

void construct(const LinkedFile::Call* calls) {
  for (const LinkedFile::Call call : calls_at(calls)) call();
}

void destroy(const LinkedFile::Call* calls) {
  const auto destructors = calls_at(calls + calls_at(calls).size() + 1);
  for (const LinkedFile::Call call : destructors | std::views::reverse) call();
}

// In the order of loading.
Numbers loaded_files() {
  const auto first = numbers_at(file(0).scope);
  Numbers loaded(first.begin(), first.end());
  for (int number = 1; file(number).needed != nullptr; ++number) {
    if (state(number).place > 0) loaded.push_back(number);
  }
  std::ranges::sort(loaded | std::views::drop(first.size()), {},
                    [](int number) { return state(number).place; });
  return loaded;
}

// Whether the definer was there for good already, as this name of that file was looked up.
bool was_lasting(const Binding& binding, int number) {
  const LinkedFile::State& definer = state(binding.definer);
  if (!definer.is_lasting || definer.root != state(number).root ||
      file(binding.definer).asks_to_last != 0 || (binding.lazy != nullptr && state(number).is_lazy))
    return definer.is_lasting;
  for (const int part : numbers_at(file(definer.root).parts)) {
    for (const Binding& earlier : bindings_of(part)) {
      if (earlier.rivals != nullptr && earlier.definer == binding.definer &&
          is_in_force(earlier, part))
        return true;
      if (&earlier == &binding) return false;
    }
  }
  return true;
}

// The files that must outlast it: those that it needs, and perhaps those whose names it has taken.
Numbers used_by(int number, bool counts_names) {
  const auto needs =
      numbers_at(state(number).was_opened ? file(number).parts : file(number).needed);
  Numbers used(needs.begin(), needs.end());
  if (state(number).was_opened) std::ranges::reverse(used);
  const auto first_taken = std::ssize(used);
  for (const Binding& binding : bindings_of(number)) {
    if (counts_names && is_in_force(binding, number) && !is_put_off(binding, number) &&
        binding.rivals == nullptr && binding.definer != number && !has(used, binding.definer) &&
        !was_lasting(binding, number))
      used.insert(used.begin() + first_taken, binding.definer);
  }
  return used;
}

// Gives these files and all that they use, each before those that it uses. Otherwise it keeps their
// order as far as glibc does.
Numbers users_first(const Numbers& files, bool counts_names) {
  Numbers seen, sorted;
  const auto add = [&](const auto& self, int number) -> void {
    if (has(seen, number)) return;
    seen.push_back(number);
    for (const int used : used_by(number, counts_names)) self(self, used);
    sorted.push_back(number);
  };
  for (const int number : files | std::views::reverse) add(add, number);
  std::ranges::reverse(sorted);
  return sorted;
}

// A library may have taken a name from the module that needs it. The need counts for more.
Numbers order_of_ending() {
  const Numbers loaded = loaded_files();
  const bool has_taken_names = std::ranges::any_of(
      loaded, [](int number) { return used_by(number, true) != used_by(number, false); });
  const Numbers sorted = users_first(loaded, true);
  return has_taken_names ? users_first(sorted, false) : sorted;
}

// Calls `reset` with each part of `whole` that is the file's alone.
void for_own_parts(const LinkedFile& late, Range whole, const auto& reset) {
  const auto shared = list_at(late.shared, [](Range range) { return range.end == 0; });
  while (whole.begin < whole.end) {
    Range next{whole.end, whole.end};
    for (const Range range : shared) {
      if (range.end > whole.begin && range.begin < next.begin) next = range;
    }
    if (next.begin > whole.begin) reset(whole.begin, next.begin);
    whole.begin = next.end;
  }
}

void give_first_values(const LinkedFile& late) {
  const auto at = [](uint64_t address) { return reinterpret_cast<char*>(address); };
  char* const copy = reinterpret_cast<char*>(late.first_data + 1);
  if (!std::exchange(*late.first_data, true)) {
    std::copy(at(late.data.begin), at(late.data.end), copy);
    return;
  }
  for_own_parts(late, late.data, [&](uint64_t begin, uint64_t end) {
    std::memcpy(at(begin), copy + (begin - late.data.begin), end - begin);
  });
  for_own_parts(late, late.zeros,
                [&](uint64_t begin, uint64_t end) { std::fill(at(begin), at(end), '\0'); });
  for (const Range range : late.thread_locals) for_own_parts(late, range, reset_all_thread_locals);
}

// The file in which a unique name is first found is never unloaded.
void keep_first_definers(int root, const Numbers& added) {
  const auto has_looked = [](int rival) {
    return !file(rival).is_late() || state(rival).is_lasting;
  };
  std::vector<const int*> sought;
  Numbers first;
  for (const int number : numbers_at(file(root).parts)) {
    const auto sought_before = sought;
    for (const Binding& binding : bindings_of(number)) {
      if (binding.rivals == nullptr || !has(added, number) || !is_in_force(binding, number) ||
          has(sought_before, binding.rivals) ||
          std::ranges::any_of(numbers_at(binding.rivals), has_looked))
        continue;
      sought.push_back(binding.rivals);
      first.push_back(binding.definer);
    }
  }
  for (const int number : added) state(number).is_lasting = file(number).asks_to_last != 0;
  for (const int number : first) state(number).is_lasting = true;
}

void load(int root, bool is_lazy) {
  Numbers added;
  int place = state(loaded_files().back()).place;
  for (const int number : numbers_at(file(root).scope)) {
    if (file(number).is_loaded()) continue;
    added.push_back(number);
    state(number) = {.place = ++place, .root = root, .is_lazy = is_lazy};
    for (const Binding& binding : bindings_of(number)) {
      if (binding.lazy != nullptr) *binding.lazy = {};
    }
    give_first_values(file(number));
  }
  keep_first_definers(root, added);
  fill_slots();
}

// Its own scope is listed first, and then those of the modules that need it.
void seek_put_off_names_elsewhere(int number) {
  for (const Binding& binding : bindings_of(number)) {
    if (!is_put_off(binding, number) || !is_in_force(binding, number) ||
        file(binding.root).is_loaded())
      continue;
    for (const Binding& other : bindings_of(number) | std::views::reverse) {
      if (other.lazy == binding.lazy && file(other.root).is_loaded()) other.lazy->root = other.root;
    }
  }
}

// False if there is none.
bool unload_unused_files() {
  Numbers wanted = loaded_files();
  std::erase_if(wanted, [](int number) {
    return file(number).is_late() && state(number).opens == 0 && !state(number).is_lasting &&
           !has_thread_locals_to_destroy(file(number).handle);
  });
  const Numbers used = users_first(wanted, true);
  Numbers unused = order_of_ending();
  std::erase_if(unused, [&](int number) { return has(used, number); });
  for (const int number : unused) {
    if (state(number).opens > 0) break;  // A destructor has opened it again.
    state(number).place = 0;
    if (!std::exchange(state(number).is_set_up, false)) continue;
    destroy(file(number).calls);
    run_exit_handlers(file(number).handle);
  }
  for (const int number : loaded_files()) seek_put_off_names_elsewhere(number);
  fill_slots();
  return !unused.empty();
}

}  // namespace

// Stage 0 has the archives' exit handlers, and the next ones those of the program's parts.
void set_up_libraries() {
  construct(tickrec_archives_calls);
  end_exit_stage();
  for (const int number : numbers_at(file(0).parts)) {
    state(number).is_set_up = true;
    if (number == 0) break;  // The runtime has its constructors.
    construct(file(number).calls);
    end_exit_stage();
  }
}

// So a library's destructor functions run before its globals are destroyed, but the program's
// after. A module stays open, for the others' destructors to use.
void end_loaded_files() {
  if (!state(0).is_set_up) return;
  run_latest_exit_handlers();
  const Numbers order = order_of_ending();
  const auto parts = numbers_at(file(0).parts);
  for (const int number : order) state(number).is_lasting = true;
  state(0).is_set_up = false;
  destroy(file(0).calls);
  run_latest_exit_handlers();
  for (const int number : order) {
    if (!std::exchange(state(number).is_set_up, false)) continue;
    destroy(file(number).calls);
    run_latest_exit_handlers();
    if (file(number).is_late()) {
      run_exit_handlers(file(number).handle);
    } else {
      run_exit_stage(1 + std::ranges::find(parts, number) - parts.begin());
    }
  }
  destroy(tickrec_archives_calls);
}

void open_linked_file(int number, int flags) {
  if (!file(number).is_loaded()) load(number, (flags & RTLD_NOW) == 0);
  ++state(number).opens;
  state(number).is_lasting |= (flags & RTLD_NODELETE) != 0;
  if (std::exchange(state(number).was_opened, true)) return;
  for (const int part : numbers_at(file(number).parts)) {
    if (file(part).is_late() && !std::exchange(state(part).is_set_up, true))
      construct(file(part).calls);
  }
}

// What a destructor closes is unloaded after it has returned.
void close_linked_file(int number) {
  if (--state(number).opens > 0 || !file(number).is_late() || state(number).is_lasting ||
      std::exchange(tickrec_is_unloading, true))
    return;
  while (unload_unused_files()) continue;
  tickrec_is_unloading = false;
}

void fill_slots() {
  for (int number = 1; file(number).needed != nullptr; ++number) {
    for (const Binding& binding : bindings_of(number)) {
      if (binding.slot != nullptr && is_in_force(binding, number)) *binding.slot = binding.address;
    }
  }
}

}  // namespace tickrec::ingame
