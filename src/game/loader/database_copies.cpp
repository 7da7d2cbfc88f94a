#include "game/loader/database_copies.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <chrono>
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

fs::path database_of(const fs::path& journal) {
  return journal.native().substr(0, journal.native().size() - kJournal.size());
}

}  // namespace

bool is_database(const fs::path& former) {
  if (std::error_code unknown; !fs::is_regular_file(former, unknown)) return false;
  std::array<char, kHeader.size()> start{};
  return read(open_to_read(former).get(), start.data(), start.size()) > 0 &&
         std::string_view(start.data(), start.size()) == kHeader;
}

bool copy_database(const fs::path& former, const fs::path& own) {
  std::error_code none;
  // The game is in the middle of a change of its own.
  if (fs::exists(journal_of(own), none)) return fs::copy_file(former, own, none);
  const Fd file = open_to_read(former);
  for (const auto end = std::chrono::steady_clock::now() + kPatience;;
       std::this_thread::sleep_for(1ms)) {
    const bool is_last_try = std::chrono::steady_clock::now() > end;
    const fs::file_time_type before = fs::last_write_time(former, none);
    if (!is_last_try && has_writer(file, kSharedByte)) continue;
    fs::remove(own, none);
    fs::remove(journal_of(own), none);
    if (!fs::copy_file(former, own, none)) return false;
    fs::copy_file(journal_of(former), journal_of(own), none);
    const bool is_preparing = has_writer(file, kReservedByte);
    const bool is_changing = has_writer(file, kSharedByte);
    if (is_preparing && !is_changing) fs::remove(journal_of(own), none);
    if (!is_changing && fs::last_write_time(former, none) == before) return true;
    if (!is_last_try) continue;
    log::warning("a database was being written, so its copy may be damaged", "copy", own.string());
    return true;
  }
}

bool is_others_journal(const fs::path& former, const fs::path& own) {
  std::error_code unknown;
  return former.native().ends_with(kJournal) && own.native().ends_with(kJournal) &&
         fs::exists(database_of(own), unknown) &&
         !fs::equivalent(database_of(former), database_of(own), unknown) &&
         is_database(database_of(former));
}

}  // namespace tickrec::game
