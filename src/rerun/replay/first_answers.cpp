#include "rerun/replay/first_answers.hpp"

#include "base/log.hpp"
#include "format/first_answers.hpp"
#include "game/io/game_io.hpp"

namespace tickrec::rerun {
namespace {

using TakeAsked = std::function<void(Step, game::Asker, const Bytes& readings)>;

void find_what_is_asked_again(const Snapshot& snapshot, const format::SessionInfo& session,
                              Step last, const PlayerOptions& player, const TakeAsked& take) {
  if (!snapshot.first_answers) return;
  try {
    Replay replay(session, snapshot, {snapshot.step, last},
                  {.player = player.silent(), .verify = false});
    while (!replay.at_end() && replay.next_record().messages) {
      replay.advance();
      for (const auto& [asker, readings] : replay.answer().asked_again())
        take(replay.step(), asker, readings);
    }
  } catch (const Stopped& stopped) {  // Whoever plays these steps finds that out again.
    log::debug("not all that is asked again is known", "step", stopped.stop().step);
  } catch (const Unrecorded& unrecorded) {
    log::debug("not all that is asked again is known", "error", unrecorded.what());
  }
}

}  // namespace

std::shared_ptr<const Bytes> find_first_answers(Recording& recording,
                                                const StepRecord& first_played, Step last) {
  if (!format::may_ask_again(first_played.readings)) return nullptr;
  if (recording.mark() != nullptr && recording.window().contains(last))
    last = recording.window().last;
  const std::vector<format::Piece> pieces = recording.plan({first_played.step, last}).first_answers;
  std::vector<protocol::Wanted> wanted;
  for (const format::Piece& piece : pieces) protocol::want(wanted, piece);
  Objects objects;
  const auto keep = [&](format::Object object) { objects.emplace(object.id(), object); };
  recording.fetch_all(std::move(wanted), keep, "the files that the room read");

  Bytes set_up;
  for (const BytesView readings : recording.set_up().whole()) set_up += readings;
  Bytes history = format::history_of_set_up(set_up);
  const auto content_of = [&](const ObjectId& id) { return objects.at(id).content(); };
  for (const format::Piece& piece : pieces) {
    history += format::unpack_first_answers(piece, content_of);
    format::append_steps_end(history, Step(piece.steps().last()), {});  // 0.2.0 has no ends.
  }
  if (history == format::history_of_set_up({})) return nullptr;
  return std::make_shared<const Bytes>(std::move(history));
}

std::map<uint64_t, Bytes> answers_to_offer(BytesView history, Step restored) {
  format::AnswersAtStep answers = format::answers_at(history, restored);
  std::map<uint64_t, Bytes> offers;
  offers[game::kAnyAsker] = std::move(answers.first);
  if (!answers.latest.empty()) offers[game::kLoadAsker] = offers[game::kStepAsker] = answers.latest;
  if (!answers.constructors.empty())
    offers[ingame::kConstructorsAsker] = std::move(answers.constructors);
  return offers;
}

// Rule 20: outside a static's initialiser and load(), a patch may mean to read the file as it is
// now, and nothing shows whether it does.
void note_what_statics_ask(Snapshot& snapshot, const format::SessionInfo& session, Step last,
                           const PlayerOptions& player) {
  auto asked = std::make_shared<std::map<game::Asker, Bytes>>();
  std::set<std::string, std::less<>> unkept;
  if (snapshot.first_answers) {
    format::AnswersAtStep answers = format::answers_at(*snapshot.first_answers, snapshot.step);
    unkept = std::move(answers.unkept_paths);
    (*asked)[ingame::kConstructorsAsker] = std::move(answers.constructors);
  }
  const auto take = [&](Step, game::Asker asker, const Bytes& readings) {
    for (const Reading& reading : unpack_readings(readings)) {
      const bool may_be_stale = asker == game::kLoadAsker && unkept.contains(reading.path);
      if (asker != game::kStepAsker && !may_be_stale) append_reading((*asked)[asker], reading);
    }
  };
  find_what_is_asked_again(snapshot, session, last, player, take);
  snapshot.own_answers = std::move(asked);
}

void log_what_is_asked_again(Snapshot& snapshot, const format::SessionInfo& session, Step last,
                             const PlayerOptions& player) {
  find_what_is_asked_again(snapshot, session, last, player,
                           [&](Step step, game::Asker, const Bytes& readings) {
                             snapshot.log_cursor.add_readings(step, readings);
                           });
}

}  // namespace tickrec::rerun
