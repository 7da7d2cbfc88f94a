#include "recorder/repair/census.hpp"

#include <ranges>

#include "os/scope.hpp"
#include "protocol/cold_copies.hpp"
#include "protocol/rpc.hpp"
#include "recorder/store/requests.hpp"

namespace tickrec::recorder {
namespace {

using namespace std::chrono_literals;
using protocol::WhichHolds;

constexpr os::Duration kAnswerTime = 3s;
constexpr size_t kHoldsAskedAtOnce = 2000;     // So that a call fits in a socket's buffer.
constexpr uint64_t kLongUptimeMs = 3'600'000;  // Any longer is alike.
// By then every holder has had its turn to repair what a count has found.
constexpr os::Duration kTimeForAStretch = 2min;

}  // namespace

os::Task<> Census::take(const recorder::Holds& here, const Count& count_here,
                        Sightings& sightings) {
  const std::map<HoldId, Sighting> earlier = std::exchange(sightings.holds, {});
  std::vector<HoldId> ids = here.all_ids();
  const size_t all = ids.size();
  if (sightings.first >= all) sightings.first = 0;
  std::ranges::rotate(ids, ids.end() - static_cast<ptrdiff_t>(sightings.first));
  const size_t at_once = std::min(kHoldsAskedAtOnce, sightings.most);
  while (!ids.empty() && sightings.holds.size() < sightings.most) {
    WhichHolds question;
    Counted counted;
    std::set<MarkId> marks;
    for (size_t count = 0; count < at_once && !ids.empty(); ++count, ids.pop_back()) {
      question.add_holds(ids.back().bytes());
      if (const auto copy = here.glance(ids.back()))
        marks.insert(counted[ids.back()].mark = copy->mark);
    }
    const WhichHolds nothing;
    const WhichHolds::Reply blank = co_await count_here(nothing);
    if (blank.usage().cold_stores_size() > 0) {
      for (const MarkId& mark : marks) question.add_marks(mark.bytes());
    }
    const WhichHolds::Reply own = co_await count_here(question);
    self_ = &hear(own, counted);
    co_await ask_others(question, counted);
    for (auto& [id, hold] : counted) {
      const std::optional<recorder::Holds::Glance> copy = here.glance(id);
      const bool is_short = !goal().met_by(hold.standing());
      if (!copy || !copy->counts || (!is_short && hold.copies.size() <= copies_)) continue;
      const auto before = earlier.find(id);
      const bool is_news = before == earlier.end() || before->second.is_short != is_short;
      hold.first_seen = hold.last_copied = is_news ? began : before->second.since;
      sightings.holds[id] = {hold.first_seen, is_short};
      hold.id = id;
      hold.purpose = copy->purpose;
      hold.bytes = copy->bytes;
      hold.from_listing = true;
      if (copy->made != os::Time::min()) hold.made = copy->made;
      unsettled[copy->session][copy->mark].push_back(std::move(hold));
    }
  }
  sightings.first_since = ids.empty() ? os::kNever : std::min(sightings.first_since, began);
  if (sightings.first_since <= began - kTimeForAStretch) {
    sightings.first = (sightings.first + all - ids.size()) % all;
    sightings.first_since = os::kNever;
  }
}

os::Task<> Census::ask_others(const WhichHolds& question, Counted& counted) {
  os::Group<os::Address, WhichHolds::Reply> calls(host_.loop);
  for (const os::Address& other : asked) {
    if (!silent_.contains(other))
      calls.add(other, protocol::call(host_, other, question, kAnswerTime, os::Lane::kUpkeep));
  }
  while (auto answer = co_await calls.next()) {
    if (!answer->outcome || answer->outcome->recorder().id().size() != RecorderId::kSize) {
      silent_.insert(answer->key);
    } else if (answer->outcome->recorder().id() != self_->info.id()) {
      hear(*answer->outcome, counted);
    }
  }
}

Census::Recorder& Census::hear(const WhichHolds::Reply& reply, Counted& counted) {
  const auto [entry, is_new] = recorders_.try_emplace(RecorderId(reply.recorder().id()));
  Recorder& recorder = entry->second;
  if (is_new) {
    const bool fails = reply.usage().disk_failing();
    const uint64_t uptime_ms =
        reply.has_uptime_ms() ? std::min(reply.uptime_ms(), kLongUptimeMs) : kLongUptimeMs;
    const os::Time started = host_.loop.now() - std::chrono::milliseconds(uptime_ms);
    recorder = {.id = entry->first,
                .info = reply.recorder(),
                .usage = reply.usage(),
                .presence = fails ? protocol::Presence::kGone : protocol::Presence::kUp,
                .failing = fails,
                .draining = reply.draining(),
                .started = started,
                .up_since = started};
    // Rule 30: it may not have heard that it must wait to be admitted.
    const bool is_stranger = self_ != nullptr && self_->usage.admitted_to() != 0 &&
                             reply.usage().has_admitted_to() &&
                             reply.usage().admitted_to() != self_->usage.admitted_to();
    if (recorder.usable() && !is_stranger) {
      ring_.insert(ring_.begin() + protocol::position_on(ring_, recorder.id), &recorder);
      if (!recorder.info.zone().empty()) zones_.insert(recorder.info.zone());
    }
  }
  for (const HoldId& id : to_ids<HoldId>(reply.holds())) counted[id].put({&recorder}, began);
  // Only gateways have hot copies dropped for these.
  for (const format::Packing& packing : reply.packings()) {
    for (const format::Packing::Covered& covered : packing.holds()) {
      const auto hold = counted.find(HoldId(covered.hold().id()));
      if (hold == counted.end()) continue;
      protocol::Copy<Recorder> note{&recorder};
      note.has_bad_packs =
          protocol::has_bad_packs(recorder.usage, packing.store(), hold->second.mark);
      std::vector<protocol::Copy<Recorder>>& notes = hold->second.notes[packing.store()];
      notes.push_back(note);
      std::erase_if(hold->second.packed,
                    [&](const auto& old) { return old.store == packing.store(); });
      hold->second.packed.push_back(protocol::packed_copy(packing.store(), notes, copies_));
    }
  }
  return recorder;
}

bool Census::all_running_since(os::Time time) const {
  return silent_.empty() &&
         std::ranges::all_of(recorders_ | std::views::values,
                             [time](const Recorder& recorder) { return recorder.started <= time; });
}

Census::Wish Census::wish_for(const SessionId& session) const {
  Wish wish{.seed = std::hash<SessionId>()(session)};
  for (const Hold& hold : unsettled.at(session) | std::views::values | std::views::join) {
    for (const auto& copy : hold.copies) {
      if (std::ranges::count(wish.familiar, copy.recorder) == 0)
        wish.familiar.push_back(copy.recorder);
    }
  }
  return wish;
}

std::optional<Census::Step> Census::plan(const Holds& holds, const Wish& wish) const {
  std::vector<const Hold*> all;
  for (const Hold& hold : holds) all.push_back(&hold);
  return protocol::RepairPlanner(*this, goal(), std::move(all), wish, host_.loop.now()).plan();
}

void Census::note(const Step& step, Holds& holds) {
  for (Hold& hold : holds) {
    if (std::ranges::count(step.holds, hold.id) == 0) continue;
    if (step.kind == protocol::RepairKind::kDropSpares) {
      std::erase_if(hold.copies, [&](const auto& copy) { return copy.recorder == step.target; });
    } else {
      hold.put({&recorders_.at(step.target->id)}, host_.loop.now());
    }
  }
}

}  // namespace tickrec::recorder
