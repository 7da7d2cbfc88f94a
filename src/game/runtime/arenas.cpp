// mmap() and its kin, for an engine that takes its memory from the kernel. What they map is a block
// of the world's heap. Its pages can always be read and written, whatever was asked.
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdarg>
#include <cstring>
#include <new>

#include "game/runtime/shared_pages.hpp"

REAL(close);
REAL(openat);
REAL(mmap);
REAL(munmap);
REAL(mprotect);
REAL(madvise);
REAL(mremap);
REAL(msync);

namespace tickrec::ingame {

// Allocators unmap the ends of a mapping to align it, so its block is freed with the last page.
struct Arena {
  Arena* next;
  uint64_t bytes;
  uint64_t mapped_pages;
  char* first_page;

  // A bit for each page follows, set once it is unmapped.
  uint8_t* unmapped() { return reinterpret_cast<uint8_t*>(this + 1); }
};

// Pages that were copied from a file.
struct FilePages {
  FilePages* next;
  char* begin;
  char* end;
};

extern "C" {
IN_WORLD(file_pages) FilePages* tickrec_file_pages;
}

namespace {

void note_file_pages(char* begin, char* end) {
  void* const record = allocate_in_world(sizeof(FilePages), 0);
  tickrec_file_pages = new (record) FilePages{tickrec_file_pages, begin, end};
}

void forget_file_pages(char* begin, char* end) {
  for (FilePages** link = &tickrec_file_pages; FilePages* const pages = *link;) {
    if (pages->end <= begin || end <= pages->begin) {
      link = &pages->next;
      continue;
    }
    const FilePages old = *pages;
    *link = old.next;
    release_in_world(pages);
    if (old.begin < begin) note_file_pages(old.begin, begin);
    if (end < old.end) note_file_pages(end, old.end);
  }
}

bool is_files_page(const char* page) {
  take_turn();
  const FilePages* pages = tickrec_file_pages;
  while (pages != nullptr && (page < pages->begin || page >= pages->end)) pages = pages->next;
  return pages != nullptr;
}

void* refuse(int reason) {
  errno = reason;
  return MAP_FAILED;
}

uint64_t whole_pages(uint64_t size) { return round_up(std::min(size, 1UL << 62), kPageBytes); }

void* map_arena(uint64_t bytes) {
  auto* const pages = static_cast<char*>(try_to_allocate_in_world(bytes, kPageBytes));
  if (pages == nullptr) return refuse(ENOMEM);
  void* const record = allocate_in_world(sizeof(Arena) + bytes / kPageBytes / 8 + 1, 0);
  Arena*& first = world_header().arenas;
  first = new (record) Arena{first, bytes, bytes / kPageBytes, pages};
  return pages;
}

// Gives zeros to the pages of that range that are in an arena, and maps or unmaps them. Returns how
// many bytes those were.
uint64_t reset_pages(char* begin, uint64_t bytes, bool is_mapped) {
  take_turn();
  unshare_pages(begin, begin + bytes);
  forget_file_pages(begin, begin + bytes);
  uint64_t found = 0;
  for (Arena** link = &world_header().arenas; Arena* const arena = *link;) {
    char* const end = std::min(begin + bytes, arena->first_page + arena->bytes);
    for (char* page = std::max(begin, arena->first_page); page < end; page += kPageBytes) {
      const uint64_t number = (page - arena->first_page) / kPageBytes;
      uint8_t& bits = arena->unmapped()[number / 8];
      const uint8_t bit = 1 << (number % 8);
      if (((bits & bit) == 0) != is_mapped) {
        bits ^= bit;
        is_mapped ? ++arena->mapped_pages : --arena->mapped_pages;
      }
      wipe(page, kPageBytes);
      found += kPageBytes;
    }
    if (arena->mapped_pages > 0) {
      link = &arena->next;
      continue;
    }
    *link = arena->next;
    release_in_world(arena->first_page);
    release_in_world(arena);
  }
  return found;
}

bool is_page(const void* address) { return reinterpret_cast<uint64_t>(address) % kPageBytes == 0; }

// Over a range that the game has reserved, as allocators do to commit it.
void* map_again(void* address, uint64_t bytes) {
  const bool is_found =
      is_page(address) && reset_pages(static_cast<char*>(address), bytes, true) == bytes;
  return is_found ? address : refuse(ENOMEM);
}

// A copy would show none. Whoever may write a file, or locks it, expects them. If it is refused, a
// database reads the file instead.
bool expects_others_writes(const OpenFile& file) { return file.can_write() || file.has_locked; }

// All of an engine's memory is the machine's own. A file is read into that, and so recorded. One
// that a constructor has opened is really mapped if it is shared or too large for that.
void* map_in_process(void* address, size_t size, int access, int flags, int fd, off_t offset) {
  const OpenFile* const file =
      (flags & MAP_ANONYMOUS) == 0 && owns_its_memory() ? file_of(fd) : nullptr;
  if (file == nullptr) return __real_mmap(address, size, access, flags, fd, offset);
  constexpr size_t kMostCopiedBytes = 256 << 20;
  const bool is_shared = (flags & MAP_SHARED) != 0;
  if (was_opened_by_constructor(*file) && (is_shared || size > kMostCopiedBytes)) {
    const int real = __real_openat(AT_FDCWD, file->path, O_RDONLY | O_CLOEXEC);
    if (real < 0) return MAP_FAILED;
    void* const pages = __real_mmap(address, size, access, flags, real, offset);
    __real_close(real);
    return pages;
  }
  if (!is_page(reinterpret_cast<void*>(offset))) return refuse(EINVAL);
  if (is_shared && (access & PROT_WRITE) != 0 && !file->can_write()) return refuse(EACCES);
  if (is_shared && expects_others_writes(*file)) return refuse(ENODEV);
  void* const copy = __real_mmap(address, size, PROT_READ | PROT_WRITE,
                                 (flags & ~MAP_TYPE) | MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (copy == MAP_FAILED ||
      (pread(fd, copy, size, offset) >= 0 && mprotect(copy, size, access) == 0))
    return copy;
  __real_munmap(copy, size);
  return refuse(EACCES);
}

}  // namespace

extern "C" {

void* __wrap_mmap(void* address, size_t size, int access, int flags, int fd, off_t offset) {
  if (!allocates_in_world()) return map_in_process(address, size, access, flags, fd, offset);
  if (size == 0) return refuse(EINVAL);
  if ((access & PROT_EXEC) != 0) return refuse(EACCES);
  if ((flags & MAP_FIXED_NOREPLACE) != 0) return refuse(EEXIST);
  const bool is_of_file = (flags & MAP_ANONYMOUS) == 0;
  if (is_of_file && file_of(fd) == nullptr) return refuse(EBADF);
  const uint64_t bytes = whole_pages(size);
  const OpenFile* const shared = is_of_file && (flags & MAP_SHARED) != 0 ? file_of(fd) : nullptr;
  const bool writes_file = shared != nullptr && (access & PROT_WRITE) != 0;
  if (writes_file && or_errno(check_sharing(*shared, offset, bytes)) < 0) return MAP_FAILED;
  if (shared != nullptr && !writes_file && expects_others_writes(*shared)) return refuse(ENODEV);
  void* const pages = (flags & MAP_FIXED) != 0 ? map_again(address, bytes) : map_arena(bytes);
  if (pages == MAP_FAILED || !is_of_file) return pages;
  auto* const begin = static_cast<char*>(pages);
  note_file_pages(begin, begin + bytes);
  const int64_t result = pread(fd, pages, bytes, offset) < 0 ? -EACCES
                         : writes_file ? share_pages(*shared, offset, begin, bytes)
                                       : 0;
  if (result == 0) return pages;
  reset_pages(begin, bytes, false);
  return refuse(static_cast<int>(-result));
}
ALIAS(mmap64, mmap);

int __wrap_munmap(void* address, size_t size) {
  if (!is_in_world(address)) return __real_munmap(address, size);
  if (!is_page(address) || size == 0) {
    errno = EINVAL;
    return -1;
  }
  reset_pages(static_cast<char*>(address), whole_pages(size), false);
  return 0;
}

void* __wrap_mremap(void* address, size_t size, size_t new_size, int flags, ...) {
  if (!is_in_world(address)) {
    va_list rest;
    va_start(rest, flags);
    void* const target = (flags & MREMAP_FIXED) != 0 ? va_arg(rest, void*) : nullptr;
    va_end(rest);
    return __real_mremap(address, size, new_size, flags, target);
  }
  if (!is_page(address) || new_size == 0 || (flags & ~MREMAP_MAYMOVE) != 0) return refuse(EINVAL);
  const uint64_t bytes = whole_pages(size), new_bytes = whole_pages(new_size);
  auto* const old = static_cast<char*>(address);
  if (new_bytes <= bytes) {
    reset_pages(old + new_bytes, bytes - new_bytes, false);
    return address;
  }
  // The file may be closed by now, so its next pages cannot be had.
  const bool may_move = flags == MREMAP_MAYMOVE && !is_files_page(old);
  void* const moved = may_move ? map_arena(new_bytes) : refuse(ENOMEM);
  if (moved == MAP_FAILED) return moved;
  std::memcpy(moved, old, bytes);
  reset_pages(old, bytes, false);
  return moved;
}

int __wrap_msync(void* address, size_t size, int flags) {
  if (!is_in_world(address)) return __real_msync(address, size, flags);
  if (!is_page(address)) return to_int(-EINVAL);
  if (!process.may_change_world) return 0;
  const auto* const begin = static_cast<const char*>(address);
  return to_int(sync_shared_pages(begin, begin + size, (flags & MS_SYNC) != 0));
}

int __wrap_mprotect(void* address, size_t size, int access) {
  if (!is_in_world(address)) return __real_mprotect(address, size, access);
  if ((access & PROT_EXEC) == 0) return 0;
  errno = EACCES;
  return -1;
}

int __wrap_madvise(void* address, size_t size, int advice) {
  if (!is_in_world(address)) return __real_madvise(address, size, advice);
  if (advice != MADV_DONTNEED) return 0;
  auto* const begin = static_cast<char*>(address);
  for (char* page = begin; page < begin + whole_pages(size); page += kPageBytes) {
    if (!is_files_page(page)) wipe(page, kPageBytes);
  }
  return 0;
}

}  // extern "C"
}  // namespace tickrec::ingame
