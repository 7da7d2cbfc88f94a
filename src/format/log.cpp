#include "format/log.hpp"

#include <algorithm>
#include <array>
#include <unordered_map>
#include <utility>

#include "base/error.hpp"
#include "base/limits.hpp"
#include "base/readings.hpp"
#include "base/text.hpp"
#include "format/compression.hpp"

namespace tickrec::format {
namespace {

using Magic = std::array<char, 4>;
constexpr Magic kMagic{'T', 'R', 'L', 1};
// Readings are a last column, which a reader of version 1 passes over. It must refuse the run only
// if the game needs them: the clock is logged in any case, for a patch that starts to look at it.
constexpr Magic kMagicWithReadings{'T', 'R', 'L', 2};
// The same bytes, with readings from which a reader of version 2 would give wrong answers.
constexpr Magic kMagicWithNewerReadings{'T', 'R', 'L', 3};
// Again the same, with files whose contents are apart from their paths.
constexpr Magic kMagicWithContents{'T', 'R', 'L', 4};
constexpr uint8_t kHasHash = 1;
constexpr uint8_t kHasMessages = 2;

// Like values are stored together and compressed apart: all but the hashes and the actions' own
// bytes then shrink to almost nothing.
enum Column : uint8_t {
  kSteps,
  kHashes,
  kKinds,
  kClients,
  kSequences,
  kSizes,
  kData,
  kReadings,
  kColumns
};
using Columns = std::array<Bytes, kColumns>;

// Sequence numbers are stored as the distance from the same client's previous one.
using LastSequences = std::unordered_map<uint32_t, uint32_t>;

Magic magic_needed_for(BytesView readings) {
  Magic magic = kMagic;
  for (const Reading& reading : unpack_readings(readings)) {
    if (reading.kind == ReadingKind::kContents) return kMagicWithContents;
    if (reading.kind == ReadingKind::kNewFeature && reading.number == kFeatureOfVersion3)
      magic = kMagicWithNewerReadings;
    if (reading.kind != ReadingKind::kClock) magic = std::max(magic, kMagicWithReadings);
  }
  return magic;
}

void note_obstacle(const StepRecord& record, Piece& piece) {
  for (const Reading& reading : unpack_readings(record.readings)) {
    if (reading.kind != ReadingKind::kObstacle) continue;
    piece.set_obstacle(printable(reading.answer));
    piece.set_obstacle_step(record.step.number());
  }
}

class RunEncoder {
 public:
  void add(const StepRecord& record) {
    const std::vector<Action> actions = unpack_actions(record.actions);
    to(kSteps).fixed<uint8_t>((record.hash ? kHasHash : 0) | (record.messages ? kHasMessages : 0));
    to(kSteps).varint(actions.size());
    if (record.hash) to(kHashes).fixed(*record.hash);
    if (record.messages) to(kHashes).fixed(*record.messages);
    for (const Action& action : actions) add(action);
    to(kReadings).sized(record.readings);
    has_readings_ = has_readings_ || !record.readings.empty();
    magic_ = std::max(magic_, magic_needed_for(record.readings));
  }

  Magic magic() const { return magic_; }
  std::span<const Bytes> columns() const {
    return std::span(columns_).first(has_readings_ ? kColumns : kReadings);
  }

 private:
  ByteWriter to(Column column) { return ByteWriter(columns_[column]); }

  void add(const Action& action) {
    to(kKinds).varint(action.kind);
    to(kClients).varint(action.client);
    to(kSequences).varint(action.sequence - std::exchange(last_[action.client], action.sequence));
    to(kSizes).varint(action.data.size());
    to(kData).raw(action.data);
  }

  Columns columns_;
  LastSequences last_;
  bool has_readings_ = false;
  Magic magic_ = kMagic;
};

class RunDecoder {
 public:
  RunDecoder(ByteReader& in, bool needs_readings) {
    for (Bytes& column : columns_) {
      if (from_.size() == kReadings && in.done() && !needs_readings) break;
      column = decompress(in.sized(), limits::kObjectBytes);
      from_.emplace_back(column);
    }
  }

  StepRecord next(Step step, Chain chain_before) {
    StepRecord record{.step = step, .chain_before = chain_before};
    const auto flags = from_[kSteps].fixed<uint8_t>();
    if ((flags & kHasHash) != 0) record.hash = from_[kHashes].fixed<StateHash>();
    if ((flags & kHasMessages) != 0) record.messages = from_[kHashes].fixed<MessageDigest>();
    for (uint64_t left = from_[kSteps].varint(); left > 0; --left)
      append_action(record.actions, next_action());
    if (from_.size() > kReadings) record.readings = from_[kReadings].sized();
    record.chain = next_chain(chain_before, step, record.actions);
    return record;
  }

 private:
  Action next_action() {
    Action action{.kind = static_cast<uint16_t>(from_[kKinds].varint()),
                  .client = static_cast<uint32_t>(from_[kClients].varint())};
    action.sequence = last_[action.client] += static_cast<uint32_t>(from_[kSequences].varint());
    action.data = from_[kData].raw(from_[kSizes].varint());
    return action;
  }

  Columns columns_;
  std::vector<ByteReader> from_;
  LastSequences last_;
};

}  // namespace

Bytes encode_run(std::span<const StepRecord> records) {
  TICKREC_ASSERT(!records.empty() && records.size() <= kMaxRunSteps);
  RunEncoder encoder;
  for (const StepRecord& record : records) encoder.add(record);

  Bytes run;
  ByteWriter out(run);
  out.fixed(encoder.magic());
  out.varint(records.front().step.number());
  out.varint(records.size());
  out.fixed(records.front().chain_before);
  out.fixed(records.back().chain);
  for (const Bytes& column : encoder.columns()) out.sized(compress(column));
  return run;
}

Packed pack_run(std::span<const StepRecord> records) {
  Object run(encode_run(records));
  Packed packed = pack(Piece::LOG, {records.front().step, records.back().step}, {std::move(run)});
  Steps* unhashed = nullptr;
  for (const StepRecord& record : records) {
    if (packed.piece.obstacle().empty()) note_obstacle(record, packed.piece);
    // A step that never finished has no world to hash, so it lacks nothing.
    if (record.hash || !record.messages) {
      unhashed = nullptr;
      continue;
    }
    if (unhashed == nullptr) {
      unhashed = packed.piece.add_unhashed();
      unhashed->set_first(record.step.number());
    }
    unhashed->set_last(record.step.number());
  }
  return packed;
}

std::vector<StepRecord> decode_run(BytesView run) {
  ByteReader in(run);
  const auto magic = in.fixed<Magic>();
  if (!std::equal(kMagic.begin(), kMagic.end() - 1, magic.begin()))
    fail(Cause::kDamaged, "the object is not a log run");
  if (magic < kMagic || magic > kMagicWithContents) {
    fail(Cause::kDamaged, "this log has format {}, and this tickrec reads {}; upgrade it",
         int{magic.back()}, int{kMagicWithContents.back()});
  }
  const Step first(in.varint());
  const uint64_t count = in.varint();
  if (count == 0 || count > kMaxRunSteps || first + count < first)
    fail(Cause::kDamaged, "the log run at step {} claims {} steps", first, count);
  auto chain = in.fixed<Chain>();
  const auto last_chain = in.fixed<Chain>();

  RunDecoder decoder(in, magic != kMagic);
  std::vector<StepRecord> records;
  records.reserve(count);
  for (Step step = first; step < first + count; ++step) {
    records.push_back(decoder.next(step, chain));
    chain = records.back().chain;
  }
  if (chain != last_chain) {
    fail(Cause::kDamaged,
         "the log of {} fails its chain: a record is missing, repeated, out of order or damaged",
         StepRange{first, records.back().step});
  }
  return records;
}

std::vector<StepRecord> LogReader::read(BytesView run) {
  std::vector<StepRecord> records = decode_run(run);
  const StepRange steps{records.front().step, records.back().step};
  if (steps.first > next_)
    fail(Cause::kRefused, "the log has a gap at {}", StepRange{next_, steps.first - 1});
  if (steps.last < next_)
    fail(Cause::kDamaged, "the log repeats {} where step {} belongs", steps, next_);

  records.erase(records.begin(), records.begin() + static_cast<ptrdiff_t>(next_ - steps.first));
  if (chain_ && *chain_ != records.front().chain_before)
    fail(Cause::kDamaged, "the log of {} does not continue the steps before it", steps);
  next_ = steps.last + 1;
  chain_ = records.back().chain;
  return records;
}

}  // namespace tickrec::format
