#pragma once

#include <array>
#include <cmath>

#include "format/records.hpp"
#include "ledger/mark_row.hpp"
#include "protocol/inventory.pb.h"

// A studio's marks, each made from its number alone, so that millions take no memory.
namespace tickrec::gateway::studio {

constexpr uint64_t kMarksInSession = 2;
constexpr int64_t kFirstUnixMs = 1'700'000'000'000;

inline uint64_t mix(uint64_t seed) {
  seed += 0x9e3779b97f4a7c15;
  seed = (seed ^ seed >> 30U) * 0xbf58476d1ce4e5b9;
  seed = (seed ^ seed >> 27U) * 0x94d049bb133111eb;
  return seed ^ seed >> 31U;
}

inline Bytes bytes_from(uint64_t seed, size_t size) {
  Bytes bytes;
  while (bytes.size() < size) ByteWriter(bytes).fixed(seed = mix(seed));
  return bytes.substr(0, size);
}

// One of 50,000, by Zipf's law. The commonest is in about half of the notes.
inline std::string word_from(uint64_t seed) {
  const auto rank = static_cast<uint64_t>(std::pow(50'000.0, std::ldexp(mix(seed) >> 11U, -53)));
  std::string word;
  uint64_t letters = mix(rank);
  for (uint64_t left = 2 + (rank > 30 ? 1 : 0) + letters % 2; left > 0; --left, letters /= 97)
    (word += "tnsrhldcmfpgwbvk"[letters / 2 % 16]) += "aeiou"[letters / 32 % 5];
  return word;
}

inline MarkId id_of(uint64_t mark) { return MarkId(bytes_from(8 * mark, MarkId::kSize)); }

inline std::string note_of(uint64_t mark) {
  std::string note;
  for (uint64_t left = 4 + mix(mark) % 14; left > 0; --left)
    note += word_from(mix(mark) + left) + ' ';
  return note;
}

inline format::SessionInfo session_of(uint64_t session) {
  format::SessionInfo info;
  info.set_id(bytes_from(8 * session + 1, SessionId::kSize));
  info.set_room(fmt::format("room-{}", mix(session) % 4000));
  info.set_game("ashfall");
  info.set_map(fmt::format("map-{}", mix(session) % 40));
  info.set_machine(fmt::format("host-{}", mix(session) % 1000));
  info.set_build(bytes_from(session / 1000, BuildId::kSize));
  info.set_steps_per_second(30);
  info.set_started_unix_ms(kFirstUnixMs + static_cast<int64_t>(session * kMarksInSession) * 1000);
  return info;
}

// A window and three follow-ups.
inline std::array<format::Hold, 4> holds_of(uint64_t mark) {
  format::Hold hold;
  *hold.mutable_session() = session_of(mark / kMarksInSession);
  *hold.mutable_steps() = *hold.mutable_asked() = format::to_steps({Step(9000), Step(9900)});
  format::MarkInfo& info = *hold.mutable_mark();
  info.set_id(id_of(mark).bytes());
  info.set_session(hold.session().id());
  info.set_step(9900);
  info.set_note(note_of(mark));
  info.set_tester(fmt::format("tester-{}", mix(mark + 1) % 300));
  info.set_made_unix_ms(kFirstUnixMs + static_cast<int64_t>(mark) * 1000);
  if (mark % 3 == 0) info.add_tags(fmt::format("ash-{}", mark / 30));
  std::array<format::Hold, 4> holds{hold, hold, hold, hold};
  const std::array purposes{format::Hold::WINDOW, format::Hold::SHORTCUT, format::Hold::AFTERMATH,
                            format::Hold::LEAD_UP};
  for (size_t place = 0; place < holds.size(); ++place) {
    holds.at(place).set_id(bytes_from(8 * mark + 2 + place, HoldId::kSize));
    holds.at(place).set_purpose(purposes.at(place));
  }
  return holds;
}

inline ledger::MarkRow row_of(uint64_t mark) {
  format::Hold window = holds_of(mark).front();
  ledger::MarkRow row = ledger::new_mark_row(window.mark(), window.session());
  row.mutable_enrolled()->set_unix_ms(window.mark().made_unix_ms() + 500);
  row.mutable_enrolled()->set_time_ms(mark * 1000);
  row.set_age_ms(400);
  window.clear_mark();
  window.clear_session();
  *row.add_windows()->mutable_hold() = std::move(window);
  return row;
}

// One in each of three zones, by chance. That leaves fewer marks alike than real placement does.
inline std::array<size_t, 3> holders_of(uint64_t session, size_t recorders) {
  std::array<size_t, 3> holders{};
  for (size_t zone = 0; zone < holders.size(); ++zone)
    holders.at(zone) = mix(3 * session + zone) % (recorders / 3) * 3 + zone;
  return holders;
}

}  // namespace tickrec::gateway::studio
