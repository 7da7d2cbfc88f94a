#include "rerun/client_views/matcher.hpp"

#include <algorithm>
#include <utility>

#include "tickrec/game.h"

namespace tickrec::client_views {
namespace {

using format::Frame;
using Frames = std::map<uint64_t, Frame>;

// An input as the client or the log has it. Those of one side are numbered in order.
struct Sighting {
  Step step;
  size_t order = 0;
};
using InputKey = std::pair<uint32_t, format::Digest>;
using Sightings = std::multimap<std::pair<InputKey, Step>, Sighting>;

// A key that the room applies again and again is of that many inputs, as when a short sequence
// number wraps round. Sendings of one of those lie much closer together than that.
uint64_t silence_between_inputs(const Sightings& applied, InputKey key, Patience patience) {
  // After a longer silence, the same input is taken for that of a client that has restarted.
  uint64_t steps = patience.lost_after_steps;
  const auto first = applied.lower_bound({key, Step()});
  const auto end = applied.upper_bound({key, Step(UINT64_MAX)});
  for (auto one = first; one != end && std::next(one) != end; ++one)
    steps = std::min(steps, (std::next(one)->second.step - one->second.step) / 2);
  return steps;
}

// A game may send an input again until it is answered. It is one input, which left the first time.
Sightings first_sendings(const Frames& frames, const Sightings& applied, Patience patience,
                         std::map<std::pair<InputKey, Step>, Step>& origins) {
  Sightings sightings;
  std::map<InputKey, std::pair<Step, Step>> spans;  // When it first and last left.
  std::map<InputKey, uint64_t> silences;
  for (const auto& [number, frame] : frames) {
    for (const format::SentInput& input : frame.sent) {
      const InputKey key(input.sequence, input.digest);
      if (!silences.contains(key)) silences[key] = silence_between_inputs(applied, key, patience);
      const auto [span, is_new] = spans.try_emplace(key, frame.shown, frame.shown);
      auto& [first, last] = span->second;
      if (is_new || frame.shown < last || frame.shown - last >= silences.at(key)) {
        first = frame.shown;
        sightings.emplace(std::pair(key, first), Sighting{first, sightings.size()});
      }
      last = frame.shown;
      origins[{key, last}] = first;
    }
  }
  return sightings;
}

// A client that restarts may use a sequence number again, so the nearest is the one meant. Of
// several that are as near, it is the first.
const Sighting* nearest(const Sightings& sightings, InputKey key, Step step) {
  const auto next = sightings.lower_bound({key, step});
  const Sighting* later =
      next != sightings.end() && next->first.first == key ? &next->second : nullptr;
  if (next == sightings.begin() || std::prev(next)->first.first != key) return later;
  const Sighting* earlier = &sightings.lower_bound(std::prev(next)->first)->second;
  return later != nullptr && std::pair(later->step - step, later->order) <
                                 std::pair(step - earlier->step, earlier->order)
             ? later
             : earlier;
}

// The same input on the other side. Each must be the other's nearest.
const Sighting* partner(InputKey key, const Sighting& own, const Sightings& own_side,
                        const Sightings& other_side) {
  const Sighting* other = nearest(other_side, key, own.step);
  return other != nullptr && nearest(own_side, key, other->step) == &own ? other : nullptr;
}

// Follows one client's inputs from its frames to the log.
class Journeys {
 public:
  Journeys(const Frames& frames, const std::map<Step, std::vector<format::SentInput>>& applied,
           Patience patience)
      : late_after_steps_(patience.late_after_steps) {
    std::set<uint32_t> numbers;
    Sightings anew;  // A server may apply its last input once more while the next is late.
    std::optional<InputKey> last;
    for (const auto& [step, inputs] : applied) {
      for (const format::SentInput& input : inputs) {
        const InputKey key(input.sequence, input.digest);
        const auto added = applied_.emplace(std::pair(key, step), Sighting{step, applied_.size()});
        if (std::exchange(last, key) != key) anew.insert(*added);
        numbers.insert(input.sequence);
      }
    }
    // If a client does not number its inputs, a repeat cannot be told from a new one.
    sent_ = first_sendings(frames, numbers.size() > 1 ? anew : applied_, patience, origins_);
    std::vector<uint64_t> delays;
    for (const auto& [place, sent] : sent_) {
      const Sighting* arrival = partner(place.first, sent, sent_, applied_);
      if (arrival == nullptr) continue;
      completed_.emplace_back(sent, *arrival);
      delays.push_back(arrival->step - sent.step);
    }
    std::ranges::sort(delays);
    usual_delay_ = delays.empty() ? 0 : delays[delays.size() / 2];
  }

  Input sent_seeing(Step step, format::SentInput input) const {
    const InputKey key(input.sequence, input.digest);
    const Sighting* sent = nearest(sent_, key, origins_.at({key, step}));
    return journey(input, sent, partner(key, *sent, sent_, applied_));
  }

  Input applied_at(Step step, format::SentInput input) const {
    const InputKey key(input.sequence, input.digest);
    return journey(input, nearest(sent_, key, step), nearest(applied_, key, step));
  }

 private:
  Input journey(format::SentInput input, const Sighting* sent, const Sighting* applied) const {
    Input journey{.sequence = input.sequence};
    if (sent != nullptr) journey.sent_seeing = sent->step;
    if (applied == nullptr) return journey;
    journey.applied_at = applied->step;
    journey.fate = sent != nullptr && late(*sent, *applied) ? Fate::kLate : Fate::kArrived;
    return journey;
  }

  bool late(const Sighting& sent, const Sighting& applied) const {
    return applied.step - sent.step > usual_delay_ + late_after_steps_ ||
           std::ranges::any_of(completed_, [&](const auto& other) {
             return other.first.step >= sent.step && other.first.order > sent.order &&
                    other.second.order < applied.order;
           });
  }

  std::map<std::pair<InputKey, Step>, Step> origins_;  // Of each sending: when it first left.
  Sightings sent_;
  Sightings applied_;
  std::vector<std::pair<Sighting, Sighting>> completed_;
  uint64_t usual_delay_ = 0;
  uint64_t late_after_steps_;
};

// Whether some unbroken run of frames starts before `step` and reaches `until`.
bool recorded_through(const Frames& frames, Step step, Step until) {
  bool started_before = false;
  bool has_received = false;
  bool is_ahead = false;  // Its screen is so far behind that the step's messages came before it.
  for (const auto& [number, frame] : frames) {
    if (!frames.contains(number - 1)) started_before = has_received = is_ahead = false;
    if (!frame.received.empty() && !std::exchange(has_received, true))
      is_ahead = frame.shown < step && frame.received.front().step >= step;
    started_before |= frame.shown < step;
    if (started_before && !is_ahead && frame.shown >= until) return true;
  }
  return false;
}

// How far the room may have come while the screen showed `step`, since a screen can stand still or
// lag while the network goes on.
Step reached_while_showing(const Frames& frames, Step step) {
  Step heard = step;
  Step reached = step;
  uint64_t showing = 0;
  bool has_moved_on = true;
  for (const auto& [number, frame] : frames) {
    for (const format::ReceivedMessage& message : frame.received)
      heard = std::max(heard, message.step);
    if (frame.shown == step) {
      reached = std::max({reached, heard, step + showing++});
      has_moved_on = false;
    } else if (!std::exchange(has_moved_on, true) && showing > 1) {
      reached = std::max(reached, frame.shown);
    }
  }
  return reached;
}

void match_screen(const Frames& frames, Step step, ClientView& view) {
  for (const auto& [number, frame] : frames) {
    view.frames += frame.shown == step ? 1 : 0;
    const auto next = frames.find(number + 1);
    if (next != frames.end() && frame.shown < step && step < next->second.shown)
      view.jumped = {frame.shown, next->second.shown};
  }
  if (view.frames > 0) view.jumped.reset();
}

void match_messages(const Frames& frames, Step step, std::span<const SentMessage> messages,
                    Patience patience, bool joins_later, ClientView& view) {
  struct Arrival {
    Step on_screen;  // From the frame before.
    Step shown;      // By the frame in which it came.
  };
  std::multimap<format::Digest, Arrival> received;
  Step on_screen;
  for (const auto& [number, frame] : frames) {
    for (const format::ReceivedMessage& message : frame.received)
      if (message.step == step) received.emplace(message.digest, Arrival{on_screen, frame.shown});
    on_screen = frame.shown;
  }
  const bool would_know = recorded_through(frames, step, step + patience.lost_after_steps);
  std::set<format::Digest> genuine;
  for (const SentMessage& sent : messages) {
    if (sent.client != 0 && sent.client != view.client) continue;
    Message& message = view.messages.emplace_back(Message{.bytes = sent.data.size()});
    const format::Digest digest = *genuine.insert(format::digest_of(sent.data)).first;
    const auto arrival = received.lower_bound(digest);
    if (arrival == received.end() || arrival->first != digest) {
      message.fate =
          would_know && (sent.client != 0 || !joins_later) ? Fate::kLost : Fate::kUnknown;
      continue;
    }
    message.received_seeing = arrival->second.shown;
    message.fate = arrival->second.on_screen > step ? Fate::kLate : Fate::kArrived;
    received.erase(arrival);
  }
  view.foreign_messages = std::ranges::count_if(
      received, [&](const auto& entry) { return !genuine.contains(entry.first); });
}

}  // namespace

void Matcher::add(const format::FrameBatch& batch) {
  for (Frame& frame : format::decode_frames(batch.frames))
    clients_[batch.client].frames.try_emplace(frame.number, std::move(frame));
}

void Matcher::add(const StepRecord& record) {
  if (!logged_.insert(record.step).second) return;
  for (const Action& action : unpack_actions(record.actions)) {
    if (action.client == 0) continue;
    if (action.kind == TICKREC_ACTION_JOIN) clients_[action.client].joins.insert(record.step);
    clients_[action.client].applied[record.step].push_back(
        {action.sequence, format::digest_of(action.data)});
  }
}

std::vector<ClientView> Matcher::views(Step step,
                                       std::optional<std::span<const SentMessage>> messages) const {
  std::vector<ClientView> views;
  for (const auto& [id, client] : clients_) {
    ClientView view{.client = id};
    match_screen(client.frames, step, view);
    const bool addressed =
        messages && std::ranges::find(*messages, id, &SentMessage::client) != messages->end();
    const bool took_part = view.frames > 0 || view.jumped || client.applied.contains(step);
    if (!took_part && !addressed && !client.is_included) continue;
    match_inputs(client, step, view);
    // It may draw frames while it loads, before messages to everybody are sent to it.
    const bool joins_later = !client.joins.empty() && *client.joins.begin() > step &&
                             client.applied.begin()->first > step;
    if (messages) match_messages(client.frames, step, *messages, patience_, joins_later, view);
    views.push_back(std::move(view));
  }
  return views;
}

bool Matcher::logged_after(Step step, Step reached) const {
  const Step last = reached + patience_.lost_after_steps;
  return std::cmp_equal(std::distance(logged_.upper_bound(step), logged_.upper_bound(last)),
                        last - step);
}

bool Matcher::logged_since_frame_before(const Frames& frames, uint64_t number) const {
  const auto frame = frames.find(number);
  const Step step = frame->second.shown;
  const Step first =
      frame == frames.begin() ? Step(0) : std::min(std::prev(frame)->second.shown, step);
  return std::cmp_equal(std::distance(logged_.upper_bound(first), logged_.upper_bound(step)),
                        step - first);
}

void Matcher::match_inputs(const Client& client, Step step, ClientView& view) const {
  const Journeys journeys(client.frames, client.applied, patience_);
  const Step reached = reached_while_showing(client.frames, step);
  for (const auto& [number, frame] : client.frames) {
    if (frame.shown != step) continue;
    for (const format::SentInput& sent : frame.sent) {
      Input& input = view.sent.emplace_back(journeys.sent_seeing(step, sent));
      if (!input.applied_at && logged_after(step, reached) &&
          logged_since_frame_before(client.frames, number))
        input.fate = Fate::kLost;
    }
  }
  const auto applied = client.applied.find(step);
  if (applied == client.applied.end()) return;
  for (const format::SentInput& input : applied->second)
    view.applied.push_back(journeys.applied_at(step, input));
}

}  // namespace tickrec::client_views
