#include "uplink/unsent_file.hpp"

#include <xxhash.h>

#include <boost/pfr/tuple_size.hpp>

#include "uplink/attempts.hpp"
#include "uplink/ended_room.hpp"
#include "uplink/parts_on_disk.hpp"

namespace tickrec::uplink {
namespace {

using shared_memory::RoomStats;
using shared_memory::SessionStart;

// Change the version with any change to SessionStart, RoomStats or Answer, or to a spool's values.
constexpr std::string_view kMagic = "tickrec unsent ";
// Versions 1 and 2 have the same layout. Their readers would not show the session's key, so they
// get no new file.
constexpr char kVersion = '3';
// And this one, whose readers look for parts on the disk. Only a session that has any gets it.
constexpr char kVersionWithParts = '4';
constexpr char kOldestVersion = '1';
static_assert(boost::pfr::tuple_size_v<SessionStart> == 12 &&
              boost::pfr::tuple_size_v<shared_memory::Answer> == 5);
static_assert(sizeof(RoomStats) == 64, "it is stored as it lies in memory");

struct RecordHeader {
  uint64_t key_bytes;
  uint64_t value_bytes;
  uint64_t checksum;
};

std::vector<Bytes> keys_of(const LiveSession& session) {
  std::vector<Bytes> keys = session.spool.keys("");
  if (!session.ended) keys.emplace_back(LiveSession::kCopiedLiveKey);
  return keys;
}

// The first record's value. Its key is empty.
Bytes summary_of(const LiveSession& session) {
  Bytes summary;
  ByteWriter out(summary);
  out.fixed<uint64_t>(keys_of(session).size());
  out.fixed(session.room.stats());
  out.raw(encode(session.room.start()));
  return summary;
}

class RecordReader {
 public:
  explicit RecordReader(os::File& file) : file_(file), size_(file.size()) {
    if (take(kMagic.size()) != kMagic) fail(Cause::kDamaged, "it is not an unsent session");
    if (const char version = take(1)[0]; version < kOldestVersion || version > kVersionWithParts)
      fail(Cause::kInvalid, "only the tickrec that wrote it can send it");
  }

  std::pair<Bytes, Bytes> next() {
    const auto header = ByteReader(take(sizeof(RecordHeader))).fixed<RecordHeader>();
    Bytes key = take(header.key_bytes);
    Bytes value = take(header.value_bytes);
    if (checksum_of(key, value) != header.checksum) fail(Cause::kDamaged, "a checksum is wrong");
    return {std::move(key), std::move(value)};
  }

 private:
  Bytes take(uint64_t bytes) {
    if (bytes > size_ - at_) fail(Cause::kDamaged, "it ends too soon");
    try {
      return file_.read(std::exchange(at_, at_ + bytes), bytes);
    } catch (const Error& error) {
      throw Error(Cause::kSystem, error.what());  // The next read may succeed.
    }
  }

  os::File& file_;
  uint64_t size_;
  uint64_t at_ = 0;
};

}  // namespace

uint64_t checksum_of(BytesView key, BytesView value) {
  return XXH3_64bits_withSeed(value.data(), value.size(), XXH3_64bits(key.data(), key.size()));
}

// The uplink that made the copy went on, and may have acknowledged a mark's attempt. So that must
// never be withdrawn, and the next has a new id (rule 11).
void put_copied_entry(Spool& spool, BytesView key, BytesView value) {
  if (!key.starts_with(Attempts::kSpoolPrefix)) return spool.put(key, value);
  auto mark = format::parse<SpooledMark>(value, "a spooled mark");
  mark.clear_attempt();
  mark.clear_attempt_secret();
  spool.put(key, mark.SerializeAsString());
}

uint64_t unsent_file_bytes(const LiveSession& session) {
  uint64_t bytes = kMagic.size() + 1 + sizeof(RecordHeader) + summary_of(session).size();
  for (const Bytes& key : keys_of(session))
    bytes += sizeof(RecordHeader) + key.size() + session.spool.size_of(key).value_or(0);
  return bytes;
}

void write_unsent_file(const LiveSession& session, os::File& file) {
  uint64_t at = 0;
  const auto append = [&](BytesView bytes) {
    file.write(std::exchange(at, at + bytes.size()), bytes);
  };
  const auto append_record = [&](BytesView key, BytesView value) {
    Bytes start;
    ByteWriter(start).fixed(RecordHeader{key.size(), value.size(), checksum_of(key, value)});
    append(start.append(key));
    append(value);
  };
  append(Bytes(kMagic) +
         (session.spool.size_of(PartsOnDisk::kSpoolKey) ? kVersionWithParts : kVersion));
  append_record("", summary_of(session));
  for (const Bytes& key : keys_of(session)) append_record(key, session.spool.get(key).value_or(""));
}

std::unique_ptr<shared_memory::RoomFeed> read_unsent_file(os::File& file, Spool spool) {
  RecordReader records(file);
  const Bytes summary = records.next().second;
  ByteReader in(summary);
  for (auto left = in.fixed<uint64_t>(); left > 0; --left) {
    const auto [key, value] = records.next();
    put_copied_entry(spool, key, value);
  }
  const auto stats = in.fixed<RoomStats>();
  return std::make_unique<EndedRoom>(
      EndedRoom::Remains{shared_memory::decode_session_start(in.rest()), stats});
}

std::optional<std::string> refusal_in_live_copy(os::File& file) {
  RecordReader records(file);
  std::optional<std::string> refusal;
  bool is_live = false;
  for (auto left = ByteReader(records.next().second).fixed<uint64_t>(); left > 0; --left) {
    auto [key, value] = records.next();
    if (key == LiveSession::kRefusalKey) refusal = std::move(value);
    is_live = is_live || key == LiveSession::kCopiedLiveKey;
  }
  return is_live ? refusal : std::nullopt;
}

}  // namespace tickrec::uplink
