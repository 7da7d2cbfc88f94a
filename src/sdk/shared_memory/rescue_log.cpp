#include "sdk/shared_memory/rescue_log.hpp"

#include <xxhash.h>

#include <boost/pfr/tuple_size.hpp>

#include "base/cut_readings.hpp"
#include "sdk/shared_memory/press_table.hpp"

namespace tickrec::shared_memory {
namespace {

// Change the version with any change to SessionStart, Press or RoomStats.
constexpr std::string_view kMagic = "tickrec rescue ";
constexpr char kVersion = '1';
static_assert(boost::pfr::tuple_size_v<SessionStart> == 12 &&
              boost::pfr::tuple_size_v<Press> == 10 && sizeof(RoomStats) == 64);

enum class Kind : uint8_t { kStart = 1, kStep = 2, kPress = 3, kState = 4, kEnd = 5, kLag = 6 };
enum StepFlag : uint8_t { kFinal = 1, kDropped = 2, kHasHash = 4, kHasMessages = 8 };

struct Header {
  uint64_t bytes;
  uint64_t checksum;
};

template <typename Fill>
void append_record(Bytes& file, Kind kind, Fill fill) {
  ByteWriter out(file);
  out.fixed(Header{});
  const size_t start = file.size();
  out.fixed(kind);
  fill(out);
  const Header header{file.size() - start, XXH3_64bits(&file[start], file.size() - start)};
  std::memcpy(&file[start - sizeof header], &header, sizeof header);
}

}  // namespace

bool RescueState::tells_of_failure() const {
  return ending.phase == RoomState::Phase::kCrashed &&
         (ending.signal != 0 || ending.death != RoomState().death);
}

void append_rescue_start(Bytes& file, const SessionStart& start) {
  file.append(kMagic).push_back(kVersion);
  append_record(file, Kind::kStart, [&](ByteWriter& out) { out.raw(encode(start)); });
}

void append_rescue_step(Bytes& file, const StepRecord& record, bool is_final, bool is_dropped,
                        uint64_t number) {
  append_record(file, Kind::kStep, [&](ByteWriter& out) {
    out.fixed<uint8_t>((is_final ? kFinal : 0) | (is_dropped ? kDropped : 0) |
                       (record.hash ? kHasHash : 0) | (record.messages ? kHasMessages : 0));
    out.fixed(record.step);
    out.fixed(record.chain_before);
    out.fixed(record.chain);
    if (record.hash) out.fixed(*record.hash);
    if (record.messages) out.fixed(*record.messages);
    out.sized(record.actions);
    out.sized(record.readings);
    out.fixed(number);
  });
}

void append_rescue_press(Bytes& file, const Press& press) {
  append_record(file, Kind::kPress, [&](ByteWriter& out) { out.raw(encode(press)); });
}

void append_rescue_state(Bytes& file, uint64_t number, const RescueState& state,
                         const RoomStats& stats) {
  append_record(file, Kind::kState, [&](ByteWriter& out) {
    out.fixed(number);
    out.fixed(stats);
    out.fixed<uint8_t>(state.ending.phase == RoomState::Phase::kCrashed ? 1 : 0);
    out.fixed(state.ending.death);
    out.fixed<int32_t>(state.ending.signal);
    out.sized(state.ending.backtrace);
    for (const uint64_t key : state.waiting) out.fixed(key);
  });
}

void append_rescue_end(Bytes& file, uint64_t number) {
  append_record(file, Kind::kEnd, [&](ByteWriter& out) { out.fixed(number); });
}

void append_rescue_lag(Bytes& file, uint64_t number, bool lags) {
  append_record(file, Kind::kLag, [&](ByteWriter& out) {
    out.fixed(number);
    out.fixed<uint8_t>(lags ? 1 : 0);
  });
}

void RescueLog::read(BytesView file) {
  if (file.size() <= kMagic.size() || !file.starts_with(kMagic)) return;
  if (file[kMagic.size()] != kVersion)
    fail(Cause::kInvalid, "only the tickrec that wrote it can send it");
  for (ByteReader in(file.substr(kMagic.size() + 1)); in.rest().size() >= sizeof(Header);) {
    const auto header = in.fixed<Header>();
    if (header.bytes > in.rest().size()) return;
    const BytesView content = in.raw(header.bytes);
    if (XXH3_64bits(content.data(), content.size()) != header.checksum) return;
    take_record(content);
  }
}

void RescueLog::take_record(BytesView content) {
  ByteReader in(content);
  switch (in.fixed<Kind>()) {
    case Kind::kStart:
      start_ = decode_session_start(in.rest());
      has_start_ = true;
      return;
    case Kind::kStep:
      return take_step(in);
    case Kind::kPress: {
      const Press press = decode_press(in.rest());
      presses_[PressTable::key(press.mark)] = press;
      return;
    }
    case Kind::kState:
      return take_state(in);
    case Kind::kEnd:
      ended_state_number_ = std::max(ended_state_number_, in.fixed<uint64_t>());
      return;
    case Kind::kLag:
      lag_ = std::max(lag_, {in.fixed<uint64_t>(), in.fixed<uint8_t>() != 0});
      return;
  }
}

void RescueLog::take_step(ByteReader& in) {
  const auto flags = in.fixed<uint8_t>();
  Version version{.is_final = (flags & kFinal) != 0, .is_dropped = (flags & kDropped) != 0};
  StepRecord& record = version.record;
  record.step = in.fixed<Step>();
  record.chain_before = in.fixed<Chain>();
  record.chain = in.fixed<Chain>();
  if ((flags & kHasHash) != 0) record.hash = in.fixed<StateHash>();
  if ((flags & kHasMessages) != 0) record.messages = in.fixed<MessageDigest>();
  record.actions = in.sized();
  record.readings = in.sized();
  if (!in.done()) version.number = in.fixed<uint64_t>();

  newest_ = std::max(newest_, record.step);
  // The files may be read in either order.
  const auto progress = [](const Version& of) {
    return std::tuple(of.is_final, of.is_dropped, of.number, of.record.readings.size());
  };
  Version& known = steps_[record.step];
  if (progress(version) >= progress(known)) known = std::move(version);
}

void RescueLog::take_state(ByteReader& in) {
  const auto number = in.fixed<uint64_t>();
  if (number < state_number_) return;
  state_number_ = number;
  stats_ = in.fixed<RoomStats>();
  state_ = {};
  state_.ending.phase =
      in.fixed<uint8_t>() != 0 ? RoomState::Phase::kCrashed : RoomState::Phase::kExited;
  state_.ending.death = in.fixed<RoomState::Death>();
  state_.ending.signal = in.fixed<int32_t>();
  state_.ending.backtrace = in.sized();
  while (!in.done()) state_.waiting.push_back(in.fixed<uint64_t>());
}

RoomStats RescueLog::stats() const {
  RoomStats stats = stats_;
  stats.steps = std::max(stats.steps, newest_ - start_.first_step);
  return stats;
}

RoomState RescueLog::ending() const {
  RoomState ending = state_.ending;
  ending.step = start_.first_step + stats().steps;
  return ending;
}

std::vector<StepRecord> RescueLog::take_steps() {
  std::vector<StepRecord> records;
  for (auto& [step, version] : std::exchange(steps_, {})) {
    // The end of an earlier step is in the spool, if anywhere.
    if (version.is_final ? version.is_dropped : step != ending().step) continue;
    if (!version.is_final) version.record.messages.reset();
    if (version.is_dropped) {
      version.record.readings = cut_to_clock(version.record.readings);
    } else if (!version.is_final &&
               (state_.tells_of_failure() ? ended_state_number_ != state_number_ : lag_.second)) {
      note_cut_short(version.record.readings);
    }
    records.push_back(std::move(version.record));
  }
  return records;
}

std::vector<Press> RescueLog::waiting_presses() const {
  std::vector<Press> presses;
  for (const uint64_t key : state_.waiting) {
    if (const auto press = presses_.find(key); press != presses_.end())
      presses.push_back(press->second);
  }
  return presses;
}

}  // namespace tickrec::shared_memory
