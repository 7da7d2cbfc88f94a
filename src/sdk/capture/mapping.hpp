#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "base/fd.hpp"

namespace tickrec::capture {

constexpr size_t kPageBytes = 4096;
constexpr size_t kHugePagePages = 512;
constexpr size_t kHugePageBytes = kHugePagePages * kPageBytes;

// A file that lives in memory and takes none until it is touched. Closed on exec.
class MemoryFile {
 public:
  // `name` is only a label, shown in /proc.
  MemoryFile(const char* name, size_t size);
  // Takes over a file that another process made.
  explicit MemoryFile(Fd file);

  int fd() const { return file_.get(); }
  size_t size() const { return size_; }

 private:
  Fd file_;
  size_t size_ = 0;
};

// Owns a range of addresses, wherever the kernel finds room.
class Mapping {
 public:
  enum class Access { kRead, kReadWrite };

  Mapping(const MemoryFile& file, Access access);
  // Private zeroes, which take no memory until they are written.
  explicit Mapping(size_t size);
  Mapping(const Mapping&) = delete;
  Mapping& operator=(const Mapping&) = delete;
  ~Mapping();

  std::span<char> bytes() const { return bytes_; }

 private:
  std::span<char> bytes_;
};

// Maps private zeroes over whatever lies at `address`.
std::span<char> map_zeroes_at(uintptr_t address, size_t size);
// The same for all of `file`. It fills in the page tables, so that writing causes no page fault.
std::span<char> map_populated(const MemoryFile& file, uintptr_t address);
// Populates the page that holds `byte`, whatever other threads do with it. It does not lock the
// whole address space meanwhile.
void touch(const void* byte);

}  // namespace tickrec::capture
