#include "base/shared_bytes.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>

#include "base/error.hpp"
#include "base/files.hpp"

namespace tickrec {
namespace {

struct Mapping {
  Mapping(int from, size_t size, int access)
      : bytes(static_cast<char*>(mmap(nullptr, size, access, MAP_PRIVATE, from, 0)), size) {
    if (bytes.data() == MAP_FAILED) fail_errno("map a build");
  }
  Mapping(const Mapping&) = delete;
  ~Mapping() { munmap(bytes.data(), bytes.size()); }

  const std::span<char> bytes;
  Fd file;
};

uint64_t size_of(int file) {
  struct stat status{};
  if (fstat(file, &status) != 0) fail_errno("measure a file");
  return status.st_size;
}

Fd new_memory_file() {
  return {memfd_create("tickrec-game", MFD_CLOEXEC | MFD_ALLOW_SEALING), "make a memory file"};
}

// A sandboxed game that is given the file can then not change it for the others.
SharedBytes sealed(Fd file) {
  if (fcntl(file.get(), F_ADD_SEALS, F_SEAL_WRITE | F_SEAL_SHRINK | F_SEAL_GROW) != 0)
    fail_errno("seal a memory file");
  return SharedBytes::map(std::move(file));
}

}  // namespace

SharedBytes::Writer::Writer(uint64_t size) : file_(new_memory_file()) {
  if (ftruncate(file_.get(), static_cast<off_t>(size)) != 0) fail_errno("size a memory file");
}

void SharedBytes::Writer::write(uint64_t offset, BytesView bytes) const {
  while (!bytes.empty()) {
    const ssize_t count = TEMP_FAILURE_RETRY(
        pwrite(file_.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset)));
    if (count < 0) fail_errno("fill a memory file");
    bytes.remove_prefix(count);
    offset += count;
  }
}

SharedBytes SharedBytes::Writer::finish() && { return sealed(std::move(file_)); }

SharedBytes::Weak::Weak(const SharedBytes& bytes)
    : owner_(bytes.owner_), view_(bytes.view_), file_(bytes.file_) {}

SharedBytes SharedBytes::Weak::lock() const {
  SharedBytes bytes;
  bytes.owner_ = owner_.lock();
  if (bytes.owner_) bytes.view_ = view_, bytes.file_ = file_;
  return bytes;
}

SharedBytes::SharedBytes(Bytes bytes) {
  const auto own = std::make_shared<const Bytes>(std::move(bytes));
  owner_ = own;
  view_ = *own;
}

SharedBytes SharedBytes::for_processes(Bytes bytes) {
  if (bytes.size() < kLargeBytes) return bytes;
  Writer writer(bytes.size());
  writer.write(0, bytes);
  return std::move(writer).finish();
}

SharedBytes SharedBytes::read(int file) {
  const uint64_t size = size_of(file);
  if (size < kLargeBytes) return read_to_end(file);
  Fd copy = new_memory_file();
  for (ssize_t count = 1; count > 0;) {
    count = TEMP_FAILURE_RETRY(sendfile(copy.get(), file, nullptr, size));
    if (count < 0) fail_errno("read a build");
  }
  return sealed(std::move(copy));
}

SharedBytes SharedBytes::map(Fd file) {
  const uint64_t size = size_of(file.get());
  if (size == 0) return {};
  const auto mapping = std::make_shared<Mapping>(file.get(), size, PROT_READ);
  mapping->file = std::move(file);
  SharedBytes bytes;
  bytes.owner_ = mapping;
  bytes.view_ = {mapping->bytes.data(), size};
  bytes.file_ = mapping->file.get();
  return bytes;
}

PrivateBytes::PrivateBytes(const SharedBytes& bytes) {
  if (bytes.file() < 0) {
    const auto copy = std::make_shared<Bytes>(bytes.view());
    owner_ = copy;
    bytes_ = *copy;
  } else {
    const auto mapping =
        std::make_shared<Mapping>(bytes.file(), bytes.size(), PROT_READ | PROT_WRITE);
    owner_ = mapping;
    bytes_ = mapping->bytes;
  }
}

}  // namespace tickrec
