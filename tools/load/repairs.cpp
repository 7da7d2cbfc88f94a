#include "load/repairs.hpp"

#include <algorithm>

namespace tickrec::load {
namespace {

// A recorder that starts on an old disk needs this long to tell the gateways what it lacks.
constexpr double kFirstLookS = 3;

}  // namespace

Repairs::Repairs(Run& run, Peers& peers, Judge& judge)
    : run_(run), peers_(peers), judge_(judge), scope_(run.loop()) {
  peers.on("acknowledged", [this](Json marks) { return name_acknowledged(std::move(marks)); });
}

void Repairs::note_destroyed(Machine machine) {
  destroyed_.insert(run_.layout.name(machine));
  for (uint64_t rank = 0; rank < run_.workload.room_count(); ++rank) {
    if (run_.layout.machine_of(Role::kRoom, rank) == machine)
      destroyed_rooms_.insert(room_name(rank));
  }
}

os::Task<> Repairs::time(double lost_s) {
  co_await run_.sleep_until(lost_s + kFirstLookS);
  // There is nothing to time while too few recorders are left to repair onto.
  while (run_.layout.up(Role::kRecorder, run_.now_s()).size() < kCopies) {
    if (run_.now_s() > run_.workload.duration_s) co_return;
    co_await run_.sleep(1s);
    lost_s = run_.now_s();
  }
  const RepairWatch watched = co_await watch(lost_s + kRepairPatienceS);
  // A press can be destroyed with its room and the holders that it had reached. Its mark stays
  // listed, but nobody was promised it, and there is nothing to copy.
  const std::set<std::string> unsaved = co_await never_saved(watched.without_source());
  std::vector<std::string> overdue;
  std::ranges::set_difference(watched.waiting(), unsaved, std::back_inserter(overdue));

  Tally& tally = run_.findings.cluster;
  if (!unsaved.empty()) tally.add("unsaved_marks_destroyed", static_cast<double>(unsaved.size()));
  if (watched.progress_s() && overdue.empty())
    co_return tally.sample("repair_ms", 1000 * (*watched.progress_s() - lost_s));
  tally.sample("repair_ms", kInfinitelySlow);
  run_.findings.fault(tally, "repairs_unfinished",
                      overdue.empty() ? "no gateway would list the marks"
                                      : fmt::format("{} marks are short, such as {}",
                                                    overdue.size(), overdue.front()));
}

os::Task<RepairWatch> Repairs::watch(double until_s) {
  RepairWatch watched;
  while (run_.now_s() < until_s) {
    const os::Time asked = run_.loop().now();
    auto marks = co_await os::attempt(list_short_marks(run_, destroyed_));
    if (marks) watched.see(*marks, destroyed_, run_.now_s());
    if (marks && watched.waiting().empty()) break;
    // A long list is work for a gateway, so it is asked for less often.
    co_await run_.sleep(std::clamp<os::Duration>(4 * (run_.loop().now() - asked), 500ms, 5s));
  }
  co_return watched;
}

os::Task<std::set<std::string>> Repairs::never_saved(std::set<std::string> marks) {
  if (marks.empty()) co_return marks;
  const Json entry = marks;
  const std::vector<std::string> acknowledged = co_await peers_.gather("acknowledged", entry);
  for (const std::string& id : acknowledged) marks.erase(id);
  std::set<std::string> unsaved;
  for (const std::string& id : marks) {
    auto shown = co_await os::attempt(show_mark(run_, id));
    if (shown && shown->origin == "press" && shown->state == "unreachable" &&
        destroyed_rooms_.contains(shown->room))
      unsaved.insert(id);
  }
  co_return unsaved;
}

os::Task<Json> Repairs::name_acknowledged(Json marks) {
  Json known = Json::array();
  for (const Json& id : marks) {
    if (judge_.knows(id)) known.push_back(id);
  }
  co_return known;
}

}  // namespace tickrec::load
