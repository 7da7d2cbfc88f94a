// What the dynamic loader would do. tickrec-link has linked each library and module into the
// server, so opening one only gives its globals their first values, and runs its constructors.
#include "game/server/modules.hpp"

#include <dlfcn.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <map>
#include <ranges>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "game/server/exit.hpp"
#include "game/server/host_orders.hpp"
#include "game/server/lasting.hpp"
#include "game/server/scheduler.hpp"

namespace tickrec::ingame {

// As tickrec-link writes them. Each list ends with zeros.
struct ModuleExport {
  const char* name;
  void* address;
};
struct Module {
  using Call = void (*)();

  const char* file_name;        // With as many of its folders as tell it from the others.
  const ModuleExport* exports;  // Null for a library that only a module needs.
  // The rows that are loaded with it, as their constructors run, and then its own and -1.
  const int* needs;
  // The rest is null if it is loaded already: with the program, or by another name.
  const Call* calls;   // Two lists: its constructors, and its destructors.
  const void* handle;  // What it gives to __cxa_atexit().
  char *data_begin, *data_end, *zeros_begin, *zeros_end;
  // Whether it has been opened, and then its data as that first was. The copy has addresses with no
  // types, so it is kept out of the heap, where it would count as a difference between builds.
  bool* first_data;
  struct {
    uint64_t begin, end;
  } thread_locals[2];   // Their offsets in a thread's set.
  uint64_t is_lasting;  // It is never unloaded.
};
struct Library {
  const char* file_name;
  const Module::Call* calls;
};
extern "C" const Module tickrec_modules[];
extern "C" const Library tickrec_libraries[];  // Each after those that it needs.
extern "C" const Module::Call tickrec_archives_calls[], tickrec_programs_calls[];

namespace {

struct ModuleUse {
  int opens = 0;
  bool is_global = false;
  bool is_kept = false;  // It is closed, but still loaded for the sake of its thread-locals.

  bool is_loaded() const { return opens > 0 || is_kept; }
};

Lasting<std::map<const Module*, ModuleUse>> module_uses;
// Those that only modules need are kept apart, so that a patch's world compares with one of 0.2.0.
Lasting<std::map<const Module*, ModuleUse>> library_uses;
Lasting<std::string> loading_error;
bool has_loading_error = false;
// Its address is the handle of the program itself.
const char whole_program = 0;

std::nullptr_t fail_with(std::string text) {
  *loading_error = std::move(text);
  has_loading_error = true;
  return nullptr;
}

std::span<const Module::Call> list_at(const Module::Call* first) {
  const Module::Call* end = first;
  while (*end != nullptr) ++end;
  return {first, end};
}

void construct(const Module::Call* calls) {
  for (const Module::Call call : list_at(calls)) call();
}

void destroy(const Module::Call* calls) {
  const auto destructors = list_at(calls + list_at(calls).size() + 1);
  std::for_each(destructors.rbegin(), destructors.rend(), [](Module::Call call) { call(); });
}

const Module* module_ending(const std::string& path) {
  for (const Module* module = tickrec_modules; module->file_name != nullptr; ++module) {
    if (module->exports == nullptr) continue;
    if (("/" + path).ends_with(std::string("/") + module->file_name)) return module;
  }
  return nullptr;
}

const Module* module_at(const char* path) {
  if (const Module* const module = module_ending(path)) return module;
  if (std::strchr(path, '/') == nullptr) return nullptr;
  char* const whole = realpath(path, nullptr);
  const Module* const module = whole != nullptr ? module_ending(whole) : nullptr;
  std::free(whole);
  return module;
}

// Null unless it is open.
ModuleUse* use_of(const void* handle) {
  const auto found = module_uses->find(static_cast<const Module*>(handle));
  return found != module_uses->end() && found->second.opens > 0 ? &found->second : nullptr;
}

void* export_of(const Module& module, std::string_view name) {
  const ModuleExport* next = module.exports;
  if (next == nullptr) return nullptr;
  while (next->name != nullptr && next->name != name) ++next;
  return next->address;
}

auto loaded_with(const Module& module) {
  const int* end = module.needs;
  while (*end >= 0) ++end;
  return std::span(module.needs, end) |
         std::views::transform([](int row) { return &tickrec_modules[row]; });
}

void start(const Module& module) {
  if (module.calls == nullptr) return;
  const size_t data_bytes = module.data_end - module.data_begin;
  if (!std::exchange(*module.first_data, true)) {
    std::memcpy(module.first_data + 1, module.data_begin, data_bytes);
  } else {
    std::memcpy(module.data_begin, module.first_data + 1, data_bytes);
    std::fill(module.zeros_begin, module.zeros_end, '\0');
    for (const auto [begin, end] : module.thread_locals) reset_all_thread_locals(begin, end);
  }
  construct(module.calls);
}

ModuleUse& use_for(const Module* part) {
  return (part->exports != nullptr ? *module_uses : *library_uses)[part];
}

auto all_uses() {
  return std::array{std::views::all(*module_uses), std::views::all(*library_uses)} |
         std::views::join;
}

// By an open that is never closed.
void keep_for_ever(const Module& module) {
  for (const Module* part : loaded_with(module)) ++use_for(part).opens;
}

bool has_loaded_user(const Module* module) {
  return std::ranges::any_of(all_uses(), [=](const auto& other) {
    return other.first != module && other.second.is_loaded() &&
           std::ranges::count(loaded_with(*other.first), module) > 0;
  });
}

void unload(const Module& module) {
  use_for(&module) = {};
  if (module.calls == nullptr) return;
  destroy(module.calls);
  run_exit_handlers(module.handle);
}

// Each goes before those that it needs. They stay open, for the libraries' destructors to use.
void destroy_program_and_modules(const void* /*unused*/) {
  destroy(tickrec_programs_calls);
  std::vector<const Module*> loaded;
  for (const auto& [module, use] : all_uses()) {
    if (use.is_loaded() && module->calls != nullptr) loaded.push_back(module);
  }
  std::ranges::stable_sort(loaded, std::greater(),
                           [](const Module* module) { return loaded_with(*module).size(); });
  for (const Module* module : loaded) keep_for_ever(*module);
  for (const Module* module : loaded) destroy(module->calls);
}

}  // namespace

// So at exit each one's destructor functions run before its globals are destroyed, but the
// program's after.
void set_up_libraries() {
  construct(tickrec_archives_calls);
  add_exit_stage([](const void*) { destroy(tickrec_archives_calls); }, nullptr);
  for (const Library* next = tickrec_libraries; next->file_name != nullptr; ++next) {
    construct(next->calls);
    add_exit_stage([](const void* row) { destroy(static_cast<const Library*>(row)->calls); }, next);
  }
  add_exit_stage(destroy_program_and_modules, nullptr);
}

extern "C" {

// A module is known by the end of its path. A server may look for it in several folders, so the
// file must be there too.
const void* __wrap_dlopen(const char* path, int flags) {
  if (path == nullptr) return &whole_program;
  if (std::strchr(path, '/') != nullptr && access(path, F_OK) != 0) {
    return fail_with(std::string(path) +
                     ": cannot open shared object file: No such file or directory");
  }
  const Module* const module = module_at(path);
  if (module == nullptr) {
    refuse(std::string("dlopen of ") + path + ", which was not named with --module", 0);
    return fail_with(std::string(path) + ": not among the modules that tickrec has linked in");
  }
  ModuleUse& use = (*module_uses)[module];
  const bool is_with_program = module->calls == nullptr && module->needs[1] < 0;
  if (!use.is_loaded() && !is_with_program && (flags & RTLD_NOLOAD) != 0) return nullptr;
  use.is_global = use.is_global || (flags & RTLD_GLOBAL) != 0;
  for (const Module* part : loaded_with(*module)) {
    ModuleUse& its_use = use_for(part);
    const bool was_loaded = its_use.is_loaded();
    ++its_use.opens;
    its_use.is_kept = false;
    if (!was_loaded) start(*part);
  }
  for (const Module* part : loaded_with(*module)) {
    if (part->is_lasting != 0) keep_for_ever(*part);
  }
  if ((flags & RTLD_NODELETE) != 0) keep_for_ever(*module);
  return module;
}

int __wrap_dlclose(const void* handle) {
  if (handle == &whole_program) return 0;
  if (use_of(handle) == nullptr) return fail_with("shared object not open"), -1;
  const auto parts = loaded_with(*static_cast<const Module*>(handle));
  for (const Module* part : parts) --use_for(part).opens;
  for (const Module* part : parts | std::views::reverse) {
    ModuleUse& use = use_for(part);
    if (use.opens > 0) continue;
    use.is_kept = (part->calls != nullptr && has_thread_locals_to_destroy(part->handle)) ||
                  has_loaded_user(part);
    if (!use.is_kept) unload(*part);
  }
  return 0;
}

// The program's own names, and libc's, are not found.
void* __wrap_dlsym(const void* handle, const char* name) {
  const bool is_any = handle == RTLD_DEFAULT || handle == RTLD_NEXT || handle == &whole_program;
  for (const auto& [module, use] : *module_uses) {
    if (use.opens == 0 || (is_any ? !use.is_global : module != handle)) continue;
    for (const Module* part : loaded_with(*module) | std::views::reverse) {
      if (void* const address = export_of(*part, name)) return address;
    }
  }
  if (is_any) refuse(std::string("dlsym of ") + name + " outside its modules", 0);
  return fail_with(std::string("undefined symbol: ") + name);
}

const char* __wrap_dlerror() {
  return std::exchange(has_loading_error, false) ? loading_error->c_str() : nullptr;
}

int __wrap_dladdr(const void* /*address*/, Dl_info* /*found*/) { return 0; }

}  // extern "C"
}  // namespace tickrec::ingame
