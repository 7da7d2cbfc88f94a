#include "base/files.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <array>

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

Bytes read_start(const std::filesystem::path& path, size_t bytes) {
  if (std::error_code ignored; !std::filesystem::is_regular_file(path, ignored)) return {};
  const std::string doing = "read " + printable(path.native());
  const Fd file(::open(path.c_str(), O_RDONLY | O_CLOEXEC), doing);
  Bytes start(bytes, '\0');
  const ssize_t count = TEMP_FAILURE_RETRY(::read(file.get(), start.data(), bytes));
  if (count < 0) fail_errno(doing);
  return start.substr(0, count);
}

bool names_open_file(const std::filesystem::path& path, int fd) {
  struct stat named{};
  struct stat opened{};
  return ::stat(path.c_str(), &named) == 0 && ::fstat(fd, &opened) == 0 &&
         named.st_dev == opened.st_dev && named.st_ino == opened.st_ino && !S_ISCHR(named.st_mode);
}

OutputFile::OutputFile(const std::filesystem::path& path, mode_t mode)
    : doing_("write " + printable(path.native())), path_(path), mode_(mode) {
  std::error_code error;
  const std::filesystem::file_status there = std::filesystem::status(path, error);
  for (FILE* const stream : {stdout, stderr}) {
    if (!names_open_file(path, fileno(stream))) continue;
    std::fflush(stream);
    file_ = Fd(::fcntl(fileno(stream), F_DUPFD_CLOEXEC, 0), doing_);
    return;
  }
  if (exists(there) && !is_regular_file(there)) {
    file_ = Fd(::open(path.c_str(), O_WRONLY | O_NOCTTY | O_CLOEXEC), doing_);
    return;
  }
  if (there.type() == std::filesystem::file_type::none)
    fail(Cause::kSystem, "could not {}: {}", doing_, error.message());
  while (std::filesystem::is_symlink(path_))
    path_ = path_.parent_path() / std::filesystem::read_symlink(path_);
  std::string draft = path_.native() + ".XXXXXX";
  file_ = Fd(::mkostemp(draft.data(), O_CLOEXEC), doing_);
  draft_ = std::move(draft);
}

OutputFile::~OutputFile() {
  if (!draft_.empty()) ::unlink(draft_.c_str());
}

void OutputFile::write(BytesView bytes) { write_all(file_.get(), bytes); }

void OutputFile::finish() {
  if (draft_.empty()) return;
  // A share or a memory stick may have no modes. The draft is private, so nothing is given away.
  std::ignore = ::fchmod(file_.get(), mode_);
  if (::fsync(file_.get()) != 0 || ::rename(draft_.c_str(), path_.c_str()) != 0) fail_errno(doing_);
  draft_.clear();
  sync_name(path_);
}

void write_file(const std::filesystem::path& path, BytesView content, mode_t mode) {
  OutputFile file(path, mode);
  file.write(content);
  file.finish();
}

void sync_name(const std::filesystem::path& path) {
  const std::string doing = "sync the folder of " + printable(path.native());
  const auto named = std::filesystem::absolute(path.has_filename() ? path : path.parent_path());
  const Fd folder(::open(named.parent_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC), doing);
  // Some shares cannot sync a folder at all.
  if (::fsync(folder.get()) != 0 && errno != EINVAL) fail_errno(doing);
}

}  // namespace tickrec
