// dlopen() and its kin, for the modules that tickrec-link has linked into the server.
#include <dlfcn.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <cstring>
#include <map>
#include <string>
#include <utility>

#include "game/runtime/process.hpp"
#include "game/server/host_orders.hpp"
#include "game/server/lasting.hpp"
#include "game/server/linked_files.hpp"
#include "game/server/loading.hpp"

namespace tickrec::ingame {

// As tickrec-link writes them, ending with zeros. A handle is the address of one.
struct Module {
  const char* file_name;  // With as many of its folders as tell it from the others.
  int64_t file;
  uint64_t unused[7];  // So that each handle is what it was in a world of 0.2.0.
};
extern "C" const Module tickrec_modules[];

namespace {

struct ModuleUse {
  int opens = 0;
  bool is_global = false;
};

Lasting<std::map<const Module*, ModuleUse>> module_uses;
Lasting<std::string> loading_error;
bool has_loading_error = false;
// Its address is the handle of the program itself.
const char whole_program = 0;

std::nullptr_t fail_with(std::string text) {
  *loading_error = std::move(text);
  has_loading_error = true;
  return nullptr;
}

const Module* module_ending(const std::string& path) {
  for (const Module* module = tickrec_modules; module->file_name != nullptr; ++module) {
    if (("/" + path).ends_with(std::string("/") + module->file_name)) return module;
  }
  return nullptr;
}

// A module is known by the end of its path, since it may have been installed elsewhere.
const Module* module_at(const char* path) {
  const Module* module = module_ending(path);
  if (std::strchr(path, '/') == nullptr) return module;
  if (char* const whole = module == nullptr ? realpath(path, nullptr) : nullptr) {
    module = module_ending(whole);
    std::free(whole);
  }
  const bool is_another = module != nullptr && ask_loader(Request::kCheckModule, path,
                                                          module - tickrec_modules) == -ENOEXEC;
  return is_another ? nullptr : module;
}

const LinkedFile& file_of(const Module* module) { return tickrec_files[module->file]; }

void* export_of(const LinkedFile& file, std::string_view name) {
  const LinkedFile::Export* next = file.exports;
  if (next == nullptr) return nullptr;
  while (next->name != nullptr && next->name != name) ++next;
  return next->address;
}

}  // namespace

extern "C" {

// A server may look for a module in several folders, so the file must be there.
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
  const bool was_loaded = file_of(module).is_loaded();
  if (!was_loaded && (flags & RTLD_NOLOAD) != 0) return nullptr;
  use.is_global = (use.is_global && was_loaded) || (flags & RTLD_GLOBAL) != 0;
  ++use.opens;
  open_linked_file(static_cast<int>(module->file), flags);
  return module;
}

int __wrap_dlclose(const void* handle) {
  if (handle == &whole_program) return 0;
  const auto found = module_uses->find(static_cast<const Module*>(handle));
  const bool is_known = found != module_uses->end();
  if (is_known && found->second.opens > 0) {
    --found->second.opens;
    close_linked_file(static_cast<int>(found->first->file));
  } else if (!is_known || !file_of(found->first).state->is_lasting) {
    return fail_with("shared object not open"), -1;
  }
  return 0;
}

// The program's own names, and libc's, are not found.
void* __wrap_dlsym(const void* handle, const char* name) {
  const bool is_any = handle == RTLD_DEFAULT || handle == RTLD_NEXT || handle == &whole_program;
  for (const auto& [module, use] : *module_uses) {
    if (!file_of(module).is_loaded() || (is_any ? !use.is_global : module != handle)) continue;
    for (const int number : numbers_at(file_of(module).scope)) {
      if (void* const address = export_of(tickrec_files[number], name)) return address;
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
