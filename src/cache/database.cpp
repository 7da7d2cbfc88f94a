#include "cache/database.hpp"

#include <sqlite3.h>

#include "base/log.hpp"

namespace tickrec::cache {
namespace {

constexpr const char* kFileSystem = "tickrec";
constexpr auto kPageBytes = static_cast<sqlite3_int64>(PageFile::kPageBytes);
// A second failure within this time is the disk's doing.
constexpr std::chrono::hours kTimeOnTrial(1);

// With no journal, and temporary tables in memory, SQLite opens only the database itself.
thread_local PageFile* being_opened = nullptr;

struct OpenFile : sqlite3_file {
  PageFile* pages;
};

PageFile& pages_of(sqlite3_file* file) { return *static_cast<OpenFile*>(file)->pages; }

int read_page(sqlite3_file* file, void* to, int size, sqlite3_int64 offset) {
  const size_t number = offset / kPageBytes;
  if (number >= pages_of(file).size()) {
    std::memset(to, 0, size);
    return SQLITE_IOERR_SHORT_READ;
  }
  try {
    pages_of(file).read(number).copy(static_cast<char*>(to), size, offset % kPageBytes);
    return SQLITE_OK;
  } catch (const Error& error) {
    log::warning("could not read a cache", "why", error.what());
    return SQLITE_IOERR_READ;
  }
}

int write_page(sqlite3_file* file, const void* from, int size, sqlite3_int64 offset) {
  pages_of(file).write(offset / kPageBytes, BytesView(static_cast<const char*>(from), size));
  return SQLITE_OK;
}

constexpr sqlite3_io_methods kFileMethods{
    .iVersion = 1,
    .xClose = [](sqlite3_file*) { return SQLITE_OK; },
    .xRead = read_page,
    .xWrite = write_page,
    .xTruncate =
        [](sqlite3_file* file, sqlite3_int64 size) {
          pages_of(file).resize(size / kPageBytes);
          return SQLITE_OK;
        },
    .xSync = [](sqlite3_file*, int) { return SQLITE_OK; },
    .xFileSize =
        [](sqlite3_file* file, sqlite3_int64* size) {
          *size = static_cast<sqlite3_int64>(pages_of(file).size()) * kPageBytes;
          return SQLITE_OK;
        },
    .xLock = [](sqlite3_file*, int) { return SQLITE_OK; },
    .xUnlock = [](sqlite3_file*, int) { return SQLITE_OK; },
    .xCheckReservedLock = [](sqlite3_file*, int* is_held) { return *is_held = 0; },
    .xFileControl = [](sqlite3_file*, int, void*) { return SQLITE_NOTFOUND; },
    .xSectorSize = [](sqlite3_file*) { return static_cast<int>(kPageBytes); },
    .xDeviceCharacteristics = [](sqlite3_file*) { return 0; }};

int open_file(sqlite3_vfs* /*vfs*/, const char* /*name*/, sqlite3_file* file, int flags,
              int* given_flags) {
  file->pMethods = nullptr;
  if ((flags & SQLITE_OPEN_MAIN_DB) == 0) return SQLITE_CANTOPEN;
  file->pMethods = &kFileMethods;
  static_cast<OpenFile*>(file)->pages = being_opened;
  if (given_flags != nullptr) *given_flags = flags;
  return SQLITE_OK;
}

bool register_file_system() {
  static sqlite3_vfs file_system{
      .iVersion = 1,
      .szOsFile = sizeof(OpenFile),
      .mxPathname = 64,
      .zName = kFileSystem,
      .xOpen = open_file,
      .xDelete = [](sqlite3_vfs*, const char*, int) { return SQLITE_OK; },
      .xAccess = [](sqlite3_vfs*, const char*, int, int* exists) { return *exists = 0; },
      .xFullPathname =
          [](sqlite3_vfs*, const char* name, int size, char* full) {
            sqlite3_snprintf(size, full, "%s", name);
            return SQLITE_OK;
          },
      .xRandomness =
          [](sqlite3_vfs*, int size, char* to) {
            std::memset(to, 0, size);
            return size;
          },
      .xSleep = [](sqlite3_vfs*, int) { return 0; },
      .xCurrentTime = [](sqlite3_vfs*, double*) { return SQLITE_ERROR; }};
  sqlite3_config(SQLITE_CONFIG_MEMSTATUS, 0);  // It takes a lock for each allocation.
  return sqlite3_vfs_register(&file_system, 1) == SQLITE_OK;
}

}  // namespace

Database::Rows::~Rows() { sqlite3_reset(statement_); }

bool Database::Rows::next() {
  if (statement_ == nullptr || database_.has_failed_) return false;
  const int result = sqlite3_step(statement_);
  if (result != SQLITE_ROW && result != SQLITE_DONE) database_.note_failure();
  return result == SQLITE_ROW;
}

int64_t Database::Rows::number(int column) const {
  return sqlite3_column_int64(statement_, column);
}

BytesView Database::Rows::bytes(int column) const {
  sqlite3_value* const value = sqlite3_column_value(statement_, column);
  const void* const data = sqlite3_value_blob(value);
  return {static_cast<const char*>(data), static_cast<size_t>(sqlite3_value_bytes(value))};
}

Database::Database(Place place, const char* schema, size_t cache_bytes)
    : pages_(std::move(place)), schema_(schema), cache_bytes_(cache_bytes) {
  static const bool is_registered = register_file_system();
  TICKREC_ASSERT(is_registered);
  open();
  if (!has_failed_) return;
  close();
  pages_.clear();
  open();
}

Database::~Database() { close(); }

// All changes between two saves are one transaction, which the page file makes atomic.
void Database::open() {
  has_failed_ = false;
  const bool is_new = pages_.size() == 0;
  being_opened = &pages_;
  const int flags = SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE | SQLITE_OPEN_NOMUTEX;
  if (sqlite3_open_v2("index", &connection_, flags, kFileSystem) != SQLITE_OK) note_failure();
  execute(fmt::format("PRAGMA page_size = {}; PRAGMA locking_mode = EXCLUSIVE;"
                      "PRAGMA journal_mode = OFF; PRAGMA temp_store = MEMORY;"
                      "PRAGMA secure_delete = OFF; PRAGMA cache_size = {}; BEGIN",
                      kPageBytes, cache_bytes_ / kPageBytes)
              .c_str());
  if (is_new) execute(schema_);
}

void Database::close() {
  for (const auto& [sql, statement] : std::exchange(statements_, {})) sqlite3_finalize(statement);
  sqlite3_close(std::exchange(connection_, nullptr));
}

void Database::clear(os::Time now) {
  close();
  pages_.clear();
  if (has_failed_ && std::exchange(last_failure_, now) > now - kTimeOnTrial)
    pages_.give_up_disk("its disk has damaged it twice");
  open();
}

void Database::execute(const char* sql) {
  if (!has_failed_ && sqlite3_exec(connection_, sql, nullptr, nullptr, nullptr) != SQLITE_OK)
    note_failure();
}

sqlite3_stmt* Database::prepare(const char* sql) {
  if (has_failed_) return nullptr;
  // One whose rows are being read would ignore new arguments, and give the rest of those rows.
  for (auto [known, end] = statements_.equal_range(sql); known != end; ++known) {
    if (sqlite3_stmt_busy(known->second) == 0) return known->second;
  }
  sqlite3_stmt* statement = nullptr;
  if (sqlite3_prepare_v3(connection_, sql, -1, SQLITE_PREPARE_PERSISTENT, &statement, nullptr) !=
      SQLITE_OK) {
    note_failure();
    return nullptr;
  }
  return statements_.emplace(sql, statement)->second;
}

void Database::note_failure() {
  // No bytes on disk can cause these, since each page is as it was written.
  const int code = sqlite3_errcode(connection_);
  if (code == SQLITE_ERROR || code == SQLITE_MISUSE || code == SQLITE_CONSTRAINT)
    log::error("a query has a fault", "why", sqlite3_errmsg(connection_));
  TICKREC_ASSERT(code != SQLITE_ERROR && code != SQLITE_MISUSE && code != SQLITE_CONSTRAINT);
  has_failed_ = true;
  if (code != SQLITE_IOERR) log::warning("a cache has failed", "why", sqlite3_errmsg(connection_));
  on_failure();
}

void Database::bind(sqlite3_stmt* statement, int place, int64_t number) {
  sqlite3_bind_int64(statement, place, number);
}

void Database::bind(sqlite3_stmt* statement, int place, BytesView bytes) {
  // A null pointer would make it NULL. SQLite copies it, since a query may outlive its arguments.
  sqlite3_bind_blob64(statement, place, bytes.empty() ? "" : bytes.data(), bytes.size(),
                      SQLITE_TRANSIENT);
}

int64_t Database::last_row() const { return sqlite3_last_insert_rowid(connection_); }

uint64_t Database::changes() const { return sqlite3_total_changes64(connection_); }

void Database::write_behind() {
  constexpr uint64_t kManyChanges = 1000;
  if (has_failed_ || changes() - changes_written_ < kManyChanges) return;
  changes_written_ = changes();
  sqlite3_db_cacheflush(connection_);
}

os::Task<> Database::save(os::Loop& loop) {
  execute("COMMIT; BEGIN");
  if (!has_failed_) co_await pages_.save(loop);
}

}  // namespace tickrec::cache
