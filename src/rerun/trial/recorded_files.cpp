#include "rerun/trial/recorded_files.hpp"

#include <fcntl.h>
#include <fmt/ranges.h>

#include "base/readings.hpp"
#include "base/text.hpp"

namespace tickrec::rerun {
namespace {

constexpr size_t kMostKept = 1000;
constexpr size_t kMostInALine = 5;

void keep(BytesView path, auto& paths) {
  if (paths.size() < kMostKept && !paths.contains(path)) paths.emplace(path);
}

bool is_the_kernels(BytesView path) {
  return path.starts_with("/dev/") || path.starts_with("/proc/") || path.starts_with("/sys/");
}

}  // namespace

void RecordedFiles::note(BytesView packed_readings) {
  for (const Reading& reading : unpack_readings(packed_readings)) {
    if (reading.path.empty() || is_the_kernels(reading.path)) continue;
    if (reading.kind == ReadingKind::kBytes || reading.kind == ReadingKind::kFolder) {
      keep(reading.path, reading.error == 0 ? read_ : missing_);
    } else if (reading.kind == ReadingKind::kOpen && reading.error != 0 &&
               (reading.number & O_ACCMODE) == O_RDONLY) {
      keep(reading.path, missing_);
    }
  }
}

void RecordedFiles::add(const RecordedFiles& other) {
  for (const std::string& path : other.read_) keep(path, read_);
  for (const std::string& path : other.missing_) keep(path, missing_);
}

std::vector<std::string> RecordedFiles::names() const {
  std::vector<std::string> names;
  for (const std::string& path : read_) names.push_back(printable(path));
  for (const std::string& path : missing_) {
    if (!read_.contains(path)) names.push_back(printable(path));
  }
  return names;
}

std::string RecordedFiles::line() const {
  std::vector<std::string> all = names();
  if (all.size() > kMostInALine) {
    all.resize(kMostInALine);
    all.emplace_back("and more");
  } else if (may_be_more_) {
    all.emplace_back(all.empty() ? "any that earlier steps read"
                                 : "and any that earlier steps read");
  }
  if (all.empty()) return "";
  return fmt::format("{}: {}. To try an edit, make that file an asset of the patch.\n",
                     kFilesNotice, fmt::join(all, ", "));
}

}  // namespace tickrec::rerun
