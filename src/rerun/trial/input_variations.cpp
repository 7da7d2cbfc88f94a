#include "rerun/trial/input_variations.hpp"

#include <algorithm>
#include <functional>
#include <random>

#include "base/error.hpp"
#include "rerun/trial/later_readings.hpp"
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
// A client's first or last action may be the game's own way to join or leave, if it has no other of
// that kind, and so many of other kinds.
constexpr size_t kFewestActionsInAStay = 3;
// A longer leap in a client's sequence numbers is no run of lost inputs, but another way to count.
constexpr uint32_t kMostLostInputs = 64;
// A play pauses in 1 to 12 steps of 48.
constexpr uint64_t kPauseRates = 12;

// An action that is yet to be given its sequence number.
struct Move {
  Action action;
  uint32_t lost_before = 0;
  size_t place = 0;                // Among the actions of its recorded step.
  bool follows_own_input = false;  // In that step.
};

bool is_input(const Action& action) { return action.kind == TICKREC_ACTION_INPUT; }

// What holds of all the recorded actions, and so must hold of a play.
class Habits {
 public:
  explicit Habits(const std::deque<StepRecord>& recorded, OwnStays known = {})
      : known_(std::move(known)) {
    for (size_t index = 1; index < recorded.size(); ++index) {
      uint32_t last_client = 0;
      for (const Action& action : unpack_actions(recorded[index].actions)) {
        if (is_input(action) && std::exchange(last_client, action.client) > action.client)
          sorts_inputs_by_client_ = false;
        note(action);
      }
    }
  }

  const OwnStays& known() const { return known_; }
  bool sorts_inputs_by_client() const { return sorts_inputs_by_client_; }
  bool joins(const Action& action) const {
    return known_.is_join(action.kind) || bounds_a_stay(action, &Stay::first_kind);
  }
  bool leaves(const Action& action) const {
    return known_.is_leave(action.kind) || bounds_a_stay(action, &Stay::last_kind);
  }
  // The others are there from the start.
  bool is_newcomer(uint32_t client) const {
    const auto stay = stays_.find(client);
    return stay != stays_.end() && joins({.kind = stay->second.first_kind, .client = client});
  }

 private:
  struct Stay {
    uint16_t first_kind = 0;
    uint16_t last_kind = 0;
    std::map<uint16_t, size_t> counts;
    size_t actions = 0;
  };

  void note(const Action& action) {
    if (!is_part_of_a_stay(action)) return;
    Stay& stay = stays_.try_emplace(action.client, Stay{action.kind}).first->second;
    stay.last_kind = action.kind;
    ++stay.counts[action.kind], ++stay.actions;
  }

  bool bounds_a_stay(const Action& action, uint16_t Stay::* kind) const {
    if (!is_of_own_kind(action)) return false;
    const Stay& stay = stays_.at(action.client);
    return stay.*kind == action.kind && stay.counts.at(action.kind) == 1 &&
           stay.actions > kFewestActionsInAStay;
  }

  const OwnStays known_;
  std::map<uint32_t, Stay> stays_;
  bool sorts_inputs_by_client_ = true;
};

struct Client {
  size_t joined = 1;                      // Steps are counted from the first recorded one.
  std::vector<std::vector<Move>> inputs;  // For each step of its stay, quiet ones included.
  bool has_left = false;
  int64_t shift = 0;
  bool is_present = false;
  uint32_t last_recorded_sequence = 0;
  std::optional<int64_t> own_kinds_shift;

  // They repeat, if the play is longer.
  const std::vector<Move>& inputs_at(size_t index) const {
    const int64_t count = std::ssize(inputs);
    const int64_t at = static_cast<int64_t>(index - joined) + shift;
    return inputs[(at % count + count) % count];
  }
};

// Actions that keep their order. Those of different steps stay in different steps.
class Queue {
 public:
  int64_t earliest_for(size_t index) const { return last_ + (index != last_index_ ? 1 : 0); }
  void note(size_t index, int64_t at) { last_index_ = index, last_ = at; }

 private:
  size_t last_index_ = 0;
  int64_t last_ = 0;
};

class Nudger {
 public:
  // With no `number`, nothing is moved.
  Nudger(const std::deque<StepRecord>& recorded, const Habits& habits,
         std::optional<uint64_t> number)
      : habits_(habits),
        random_(number.value_or(0)),
        reach_(number ? int64_t{2} << (*number % kStrengths) : 0) {
    for (size_t index = 1; index < recorded.size(); ++index) {
      if (index % kEventStretchSteps == 1) event_shift_ = draw_event_shift();
      size_t place = 0;
      std::set<uint32_t> have_acted;
      for (const Action& action : unpack_actions(recorded[index].actions)) {
        add({.action = action,
             .place = place++,
             .follows_own_input = have_acted.contains(action.client)},
            index);
        if (is_input(action)) have_acted.insert(action.client);
      }
    }
    for (auto& [id, client] : clients_) {
      if (!client.inputs.empty() && !client.has_left)
        client.inputs.resize(recorded.size() - client.joined);
    }
  }

  // Call it for each step in turn.
  std::vector<Move> moves_at(size_t index) {
    std::vector<Move> moves;
    std::set<uint32_t> have_acted;
    const auto add_inputs = [&] {
      const auto earlier = std::ssize(moves);
      for (const auto& [id, client] : clients_) {
        if (client.is_present && !client.inputs.empty() && have_acted.insert(id).second)
          std::ranges::copy(client.inputs_at(index), std::back_inserter(moves));
      }
      if (!habits_.sorts_inputs_by_client())
        std::ranges::stable_sort(moves.begin() + earlier, moves.end(), {}, &Move::place);
    };
    for (const Move& event : events_[index]) {
      if (event.follows_own_input) add_inputs();
      moves.push_back(event);
      if (habits_.joins(event.action) || habits_.leaves(event.action))
        clients_[event.action.client].is_present = habits_.joins(event.action);
    }
    add_inputs();
    return moves;
  }

 private:
  // Not a std::uniform_int_distribution, whose numbers are the library's to choose.
  int64_t draw(int64_t reach) { return static_cast<int64_t>(random_() % (2 * reach + 1)) - reach; }
  int64_t draw_event_shift() { return draw(std::min(reach_, kLongestEventShift)); }

  void add(Move move, size_t index) {
    const Action& action = move.action;
    const auto [found, is_new] = clients_.try_emplace(action.client);
    Client& client = found->second;
    if (is_new) {
      client = {.shift = draw(reach_),
                .is_present = !habits_.is_newcomer(action.client),
                .last_recorded_sequence = action.sequence};
    }
    const uint32_t lost = action.sequence - client.last_recorded_sequence - 1;
    move.lost_before =
        (is_input(action) || is_of_own_kind(action)) && lost <= kMostLostInputs ? lost : 0;
    client.last_recorded_sequence = action.sequence;
    if (!is_input(action)) return add_event(move, client, index);
    client.inputs.resize(index - client.joined + 1);
    client.inputs.back().push_back(move);
  }

  void add_event(Move move, Client& client, size_t index) {
    const Action& action = move.action;
    const bool moves_alone =
        is_of_own_kind(action) && !habits_.joins(action) && !habits_.leaves(action);
    if (moves_alone && !client.own_kinds_shift) client.own_kinds_shift = draw_event_shift();
    Queue& own = queues_[action.client];
    const int64_t at = std::max(
        {static_cast<int64_t>(index) + (moves_alone ? *client.own_kinds_shift : event_shift_),
         own.earliest_for(index), moves_alone ? 1 : shared_queue_.earliest_for(index)});
    own.note(index, at);
    if (!moves_alone) shared_queue_.note(index, at);
    if (habits_.joins(action)) {
      client.has_left = false;
      if (client.inputs.empty()) client.joined = index;
    }
    if (habits_.leaves(action)) client.has_left = true;
    events_[at].push_back(move);
  }

  const Habits& habits_;
  std::mt19937_64 random_;
  const int64_t reach_;
  int64_t event_shift_ = 0;
  std::map<uint32_t, Client> clients_;
  std::map<size_t, std::vector<Move>> events_;
  Queue shared_queue_;
  std::map<uint32_t, Queue> queues_;
};

// Makes each client's sequence numbers count up.
class Sequences {
 public:
  explicit Sequences(const std::deque<StepRecord>& recorded) {
    for (size_t index = 1; index < recorded.size(); ++index) {
      for (const Action& action : unpack_actions(recorded[index].actions))
        next_.try_emplace(action.client, action.sequence);
    }
  }

  void note(const Action& action) {
    uint32_t& next = next_[action.client];
    next = std::max(next, action.sequence + 1);
  }

  Bytes pack(const std::vector<Move>& moves) {
    Bytes packed;
    for (const Move& move : moves) {
      Action action = move.action;
      if (action.client != 0) {
        action.sequence = next_[action.client] + move.lost_before;
        next_[action.client] = action.sequence + 1;
      }
      append_action(packed, action);
    }
    return packed;
  }

 private:
  std::map<uint32_t, uint32_t> next_;
};

// Makes one play of several, though each starts with other clients than the one before ends with.
class Roster {
 public:
  Roster(const Habits& habits, Joins joins) : habits_(habits), joins_(std::move(joins)) {}

  // Those that were there when the last lap began come back. One whose join is not known never
  // left.
  std::vector<Move> begin_lap(bool is_last) {
    is_last_lap_ = is_last;
    std::vector<Move> joins;
    for (auto& [client, is_present] : present_) {
      if (habits_.is_newcomer(client) || std::exchange(is_present, true)) continue;
      joins.push_back({unpack_actions(joins_.at(client)).front()});
    }
    return joins;
  }

  // Whether it is to be played.
  bool admit(const Action& action) {
    const bool is_join = habits_.known().is_join(action.kind);
    if (action.client == 0) return true;
    if (!is_join && !habits_.known().is_leave(action.kind)) {
      // Any other way to leave is only a guess, so no more is done than is safe.
      if (!habits_.leaves(action) || is_last_lap_) return true;
      if (!habits_.is_newcomer(action.client)) return false;
      if (habits_.known().joins.contains(action.client)) present_[action.client] = false;
      return true;
    }
    if (!is_last_lap_ && !joins_.contains(action.client)) return false;
    bool& is_present =
        present_.try_emplace(action.client, !habits_.is_newcomer(action.client)).first->second;
    return std::exchange(is_present, is_join) != is_join;
  }

 private:
  const Habits& habits_;
  const Joins joins_;
  std::map<uint32_t, bool> present_;
  bool is_last_lap_ = false;
};

// The recorded steps and then more, with what `actions_at` gives for each in turn.
std::deque<StepRecord> with_actions(const std::deque<StepRecord>& recorded, uint64_t steps,
                                    const std::function<Bytes(size_t)>& actions_at) {
  TICKREC_ASSERT(!recorded.empty());
  LaterReadings later(recorded);
  const StepRecord& first = recorded.front();
  std::deque<StepRecord> records{
      {.step = first.step, .actions = first.actions, .readings = first.readings}};
  for (size_t index = 1; index <= steps; ++index) {
    records.push_back(
        {.step = first.step + index,
         .actions = actions_at(index),
         .readings = index < recorded.size() ? recorded[index].readings : later.next()});
  }
  return records;
}

}  // namespace

std::deque<StepRecord> nudge(const std::deque<StepRecord>& recorded, uint64_t steps,
                             uint64_t number) {
  const Habits habits(recorded);
  Nudger nudger(recorded, habits, number);
  Sequences sequences(recorded);
  return with_actions(recorded, steps,
                      [&](size_t index) { return sequences.pack(nudger.moves_at(index)); });
}

std::deque<StepRecord> delay(const std::deque<StepRecord>& recorded, uint64_t steps,
                             uint64_t steps_late) {
  const Habits habits(recorded);
  Nudger unmoved(recorded, habits, std::nullopt);
  Sequences sequences(recorded);
  return with_actions(recorded, steps, [&](size_t index) {
    if (index <= steps_late) return Bytes();
    index -= steps_late;
    const std::vector<Move> moves = unmoved.moves_at(index);
    if (index >= recorded.size()) return sequences.pack(moves);
    for (const Action& action : unpack_actions(recorded[index].actions)) sequences.note(action);
    return recorded[index].actions;
  });
}

std::deque<StepRecord> with_pauses(const std::deque<StepRecord>& records, uint64_t number) {
  std::mt19937_64 random(number);
  size_t played = 0;
  return with_actions(records, records.size() - 1, [&](size_t /*index*/) {
    const bool pauses = random() % (4 * kPauseRates) <= number % kPauseRates;
    return pauses ? Bytes() : records[++played].actions;
  });
}

std::deque<StepRecord> leap(std::deque<StepRecord> records, uint64_t steps,
                            uint32_t steps_per_second) {
  const uint64_t later_us = steps * 1'000'000 / std::max(steps_per_second, 1U);
  for (StepRecord& record : records) {
    record.step = record.step + steps;
    Bytes readings;
    for (Reading reading : unpack_readings(record.readings)) {
      if (reading.kind == ReadingKind::kClock) reading.number += later_us;
      append_reading(readings, reading);
    }
    record.readings = std::move(readings);
  }
  return records;
}

std::deque<StepRecord> stutter(const std::deque<StepRecord>& recorded, const Action& like,
                               uint64_t steps_later) {
  Sequences sequences(recorded);
  for (size_t index = 1; index < recorded.size(); ++index) {
    const std::vector<Action> actions = unpack_actions(recorded[index].actions);
    for (const Action& action : actions) sequences.note(action);
    const auto found = std::ranges::find_if(actions, [&](const Action& action) {
      return action.client == like.client && action.kind == like.kind;
    });
    if (found == actions.end()) continue;
    return with_actions(recorded, index + steps_later, [&](size_t at) {
      if (at <= index) return recorded[at].actions;
      return at == index + steps_later ? sequences.pack({{*found}}) : Bytes();
    });
  }
  return {};
}

void note_joins(const StepRecord& record, Joins& joins) {
  for (const Action& action : unpack_actions(record.actions)) {
    if (action.kind == TICKREC_ACTION_JOIN) append_action(joins[action.client] = {}, action);
  }
}

std::set<uint16_t> guessed_leave_kinds(const std::deque<StepRecord>& recorded) {
  const Habits habits(recorded);
  std::set<uint16_t> kinds;
  for (size_t index = 1; index < recorded.size(); ++index) {
    for (const Action& action : unpack_actions(recorded[index].actions)) {
      if (is_of_own_kind(action) && habits.leaves(action)) kinds.insert(action.kind);
    }
  }
  return kinds;
}

std::deque<StepRecord> without_leaves(const std::deque<StepRecord>& recorded,
                                      const std::set<uint16_t>& kinds) {
  const Habits habits(recorded);
  return with_actions(recorded, recorded.size() - 1, [&](size_t index) {
    Bytes kept;
    for (const Action& action : unpack_actions(recorded[index].actions)) {
      if (!kinds.contains(action.kind) || !habits.leaves(action)) append_action(kept, action);
    }
    return kept;
  });
}

std::set<uint16_t> own_kinds_in(const StepRecord& record) {
  std::set<uint16_t> kinds;
  for (const Action& action : unpack_actions(record.actions)) {
    if (is_of_own_kind(action)) kinds.insert(action.kind);
  }
  return kinds;
}

std::deque<StepRecord> nudge_in_laps(const std::deque<StepRecord>& recorded, const Joins& earlier,
                                     uint64_t steps, uint64_t number, const Meanings& meanings) {
  Joins joins = earlier;
  for (const StepRecord& record : recorded) note_joins(record, joins);
  joins.insert(meanings.stays.joins.begin(), meanings.stays.joins.end());
  const Habits habits(recorded, meanings.stays);
  Roster roster(habits, std::move(joins));
  Sequences sequences(recorded);
  const size_t lap_steps = recorded.size() + kLongestEventShift;  // So that none is left out.
  std::mt19937_64 random(number);
  std::optional<Nudger> lap;
  return with_actions(recorded, steps, [&](size_t index) {
    const size_t index_in_lap = (index - 1) % lap_steps + 1;
    std::vector<Move> moves;
    if (index_in_lap == 1) {
      lap.emplace(recorded, habits, random());
      moves = roster.begin_lap(index + lap_steps > steps);
    }
    for (const Move& move : lap->moves_at(index_in_lap)) {
      if (meanings.repeated_kinds.contains(move.action.kind) || roster.admit(move.action))
        moves.push_back(move);
    }
    return sequences.pack(moves);
  });
}

}  // namespace tickrec::rerun
