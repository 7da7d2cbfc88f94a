#include "rerun/remote/play_account.hpp"

#include "format/records.hpp"

namespace tickrec::rerun {

using namespace std::chrono_literals;
using schedule::Played;

void PlayAccount::note_whole(const schedule::Dealt& dealt, StepRange steps,
                             const TrialResult& result) {
  const Played& play = dealt.plays[dealt.whole_play];
  size_t tries = 1;
  for (const Played& other : dealt.plays) {
    if (&other == &play) continue;
    note_spare(other);
    if (!other.was_withdrawn_unbegun) ++tries;
  }
  const os::Duration cpu = std::chrono::microseconds(result.cpu_us());
  note_piece(play, steps, tries, std::max(play.cpu, cpu), result);
}

void PlayAccount::note_segments(const schedule::Dealt& dealt, const std::vector<Step>& bounds) {
  note_runs(dealt, bounds, true);
}

void PlayAccount::note_intervals(const schedule::Dealt& dealt, const std::vector<Step>& bounds) {
  dealt.whole ? note_whole(dealt, {bounds.front(), bounds.back()}, {})
              : note_runs(dealt, bounds, false);
}

void PlayAccount::note_runs(const schedule::Dealt& dealt, const std::vector<Step>& bounds,
                            bool has_times) {
  std::vector<os::Duration> uncounted;
  uncounted.reserve(dealt.plays.size());
  for (const Played& play : dealt.plays) uncounted.push_back(play.cpu);
  for (size_t first = 0, end = 0; first < dealt.segments.size(); first = end) {
    const size_t player = dealt.segments[first].play;
    while (end < dealt.segments.size() && dealt.segments[end].play == player) ++end;
    const Played& play = dealt.plays[player];
    const auto was_at_it = [&](const Played& other) {
      return &other != &play && !other.was_withdrawn_unbegun && first <= other.unfinished &&
             other.unfinished < end;
    };
    note_piece(
        play, {bounds[first], bounds[end]}, 1 + std::ranges::count_if(dealt.plays, was_at_it),
        std::exchange(uncounted[player], {}),
        has_times
            ? format::parse<TrialResult>(dealt.segments[end - 1].played.evidence(), "a segment")
            : TrialResult());
  }
  for (size_t play = 0; play < dealt.plays.size(); ++play) {
    if (std::ranges::count(dealt.segments, play, &schedule::Course::Finished::play) == 0)
      note_spare(dealt.plays[play]);
  }
}

void PlayAccount::note_spare(const Played& play) {
  abandoned_ += play.cpu;
  Json& spare = spare_plays_.emplace_back(describe(play, play.cpu));
  spare["first_segment"] = play.first;
}

Json PlayAccount::describe(const Played& play, os::Duration cpu) const {
  const auto in_ms = [this](std::optional<os::Time> time) {
    return time ? Json((*time - began_) / 1ms) : Json();
  };
  return {{"worker", play.worker.address()},      {"machine", play.worker.machine()},
          {"ms", (play.ended - play.sent) / 1ms}, {"cpu_ms", cpu / 1ms},
          {"sent_ms", in_ms(play.sent)},          {"started_ms", in_ms(play.started)},
          {"restored_ms", in_ms(play.opened)},    {"ended_ms", in_ms(play.ended)}};
}

void PlayAccount::note_piece(const Played& play, StepRange steps, size_t tries, os::Duration cpu,
                             const TrialResult& result) {
  Json piece{
      {"first_step", steps.first.number()}, {"last_step", steps.last.number()}, {"tries", tries}};
  piece.update(describe(play, cpu));
  piece["times_ms"] = result.stage_times().empty()
                          ? Json::object()
                          : Json::parse(result.stage_times(), nullptr, false);
  pieces_.emplace(steps.first, std::move(piece));
}

void PlayAccount::add_to(Json& report) const {
  if (abandoned_ >= 1ms) report["abandoned_ms"] = abandoned_ / 1ms;
  if (!spare_plays_.empty()) report["spare_plays"] = spare_plays_;
  for (const auto& [first_step, piece] : pieces_) report["pieces"].push_back(piece);
}

}  // namespace tickrec::rerun
