#include "load/judge.hpp"

#include <algorithm>

#include "base/ids.hpp"
#include "load/queries.hpp"

namespace tickrec::load {
namespace {

constexpr double kFullHashPercent = 10;
constexpr double kUnsplitPercent = 5;
// By then its room no longer has its window, and no process of its first re-run is left.
constexpr double kReopenedPercent = 10;
constexpr double kReopenedAfterS = 60;

}  // namespace

Judge::Judge(Run& run, Peers& peers)
    : run_(run),
      peers_(peers),
      reruns_(run),
      desks_(run.draws("desks", run.layout.local_machines().front())),
      changed_(run.loop()),
      scope_(run.loop()) {
  peers.on("mark", [this](Json entry) { return take_mark(std::move(entry)); });
  peers.on("moment", [this](Json entry) { return take_moment(std::move(entry)); });
}

Machine Judge::any_desk(Machine room_machine, const std::vector<Machine>& holders) {
  std::vector<Machine> machines = run_.layout.judges_for(room_machine);
  const auto unsuitability = [&](Machine machine) {
    return (machine == room_machine ? 2 : 0) + (std::ranges::count(holders, machine) > 0 ? 1 : 0);
  };
  const int least = unsuitability(std::ranges::min(machines, {}, unsuitability));
  std::erase_if(machines, [&](Machine machine) { return unsuitability(machine) > least; });
  return machines[desks_.below(machines.size())];
}

os::Task<Judge::Verdict> Judge::hand_over(Mark mark) {
  const Machine desk = any_desk(mark.room_machine, mark.holders);
  const Json entry{{"mark", mark}, {"machine", desk}};
  const std::optional<Json> reply = co_await peers_.tell(desk, "mark", entry);
  if (!reply) co_return Verdict{.rerun = true};
  co_return Verdict{reply->at("rerun"), reply->at("exact"),
                    reply->value("phases_ms", PhaseTimes())};
}

os::Task<Json> Judge::take_mark(Json entry) {
  Case& held = cases_.emplace_back(Case{entry.at("mark"), entry.at("machine")});
  MarkId::parse(held.mark.id);
  const Workload::Marks& marks = run_.workload.marks;
  Draws draws = run_.draws("mark", held.mark.press);
  const bool reruns = draws.percent(marks.rerun_percent) && !held.mark.prefill;
  const bool patched = draws.percent(marks.patched_percent);
  const double release_s = held.mark.acknowledged_s + draws.exponential(marks.release_after_s);
  if (marks.release_after_s > 0 && !held.mark.prefill && release_s < run_.workload.duration_s)
    scope_.spawn(release(held, release_s));

  Json reply{{"rerun", reruns}, {"exact", false}};
  if (!reruns) co_return reply;
  const auto scratch = std::make_shared<Reruns::Scratch>(reruns_, held.machine);
  scratch->cached = patched;
  const Reruns::Result result = co_await rerun(held, *scratch);
  if (patched && result.exact) {
    ++held.reruns_under_way;
    scope_.spawn(rerun_patched(held, scratch));
  }
  if (draws.percent(kUnsplitPercent))
    scope_.spawn(rerun_again(held, run_.now_s(), "unsplit_rerun_ms", true));
  const double reopened_s = held.mark.acknowledged_s + kReopenedAfterS;
  if (draws.percent(kReopenedPercent) && reopened_s < run_.workload.duration_s)
    scope_.spawn(rerun_again(held, reopened_s, "reopened_mark_ms"));
  reply["exact"] = result.exact;
  reply["phases_ms"] = result.phases_ms;
  co_return reply;
}

os::Task<Reruns::Result> Judge::rerun(Case& held, Reruns::Scratch& scratch) {
  scratch.barred = held.mark.holders;
  scratch.barred.push_back(held.mark.room_machine);
  const bool full_hash = run_.draws("full hash", held.mark.press).percent(kFullHashPercent);
  ++held.reruns_under_way;
  Reruns::Result result =
      co_await reruns_.verify(held.mark.id, held.mark.window, full_hash, scratch);
  --held.reruns_under_way;
  changed_.notify();
  if (result.could_not_play) {
    held.suspect = true;
    run_.findings.fault(run_.findings.of(held.mark.window.group), "failed_reruns",
                        *result.could_not_play);
  }
  co_return result;
}

os::Task<> Judge::rerun_patched(Case& held, std::shared_ptr<Reruns::Scratch> scratch) {
  co_await reruns_.verify_patched(held.mark, *scratch);
  --held.reruns_under_way;
  changed_.notify();
}

os::Task<> Judge::rerun_again(Case& held, double at_s, const char* figure, bool unsplit) {
  co_await run_.sleep_until(at_s);
  if (held.state != State::kHeld) co_return;
  Reruns::Scratch scratch(reruns_, held.machine);
  scratch.unsplit = unsplit;
  const os::Time began = run_.loop().now();
  const Reruns::Result result = co_await rerun(held, scratch);
  run_.findings.of(held.mark.window.group)
      .sample(figure, result.exact ? in_ms(run_.loop().now() - began) : kInfinitelySlow);
}

os::Task<> Judge::release(Case& held, double at_s) {
  co_await run_.sleep_until(at_s);
  while (held.reruns_under_way > 0) co_await changed_.wait();
  // Releasing a mark that would not play could hide its loss from the audit.
  if (held.state != State::kHeld || held.suspect) co_return;
  held.state = State::kReleasing;
  const std::vector<std::string> command{"release", held.mark.id};
  const auto answer = co_await os::attempt(run_.ask(command));
  Tally& tally = run_.findings.of(held.mark.window.group);
  if (!answer) co_return run_.findings.fault(tally, "failed_releases", answer.error().what());
  held.state = State::kReleased;
  tally.add("releases");
}

os::Task<bool> Judge::restore(Window moment, Machine room_machine) {
  const Machine desk = any_desk(room_machine, {});
  const Json entry{{"window", moment}, {"machine", desk}};
  const std::optional<Json> reply = co_await peers_.tell(desk, "moment", entry);
  co_return reply && *reply == true;
}

os::Task<Json> Judge::take_moment(Json entry) {
  const Window moment = entry.at("window");
  const Reruns::Scratch scratch(reruns_, entry.at("machine"));
  const std::string session = SessionId::parse(moment.session).hex();
  const Reruns::Result result = co_await reruns_.verify(session, moment, false, scratch);
  if (result.could_not_play)
    run_.findings.fault(run_.findings.of(moment.group), "failed_restores", *result.could_not_play);
  co_return result.exact;
}

std::vector<Judge::Case*> Judge::held_oldest_first() {
  std::vector<Case*> held;
  for (Case& each : cases_) {
    if (each.state == State::kHeld) held.push_back(&each);
  }
  return held;
}

os::Task<std::vector<Machine>> Judge::holders_of_oldest() {
  std::vector<Machine> machines;
  const auto oldest = std::ranges::find(cases_, State::kHeld, &Case::state);
  if (oldest == cases_.end()) co_return machines;
  auto listed = co_await os::attempt(list_marks(run_, oldest->mark.window.session));
  if (!listed) co_return machines;
  for (const std::string& holder : (*listed)[oldest->mark.id]) {
    if (const auto machine = run_.layout.machine_called(holder)) machines.push_back(*machine);
  }
  co_return machines;
}

std::vector<HeldMark> Judge::held() {
  std::vector<HeldMark> marks;
  for (const Case* each : held_oldest_first())
    marks.push_back({each->mark.id, each->machine, each->mark.acknowledged_s, each->mark.prefill});
  return marks;
}

bool Judge::knows(const std::string& mark) const {
  return std::ranges::any_of(cases_, [&](const Case& each) { return each.mark.id == mark; });
}

Judge::Case& Judge::case_of(const std::string& mark) {
  const auto found =
      std::ranges::find(cases_, mark, [](const Case& each) -> auto& { return each.mark.id; });
  if (found == cases_.end()) fail(Cause::kInternal, "mark {} is not in this ledger", mark);
  return *found;
}

void Judge::release_now(const std::string& mark) {
  scope_.spawn(release(case_of(mark), run_.now_s()));
}

void Judge::rerun_now(const std::string& mark) {
  scope_.spawn(rerun_again(case_of(mark), run_.now_s(), "old_mark_rerun_ms"));
}

os::Task<> Judge::settle() {
  const auto busy = [](const Case& held) { return held.reruns_under_way > 0; };
  while (std::ranges::any_of(cases_, busy)) co_await changed_.wait();
  co_await scope_.join();
}

}  // namespace tickrec::load
