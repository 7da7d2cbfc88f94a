#include "rerun/sweep/sweep.hpp"

#include "rerun/remote/search.hpp"

namespace tickrec::rerun {
namespace {

// A piece first catches up from a checkpoint, which is up to 30 s back, so a short one is wasteful.
// A long one leaves cores idle at the end, and is a greater loss if its worker dies.
constexpr uint64_t kShortestPieceSeconds = 60;
constexpr uint64_t kLongestPieceSeconds = 300;
constexpr uint64_t kPiecesForASlot = 6;
constexpr uint64_t kLeadInSeconds = 5;

// Kept steps with no gap among them.
struct Stretch {
  SweptRoom* room = nullptr;
  StepRange steps;
  CheckState check;  // Before them.
  std::vector<SweepPiece> pieces;
  std::vector<SearchedPiece> answers;
};

uint64_t rate_of(const SweptRoom& room) { return std::max(room.session.steps_per_second(), 1U); }

void cut(Stretch& stretch, uint64_t seconds) {
  const StepRange all = stretch.steps;
  const uint64_t rate = rate_of(*stretch.room);
  const uint64_t count = (all.count() - 1) / (seconds * rate) + 1;
  const uint64_t length = (all.count() - 1) / count + 1;
  for (Step first = all.first; first <= all.last; first = first + length) {
    stretch.pieces.push_back({&stretch.room->session,
                              std::max(stretch.check.began, first - kLeadInSeconds * rate),
                              {first, std::min(all.last, first + (length - 1))}});
  }
}

// The places of the first piece that did not begin as the one before it ended, and of the piece in
// which the check had started. After steps that could not be searched it starts again, as after a
// gap.
struct Misfit {
  size_t start = 0;
  size_t place = 0;
};
std::optional<Misfit> find_misfit(const Stretch& stretch) {
  const std::vector<SearchedPiece>& answers = stretch.answers;
  const bool goes_on = stretch.check.began < stretch.steps.first;
  SearchedPiece earlier;
  earlier.set_variables_after(stretch.check.variables);
  for (size_t start = 0, place = goes_on ? 0 : 1; place < answers.size(); ++place) {
    const SearchedPiece &before = place == 0 ? earlier : answers[place - 1],
                        &piece = answers[place];
    if (before.has_cause()) {
      start = place;
      continue;
    }
    // An error in the check, by contrast, may be for lack of what it would have kept.
    const bool is_unplayable = piece.steps() == 0 && piece.has_cause() &&
                               piece.cause() != static_cast<uint32_t>(Cause::kInvalid);
    const bool fits =
        !piece.variables_before().empty() && piece.variables_before() == before.variables_after();
    if (!is_unplayable && !fits) return Misfit{start, place};
  }
  return std::nullopt;
}

// If `whole` got less far than the pieces that fitted, those still count.
void replace_pieces(Stretch& stretch, Misfit misfit, SweepPiece whole, SearchedPiece answer) {
  size_t kept = misfit.start;
  if (const Step first = stretch.pieces[misfit.place].steps.first;
      whole.steps.first + answer.steps() < first) {
    kept = misfit.place;
    whole.steps.first = first;
    answer = unsearched_piece({static_cast<Cause>(answer.cause()), answer.trouble()});
  }
  stretch.pieces.resize(kept);
  stretch.answers.resize(kept);
  stretch.pieces.push_back(whole);
  stretch.answers.push_back(std::move(answer));
}

void search_in_pieces(std::vector<Stretch>& stretches, size_t slots, const SearchPieces& search) {
  uint64_t seconds = 0;
  for (const Stretch& stretch : stretches)
    seconds += stretch.steps.count() / rate_of(*stretch.room);
  seconds = std::clamp(seconds / (std::max<size_t>(slots, 1) * kPiecesForASlot),
                       kShortestPieceSeconds, kLongestPieceSeconds);
  std::vector<SweepPiece> pieces;
  for (Stretch& stretch : stretches) {
    cut(stretch, seconds);
    pieces.insert(pieces.end(), stretch.pieces.begin(), stretch.pieces.end());
  }
  std::vector<SearchedPiece> answers = search(pieces);
  size_t next = 0;
  for (Stretch& stretch : stretches) {
    while (stretch.answers.size() < stretch.pieces.size())
      stretch.answers.push_back(std::move(answers.at(next++)));
  }
}

void search_misfits_again(std::vector<Stretch>& stretches, const SearchPieces& search) {
  std::vector<std::pair<Stretch*, Misfit>> misfits;
  std::vector<SweepPiece> wholes;
  for (Stretch& stretch : stretches) {
    const std::optional<Misfit> misfit = find_misfit(stretch);
    if (!misfit) continue;
    misfits.emplace_back(&stretch, *misfit);
    wholes.emplace_back(stretch.pieces[misfit->start]).steps.last = stretch.steps.last;
    if (misfit->start == 0) wholes.back().lead_in = stretch.check.began;
  }
  if (wholes.empty()) return;
  std::vector<SearchedPiece> answers = search(wholes);
  for (size_t place = 0; place < wholes.size(); ++place) {
    const auto [stretch, misfit] = misfits[place];
    replace_pieces(*stretch, misfit, wholes[place], std::move(answers.at(place)));
  }
}

void add_piece(SweptRoom& room, StepRange steps, const SearchedPiece& answer) {
  const Step end = steps.first + std::min(answer.steps(), steps.count());
  if (end > steps.first) room.covered.add({steps.first, end - 1});
  room.exercised += answer.exercised();
  for (const Incident& incident : answer.incidents())
    add_incident(room.incidents, incident, room.session);
  for (const format::Steps& range : answer.unverified())
    room.unverified.add(format::to_range(range));
  room.unverified = room.unverified.within(room.covered);
  if (end > steps.last) return;
  if (!room.uncovered.empty() && room.uncovered.back().steps.last + 1 == end) {
    room.uncovered.back().steps.last = steps.last;
  } else {
    room.uncovered.push_back(
        {{end, steps.last}, answer.trouble(), static_cast<Cause>(answer.cause())});
  }
}

CheckState check_after(const Stretch& stretch) {
  CheckState check{stretch.check.began, stretch.steps.last + 1,
                   stretch.answers.back().variables_after()};
  for (size_t next = 1; next <= stretch.pieces.size(); ++next) {
    if (stretch.answers[next - 1].has_cause())
      check.began = next < stretch.pieces.size() ? stretch.pieces[next].lead_in : check.next;
  }
  return check;
}

void add_absent_steps(SweptRoom& room, const protocol::SessionSummary& summary) {
  for (const format::Steps& steps : summary.unreachable()) {
    room.uncovered.push_back(
        {format::to_range(steps), "only recorders that cannot be heard have them"});
  }
  room.not_kept = steps_not_kept(summary);
}

}  // namespace

bool may_work_elsewhere(Cause cause) {
  return cause == Cause::kUnavailable || cause == Cause::kSystem || cause == Cause::kDiskFull;
}

StepSet steps_not_kept(const protocol::SessionSummary& summary) {
  StepSet stored, all;
  for (const format::Steps& steps : summary.kept()) stored.add(format::to_range(steps));
  for (const format::Steps& steps : summary.unreachable()) stored.add(format::to_range(steps));
  const Step first(summary.session().first_step());
  if (!stored.empty()) all.add({first, stored.last()});
  // A mark can keep a session's start when its end is evicted.
  if (summary.streaming().empty() && summary.report().steps() > 0)
    all.add({first, first + summary.report().steps()});
  return all.without(stored);
}

std::vector<SweptRoom> sweep(const std::vector<protocol::SessionSummary>& sessions, size_t slots,
                             const SearchPieces& search,
                             const std::map<Bytes, CheckState>& earlier) {
  std::vector<SweptRoom> rooms(sessions.size());
  std::vector<Stretch> stretches;
  for (size_t place = 0; place < rooms.size(); ++place) {
    rooms[place].session = sessions[place].session();
    const auto left = earlier.find(rooms[place].session.id());
    for (const format::Steps& kept : sessions[place].kept()) {
      const StepRange steps = format::to_range(kept);
      const bool goes_on = left != earlier.end() && left->second.next == steps.first;
      stretches.push_back(
          {&rooms[place], steps, goes_on ? left->second : CheckState{steps.first, steps.first}});
    }
  }
  search_in_pieces(stretches, slots, search);
  search_misfits_again(stretches, search);
  for (const Stretch& stretch : stretches) {
    for (size_t place = 0; place < stretch.pieces.size(); ++place)
      add_piece(*stretch.room, stretch.pieces[place].steps, stretch.answers[place]);
    stretch.room->check = check_after(stretch);
  }
  for (size_t place = 0; place < rooms.size(); ++place)
    add_absent_steps(rooms[place], sessions[place]);
  return rooms;
}

uint64_t step_count(const StepSet& steps) {
  uint64_t count = 0;
  for (const StepRange range : steps.ranges()) count += range.count();
  return count;
}

}  // namespace tickrec::rerun
