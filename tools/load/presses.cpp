#include "load/presses.hpp"

#include <algorithm>

#include "base/log.hpp"
#include "load/recovery.hpp"

namespace tickrec::load {
namespace {

constexpr int kRestoreDraws = 8;
constexpr double kSlowPressMs = 2000;
// Until then a room's first base may be on its way, and a press has to send the rest.
constexpr double kNewRoomS = 20;

}  // namespace

Mark read_acknowledgement(const Run& run, const LiveRoom& room, const Json& answer) {
  // A mark that guarantees no step must still re-run its last.
  const uint64_t last = answer.at("last_step");
  const uint64_t first = std::min(answer.at("first_step").get<uint64_t>(), last);
  Mark mark{.id = answer.at("mark"),
            .press = answer.at("press"),
            .window = room.session().window(first, last),
            .acknowledged_s = run.now_s(),
            .room_machine = room.plan().machine};
  for (const Json& holder : answer.value("holders", Json::array())) {
    if (const auto machine = run.layout.machine_called(holder)) mark.holders.push_back(*machine);
  }
  return mark;
}

Presses::Presses(Run& run, Rooms& rooms, Judge& judge, Meter& meter)
    : run_(run),
      rooms_(rooms),
      judge_(judge),
      meter_(meter),
      acknowledged_(run.loop()),
      scope_(run.loop()),
      planners_(run.loop()) {}

void Presses::plan(std::vector<PlannedPress> presses) {
  planners_.spawn(make_all(std::move(presses)));
}

os::Task<> Presses::make_all(std::vector<PlannedPress> presses) {
  double last_s = 0;
  for (const PlannedPress& press : presses) {
    if (press.at_s < run_.joined_s) continue;
    // A driver that is late must still move a lost machine's rooms first, as the others have.
    const bool follows_a_move = std::ranges::any_of(run_.workload.events, [&](const Event& event) {
      return event.kind == Kind::kDestroy && last_s < event.at_s && event.at_s <= press.at_s;
    });
    last_s = press.at_s;
    // Even a sleep of no length waits for the loop's next turn, which would stretch a burst.
    if (press.at_s > run_.now_s() || follows_a_move) co_await run_.sleep_until(press.at_s);
    if (run_.layout.is_local(run_.layout.machine_of(Role::kRoom, press.rank)))
      scope_.spawn(make(press));
  }
}

os::Task<> Presses::make(PlannedPress press) {
  Tally& tally = run_.findings.of(run_.workload.group_of(press.rank));
  tally.add("presses");
  const std::shared_ptr<LiveRoom> room = rooms_.at(press.rank);
  if (!room) co_return tally.add("after_room_ended");
  const PressRecord record = co_await room->press(press.number, run_.workload.marks.lead_s,
                                                  run_.at(press.at_s) + kPressPatience);
  if (press.burst_began_s && record.answer)
    tally.peak("burst_answered_ms", 1000 * (run_.now_s() - *press.burst_began_s));
  if (record.answer && record.answer->contains("mark"))
    co_return co_await follow(press, room, record);

  if (!record.answer && room->fate() != LiveRoom::Fate::kRunning) {
    if (!record.reached_room) co_return tally.add("after_room_ended");
    if (room->fate() == LiveRoom::Fate::kKilled) co_return tally.add("cut_off_by_crash");
  }
  const std::string ending = class_of(press, *room);
  sample(press, ending, "ack_ms", kInfinitelySlow);
  sample(press, ending, "f8_to_rerun_ms", kInfinitelySlow);
  trace(press, ending, {.took_ms = kInfinitelySlow});
  if (!record.answer && was_cut_off(press, *room)) tally.add("unanswered_while_cut_off");
  const std::string where = fmt::format("{} at {:.1f} s", room->plan().name, press.at_s);
  if (press.burst_began_s && !record.answer) tally.peak("burst_answered_ms", kInfinitelySlow);
  if (!record.answer) co_return run_.findings.fault(tally, "unanswered", where);
  const std::string reason = record.answer->at("refused");
  run_.findings.fault(tally, "refused." + reason, where + ": " + record.answer->value("text", ""));
  if (reason == "share_full" || reason == "shares_uneven" || reason == "over_quota")
    co_await meter_.check_share_full(where + ", " + reason);
}

os::Task<> Presses::follow(PlannedPress press, std::shared_ptr<LiveRoom> room, PressRecord record) {
  Tally& tally = run_.findings.of(room->plan().group);
  const Json& answer = *record.answer;
  const Mark mark = read_acknowledgement(run_, *room, answer);
  const StepRange promised{Step(answer.at("first_step").get<uint64_t>()),
                           Step(answer.at("last_step").get<uint64_t>())};
  const Step marked(record.step.value_or(0));
  const uint64_t lead_steps = room->plan().shape.steps_in(run_.workload.marks.lead_s);
  const AnswerVerdict verdict = judge_answer(room->session(), {marked - lead_steps, marked},
                                             promised, !answer.at("shortened").is_null());
  const std::string ending = class_of(press, *room);

  tally.add("acknowledged");
  const double ack_ms = answer.at("ack_us").get<double>() / 1000;
  sample(press, ending, "ack_ms", verdict.shortened ? kInfinitelySlow : ack_ms);
  const bool is_new = marked.number() < room->plan().shape.steps_in(kNewRoomS);
  if (ending.empty()) tally.sample(is_new ? "new_room_ack_ms" : "older_room_ack_ms", ack_ms);
  if (verdict.shortened)
    run_.findings.fault(tally, "shortened", mark.id + ": " + answer.value("text", ""));
  if (verdict.breach)
    run_.findings.fault(tally, verdict.breach->count, mark.id + ": " + verdict.breach->what);
  const std::set holders(mark.holders.begin(), mark.holders.end());
  if (holders.size() < kCopies) run_.findings.fault(tally, "too_few_copies", answer.dump());

  marked_steps_[room.get()].insert(marked.number());
  newest_ = Newest{press.rank, mark.holders};
  acknowledged_.notify();

  PressTrace traced{.mark = mark.id, .saved_s = run_.now_s()};
  const Judge::Verdict judged = co_await judge_.hand_over(mark);
  if (!judged.rerun && !verdict.shortened) co_return trace(press, ending, traced);
  const bool counts = judged.exact && !verdict.shortened;
  const double took_ms = 1000 * (run_.now_s() - press.at_s);
  sample(press, ending, "f8_to_rerun_ms", counts ? took_ms : kInfinitelySlow);
  traced.took_ms = counts ? took_ms : kInfinitelySlow;
  if (counts) {
    traced.phases_ms = judged.phases_ms;
    traced.phases_ms["save"] = 1000 * (traced.saved_s - press.at_s);
    double rest_ms = took_ms;
    for (const auto& [phase, ms] : traced.phases_ms) rest_ms -= ms;
    traced.phases_ms["rest"] = rest_ms;
  }
  trace(press, ending, traced);
  if (took_ms > kSlowPressMs) {
    log::warning("slow press", "mark", mark.id, "at_s", std::lround(press.at_s), "class", ending,
                 "took_ms", std::lround(took_ms), "ack_ms", std::lround(ack_ms));
  }
}

void Presses::sample(const PlannedPress& press, const std::string& ending, const std::string& name,
                     double ms) {
  Tally& tally = run_.findings.of(run_.workload.group_of(press.rank));
  tally.sample(name + ending, ms);
  tally.sample(name + "_all", ms);
  sample_in_phase(tally, run_.workload, press.at_s, name, ms);
}

void Presses::trace(const PlannedPress& press, const std::string& ending, PressTrace more) {
  more.at_s = press.at_s;
  more.kind = ending.empty() ? "ordinary" : ending.substr(1);
  more.stretch = stretch_at(run_.workload, press.at_s, run_.workload.group_of(press.rank));
  run_.findings.presses.push_back(std::move(more));
}

bool Presses::was_cut_off(const PlannedPress& press, const LiveRoom& room) const {
  const auto cut = cut_off_until_s_.find(&room);
  return (cut != cut_off_until_s_.end() && press.at_s <= cut->second) ||
         run_.layout.up(Role::kRecorder, press.at_s).size() < kCopies;
}

std::string Presses::class_of(const PlannedPress& press, const LiveRoom& room) const {
  const auto fault = at_fault_until_s_.find(&room);
  if (fault != at_fault_until_s_.end() && press.at_s <= fault->second) return "_at_fault";
  const auto restarts_rooms = [&](const Event& event) {
    return event.kind == Kind::kNewBuild && press.at_s >= event.at_s &&
           press.at_s < event.at_s + event.for_s + kStartS;
  };
  if (std::ranges::any_of(run_.workload.events, restarts_rooms)) return "_at_fault";
  if (press.burst_began_s) return "_in_burst";
  return press.at_s < kStartS ? "_at_start" : "";
}

void Presses::note_fault(const LiveRoom& room, double until_s) {
  double& known_s = at_fault_until_s_[&room];
  known_s = std::max(known_s, until_s);
}

void Presses::note_cut_off(const LiveRoom& room, double until_s) {
  double& known_s = cut_off_until_s_[&room];
  known_s = std::max(known_s, until_s);
}

os::Task<std::optional<Presses::Newest>> Presses::next_acknowledged(os::Time deadline) {
  co_await acknowledged_.wait_until(deadline);
  co_return newest_;
}

void Presses::plan_restores() { planners_.spawn(make_restores()); }

os::Task<> Presses::make_restores() {
  const Workload& workload = run_.workload;
  if (workload.room_count() == 0) co_return;
  uint64_t number = 0;
  for (const double at_s : poisson_times(run_.draws("restore times"), workload.marks.unmarked_per_s,
                                         workload.duration_s)) {
    Draws draws = run_.draws("restore", ++number);
    if (at_s < run_.joined_s) continue;
    co_await run_.sleep_until(at_s);
    // Every rank has as many steps as any other, so this picks a driver by its part of all steps.
    const Machine machine = run_.layout.machine_of(Role::kRoom, draws.below(workload.room_count()));
    if (run_.layout.is_local(machine)) scope_.spawn(restore(draws));
  }
}

os::Task<> Presses::restore(Draws draws) {
  for (int attempt = 0; attempt < kRestoreDraws; ++attempt) {
    uint64_t all_steps = 0;
    for (const auto& room : rooms_.all()) all_steps += room->session().hashes.size();
    if (all_steps == 0) break;
    uint64_t step = draws.below(all_steps);
    size_t index = 0;
    while (step >= rooms_.all()[index]->session().hashes.size()) {
      step -= rooms_.all()[index++]->session().hashes.size();
    }
    const std::shared_ptr<LiveRoom> room = rooms_.all()[index];
    if (marked_steps_[room.get()].contains(step)) continue;

    auto steps = co_await os::attempt(read_kept_steps(run_, room->session().id));
    const auto has_it = [&](const StepRange& kept) { return kept.contains(Step(step)); };
    if (!steps || std::ranges::none_of(steps->kept, has_it)) {
      run_.findings.cluster.add("unmarked_draws_not_kept");
      continue;
    }
    const os::Time began = run_.loop().now();
    const bool exact =
        co_await judge_.restore(room->session().window(step, step), room->plan().machine);
    run_.findings.of(room->plan().group)
        .sample("unmarked_restore_ms", exact ? in_ms(run_.loop().now() - began) : kInfinitelySlow);
    co_return;
  }
  run_.findings.cluster.add("unmarked_restores_given_up");
}

}  // namespace tickrec::load
