#include "game/loader/own_copy.hpp"

#include <dlfcn.h>
#include <fcntl.h>
#include <link.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#include <cstring>
#include <span>

#include "base/error.hpp"
#include "base/fd.hpp"
#include "base/files.hpp"

namespace tickrec::game {
namespace {

constexpr uint64_t kPageBytes = 4096;

struct Loaded {
  const link_map* library = nullptr;
  std::span<const Elf64_Phdr> segments;
};

Loaded find_segments(void* handle) {
  Loaded loaded;
  if (dlinfo(handle, RTLD_DI_LINKMAP, static_cast<void*>(&loaded.library)) != 0)
    fail(Cause::kSystem, "could not find the loaded game: {}", dlerror());
  const auto visit = [](dl_phdr_info* info, size_t, void* data) {
    Loaded& wanted = *static_cast<Loaded*>(data);
    if (info->dlpi_name == wanted.library->l_name)
      wanted.segments = {info->dlpi_phdr, info->dlpi_phnum};
    return 0;
  };
  dl_iterate_phdr(visit, &loaded);
  return loaded;
}

// It is a file, so that pages which are changed and then discarded have these bytes again.
void map_copy(char* start, size_t size, int access) {
  // Past that limit, a write would end the server with a signal.
  if (rlimit limit{}; getrlimit(RLIMIT_FSIZE, &limit) == 0 && limit.rlim_cur < size)
    fail(Cause::kSystem, "could not copy the game; raise the limit on file sizes (ulimit -f)");
  const Fd copy(memfd_create("tickrec-game", MFD_CLOEXEC | MFD_ALLOW_SEALING), "copy the game");
  write_all(copy.get(), {start, size});
  if (fcntl(copy.get(), F_ADD_SEALS, F_SEAL_WRITE | F_SEAL_SHRINK | F_SEAL_GROW) != 0 ||
      mmap(start, size, access, MAP_PRIVATE | MAP_FIXED, copy.get(), 0) != start)
    fail_errno("map a copy of the game");
}

int access_of(const Elf64_Phdr& segment) {
  return PROT_READ | ((segment.p_flags & PF_W) != 0 ? PROT_WRITE : 0) |
         ((segment.p_flags & PF_X) != 0 ? PROT_EXEC : 0);
}

char* page_of(const Loaded& loaded, uint64_t address) {
  return reinterpret_cast<char*>((loaded.library->l_addr + address) & -kPageBytes);
}

std::span<char> pages_of(const Loaded& loaded, const Elf64_Phdr& segment) {
  return {page_of(loaded, segment.p_vaddr),
          page_of(loaded, segment.p_vaddr + segment.p_filesz + kPageBytes - 1)};
}

void make_anonymous(std::span<char> pages, int access) {
  const size_t size = pages.size();
  void* const copy =
      mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (copy == MAP_FAILED) return;
  std::memcpy(copy, pages.data(), size);
  if (mprotect(copy, size, access) != 0 ||
      mremap(copy, size, size, MREMAP_MAYMOVE | MREMAP_FIXED, pages.data()) == MAP_FAILED) {
    munmap(copy, size);
    return;
  }
  // A profiler that is already watching hears of a change of access, and not of a move.
  mprotect(pages.data(), size, PROT_READ);
  if (mprotect(pages.data(), size, access) != 0) fail_errno("protect a copy of the game");
}

}  // namespace

void name_code_for_profilers(void* library_handle, const elf::File& file) {
  const Loaded loaded = find_segments(library_handle);
  for (const Elf64_Phdr& segment : loaded.segments) {
    if (segment.p_type == PT_LOAD && (segment.p_flags & PF_X) != 0)
      make_anonymous(pages_of(loaded, segment), access_of(segment));
  }
  std::string lines;
  for (const elf::Symbol& symbol : file.symbols()) {
    if (symbol.kind == elf::Symbol::Kind::kFunction && symbol.size > 0)
      lines +=
          fmt::format("{:x} {:x} {}\n", symbol.address, symbol.size, elf::demangle(symbol.name));
  }
  const std::string path = fmt::format("/tmp/perf-{}.map", getpid());
  unlink(path.c_str());
  const Fd map(open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (map) std::ignore = write(map.get(), lines.data(), lines.size());
}

void detach_from_file(void* library_handle) {
  const Loaded loaded = find_segments(library_handle);
  for (const Elf64_Phdr& segment : loaded.segments) {
    if (segment.p_type != PT_LOAD || segment.p_filesz == 0) continue;
    const std::span<char> pages = pages_of(loaded, segment);
    map_copy(pages.data(), pages.size(), access_of(segment));
  }
  for (const Elf64_Phdr& segment : loaded.segments) {
    if (segment.p_type != PT_GNU_RELRO) continue;
    char* const start = page_of(loaded, segment.p_vaddr);
    if (mprotect(start, page_of(loaded, segment.p_vaddr + segment.p_memsz) - start, PROT_READ) != 0)
      fail_errno("protect a copy of the game");
  }
}

}  // namespace tickrec::game
