// A room that takes over copies an SQLite database that the recorded room may still be writing.
// It takes no lock there, which would make that room's writes fail.
#pragma once

#include <filesystem>

namespace tickrec::game {

// Its write-ahead log, which makes sense only with the database as it was at the same time.
std::filesystem::path log_of(std::filesystem::path database);
// Of a journal or a log.
std::filesystem::path database_of(const std::filesystem::path& journal);
// Closing the file drops this process's locks on it, so these are never given a room's own file as
// `former`.
bool is_database(const std::filesystem::path& former);
// As it is between two commits, if such a time comes soon. A journal that undoes half a change
// goes with it. If no whole copy can be had, it leaves none, and gives false.
bool copy_database(const std::filesystem::path& former, const std::filesystem::path& own,
                   bool with_log);
// Whether this is the journal or log of a database of which the room has its own, or which it has
// removed. SQLite would play it back into the wrong one.
bool is_others_journal(const std::filesystem::path& former, const std::filesystem::path& own,
                       bool database_is_gone);

}  // namespace tickrec::game
