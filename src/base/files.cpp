#include "base/files.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <array>

#include "base/fd.hpp"
#include "base/text.hpp"

namespace tickrec {

Bytes read_to_end(int fd) {
  Bytes content;
  std::array<char, 1 << 16> buffer;
  while (const ssize_t count = TEMP_FAILURE_RETRY(::read(fd, buffer.data(), buffer.size()))) {
    if (count < 0) fail_errno("read");
    content.append(buffer.data(), count);
  }
  return content;
}

void write_all(int fd, BytesView bytes) {
  while (!bytes.empty()) {
    const ssize_t count = TEMP_FAILURE_RETRY(::write(fd, bytes.data(), bytes.size()));
    if (count < 0) fail_errno("write");
    bytes.remove_prefix(count);
  }
}

Bytes read_file(const std::filesystem::path& path) {
  const std::string name = printable(path.native());
  if (std::filesystem::is_directory(path)) fail(Cause::kInvalid, "{} is a folder", name);
  return read_to_end(Fd(::open(path.c_str(), O_RDONLY | O_CLOEXEC), "open " + name).get());
}

void write_file(const std::filesystem::path& path, BytesView content, mode_t mode) {
  const std::string doing = "write " + printable(path.native());
  std::string temporary = path.native() + ".XXXXXX";
  const Fd file(::mkostemp(temporary.data(), O_CLOEXEC), doing);
  try {
    write_all(file.get(), content);
    if (::fchmod(file.get(), mode) != 0 || ::fsync(file.get()) != 0 ||
        ::rename(temporary.c_str(), path.c_str()) != 0) {
      fail_errno(doing);
    }
  } catch (const Error&) {
    ::unlink(temporary.c_str());
    throw;
  }
  sync_name(path);
}

void sync_name(const std::filesystem::path& path) {
  const std::string doing = "sync the folder of " + printable(path.native());
  const auto named = std::filesystem::absolute(path.has_filename() ? path : path.parent_path());
  const Fd folder(::open(named.parent_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC), doing);
  if (::fsync(folder.get()) != 0) fail_errno(doing);
}

}  // namespace tickrec
