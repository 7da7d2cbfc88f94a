#include "game/io/database_copies.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <chrono>
#include <string>
#include <string_view>
#include <thread>

#include "base/fd.hpp"
#include "base/log.hpp"

namespace tickrec::game {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr std::string_view kHeader = "SQLite format 3";
constexpr std::string_view kJournal = "-journal";
constexpr std::string_view kLog = "-wal";
// They change whenever a writer starts the log again from its beginning.
constexpr size_t kLogHeaderBytes = 32;
// A writer locks the first from when it starts a journal, and the second while it changes the file.
constexpr off_t kReservedByte = 0x4000'0001;
constexpr off_t kSharedByte = kReservedByte + 1;
// Far longer than a commit.
constexpr auto kPatience = 2s;

Fd open_to_read(const fs::path& path) { return Fd(open(path.c_str(), O_RDONLY | O_CLOEXEC)); }

bool has_writer(const Fd& file, off_t byte) {
  struct flock lock{.l_type = F_RDLCK, .l_whence = SEEK_SET, .l_start = byte, .l_len = 1};
  return fcntl(file.get(), F_OFD_GETLK, &lock) == 0 && lock.l_type != F_UNLCK;
}

fs::path journal_of(fs::path database) { return database += kJournal; }

// Empty if it has no log.
std::string log_header_of(const fs::path& database) {
  std::string header(kLogHeaderBytes, '\0');
  if (std::error_code unknown; !fs::is_regular_file(log_of(database), unknown)) return "";
  const ssize_t count = read(open_to_read(log_of(database)).get(), header.data(), header.size());
  return count == std::ssize(header) ? header : "";
}

}  // namespace

fs::path log_of(fs::path database) { return database += kLog; }

fs::path database_of(const fs::path& journal) {
  return journal.native().substr(0, journal.native().rfind('-'));
}

bool is_database(const fs::path& former) {
  if (std::error_code unknown; !fs::is_regular_file(former, unknown)) return false;
  std::array<char, kHeader.size()> start{};
  return read(open_to_read(former).get(), start.data(), start.size()) > 0 &&
         std::string_view(start.data(), start.size()) == kHeader;
}

bool copy_database(const fs::path& former, const fs::path& own, bool with_log) {
  std::error_code none;
  // The game is in the middle of a change of its own.
  if (fs::exists(journal_of(own), none)) return fs::copy_file(former, own, none);
  const Fd file = open_to_read(former);
  for (const auto end = std::chrono::steady_clock::now() + kPatience;;
       std::this_thread::sleep_for(1ms)) {
    const bool is_last_try = std::chrono::steady_clock::now() > end;
    const fs::file_time_type before = fs::last_write_time(former, none);
    const std::string log_header = log_header_of(former);
    if (!is_last_try && has_writer(file, kSharedByte)) continue;
    if (with_log) fs::remove(log_of(own), none);
    fs::remove(own, none);
    fs::remove(journal_of(own), none);
    if (!fs::copy_file(former, own, none)) return false;
    fs::copy_file(journal_of(former), journal_of(own), none);
    if (with_log) fs::copy_file(log_of(former), log_of(own), none);
    const bool is_preparing = has_writer(file, kReservedByte);
    const bool is_changing = has_writer(file, kSharedByte);
    if (is_preparing && !is_changing) fs::remove(journal_of(own), none);
    if (!is_changing && fs::last_write_time(former, none) == before &&
        log_header_of(former) == log_header)
      return true;
    if (!is_last_try) continue;
    log::warning("a database was being written, so its copy may be damaged", "copy", own.string());
    return true;
  }
}

bool is_others_journal(const fs::path& former, const fs::path& own, bool database_is_gone) {
  std::error_code unknown;
  const auto both_end_in = [&](std::string_view ending) {
    return former.native().ends_with(ending) && own.native().ends_with(ending);
  };
  return (both_end_in(kJournal) || both_end_in(kLog)) &&
         (database_is_gone || fs::exists(database_of(own), unknown)) &&
         !fs::equivalent(database_of(former), database_of(own), unknown) &&
         is_database(database_of(former));
}

}  // namespace tickrec::game
