#include "game/io/database_copies.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <chrono>
#include <cstring>
#include <string>
#include <string_view>
#include <thread>
#include <vector>

#include "base/fd.hpp"
#include "base/log.hpp"

namespace tickrec::game {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr std::string_view kHeader = "SQLite format 3";
constexpr std::string_view kJournal = "-journal";
constexpr std::string_view kLog = "-wal";
constexpr size_t kHeaderBytes = 100;
// A journal starts so once it can be played back. Each has a random number among these bytes.
constexpr std::string_view kJournalMagic = "\xd9\xd5\x05\xf9";
constexpr size_t kJournalHeaderBytes = 16;
// They change whenever a writer starts the log again from its beginning.
constexpr size_t kLogHeaderBytes = 32;
// A writer locks the first from when it starts a journal, and the second while it changes the file.
constexpr off_t kReservedByte = 0x4000'0001;
constexpr off_t kSharedByte = kReservedByte + 1;
// Far longer than a commit.
constexpr auto kPatience = 2s;
constexpr int kFewestTries = 3;
constexpr off_t kMostHelpers = 7;

Fd open_to_read(const fs::path& path) {
  return Fd(open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
}

bool has_writer(const Fd& file, off_t byte) {
  struct flock lock{.l_type = F_RDLCK, .l_whence = SEEK_SET, .l_start = byte, .l_len = 1};
  return fcntl(file.get(), F_OFD_GETLK, &lock) == 0 && lock.l_type != F_UNLCK;
}

fs::path journal_of(fs::path database) { return database += kJournal; }

// Empty if it has fewer.
std::string start_of(const Fd& file, size_t bytes) {
  std::string start(bytes, '\0');
  return pread(file.get(), start.data(), bytes, 0) == std::ssize(start) ? start : "";
}

// While it stays the same, the pages that are copied belong together.
struct Version {
  std::string log_header;
  std::string header;  // It counts the commits, which the time may be too coarse to show.
  fs::file_time_type changed;

  bool operator==(const Version&) const = default;
};

// Whatever is moved from a log into its database is still in that log, which is copied afterwards.
Version version_of(const fs::path& database, const Fd& file, bool with_log) {
  std::error_code unknown;
  if (std::string log = with_log ? start_of(open_to_read(log_of(database)), kLogHeaderBytes) : "";
      !log.empty())
    return {std::move(log)};
  return {"", start_of(file, kHeaderBytes), fs::last_write_time(database, unknown)};
}

// Writes only the parts that differ, on several cores, so that it fits between two commits.
bool bring_up_to_date(const Fd& file, const Fd& copy) {
  constexpr off_t kPartBytes = 128 << 10;
  constexpr off_t kBytesForAThread = 8 << 20;
  const off_t size = lseek(file.get(), 0, SEEK_END);
  if (size < 0 || ftruncate(copy.get(), size) != 0) return false;
  std::atomic<off_t> next = 0;
  std::atomic<bool> has_failed = false;
  const auto work = [&] {
    std::string wanted(kPartBytes, '\0'), found(kPartBytes, '\0');
    for (off_t at = 0; (at = next.fetch_add(kPartBytes)) < size;) {
      const ssize_t count = pread(file.get(), wanted.data(), kPartBytes, at);
      const bool is_same = count >= 0 && pread(copy.get(), found.data(), count, at) == count &&
                           std::memcmp(wanted.data(), found.data(), count) == 0;
      if (!is_same && (count < 0 || pwrite(copy.get(), wanted.data(), count, at) != count))
        has_failed = true;
    }
  };
  std::vector<std::jthread> helpers;
  try {
    while (std::ssize(helpers) < std::min(size / kBytesForAThread, kMostHelpers))
      helpers.emplace_back(work);
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): fewer will do.
  }
  work();
  helpers.clear();
  return !has_failed;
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
  const Fd copy(open(own.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (!copy) return false;
  fs::permissions(own, fs::status(former, none).permissions(), none);
  const auto remove_journals = [&] {
    if (with_log) fs::remove(log_of(own), none);
    fs::remove(journal_of(own), none);
  };
  const auto copy_if_there = [&](const fs::path& from, const fs::path& to) {
    return fs::copy_file(from, to, none) || !fs::is_regular_file(from, none);
  };
  bool has_room = bring_up_to_date(file, copy);
  const auto end = std::chrono::steady_clock::now() + kPatience;
  for (int tries = 0; has_room && (tries < kFewestTries || std::chrono::steady_clock::now() < end);
       ++tries, std::this_thread::sleep_for(1ms)) {
    remove_journals();
    const Version before = version_of(former, file, with_log);
    if (has_writer(file, kSharedByte) && before.log_header.empty()) continue;
    has_room = bring_up_to_date(file, copy);
    if (!has_room || !copy_if_there(journal_of(former), journal_of(own)) ||
        (with_log && !copy_if_there(log_of(former), log_of(own))))
      continue;
    const bool is_preparing = has_writer(file, kReservedByte);
    if (has_writer(file, kSharedByte) && before.log_header.empty()) continue;
    if (is_preparing) fs::remove(journal_of(own), none);
    if (version_of(former, file, with_log) == before) return true;
  }
  // One long change is under way. Its journal undoes it, unless that is only in its memory.
  remove_journals();
  const std::string journal_header =
      start_of(open_to_read(journal_of(former)), kJournalHeaderBytes);
  if (has_room && journal_header.starts_with(kJournalMagic) && bring_up_to_date(file, copy) &&
      fs::copy_file(journal_of(former), journal_of(own), none) &&
      start_of(open_to_read(journal_of(former)), kJournalHeaderBytes) == journal_header)
    return true;
  remove_journals();
  fs::remove(own, none);
  log::warning(has_room ? "the game cannot use a database until its other writer pauses, or you "
                          "put a copy from sqlite3's .backup in its place"
                        : "a database could not be copied",
               "database", former.string(), "place", own.string());
  return false;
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
