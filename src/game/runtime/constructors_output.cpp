#include "game/runtime/constructors_output.hpp"

#include <array>
#include <atomic>

#include "game/runtime/constructors_input.hpp"

REAL(openat);

namespace tickrec::ingame {
namespace {

std::array<std::atomic<bool>, OpenFile::kFirstDescriptor> is_theirs;

bool is_constructors_call() { return is_engines_constructor() && lane().outside_depth == 0; }

std::atomic<bool>* place_of(int descriptor) {
  return static_cast<size_t>(descriptor) < is_theirs.size() ? &is_theirs[descriptor] : nullptr;
}

std::optional<int> ask(Request request, int folder, const char* path, uint64_t number,
                       const char* other, const FileHandle* file) {
  const bool has_whole_path = folder == AT_FDCWD || *path == '/' || file_of(folder) != nullptr;
  if (!is_constructors_call() || !has_whole_path) return std::nullopt;
  const int64_t result = with_whole_path(folder, path, [&](const char* whole) {
    return ask_loader(Request::kConstructorsChange, whole, number, const_cast<char*>(other),
                      static_cast<uint64_t>(request), file);
  });
  return result == -ENOSYS ? std::nullopt : std::optional(to_int(result));
}

}  // namespace

std::optional<int> change_elsewhere(Request request, int folder, const char* path, uint64_t number,
                                    const char* other) {
  return ask(request, folder, path, number, other, nullptr);
}

std::optional<int> open_elsewhere(int folder, const char* path, int flags, unsigned permissions) {
  const bool changes = (flags & (O_ACCMODE | O_CREAT | O_TRUNC)) != O_RDONLY;
  if (!changes || (flags & O_TMPFILE) == O_TMPFILE) return std::nullopt;
  const FileHandle file{0, flags};
  return ask(Request::kOpen, folder, path, permissions, nullptr, &file);
}

int open_in_process(int folder, const char* path, int flags, unsigned permissions) {
  std::optional<int> descriptor = open_elsewhere(folder, path, flags, permissions);
  if (!descriptor) {
    descriptor = act_in_process(folder, path, [&](int in, const char* name) {
      return __real_openat(in, name, flags, permissions);
    });
  }
  note_opened_in_process(*descriptor);
  return *descriptor;
}

void note_opened_in_process(int descriptor) {
  if (auto* const place = place_of(descriptor); place != nullptr && is_engines_constructor())
    *place = true;
}

void note_closed_in_process(int descriptor) {
  if (auto* const place = place_of(descriptor); place != nullptr && *place) *place = false;
}

bool is_constructors_descriptor(int descriptor) {
  const auto* const place = place_of(descriptor);
  return place != nullptr && *place;
}

}  // namespace tickrec::ingame
