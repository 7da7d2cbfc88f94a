#include "game/loader/obstacles.hpp"

#include <elf.h>

#include <algorithm>
#include <array>

#include "base/error.hpp"
#include "base/text.hpp"

namespace tickrec::game {
namespace {

// The rest of the sentence must fit a tickrec_answer too.
constexpr size_t kMostNameBytes = 200;

constexpr const char* kThread =
    "the game leaves a thread of its own running, which a re-run would lack. Use "
    "tickrec::parallel_for, or start a thread that never touches the world in an OutsideWorld "
    "scope";
constexpr const char* kLoadedLibrary =
    "the game loads a library with dlopen, which a re-run cannot. Link it statically";
constexpr const char* kStrayThreadLocals =
    "the game has thread_local variables that stay outside its world. Compile them through "
    "tickrec-cc, with no tls_model attribute";

}  // namespace

std::vector<std::string_view> foreign_libraries(const elf::File& library) {
  constexpr std::array kLibc{"libc.so", "libm.so", "ld-linux", "libpthread.so", "libdl.so"};
  std::vector<std::string_view> names = library.needed_libraries();
  std::erase_if(names, [&](std::string_view name) {
    return std::ranges::any_of(kLibc, [&](const char* part) { return name.starts_with(part); });
  });
  return names;
}

bool has_stray_thread_locals(const elf::File& library, const Definition& game) {
  if (!game.keeps_thread_locals) return false;
  for (const elf::Section& section : library.sections()) {
    if (section.type != SHT_RELA) continue;
    for (ByteReader in(section.data); !in.done();) {
      const uint64_t type = ELF64_R_TYPE(in.fixed<Elf64_Rela>().r_info);
      if (type == R_X86_64_TPOFF64 || type == R_X86_64_TLSDESC) return true;
    }
  }
  return false;
}

Obstacles::Obstacles(const elf::File& library, const Definition& game,
                     const ingame::Leftovers* leftovers)
    : leftovers_(leftovers) {
  if (const auto names = foreign_libraries(library); !names.empty()) {
    in_build_ = fmt::format(
        "the game needs the shared library {:.{}}, which is not recorded. Link it statically",
        printable(names.front()), kMostNameBytes);
    first_ = in_build_.c_str();
  } else if (has_stray_thread_locals(library, game)) {
    first_ = kStrayThreadLocals;
  }
}

void Obstacles::look() {
  if (first_ != nullptr || leftovers_ == nullptr) return;
  if (leftovers_->libraries > 0) first_ = kLoadedLibrary;
  if (leftovers_->threads > 0) first_ = kThread;
}

}  // namespace tickrec::game
