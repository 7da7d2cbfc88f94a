#include "load/bursts.hpp"

#include <algorithm>

namespace tickrec::load {

std::vector<HeldMark> marks_hit_by(const Event& event, std::vector<HeldMark> held) {
  std::ranges::stable_sort(
      held, {}, [](const HeldMark& mark) { return std::pair(!mark.prefill, mark.acknowledged_s); });
  if (event.kind == Kind::kReleaseBurst) {
    std::erase_if(held, std::mem_fn(&HeldMark::prefill));
    std::ranges::reverse(held);
  }
  held.resize(std::min(held.size(), event.count));
  return held;
}

Bursts::Bursts(Run& run, Peers& peers, Judge& judge) : run_(run), peers_(peers), judge_(judge) {
  peers.on("candidates", [this](Json entry) { return name_candidates(std::move(entry)); });
  peers.on("hit", [this](Json entry) { return hit(std::move(entry)); });
}

os::Task<> Bursts::make(size_t event_index) {
  if (!run_.layout.is_observer()) co_return;
  const Event& event = run_.workload.events[event_index];
  const Json question{{"event", event_index}};
  const Json candidates = co_await peers_.gather("candidates", question);
  const std::vector<HeldMark> marks = marks_hit_by(event, candidates);
  os::Group<size_t, std::optional<Json>> told(run_.loop());
  for (size_t i = 0; i < marks.size(); ++i) {
    const double part = static_cast<double>(i) / static_cast<double>(marks.size());
    const double at_s = event.at_s + event.for_s * part;
    if (at_s > run_.now_s()) co_await run_.sleep_until(at_s);
    const Json entry{{"event", event_index}, {"mark", marks[i].id}};
    told.add(i, peers_.tell(marks[i].judge, "hit", entry));
  }
  while (co_await told.next()) continue;
}

os::Task<Json> Bursts::name_candidates(Json entry) {
  co_return marks_hit_by(run_.workload.events.at(entry.at("event")), judge_.held());
}

os::Task<Json> Bursts::hit(Json entry) {
  if (run_.workload.events.at(entry.at("event")).kind == Kind::kReleaseBurst) {
    judge_.release_now(entry.at("mark"));
  } else {
    judge_.rerun_now(entry.at("mark"));
  }
  co_return true;
}

}  // namespace tickrec::load
