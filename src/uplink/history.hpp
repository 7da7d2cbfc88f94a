#pragma once

#include <initializer_list>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "format/records.hpp"
#include "os/signal.hpp"
#include "uplink/client_sink.hpp"
#include "uplink/spool.hpp"

namespace tickrec::uplink {

class PartsOnDisk;

using Kind = format::Piece::Kind;

// One piece of the session, as its uplink knows it.
struct Entry {
  uint64_t number = 0;  // In order of arrival.
  format::Piece piece;
  // An F8's own screenshot, the base that starts an unbroken log, or a report of dropped uploads.
  bool essential = false;
  bool stored = false;  // Of a client's piece or a waypoint: a recorder took it, so it is no drop.
  bool sent = false;    // Of a client's piece: a recorder may have taken it.
  std::vector<UploadId> uploads;  // Of a client's piece. One of frames may have many clients'.
  os::Time added;
  int pins = 0;
  std::map<UploadId, ClientSink::Settled> settled;

  Kind kind() const { return piece.kind(); }
  StepRange steps() const { return format::to_range(piece.steps()); }
  // About what it counts for in a buffer.
  uint64_t charged_bytes() const;
  bool from_client() const {
    return kind() == format::Piece::FRAMES || kind() == format::Piece::SCREENSHOT;
  }
};

// Keeps an entry resident for as long as it lives.
class Pin {
 public:
  explicit Pin(Entry& entry) : entry_(entry) { ++entry_.pins; }
  Pin(const Pin&) = delete;
  ~Pin() { --entry_.pins; }
  Entry& entry() const { return entry_; }

 private:
  Entry& entry_;
};

// The session's recent pieces, kept in the spool. A piece is *resident* while its objects are there
// too. Once the recorders have it, it is only *remembered*: enough to name it in a hold.
class History {
 public:
  using Entries = std::map<uint64_t, Entry>;

  History(os::Loop& loop, Spool& spool, const PartsOnDisk* on_disk = nullptr);

  // Objects that do not come with the piece must be those of a resident one, be staged, or be on
  // the disk.
  Entry& add(const format::Packed& packed, bool essential = false,
             std::vector<UploadId> uploads = {});
  // Keeps an object for a piece that is still being made, until it has been unstaged as often.
  void stage(const format::Object& object);
  void unstage(const ObjectId& id);
  size_t staged_objects() const { return staged_.size(); }
  // read() gives the object for as long as the result lives.
  [[nodiscard]] std::shared_ptr<void> lend(format::Object object);
  // What a step that hangs has read is in no entry. It is kept for its mark, across uplinks too.
  void keep_for_hang(const format::Object& object);
  bool keeps_any_for_hang() const;
  void forget_hangs();
  void note_sent(Entry& entry);
  void note_stored(Entry& entry);
  // Of a remembered entry. It may still be named, in case its recorder comes back.
  void note_lost(Entry& entry);
  // Frees a resident entry's objects.
  void only_remember(Entry& entry);
  void forget(Entry& entry);

  // By number. A reference to an entry is good until it is forgotten.
  Entries& resident() { return resident_; }
  Entries& remembered() { return remembered_; }
  uint64_t next_number() const { return next_number_; }
  // It grows whenever pieces() would give others.
  uint64_t version() const { return next_number_ + forgotten_; }
  // Resident or not.
  std::vector<format::Piece> pieces(std::initializer_list<Kind> kinds) const;
  // The build, and the bases and log from the last base at or before `step`. That is all that
  // bears on a window that starts there.
  std::vector<format::Piece> pieces_from(Step step) const;
  Entry* find(const format::Piece& piece);
  // The resident entry of `kind` that starts last, at or before `step`.
  Entry* latest(Kind kind, Step step = Step(UINT64_MAX));
  // Where a re-run of `step` would start, from a resident base. Step 0 if there is none.
  Step start_for(Step step);
  std::optional<Bytes> read(const ObjectId& id) const;
  // Reads an object later, on any thread. A piece that names it must be resident till then.
  std::function<Bytes()> reader(const ObjectId& id) const;
  uint64_t resident_bytes(Kind kind) const;
  uint64_t resident_log_bytes_after(Step step) const;
  // What can be re-run from the resident bases and log alone, in order.
  std::vector<StepRange> resident_stretches() const;

  // The steps at the end of the log that have no gap. Nothing before the first run.
  std::optional<StepRange> unbroken_log() const { return unbroken_log_; }
  bool has_logged(Step step) const { return unbroken_log_ && unbroken_log_->last >= step; }
  // Whether a client's piece of this step or a later one was stored, and has been forgotten.
  bool has_forgotten_uploads_from(Step step) const { return step < uploads_forgotten_until_; }
  // Notified when a piece is added.
  os::Signal& grew() { return grew_; }

 private:
  struct ObjectUse {
    uint32_t pieces = 0;
    uint64_t bytes = 0;
    Kind kind{};  // Of the first piece to name it.
  };

  Entry& insert(Entry entry, bool resident);
  void save(const Entry& entry, bool resident);
  bool needs(const ObjectId& id) const { return objects_.contains(id) || staged_.contains(id); }
  bool is_on_disk(const ObjectId& id) const;
  void put(const format::Object& object);
  void erase_unless_needed(const ObjectId& id);
  void drop_objects(const format::Piece& piece);

  os::Loop& loop_;
  Spool& spool_;
  const PartsOnDisk* const on_disk_;
  Entries resident_;
  Entries remembered_;
  uint64_t next_number_ = 0;
  uint64_t forgotten_ = 0;
  std::map<ObjectId, ObjectUse> objects_;
  std::multiset<ObjectId> staged_;
  std::map<ObjectId, std::weak_ptr<format::Object>> lent_;
  std::map<Kind, uint64_t> bytes_;
  std::optional<StepRange> unbroken_log_;
  Step uploads_forgotten_until_;
  os::Signal grew_;
};

}  // namespace tickrec::uplink
