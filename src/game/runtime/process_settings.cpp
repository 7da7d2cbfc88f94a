#include "game/runtime/process_settings.hpp"

#include <algorithm>
#include <cstring>
#include <ranges>
#include <string_view>

#include "game/runtime/open_files.hpp"

namespace tickrec::ingame {
namespace {

// Each of WorldHeader::set_variables is one of these, its subject and its value. Each text ends
// with a zero, and zeros follow the last.
enum Way : char { kReplace = '=', kUnlessSet = '?', kRemove = '-' };

char* value_of(char* entry) { return entry + std::strlen(entry) + 1; }
char* end_of(char* entry) { return value_of(value_of(entry)); }

// A patch's constructors only repeat what the original's did. An engine that owns its memory sets
// its process up again itself.
bool is_noted() { return exchange().call != Call::kAdopt && !owns_its_memory(); }

}  // namespace

// It stays relative, if the game's paths are, to wherever the next server starts.
void note_working_folder(const char* path) {
  if (!is_noted()) return;
  auto& folder = world_header().working_folder;
  size_t size = *path == '/' ? 0 : std::strlen(folder);
  if (size == 0 && *path != '/') folder[size++] = '.';
  for (const auto range : std::views::split(std::string_view(path), '/')) {
    const std::string_view part(range.begin(), range.end());
    const size_t slash = std::string_view(folder, size).rfind('/');
    if (part == ".." && slash != part.npos && !std::string_view(folder, size).ends_with("/..")) {
      size = slash;
    } else if (!part.empty() && part != "." && size + part.size() + 1 < sizeof folder) {
      folder[size++] = '/';
      size += part.copy(folder + size, part.size());
    }
  }
  if (size == 0) folder[size++] = '/';
  std::fill(folder + size, std::end(folder), '\0');
}

void note_variable(const char* subject, const char* value, bool replaces) {
  if (!is_noted()) return;
  auto& entries = world_header().set_variables;
  char* next = entries;
  while (*next != '\0') {
    if (std::strcmp(next + 1, subject) != 0) {
      next = end_of(next);
      continue;
    }
    if (value != nullptr && !replaces && *next != kRemove) return;
    replaces = true;
    std::fill(std::copy(end_of(next), std::end(entries), next), std::end(entries), '\0');
  }
  const std::string_view text = value != nullptr ? value : "";
  if (std::strlen(subject) + text.size() + 3 >= static_cast<size_t>(std::end(entries) - next))
    return;
  *next = value == nullptr ? kRemove : replaces ? kReplace : kUnlessSet;
  std::strcpy(next + 1, subject);
  text.copy(value_of(next), text.size());
}

void restore_process_settings() {
  WorldHeader& world = world_header();
  if (*world.working_folder != '\0') ask_loader(Request::kRestoreSetting, world.working_folder, 0);
  for (char* next = world.set_variables; *next != '\0'; next = end_of(next)) {
    ask_loader(Request::kRestoreSetting, next + 1, *next != kUnlessSet ? 1 : 0,
               *next != kRemove ? value_of(next) : nullptr, 1);
  }
  for (int slot = 0; slot < FileHandle::kCount; ++slot) {
    if (const OpenFile& file = file_in(slot); file.kind == OpenFile::Kind::kFile)
      ask_loader(Request::kInherit, file.path, 0, nullptr, 0, &file.handle);
  }
}

}  // namespace tickrec::ingame
