#include "game/runtime/shared_pages.hpp"

#include <algorithm>
#include <cstring>
#include <new>
#include <ranges>
#include <string_view>

namespace tickrec::ingame {

struct SharedPage {
  SharedPage* next;  // In order of offset.
  SharedPage* previous;
  char* bytes;
  int64_t offset;
  int32_t slot;
  int32_t owns_slot;         // The game has closed its descriptor.
  char in_file[kPageBytes];  // As far as the game knows.
};

extern "C" {
IN_WORLD(shared_pages) SharedPage* tickrec_shared_pages;
}

namespace {

// Each is read again at every lock and every step. SQLite needs this many for a log of 500 MB.
constexpr uint64_t kMostPages = 256;
// What lies in one such word is written at once, so that no other process sees half a number.
constexpr size_t kWordBytes = 4;

SharedPage* first_page() {
  take_turn();
  return tickrec_shared_pages;
}

std::string_view name_of(std::string_view path) { return path.substr(path.rfind('/') + 1); }

bool may_be_of(const SharedPage& page, const char* path) {
  return path == nullptr || name_of(file_in(page.slot).path) == name_of(path);
}

int64_t ask(Request request, const SharedPage& page, uint64_t number, void* data, uint64_t size) {
  const OpenFile& file = file_in(page.slot);
  return ask_loader(request, file.path, number, data, size, &file.handle);
}

// Only the bytes that have changed, since the others may be another process's to write. They go
// from the end, so that a header comes after what it describes.
void write_changes(SharedPage& page) {
  if (std::memcmp(page.bytes, page.in_file, kPageBytes) == 0) return;
  const auto has_changed = [&](size_t at) { return page.bytes[at] != page.in_file[at]; };
  const auto joins = [&](size_t at) {
    return std::ranges::any_of(std::views::iota(at / kWordBytes * kWordBytes, at + 1),
                               has_changed) &&
           (has_changed(at) || (at + 1) % kWordBytes != 0);
  };
  for (size_t end = kPageBytes; end > 0; --end) {
    if (!has_changed(end - 1)) continue;
    size_t begin = end - 1;
    while (begin > 0 && joins(begin - 1)) --begin;
    ask(Request::kWriteShared, page, page.offset + begin, page.bytes + begin, end - begin);
    std::memcpy(page.in_file + begin, page.bytes + begin, end - begin);
  }
}

int64_t read_changes(SharedPage& page, bool follows_own_change) {
  const int64_t count = ask(Request::kReadShared, page, page.offset + (follows_own_change ? 1 : 0),
                            page.in_file, kPageBytes);
  if (count > 0) std::memcpy(page.bytes, page.in_file, kPageBytes);
  return count;
}

SharedPage* add_page(const OpenFile& file, int64_t offset, char* bytes) {
  SharedPage *previous = nullptr, **link = &tickrec_shared_pages;
  for (; *link != nullptr && (*link)->offset < offset; link = &previous->next) previous = *link;
  auto* const page = new (allocate_in_world(sizeof(SharedPage), 0))
      SharedPage{*link, previous, bytes, offset, file.handle.slot, 0, {}};
  std::memcpy(page->in_file, bytes, kPageBytes);
  if (page->next != nullptr) page->next->previous = page;
  return *link = page;
}

bool uses_slot(int slot) {
  const SharedPage* page = first_page();
  while (page != nullptr && page->slot != slot) page = page->next;
  return page != nullptr;
}

}  // namespace

// With no lock, nothing says when another process may look. Two copies of one page would part.
int64_t check_sharing(const OpenFile& file, int64_t offset, uint64_t bytes) {
  if (offset < 0 || offset % kPageBytes != 0) return -EINVAL;
  if (!file.can_read() || !file.can_write()) return -EACCES;
  if (!file.has_locked || file.kind != OpenFile::Kind::kFile || (file.handle.flags & O_APPEND) != 0)
    return -ENODEV;
  uint64_t count = bytes / kPageBytes;
  for (const SharedPage* page = first_page(); page != nullptr; page = page->next, ++count) {
    if (may_be_of(*page, file.path) && static_cast<uint64_t>(page->offset - offset) < bytes)
      return -ENODEV;
  }
  return count > kMostPages ? -ENOMEM : 0;
}

int64_t share_pages(const OpenFile& file, int64_t offset, char* begin, uint64_t bytes) {
  for (uint64_t at = 0; at < bytes; at += kPageBytes) {
    SharedPage* const page = add_page(file, offset + static_cast<int64_t>(at), begin + at);
    if (read_changes(*page, false) < 0) return -ENODEV;  // An older loader's answer.
  }
  return 0;
}

void unshare_pages(const char* begin, const char* end) {
  const auto is_within = [&](const SharedPage* page) {
    return page->bytes >= begin && page->bytes < end;
  };
  for (SharedPage *page = first_page(), *next = nullptr; page != nullptr; page = next) {
    next = page->next;
    if (!is_within(page)) continue;
    write_shared_pages(file_in(page->slot).path);
    (page->previous != nullptr ? page->previous->next : tickrec_shared_pages) = next;
    if (next != nullptr) next->previous = page->previous;
    if (page->owns_slot != 0 && !uses_slot(page->slot)) close_file(file_in(page->slot));
    release_in_world(page);
  }
}

void keep_shared_pages_of(OpenFile& file) {
  if (!uses_slot(file.handle.slot)) return;
  const int64_t slot = duplicate_file(file);
  if (slot < 0) fail_call("it closed a file that it shares, with too many others open");
  for (SharedPage* page = first_page(); page != nullptr; page = page->next) {
    if (page->slot != file.handle.slot) continue;
    page->slot = static_cast<int32_t>(slot);
    page->owns_slot = 1;
  }
}

void write_shared_pages(const char* path) {
  SharedPage* page = first_page();
  while (page != nullptr && page->next != nullptr) page = page->next;
  for (; page != nullptr; page = page->previous) {
    if (may_be_of(*page, path)) write_changes(*page);
  }
}

void read_shared_pages(const char* path) {
  for (SharedPage* page = first_page(); page != nullptr; page = page->next) {
    if (may_be_of(*page, path)) read_changes(*page, path != nullptr);
  }
}

extern "C" [[gnu::retain, gnu::used]] const char* tickrec_file_in_use() {
  if (const SharedPage* const page = first_page()) return file_in(page->slot).path;
  for (int slot = 0; slot < FileHandle::kCount; ++slot) {
    const OpenFile& file = file_in(slot);
    if (file.has_part_to_itself || file.parts_locked_to_read > 0) return file.path;
  }
  return nullptr;
}

int64_t sync_shared_pages(const char* begin, const char* end, bool waits) {
  write_shared_pages();
  read_shared_pages();
  uint64_t synced_slots = 0;
  for (const SharedPage* page = first_page(); waits && page != nullptr; page = page->next) {
    const uint64_t bit = uint64_t{1} << page->slot;
    if (page->bytes < begin || page->bytes >= end || (synced_slots & bit) != 0) continue;
    synced_slots |= bit;
    if (const int64_t result = sync_file(file_in(page->slot)); result < 0) return result;
  }
  return 0;
}

}  // namespace tickrec::ingame
