#include "gateway/changes/store_records.hpp"

#include <algorithm>
#include <map>

#include "gateway/index/timing.hpp"
#include "gateway/repair/repair_plan.hpp"
#include "os/scope.hpp"
#include "protocol/findings.hpp"
#include "protocol/rpc.hpp"

namespace tickrec::gateway {
namespace {

using protocol::Append;
using protocol::RecorderInfo;

size_t machines_in(const Fleet& fleet) {
  std::set<std::string_view> machines;
  for (const auto& [id, recorder] : fleet.all()) {
    if (!recorder.is_given_up()) machines.insert(recorder.info.machine());
  }
  return machines.size();
}

class RecordWriter {
 public:
  RecordWriter(os::Host& host, const Index& index, const Append& records, os::Time until,
               size_t copies)
      : host_(host),
        index_(index),
        copies_(copies),
        until_(until),
        deadline_(host.loop.now() + kRequestTime - 2s),
        one_zone_from_(host.loop.now() + kSilence),
        calls_(host.loop) {
    for (const format::Tombstone& tombstone : records.tombstones()) {
      const MarkId id(tombstone.mark());
      *entries_[id].records.add_tombstones() = tombstone;
      if (const Mark* mark = index.marks().find(id)) note_holders(*mark, entries_[id]);
    }
    if (!records.tombstones().empty())
      wide_copies_ = protocol::wide_copies(index.copies(), machines_in(index.fleet()));
    for (const format::Fact& fact : records.facts()) {
      *entries_[MarkId(fact.mark())].records.add_facts() = fact;
    }
  }

  os::Task<> run() {
    for (bool first = true; !entries_.empty() && host_.loop.now() < deadline_; first = false) {
      ask_more(first);
      const os::Time round_end = host_.loop.now() + kPatience;
      if (calls_.pending() == 0) co_await os::sleep_until(host_.loop, round_end);
      co_await take_answers(round_end);
      std::erase_if(entries_, [this](const auto& entry) { return is_stored(entry.second); });
      // Others stand in for a recorder that failed, but it may only be restarting.
      if (host_.loop.now() < round_end) continue;
      for (const Batch& batch : std::exchange(failed_, {})) send(batch);
    }
    // Spares are not needed for the answer, but their calls would end with this.
    const os::Time spares_end = host_.loop.now() + kPatience;
    while (asked_spares_ && co_await calls_.next(spares_end)) continue;
    if (entries_.empty()) co_return;
    fail(Cause::kUnavailable,
         "fewer than {} machines could store the change{}, so it may or may not take effect; "
         "see 'tickrec status', then try again",
         copies_for(entries_.begin()->second), no_room_);
  }

 private:
  struct Entry {
    Append records;
    std::vector<RecorderInfo> asked;
    std::vector<RecorderInfo> synced;
    std::vector<RecorderInfo> lasting;  // Those of them that count as its copies.
    // These two are of a release.
    std::set<Bytes> unaware_holders;
    bool has_unheard_holders = false;
  };

  struct Batch {
    os::Address to;
    std::vector<MarkId> marks;
    Append records;
  };

  // A mark with too few copies may have another that this gateway has never heard of.
  void note_holders(const Mark& mark, Entry& entry) const {
    for (const KnownHold& hold : mark.holds) {
      for (const Copy& copy : hold.copies) {
        entry.unaware_holders.insert(copy.recorder->id.bytes());
        if (!copy.recorder->up()) entry.has_unheard_holders = true;
      }
      if (hold.is_window() && !hold.ended && hold.copies.size() < index_.copies())
        entry.has_unheard_holders = true;
    }
  }

  // Look-ups rely on this: see protocol::wide_copies().
  size_t copies_for(const Entry& entry) const {
    const bool all_know = entry.unaware_holders.empty() && !entry.has_unheard_holders;
    return all_know ? copies_ : wide_copies_;
  }

  bool is_stored(const Entry& entry) const {
    const Spread lasting(entry.lasting);
    return Spread(entry.synced).machines() >= copies_for(entry) && lasting.machines() >= copies_ &&
           in_second_zone(lasting, {}, 0) == nullptr;
  }

  // Null if `spread` has two zones, or no other zone can be had. One that has not answered in the
  // time that it takes to be missed is left to repair.
  const Recorder* in_second_zone(const Spread& spread, const Spread& taken, size_t seed) const {
    if (spread.zones() > 1 || index_.fleet().zones() < 2 || host_.loop.now() >= one_zone_from_)
      return nullptr;
    const std::vector<const Recorder*>& ring = index_.fleet().ring();
    for (size_t offset = 0; offset < ring.size(); ++offset) {
      const Recorder* recorder = ring[(seed % ring.size() + offset) % ring.size()];
      if (!spread.has_zone(recorder->info) && !taken.has_machine(recorder->info)) return recorder;
    }
    return nullptr;
  }

  // A drain can be undone, and a token revoked, however many recorders are being drained.
  static bool is_lasting(const MarkId& id, bool draining) { return !draining || id == kCluster; }

  static bool needs_spares(const Entry& entry, bool first) {
    return !entry.records.tombstones().empty() && (!first || entry.has_unheard_holders);
  }

  // Whoever has been asked and has not answered by now is counted out.
  std::vector<const Recorder*> next_for(const MarkId& id, const Entry& entry, bool first) {
    const Mark* mark = index_.marks().find(id);
    const bool with_spares = needs_spares(entry, first);
    asked_spares_ = asked_spares_ || with_spares;
    std::vector<const Recorder*> chosen;
    if (first && mark != nullptr) chosen = mark->holders();
    // holders() leaves out those of ended holds.
    for (const Bytes& holder : first ? entry.unaware_holders : std::set<Bytes>()) {
      const Recorder* recorder = index_.fleet().find(RecorderId(holder));
      if (recorder != nullptr && recorder->up() && std::ranges::count(chosen, recorder) == 0)
        chosen.push_back(recorder);
    }
    Spread expected;
    Spread taken;
    for (const RecorderInfo& recorder : entry.lasting) expected.add(recorder);
    for (const RecorderInfo& recorder : entry.asked) taken.add(recorder);
    for (const Recorder* holder : chosen) {
      if (is_lasting(id, holder->draining)) expected.add(holder->info);
      taken.add(holder->info);
    }
    for (const size_t seed = std::hash<MarkId>()(id);;) {
      const bool is_short = expected.machines() < (with_spares ? 2 : 1) * index_.copies();
      const Recorder* target = is_short ? choose_target(index_, taken, {.seed = seed})
                                        : in_second_zone(expected, taken, seed);
      if (target == nullptr && is_short) target = any_other(taken);
      if (target == nullptr) break;
      chosen.push_back(target);
      if (is_lasting(id, target->draining)) expected.add(target->info);
      taken.add(target->info);
    }
    return chosen;
  }

  // Even a recorder with a full disk takes records.
  const Recorder* any_other(const Spread& taken) const {
    for (const auto& [id, recorder] : index_.fleet().all()) {
      if (recorder.up() && !taken.has_machine(recorder.info)) return &recorder;
    }
    return nullptr;
  }

  void ask_more(bool first) {
    std::map<os::Address, Batch> batches;
    for (auto& [id, entry] : entries_) {
      for (const Recorder* recorder : next_for(id, entry, first)) {
        Batch& batch = batches[recorder->info.address()];
        batch.to = recorder->info.address();
        batch.marks.push_back(id);
        batch.records.MergeFrom(entry.records);
        if (until_ != os::kNever)
          batch.records.set_until_uptime_ms(recorder->uptime_at(until_) / 1ms);
        entry.asked.push_back(recorder->info);
      }
    }
    for (const auto& [address, batch] : batches) send(batch);
  }

  void send(const Batch& batch) {
    const os::Duration time_left = deadline_ - host_.loop.now();
    if (time_left > 0s)
      calls_.add(batch, protocol::call(host_, batch.to, batch.records, time_left));
  }

  os::Task<> take_answers(os::Time until) {
    while (!entries_.empty()) {
      auto finished = co_await calls_.next(until);
      if (!finished) break;
      if (finished->outcome) {
        confirm(finished->key.marks, *finished->outcome);
      } else {
        if (finished->outcome.error().cause() == Cause::kDiskFull)
          no_room_ = fmt::format(" ({})", finished->outcome.error().what());
        failed_.push_back(std::move(finished->key));
      }
    }
  }

  // Who answered may not be who was thought to be at that address.
  void confirm(const std::vector<MarkId>& marks, const Append::Reply& reply) {
    const RecorderInfo& recorder = reply.recorder();
    const bool draining =
        reply.draining() || !index_.drain_state(RecorderId(recorder.id())).empty();
    for (const MarkId& id : marks) {
      const auto entry = entries_.find(id);
      if (entry == entries_.end()) continue;
      entry->second.synced.push_back(recorder);
      if (is_lasting(id, draining)) entry->second.lasting.push_back(recorder);
      entry->second.unaware_holders.erase(recorder.id());
      if (is_stored(entry->second)) entries_.erase(entry);
    }
  }

  os::Host& host_;
  const Index& index_;
  const size_t copies_;
  const os::Time until_;
  const os::Time deadline_;
  const os::Time one_zone_from_;
  std::map<MarkId, Entry> entries_;  // Those that are not yet on enough machines.
  std::vector<Batch> failed_;
  std::string no_room_;  // In words, if a recorder has said so.
  size_t wide_copies_ = 0;
  bool asked_spares_ = false;
  os::Group<Batch, Append::Reply> calls_;
};

// Up to as many as a record needs.
size_t machines_heard(const Index& index) {
  Spread heard;
  for (const auto& [id, recorder] : index.fleet().all()) {
    if (recorder.up()) heard.add(recorder.info);
    if (heard.machines() >= index.copies()) break;
  }
  return heard.machines();
}

os::Task<> store_on(size_t machines, os::Host& host, Index& index, Append records, os::Time until) {
  // One copy is enough to take effect for good, and a gateway that hears so few may not even know
  // that the caller's token is revoked.
  if (records.ByteSizeLong() > 0 && machines_heard(index) < machines) {
    fail(Cause::kUnavailable,
         "nothing was changed: it takes {} machines, and this gateway hears {}; see 'tickrec "
         "status'",
         machines, machines_heard(index));
  }
  RecordWriter writer(host, index, records, until, machines);
  co_await writer.run();
  index.learn(records);
}

}  // namespace

os::Task<> store_records(os::Host& host, Index& index, protocol::Append records, os::Time until) {
  return store_on(index.copies(), host, index, std::move(records), until);
}

os::Task<> store_on_what_is_left(os::Host& host, Index& index, protocol::Append records) {
  return store_on(std::max<size_t>(machines_heard(index), 1), host, index, std::move(records),
                  os::kNever);
}

}  // namespace tickrec::gateway
