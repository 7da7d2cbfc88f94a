#include "game/runtime/constructors_input.hpp"

#include <string_view>

namespace tickrec::ingame {
namespace {

bool has_begun_any = false;

bool may_begin() {
  return is_engines_constructor() && lane().outside_depth == 0 && !process.takes_input;
}

// A device may be given to calls that only a real descriptor can take.
bool is_device(std::string_view path) {
  return path.starts_with("/dev/") && !path.starts_with("/dev/shm/") && !path.ends_with("random");
}

}  // namespace

ConstructorsInput::ConstructorsInput() {
  if (may_begin()) begin(kConstructorsSubject);
}

ConstructorsInput::ConstructorsInput(int folder, const char* path, int open_flags) {
  const bool only_reads = (open_flags & (O_ACCMODE | O_CREAT | O_PATH)) == O_RDONLY;
  if (!only_reads || !may_begin() || is_device(path)) return;
  with_whole_path(folder, path, [this](const char* whole) { return begin(whole), int64_t{0}; });
}

ConstructorsInput::~ConstructorsInput() {
  if (is_in_effect_) process.takes_input = false;
}

void ConstructorsInput::begin(const char* subject) {
  has_begun_any = true;
  is_in_effect_ = process.takes_input = ask_loader(Request::kConstructorsInput, subject, 1) > 0;
}

void end_constructors_input() {
  if (has_begun_any) ask_loader(Request::kConstructorsInput, kConstructorsSubject, 0);
}

}  // namespace tickrec::ingame
