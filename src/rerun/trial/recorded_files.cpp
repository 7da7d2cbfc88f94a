#include "rerun/trial/recorded_files.hpp"

#include <fcntl.h>
#include <fmt/ranges.h>

#include "base/readings.hpp"
#include "base/text.hpp"
#include "game/io/served_files.hpp"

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

std::string line_of(std::string_view heading, std::vector<std::string> all,
                    std::string_view ending) {
  if (all.size() > kMostInALine) {
    all.resize(kMostInALine);
    all.emplace_back("and more");
  }
  return all.empty() ? "" : fmt::format("{}: {}.{}\n", heading, fmt::join(all, ", "), ending);
}

}  // namespace

void RecordedFiles::set_changed(const std::vector<std::string>& paths,
                                const std::set<std::string>& spellings) {
  for (const std::string& path : paths) changed_.push_back(printable(path));
  const auto is_given = [&](auto& path) { return spellings.contains(game::plain_path(path)); };
  std::erase_if(read_, is_given);
  std::erase_if(missing_, is_given);
}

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
  if (may_be_more_)
    all.emplace_back(all.empty() ? "any that earlier steps read"
                                 : "and any that earlier steps read");
  std::string text = line_of("Changed files", changed_, "");
  for (const std::string& note : notes_) text += note + "\n";
  return text + line_of(kFilesNotice, std::move(all), " To try an edit, give it with --file.");
}

}  // namespace tickrec::rerun
