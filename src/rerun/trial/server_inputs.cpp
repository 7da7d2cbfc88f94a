#include "rerun/trial/server_inputs.hpp"

#include <csignal>
#include <map>
#include <set>

#include "base/readings.hpp"
#include "game/io/server_calls.hpp"
#include "game/server/wire.hpp"

namespace tickrec::rerun {
namespace {

constexpr auto kInputFact = static_cast<uint64_t>(ingame::Fact::kInput);
constexpr std::string_view kPacketsSubject = "its packets";

bool is_about(const Reading& reading, std::string_view subject) {
  return reading.kind == ReadingKind::kFact && reading.number == kInputFact &&
         reading.path == subject;
}

bool has_any(const StepRecord& record, std::string_view subject) {
  return std::ranges::any_of(unpack_readings(record.readings),
                             [&](const Reading& reading) { return is_about(reading, subject); });
}

bool has_packet(const StepRecord& record) {
  return std::ranges::count(unpack_actions(record.actions), TICKREC_ACTION_INPUT, &Action::kind) >
         0;
}

// They borrow from a record that has inputs as actions.
std::vector<Action> packets_in(const StepRecord& record) {
  for (const Reading& reading : unpack_readings(record.readings)) {
    if (is_about(reading, kPacketsSubject)) return unpack_actions(reading.answer);
  }
  return {};
}

// By client, whether it has ended. Only a connection ends, so only the sockets that have had such a
// client are known to take connections.
std::map<uint32_t, bool> visits_in(const std::deque<StepRecord>& records, size_t count) {
  std::map<uint32_t, uint32_t> sockets;
  std::set<uint32_t> ended, listening;
  for (size_t index = 1; index < count; ++index) {
    for (Action action : packets_in(records[index])) {
      if (action.kind == TICKREC_ACTION_JOIN)
        sockets[action.client] = server_wire::take<server_wire::Peer>(action.data).socket;
      if (action.kind != TICKREC_ACTION_LEAVE || !sockets.contains(action.client)) continue;
      ended.insert(action.client);
      listening.insert(sockets[action.client]);
    }
  }
  std::map<uint32_t, bool> visits;
  for (const auto& [client, socket] : sockets) {
    if (listening.contains(socket)) visits[client] = ended.contains(client);
  }
  return visits;
}

}  // namespace

bool has_only_raw_packets(const std::deque<StepRecord>& records) {
  const auto has_input = [](const StepRecord& one) { return has_any(one, game::kInputsSubject); };
  return std::ranges::any_of(records, has_packet) && std::ranges::none_of(records, has_input);
}

bool asks_to_end(const StepRecord& record) {
  return std::ranges::any_of(unpack_actions(record.actions), [](Action action) {
    if (action.kind != static_cast<uint16_t>(server_wire::Event::kSignal)) return false;
    const auto signal = server_wire::take<int32_t>(action.data);
    return signal == SIGTERM || signal == SIGINT;
  });
}

// A player may be number 0, and a client may not.
std::deque<StepRecord> with_inputs_as_actions(std::deque<StepRecord> records) {
  for (StepRecord& record : records) {
    Bytes inputs, readings;
    for (Reading reading : unpack_readings(record.readings)) {
      if (is_about(reading, game::kInputsSubject)) {
        const auto player = server_wire::take<uint32_t>(reading.answer);
        append_action(inputs, {TICKREC_ACTION_INPUT, player + 1, 0, reading.answer});
      } else {
        append_reading(readings, reading);
      }
    }
    append_reading(readings,
                   {ReadingKind::kFact, kPacketsSubject, kInputFact, 0, 0, record.actions});
    record.actions = std::move(inputs);
    record.readings = std::move(readings);
  }
  return records;
}

std::deque<StepRecord> with_packets_as_actions(std::deque<StepRecord> records) {
  if (records.empty() || !has_any(records.front(), kPacketsSubject)) return records;
  for (StepRecord& record : records) {
    Bytes packets, readings;
    for (const Reading& reading : unpack_readings(record.readings)) {
      if (is_about(reading, kPacketsSubject)) {
        packets = reading.answer;
      } else {
        append_reading(readings, reading);
      }
    }
    uint64_t number = 0;
    for (const Action& input : unpack_actions(record.actions)) {
      TICKREC_ASSERT(input.kind == TICKREC_ACTION_INPUT);  // Rule 36: no packet was varied.
      const Bytes entry = Bytes(server_wire::bytes_of(input.client - 1)).append(input.data);
      append_reading(readings,
                     {ReadingKind::kFact, game::kInputsSubject, kInputFact, number++, 0, entry});
    }
    record.actions = std::move(packets);
    record.readings = std::move(readings);
  }
  return records;
}

std::optional<std::deque<StepRecord>> with_packets_repeated(size_t recorded,
                                                            std::deque<StepRecord> records) {
  bool has_repeated = false;
  for (size_t index = recorded; recorded > 1 && index < records.size(); ++index) {
    Bytes packets;
    for (const Reading& reading : unpack_readings(records[index + 1 - recorded].readings)) {
      if (!is_about(reading, kPacketsSubject)) continue;
      for (const Action& action : unpack_actions(reading.answer)) {
        if (action.kind == TICKREC_ACTION_INPUT) append_action(packets, action);
      }
    }
    if (packets.empty()) continue;
    has_repeated = true;
    append_reading(records[index].readings,
                   {ReadingKind::kFact, kPacketsSubject, kInputFact, 0, 0, packets});
  }
  return has_repeated ? std::optional(std::move(records)) : std::nullopt;
}

std::optional<std::deque<StepRecord>> with_visits_repeated(size_t recorded,
                                                           std::deque<StepRecord> records) {
  const std::map<uint32_t, bool> visits = visits_in(records, recorded);
  if (visits.empty()) return std::nullopt;
  uint32_t last_client = 0;
  for (size_t index = 1; index < recorded; ++index) {
    for (const Action& action : packets_in(records[index])) {
      if (action.kind == TICKREC_ACTION_JOIN) last_client = std::max(last_client, action.client);
    }
  }
  const uint32_t clients_in_lap = last_client - visits.begin()->first + 1;
  constexpr int32_t kNoError = 0;
  for (size_t index = recorded; index < records.size(); ++index) {
    const auto renumbering = static_cast<uint32_t>(index / recorded * clients_in_lap);
    Bytes packets;
    if (index % recorded == 0) {
      for (const auto& [client, has_ended] : visits) {
        if (!has_ended)
          append_action(packets, {TICKREC_ACTION_LEAVE, client + renumbering - clients_in_lap, 0,
                                  server_wire::bytes_of(kNoError)});
      }
    } else {
      for (Action action : packets_in(records[index % recorded])) {
        if (!visits.contains(action.client)) continue;
        action.client += renumbering;
        append_action(packets, action);
      }
    }
    if (!packets.empty())
      append_reading(records[index].readings,
                     {ReadingKind::kFact, kPacketsSubject, kInputFact, 0, 0, packets});
  }
  return records;
}

std::optional<std::deque<StepRecord>> without_packets_from(Step step,
                                                           std::deque<StepRecord> records) {
  bool had_packet = false;
  for (StepRecord& record : records) {
    if (record.step < step) continue;
    Bytes readings;
    for (Reading reading : unpack_readings(record.readings)) {
      Bytes kept;
      if (is_about(reading, kPacketsSubject)) {
        for (const Action& action : unpack_actions(reading.answer)) {
          if (action.kind != TICKREC_ACTION_INPUT) append_action(kept, action);
        }
        had_packet = had_packet || kept != reading.answer;
        reading.answer = kept;
      }
      append_reading(readings, reading);
    }
    if (!had_packet) break;
    record.readings = std::move(readings);
  }
  return had_packet ? std::optional(std::move(records)) : std::nullopt;
}

}  // namespace tickrec::rerun
