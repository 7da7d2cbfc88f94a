#include "rerun/client_views/evidence.hpp"

#include <algorithm>

#include "format/log.hpp"
#include "game/loader/game.hpp"
#include "rerun/replay/replay.hpp"

namespace tickrec::client_views {
namespace {

using format::Piece;

// Each once, though several holds and recorders may list it.
std::vector<Piece> pieces_of(rerun::Recording& recording, Piece::Kind kind, StepRange steps) {
  std::vector<Piece> pieces;
  std::set<Bytes> roots;
  for (const Piece& piece : recording.pieces_around(steps)) {
    if (piece.kind() == kind && piece.objects_size() > 0 &&
        format::to_range(piece.steps()).overlaps(steps) && roots.insert(piece.objects(0)).second)
      pieces.push_back(piece);
  }
  return pieces;
}

void read_each(rerun::Recording& recording, Piece::Kind kind, StepRange steps,
               const std::function<void(BytesView)>& read) {
  std::vector<protocol::Wanted> wanted;
  for (Piece& piece : pieces_of(recording, kind, steps)) {
    // A run's other objects are files that its steps read.
    if (kind == Piece::LOG) piece.mutable_objects()->DeleteSubrange(1, piece.objects_size() - 1);
    protocol::want(wanted, piece);
  }
  recording.fetch_in_reach(std::move(wanted),
                           [&](const format::Object& got) { read(got.content()); });
}

Bytes messages_of(rerun::Recording& recording, Step step, const rerun::PlayerOptions& player) {
  rerun::Replay replay(recording, {step, step},
                       {.player = player, .watch = true, .play_first_step = true});
  replay.catch_up();
  const std::optional<BytesView> messages = replay.sight().messages;
  if (!messages) fail(Cause::kRefused, "no earlier step is kept");
  return Bytes(*messages);
}

}  // namespace

std::vector<Screenshot> screenshots_in(rerun::Recording& recording, StepRange steps) {
  std::vector<Screenshot> found;
  auto pieces = pieces_of(recording, Piece::SCREENSHOT, steps);
  // Of a client's that show one step, an F8's own comes last, and so is the one that is shown.
  std::ranges::stable_sort(pieces, {}, &Piece::with_press);
  for (const Piece& piece : pieces) {
    if (piece.objects_size() == 2)
      found.push_back({piece.client(), Step(piece.steps().first()), ObjectId(piece.objects(1))});
  }
  std::ranges::stable_sort(
      found, {}, [](const Screenshot& shot) { return std::pair(shot.step, shot.client); });
  return found;
}

std::vector<format::Drop> drops_in(rerun::Recording& recording, StepRange steps) {
  std::vector<format::Report> reports;
  read_each(recording, Piece::REPORT, steps, [&](BytesView object) {
    reports.push_back(format::parse<format::Report>(object, "a room's report"));
  });
  return format::drops_in(reports, steps);
}

Moment moment_at(rerun::Recording& recording, Step step, const rerun::PlayerOptions& player) {
  const uint64_t reach = rerun::shown_reach_steps(recording.session());
  const StepRange near{step - reach, step + reach};
  Matcher matcher(recording.session().steps_per_second());
  read_each(recording, Piece::FRAMES, near, [&](BytesView object) {
    for (const format::FrameBatch& batch : format::decode_batches(object)) matcher.add(batch);
  });
  read_each(recording, Piece::LOG, near, [&](BytesView run) {
    for (const StepRecord& record : format::decode_run(run)) matcher.add(record);
  });

  Moment moment{.step = step, .drops = drops_in(recording, {near.first, step})};
  for (const Screenshot& shot : screenshots_in(recording, {near.first, step}))
    moment.screenshots.insert_or_assign(shot.client, shot);
  for (const auto& [client, shot] : moment.screenshots) matcher.include(client);
  if (recording.mark() != nullptr && recording.mark()->client() != 0)
    matcher.include(recording.mark()->client());
  try {
    const Bytes packed =
        rerun::despite_interruptions([&] { return messages_of(recording, step, player); });
    std::vector<SentMessage> messages;
    for (const game::Message& message : game::unpack_messages(packed))
      messages.push_back({message.client, message.data});
    moment.views = matcher.views(step, messages);
  } catch (const Error& error) {
    moment.messages_unknown = error.what();
    moment.views = matcher.views(step, std::nullopt);
  }
  return moment;
}

}  // namespace tickrec::client_views
