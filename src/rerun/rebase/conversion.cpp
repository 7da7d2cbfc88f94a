#include "rerun/rebase/conversion.hpp"

#include <ranges>

#include "base/limits.hpp"
#include "base/readings.hpp"
#include "base/text.hpp"
#include "rerun/trial/graft_method.hpp"
#include "sdk/capture/hasher.hpp"
#include "state/hand_over/new_field_defaults.hpp"
#include "state/scripts/retuning.hpp"
#include "state/types/value.hpp"

namespace tickrec::rerun {
namespace {

constexpr uint64_t kSecondsInNewRoom = 60;

// The window's inputs, from step 2 on. Its players join in step 1.
std::deque<StepRecord> steps_for_new_room(const Snapshot& recorded, const Occasion& occasion) {
  const Bytes& set_up = occasion.recording.set_up_readings();
  std::deque<StepRecord> steps{{.step = Step(0), .readings = set_up},
                               {.step = Step(1), .readings = clock_after(set_up, 1)}};
  const Step last =
      std::min(occasion.trial.steps.last,
               recorded.step + kSecondsInNewRoom * occasion.recording.session().steps_per_second());
  std::set<uint32_t> seen{0};
  for (const StepRecord& late : LogCursor(recorded.log_cursor).take({recorded.step + 1, last})) {
    for (const Action& action : unpack_actions(late.actions)) {
      if (seen.insert(action.client).second && action.kind != TICKREC_ACTION_JOIN)
        append_action(steps[1].actions, {.kind = TICKREC_ACTION_JOIN, .client = action.client});
    }
    steps.push_back(
        {.step = Step(steps.size()), .actions = late.actions, .readings = late.readings});
  }
  return steps;
}

std::deque<StepRecord> with_joins_only(std::deque<StepRecord> steps) {
  for (StepRecord& step : steps) {
    const Bytes all = std::exchange(step.actions, {});
    for (const Action& action : unpack_actions(all)) {
      if (action.kind == TICKREC_ACTION_JOIN) append_action(step.actions, action);
    }
  }
  return steps;
}

// Shows each step's world to `look`, until that returns false or the room cannot go on.
void watch_new_room(types::Side side, std::deque<StepRecord> steps, const Snapshot& recorded,
                    const Occasion& occasion,
                    const std::function<bool(BytesView world, bool is_last)>& look) {
  const format::SessionInfo& session = occasion.recording.session();
  const bool is_patch = side == types::kPatched;
  const StepRange all{Step(0), steps.back().step};
  try {
    Replay room(session,
                {.library = is_patch ? *occasion.trial.patched : recorded.library,
                 .log_cursor = LogCursor(std::move(steps)),
                 .program = is_patch ? occasion.patched : recorded.program,
                 .seed = session.seed()},
                all,
                {.player = (is_patch ? occasion.patch_player : occasion.trial.player).silent(),
                 .watch = true,
                 .verify = false});
    while (look(room.world().world(), room.at_end()) && !room.at_end()) room.advance();
  } catch (const Stopped&) {
    return;  // What it made until then still counts.
  } catch (const Unrecorded&) {
    return;
  } catch (const Error& error) {
    if (error.cause() != Cause::kRefused) throw;
  }
}

// Debug information has no default values, so the build shows them in a room of its own.
types::FirstValues learn_first_values(const Snapshot& recorded, const Occasion& occasion,
                                      const Snapshot* own) {
  types::NewFieldDefaults defaults(*recorded.program, *occasion.patched);
  bool is_first = true;
  const std::deque<StepRecord> steps = steps_for_new_room(recorded, occasion);
  watch_new_room(types::kPatched, steps, recorded, occasion, [&](BytesView world, bool is_last) {
    if (std::exchange(is_first, false) || !defaults.has_seen_enough()) defaults.look(world);
    if (is_last) defaults.look_at_played(world);
    return true;
  });
  if (own != nullptr) {
    defaults.look_at_played(own->world->view());
  } else if (defaults.has_used_up()) {
    // What only the window's own inputs use up was still there when the window began.
    watch_new_room(types::kPatched, with_joins_only(steps), recorded, occasion,
                   [&](BytesView world, bool is_last) {
                     if (is_last) defaults.look_for_unused(world);
                     return true;
                   });
  }
  return defaults.first_values();
}

Snapshot with_world(Snapshot snapshot, BytesView world) {
  snapshot.hash = capture::hash_from_scratch(world);
  snapshot.world = std::make_shared<WorldFile>();
  snapshot.world->clear(world.size());
  snapshot.world->write(0, world);
  return snapshot;
}

void add_notes(std::vector<std::string>& notes, const std::vector<std::string>& more) {
  for (const std::string& note : more) notes.push_back(printable(note));
}

size_t retune(std::span<char> converted, const Snapshot& recorded, const Occasion& occasion) {
  auto opening = open_room(recorded.library, occasion.recording, occasion.trial.player);
  const auto after =
      open_room(*occasion.trial.patched, occasion.recording, occasion.patch_player).get();
  const auto before = opening.get();
  if (!before || !after)
    fail(Cause::kRefused, "a script's numbers are tuned, and no new room opens to show them");
  scripts::WorldEditor world(*occasion.patched, converted);
  return scripts::retune(world, before->view(), after->view());
}

}  // namespace

bool has_name(const types::Program& program, const std::string& type, const std::string& name) {
  return std::ranges::any_of(program.types().records(), [&](const auto& record) {
    return types::Rename{type}.is_about(*record.second, name);
  });
}

Snapshot with_new_names(Snapshot recorded, const std::vector<std::string>& renames,
                        const types::Program& later) {
  if (renames.empty()) return recorded;
  const auto program = std::make_shared<types::Program>(recorded.library);
  for (const types::Rename& rename : renames | std::views::transform(types::Rename::parse)) {
    if (!program->rename(rename))
      fail(Cause::kInvalid, "the recorded build has no {}",
           printable(rename.type + "::" + rename.from));
  }
  for (const types::Rename& rename : renames | std::views::transform(types::Rename::parse)) {
    const bool is_last_name = !rename.to.empty() && has_name(*program, rename.type, rename.to);
    if (is_last_name && !has_name(later, rename.type, rename.to))
      fail(Cause::kInvalid, "the new build has no {}", printable(rename.type + "::" + rename.to));
  }
  recorded.program = program;
  return recorded;
}

void learn_from_new_rooms(const Snapshot& recorded, const Occasion& occasion,
                          types::FieldLessons& lessons) {
  constexpr uint64_t kMostBytesSampled = 256 * limits::kMiB, kMostSamples = 16;
  const uint64_t count =
      std::clamp<uint64_t>(kMostBytesSampled / recorded.world->view().size(), 1, kMostSamples);
  const std::deque<StepRecord> steps = steps_for_new_room(recorded, occasion);
  const uint64_t interval = steps.size() / count + 1;
  std::map<uint64_t, types::Both<std::optional<types::FieldLessons::Sample>>> samples;
  for (const types::Side side : types::kSides) {
    uint64_t step = 0;
    watch_new_room(side, steps, recorded, occasion, [&](BytesView world, bool is_last) {
      if (step % interval == 0 || is_last) samples[step][side] = lessons.sample(side, world);
      ++step;
      return true;
    });
  }
  for (auto& [step, pair] : samples) {
    auto& [before, after] = pair;
    if (before && after) lessons.learn({*std::move(before), *std::move(after)}, step == 0);
  }
}

Snapshot convert_world(const Snapshot& recorded, const std::vector<std::string>& renames,
                       const Occasion& occasion, std::vector<std::string>& notes,
                       types::FieldLessons* lessons, const Snapshot* own) {
  const BytesView world = recorded.world->view();
  Order order;
  order.set_kind(Order::CONVERT);
  Conversion& conversion = *order.mutable_conversion();
  conversion.set_world_bytes(world.size());
  conversion.set_library_bytes(recorded.library.size());
  for (const std::string& rename : renames) conversion.add_renames(rename);
  for (const auto& [key, value] : learn_first_values(recorded, occasion, own)) {
    FirstValue& first = *conversion.add_first_values();
    first.set_key(key);
    first.set_value(value.bytes);
    first.set_has_unused_zeros(value.has_unused_zeros);
  }

  Player player(occasion.patch_player);
  WorldFile& file = player.file();
  file.clear(world.size() + ingame::round_up(recorded.library.size(), ingame::kWorldGrainBytes));
  file.write(0, world);
  file.write(world.size(), recorded.library);
  player.load(*occasion.trial.patched);
  player.send_set_up(occasion.recording.set_up_readings());  // For its constructors.
  player.send(order);
  const Answer answer = player.receive("while its world was converted");
  for (const std::string& note : answer.notes()) notes.push_back(printable(note));

  file.follow_size();
  const BytesView converted = file.view().substr(0, answer.world_bytes());
  if (answer.needs_retuning()) {
    const size_t count = retune(file.bytes().first(converted.size()), recorded, occasion);
    notes.push_back(
        fmt::format("a script is tuned, and its numbers that still had their first values have the "
                    "new ones ({})",
                    count));
  }
  std::optional<types::FieldLessons> learnt;
  if (lessons == nullptr) {
    lessons = &learnt.emplace(*recorded.program, *occasion.patched);
    if (learnt->has_renumbered_names()) learn_from_new_rooms(recorded, occasion, *learnt);
  }
  add_notes(notes, lessons->renumber_fields(file.bytes().first(converted.size())));
  return with_world({.step = recorded.step,
                     .library = *occasion.trial.patched,
                     .log_cursor = recorded.log_cursor,
                     .program = occasion.patched,
                     .messages = recorded.messages},
                    converted);
}

std::optional<Snapshot> with_tuned_values(const Snapshot& converted, types::FieldLessons& lessons,
                                          std::vector<std::string>& notes) {
  Bytes world(converted.world->view());
  const std::vector<std::string> changes = lessons.retune_fields(world);
  add_notes(notes, changes);
  return changes.empty() ? std::nullopt : std::optional(with_world(converted, world));
}

std::vector<std::string> other_set_up(const Snapshot& recorded, const Occasion& occasion,
                                      const std::vector<std::string>& notes,
                                      const Snapshot* converted) {
  constexpr size_t kMostNoted = 8;
  auto opening = open_room(recorded.library, occasion.recording, occasion.trial.player);
  const auto theirs =
      open_room(*occasion.trial.patched, occasion.recording, occasion.patch_player).get();
  const auto ours = opening.get();
  if (!ours || !theirs) return {"the two builds' new rooms could not be compared"};
  const types::Differences found =
      types::Comparison({*recorded.program, ours->world->view()}, theirs->view()).compare();
  const auto is_retuned = [&](const std::string& path) {
    try {
      const auto now = types::Value::root(converted->view()).find(path);
      const auto first = types::Value::root(theirs->view()).find(path);
      return now && first && now->text() == first->text();
    } catch (const Error&) {
      return false;  // Not every difference has a path that can be followed.
    }
  };
  std::vector<std::string> clauses;
  for (const types::Difference& one : found.values | std::views::take(kMostNoted)) {
    if (std::ranges::count(notes, fmt::format("the global {} has its new first value", one.path)) >
        0)
      continue;
    if (converted != nullptr && is_retuned(one.path)) continue;
    clauses.push_back(
        fmt::format("{} keeps its recorded value, though a new room starts it at {} in place of {}",
                    one.path, one.patched, one.original));
  }
  return clauses;
}

}  // namespace tickrec::rerun
