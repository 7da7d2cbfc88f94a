#include "rerun/replay/first_answers.hpp"

#include "base/log.hpp"
#include "game/io/first_answers.hpp"

namespace tickrec::rerun {
namespace {

// Empty if the room had some, and another step has the copy.
std::optional<BytesView> copy_in(const StepRecord& record) {
  for (const Reading& reading : unpack_readings(record.readings)) {
    if (reading.kind == ReadingKind::kFact && reading.path == game::kFirstAnswersSubject)
      return reading.answer;
  }
  return std::nullopt;
}

}  // namespace

std::shared_ptr<const Bytes> find_first_answers(Recording& recording,
                                                const StepRecord& first_played, Step last) {
  if (!copy_in(first_played)) return nullptr;
  if (recording.mark() != nullptr && recording.window().contains(last))
    last = recording.window().last;
  const StepRange steps =
      recording.runnable_end_of({last - game::FirstAnswers::kMostStepsBetweenCopies, last});
  LogCursor log(recording, recording.plan(steps));
  Bytes latest;
  for (Step step = steps.first; step <= steps.last; ++step) {
    if (const auto copy = copy_in(log.at(step)); copy && !copy->empty()) latest = *copy;
    log.forget_before(step);
  }
  return latest.empty() ? nullptr : std::make_shared<const Bytes>(std::move(latest));
}

void log_what_is_asked_again(Snapshot& snapshot, const format::SessionInfo& session, Step last,
                             const PlayerOptions& player) {
  if (!snapshot.first_answers) return;
  Bytes asked;
  try {
    Replay replay(session, snapshot, {snapshot.step, last},
                  {.player = player.silent(), .verify = false});
    while (!replay.at_end() && replay.next_record().messages) {
      replay.advance();
      const Bytes& again = replay.answer().asked_again();
      if (!again.empty()) snapshot.log_cursor.add_readings(replay.step(), again);
      asked += again;
    }
  } catch (const Stopped& stopped) {  // Whoever plays these steps finds that out again.
    log::debug("not all that is asked again is known", "step", stopped.stop().step);
  } catch (const Unrecorded& unrecorded) {
    log::debug("not all that is asked again is known", "error", unrecorded.what());
  }
  snapshot.first_answers =
      asked.empty() ? nullptr : std::make_shared<const Bytes>(std::move(asked));
}

}  // namespace tickrec::rerun
