// The constructors of an engine that owns its memory run in each process, before its first call.
// They act on that process, as an OutsideWorld scope does: they may start threads and open logs.
// But what they read can reach the world. So it is recorded, and given again as a static's is.
#pragma once

#include "game/runtime/open_files.hpp"

namespace tickrec::ingame {

// While this lasts, a call that only reads must_be_reproducible(), if such a constructor made it.
// A re-run goes to its own disk for a path of which the room recorded nothing.
class ConstructorsInput {
 public:
  ConstructorsInput();  // For a call that has no path.
  ConstructorsInput(int folder, const char* path, int open_flags = O_RDONLY);
  ConstructorsInput(const ConstructorsInput&) = delete;
  ~ConstructorsInput();

 private:
  void begin(const char* subject);

  bool is_in_effect_ = false;
};

// As the last of them ends.
void end_constructors_input();

// Calls libc with a folder and a path. It cannot use a folder that a constructor's input has
// opened.
int act_in_process(int folder, const char* path, const auto& act) {
  if (!process.is_constructing || file_of(folder) == nullptr) return act(folder, path);
  return to_int(with_whole_path(folder, path, [&](const char* whole) {
    const int result = act(AT_FDCWD, whole);
    return int64_t{result < 0 ? -errno : result};
  }));
}

}  // namespace tickrec::ingame
