#include "simulation/replay.hpp"

#include <algorithm>

#include "format/log.hpp"

namespace tickrec::simulation {
namespace {

struct Replayed {
  Step next;
  std::optional<Step> wrong;  // The first record that was passed on, and is not the room's.
};

Replayed replay(const FakeRoom& room, Step first, const std::vector<Bytes>& runs) {
  format::LogReader reader(first);
  Replayed replayed{first};
  try {
    for (const Bytes& run : runs) {
      for (const StepRecord& record : reader.read(run)) {
        if (replayed.next > room.step() || record != room.record(replayed.next) ||
            room.is_lost(replayed.next)) {
          return {replayed.next, replayed.next};
        }
        ++replayed.next;
      }
    }
  } catch (const Error&) {
    return replayed;
  }
  return replayed;
}

void forge(std::vector<Bytes>& runs, os::Random& random) {
  const auto run = runs.begin() + static_cast<ptrdiff_t>(random.below(runs.size()));
  const uint64_t forgery = random.below(3);
  if (forgery == 0) {
    runs.erase(run);
  } else if (forgery == 1) {
    runs.insert(run, Bytes(*run));
  } else {
    std::vector<StepRecord> records = format::decode_run(*run);
    append_action(records[random.below(records.size())].actions, {.kind = 2});
    *run = format::encode_run(records);
  }
}

}  // namespace

void check_replay(Referee& referee, const FakeRoom& room, const format::WindowPlan& plan,
                  const Objects& objects, os::Random& random) {
  const SessionId& session = room.start().session;
  const Step first((plan.base ? *plan.base : *plan.shortcut).steps().first());
  std::vector<format::Object> start = room.checkpoint(first);
  for (const Bytes& content : FakeRoom::build().objects) start.emplace_back(content);
  const auto arrived = [&](const Bytes& id) { return objects.contains(ObjectId(id)); };
  const auto whole = [&](const auto& piece) {
    return std::ranges::all_of(piece.objects(), arrived);
  };
  if (!std::ranges::all_of(start,
                           [&](const auto& object) { return arrived(object.id().bytes()); }) ||
      !std::ranges::all_of(plan.log, whole)) {
    return referee.require(false, "rule 6: a re-run of {} was given wrong bytes", session);
  }

  std::vector<Bytes> runs;
  runs.reserve(plan.log.size() + 1);
  for (const format::Piece& run : plan.log) runs.push_back(objects.at(ObjectId(run.objects(0))));
  const Replayed replayed = replay(room, first, runs);
  referee.require(!replayed.wrong && first <= plan.asked.first && replayed.next > plan.asked.last,
                  "rule 6: a re-run of {} of {} goes wrong at step {}", plan.asked, session,
                  replayed.next);
  forge(runs, random);
  referee.require(!replay(room, first, runs).wrong, "rule 6: a forged log of {} was replayed",
                  session);
}

}  // namespace tickrec::simulation
