#pragma once

#include <concepts>
#include <functional>
#include <unordered_map>

#include "base/ids.hpp"
#include "cache/page_file.hpp"

struct sqlite3;
struct sqlite3_stmt;

namespace tickrec::cache {

// An SQLite database in a PageFile, for what can be had again. Nothing here throws. Once it has met
// damage it has_failed(): every query then gives no more rows and every change is ignored, until
// clear(). So whoever concludes anything from a missing row must ask has_failed() afterwards.
class Database {
 public:
  class Rows {
   public:
    Rows(Database& database, sqlite3_stmt* statement)
        : database_(database), statement_(statement) {}
    Rows(const Rows&) = delete;
    ~Rows();

    bool next();
    int64_t number(int column) const;
    // Valid until the next row.
    BytesView bytes(int column) const;

   private:
    Database& database_;
    sqlite3_stmt* statement_;
  };

  // `schema` is run if the file has no tables. SQLite keeps up to `cache_bytes` of it in memory.
  Database(Place place, const char* schema, size_t cache_bytes);
  Database(const Database&) = delete;
  ~Database();

  // `sql` must be a literal, and is compiled once. The arguments are numbers, bytes or ids.
  template <typename... Arguments>
  Rows query(const char* sql, const Arguments&... arguments) {
    sqlite3_stmt* const statement = prepare(sql);
    [[maybe_unused]] int place = 0;
    if (statement != nullptr) (bind(statement, ++place, arguments), ...);
    return {*this, statement};
  }
  template <typename... Arguments>
  void run(const char* sql, const Arguments&... arguments) {
    query(sql, arguments...).next();
  }
  int64_t last_row() const;
  // It grows with each change.
  uint64_t changes() const;

  bool has_failed() const { return has_failed_; }
  std::function<void()> on_failure = [] {};
  // Empties it. A disk that keeps giving wrong bytes is given up.
  void clear(os::Time now);
  // Writes changed pages out if they are many, so that a save holds nothing up for long.
  void write_behind();
  // As PageFile::save(). It saves nothing once it has failed.
  os::Task<> save(os::Loop& loop);
  uint64_t bytes() const { return pages_.size() * PageFile::kPageBytes; }
  const std::string& trouble() const { return pages_.trouble(); }

 private:
  static void bind(sqlite3_stmt* statement, int place, int64_t number);
  static void bind(sqlite3_stmt* statement, int place, BytesView bytes);
  template <typename Tag, size_t Size>
  static void bind(sqlite3_stmt* statement, int place, const Id<Tag, Size>& id) {
    bind(statement, place, id.view());
  }

  void open();
  void close();
  void execute(const char* sql);
  sqlite3_stmt* prepare(const char* sql);
  void note_failure();

  PageFile pages_;
  const char* schema_;
  size_t cache_bytes_;
  sqlite3* connection_ = nullptr;
  std::unordered_multimap<const char*, sqlite3_stmt*> statements_;
  bool has_failed_ = false;
  uint64_t changes_written_ = 0;
  os::Time last_failure_ = os::Time::min();
};

}  // namespace tickrec::cache
