#include "rerun/patch/nudges.hpp"

#include <functional>
#include <random>

#include "base/error.hpp"
#include "base/readings.hpp"
#include "tickrec/game.h"

namespace tickrec::rerun {
namespace {

// Inputs move by up to 2, 4, ... 1,024 steps. A slight move keeps a player's aim, and so the bug. A
// large one leads to other situations.
constexpr uint64_t kStrengths = 10;
// Other actions move by no more than this, so that most of them stay within the play.
constexpr int64_t kLongestEventShift = 90;
// Those within one stretch of this many steps move together.
constexpr size_t kEventStretchSteps = 60;

struct Client {
  size_t joined = 1;                        // Steps are counted from the first recorded one.
  std::vector<std::vector<Action>> inputs;  // For each step of its stay, quiet ones included.
  bool has_left = false;
  int64_t shift = 0;
  bool is_present = false;
  uint32_t sequence = 0;

  // They repeat, if the play is longer.
  const std::vector<Action>& inputs_at(size_t index) const {
    const int64_t count = std::ssize(inputs);
    const int64_t at = static_cast<int64_t>(index - joined) + shift;
    return inputs[(at % count + count) % count];
  }
};

class Nudger {
 public:
  Nudger(const std::deque<StepRecord>& recorded, uint64_t number)
      : random_(number), reach_(int64_t{2} << (number % kStrengths)) {
    int64_t shift = 0, latest = 1;
    for (size_t index = 1; index < recorded.size(); ++index) {
      if (index % kEventStretchSteps == 1) shift = draw(std::min(reach_, kLongestEventShift));
      for (const Action& action : unpack_actions(recorded[index].actions)) {
        Client& client = client_of(action);
        if (action.kind == TICKREC_ACTION_INPUT) {
          add_input(client, index, action);
        } else {
          latest = std::max(latest, static_cast<int64_t>(index) + shift);
          events_[latest].push_back(action);
          if (action.kind == TICKREC_ACTION_JOIN && client.inputs.empty()) client.joined = index;
          client.has_left = action.kind == TICKREC_ACTION_LEAVE;
        }
      }
    }
    for (auto& [id, client] : clients_) {
      if (!client.inputs.empty() && !client.has_left)
        client.inputs.resize(recorded.size() - client.joined);
    }
  }

  // Call it for each step in turn.
  Bytes actions_at(size_t index) {
    Bytes packed;
    const auto append = [&](Action action) {
      if (action.client != 0) action.sequence = clients_[action.client].sequence++;
      append_action(packed, action);
    };
    for (const Action& event : events_[index]) {
      clients_[event.client].is_present = event.kind != TICKREC_ACTION_LEAVE;
      append(event);
    }
    for (const auto& [id, client] : clients_) {
      if (client.is_present && !client.inputs.empty())
        std::ranges::for_each(client.inputs_at(index), append);
    }
    return packed;
  }

 private:
  // Not a std::uniform_int_distribution, whose numbers are the library's to choose.
  int64_t draw(int64_t reach) { return static_cast<int64_t>(random_() % (2 * reach + 1)) - reach; }

  Client& client_of(const Action& action) {
    const auto [client, is_new] = clients_.try_emplace(action.client);
    if (is_new) {
      client->second = {.shift = draw(reach_),
                        .is_present = action.kind == TICKREC_ACTION_INPUT,
                        .sequence = action.sequence};
    }
    return client->second;
  }

  static void add_input(Client& client, size_t index, const Action& input) {
    client.inputs.resize(index - client.joined + 1);
    client.inputs.back().push_back(input);
  }

  std::mt19937_64 random_;
  const int64_t reach_;
  std::map<uint32_t, Client> clients_;
  std::map<size_t, std::vector<Action>> events_;
};

int64_t mean_step_us(const std::deque<StepRecord>& recorded) {
  const auto age_us = [](const StepRecord& record) {
    const std::vector<Reading> readings = unpack_readings(record.readings);
    const auto clock = std::ranges::find(readings, ReadingKind::kClock, &Reading::kind);
    return clock != readings.end() ? times_of(*clock).age_us : 0;
  };
  return (age_us(recorded.back()) - age_us(recorded.front())) / std::ssize(recorded);
}

// Makes one play of several, though each starts with other clients than the one before ends with.
class Roster {
 public:
  explicit Roster(Joins joins) : joins_(std::move(joins)) {}

  Bytes admit(BytesView actions) {
    Bytes packed;
    for (const Action& action : unpack_actions(actions)) {
      if (action.client == 0) {
        append_action(packed, action);
        continue;
      }
      const bool is_join = action.kind == TICKREC_ACTION_JOIN;
      Seat& seat = seats_.try_emplace(action.client, !is_join, action.sequence).first->second;
      if (!seat.is_taken && action.kind == TICKREC_ACTION_INPUT && joins_.contains(action.client))
        seat.append(packed, unpack_actions(joins_.at(action.client)).front());
      if (seat.is_taken != is_join) seat.append(packed, action);
    }
    return packed;
  }

 private:
  struct Seat {
    bool is_taken;
    uint32_t sequence;

    void append(Bytes& packed, Action action) {
      is_taken = action.kind != TICKREC_ACTION_LEAVE;
      action.sequence = sequence++;
      append_action(packed, action);
    }
  };

  const Joins joins_;
  std::map<uint32_t, Seat> seats_;
};

// The recorded steps and then more, with what `actions_at` gives for each in turn.
std::deque<StepRecord> with_actions(const std::deque<StepRecord>& recorded, uint64_t steps,
                                    const std::function<Bytes(size_t)>& actions_at) {
  TICKREC_ASSERT(!recorded.empty());
  const int64_t step_us = mean_step_us(recorded);
  const StepRecord& first = recorded.front();
  std::deque<StepRecord> records{
      {.step = first.step, .actions = first.actions, .readings = first.readings}};
  for (size_t index = 1; index <= steps; ++index) {
    records.push_back({.step = first.step + index,
                       .actions = actions_at(index),
                       .readings = index < recorded.size()
                                       ? recorded[index].readings
                                       : clock_after(records.back().readings, step_us)});
  }
  return records;
}

}  // namespace

std::deque<StepRecord> nudge(const std::deque<StepRecord>& recorded, uint64_t steps,
                             uint64_t number) {
  Nudger nudger(recorded, number);
  return with_actions(recorded, steps, [&](size_t index) { return nudger.actions_at(index); });
}

void note_joins(const StepRecord& record, Joins& joins) {
  for (const Action& action : unpack_actions(record.actions)) {
    if (action.kind == TICKREC_ACTION_JOIN) append_action(joins[action.client] = {}, action);
  }
}

std::deque<StepRecord> nudge_in_laps(const std::deque<StepRecord>& recorded, const Joins& earlier,
                                     uint64_t steps, uint64_t number) {
  Joins joins = earlier;
  for (const StepRecord& record : recorded) note_joins(record, joins);
  Roster roster(std::move(joins));
  const size_t lap_steps = recorded.size() + kLongestEventShift;  // So that none is left out.
  std::mt19937_64 random(number);
  std::optional<Nudger> lap;
  return with_actions(recorded, steps, [&](size_t index) {
    const size_t index_in_lap = (index - 1) % lap_steps + 1;
    if (index_in_lap == 1) lap.emplace(recorded, random());
    return roster.admit(lap->actions_at(index_in_lap));
  });
}

}  // namespace tickrec::rerun
