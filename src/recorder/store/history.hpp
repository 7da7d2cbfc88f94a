#pragma once

#include <map>
#include <set>
#include <span>
#include <tuple>

#include "protocol/recorder.pb.h"
#include "recorder/store/catalogue.hpp"
#include "recorder/store/changes.hpp"
#include "recorder/store/stored_session.hpp"

namespace tickrec::recorder {

// What uplinks stream: the pieces of every session, which eviction may take. Eviction leaves no
// trace on disk. A restart may bring back a piece whose bytes are all still there, which is
// harmless. It has only the sessions that are in memory: see Pager.
class History {
 public:
  using Sessions = std::map<SessionId, StoredSession>;

  History(os::Loop& loop, Volume& volume, ObjectTable& objects, const Catalogue& catalogue,
          Changes& changes)
      : loop_(loop), volume_(volume), objects_(objects), catalogue_(catalogue), changes_(changes) {}

  // Takes each piece whose objects are all here or in `objects`, and returns what the rest lack.
  // The objects that they do have are kept for a while. The request must be valid.
  std::set<ObjectId> store(const protocol::Store& request, std::span<const format::Object> objects);
  // Lets go of what has come of a piece that is not whole.
  void abandon(const SessionId& id, const format::Piece& piece);
  // It needs no room, since it is what lets a full disk evict the session.
  void end(const SessionId& id);
  void remove(const SessionId& id);
  // If a power cut undoes this, the recipe is merely tried again.
  void note_that_recipe_works(const SessionId& id);
  void drop_recipe(const SessionId& id);
  // Lets go of pieces that never became whole, and of sessions that have fallen silent.
  void expire();
  void remove_damaged();

  // For the pager. Nobody is told, unless a piece has lost an object.
  StoredSession& page_in(BytesView entry, const google::protobuf::RepeatedPtrField<Bytes>& pieces,
                         bool may_be_live);
  void page_out(const SessionId& id) { sessions_.erase(id); }
  // All that it has now is going into a table.
  void note_table(const SessionId& id);

  // For recovery: all sessions first, then the pieces.
  void adopt_session(const Place& place, const SessionEntry& entry);
  void adopt_piece(const Place& place, BytesView payload);

  Sessions& sessions() { return sessions_; }
  const Sessions& sessions() const { return sessions_; }
  const StoredSession* find(const SessionId& id) const;
  // Shared objects count once for each piece.
  uint64_t live_sessions_bytes() const;
  // As of the last expire(); 0 if there was no log.
  int64_t oldest_log_unix_ms() const { return oldest_log_unix_ms_.value_or(0); }
  // When the newest log that was evicted for its age had arrived; 0 if none was.
  int64_t evicted_until_unix_ms() const { return evicted_until_unix_ms_; }
  void note_evicted_until(int64_t unix_ms) {
    evicted_until_unix_ms_ = std::max(evicted_until_unix_ms_, unix_ms);
  }

 private:
  // A piece that still lacks objects.
  struct Unfinished {
    Pins pins;
    os::Time expires;
  };
  using UnfinishedKey = std::tuple<SessionId, StoredSession::Kind, PieceKey>;

  StoredSession& open(const format::SessionInfo& info);
  void add(StoredSession& session, const PieceEntry& entry, Pins pins);
  void note_arrival(StoredSession& session, int64_t unix_ms) const;
  void write_record(StoredSession& session);
  // The same, but a failure is only logged.
  void write_flags(StoredSession& session);
  bool is_live(const StoredSession& session) const;

  os::Loop& loop_;
  Volume& volume_;
  ObjectTable& objects_;
  const Catalogue& catalogue_;
  Changes& changes_;
  Sessions sessions_;
  std::map<UnfinishedKey, Unfinished> unfinished_;
  std::optional<int64_t> oldest_log_unix_ms_;
  int64_t evicted_until_unix_ms_ = 0;
};

}  // namespace tickrec::recorder
