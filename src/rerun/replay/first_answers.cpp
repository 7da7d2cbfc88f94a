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

  format::FirstAnswerFilter filter;
  Bytes all = filter.take_new(recording.set_up_readings());
  const auto content_of = [&](const ObjectId& id) { return objects.at(id).content(); };
  for (const format::Piece& piece : pieces)
    all += filter.take_new(format::unpack_first_answers(piece, content_of));
  return all.empty() ? nullptr : std::make_shared<const Bytes>(std::move(all));
}

// Rule 20: outside a static's initialiser and load(), a patch may mean to read the file as it is
// now, and nothing shows whether it does.
void note_what_statics_ask(Snapshot& snapshot, const format::SessionInfo& session, Step last,
                           const PlayerOptions& player) {
  auto asked = std::make_shared<std::map<game::Asker, Bytes>>();
  find_what_is_asked_again(snapshot, session, last, player,
                           [&](Step, game::Asker asker, const Bytes& readings) {
                             if (asker != game::kStepAsker) (*asked)[asker] += readings;
                           });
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
