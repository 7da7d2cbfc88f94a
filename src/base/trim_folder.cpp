#include "base/trim_folder.hpp"

#include <map>

namespace tickrec {

namespace fs = std::filesystem;

void trim_folder(const fs::path& folder, uint64_t bytes) {
  std::error_code gone;  // Another process may be trimming too.
  std::multimap<fs::file_time_type, fs::directory_entry, std::greater<>> newest_first;
  for (const auto& file : fs::directory_iterator(folder)) {
    newest_first.emplace(file.last_write_time(gone), file);
  }
  uint64_t total = 0;
  for (const auto& [time, file] : newest_first) {
    const uint64_t size = file.file_size(gone);
    total += gone ? 0 : size;
    if (total > bytes) fs::remove(file, gone);
  }
}

}  // namespace tickrec
