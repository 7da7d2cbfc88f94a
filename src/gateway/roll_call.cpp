#include "gateway/roll_call.hpp"

#include <algorithm>

#include "base/log.hpp"
#include "gateway/timing.hpp"

namespace tickrec::gateway {
namespace {

constexpr auto kLongestCatchUp = 6s;  // For recorders on the roster that say nothing at all.
constexpr auto kTwoReports = 2500ms;
constexpr const char* kRosterFile = "roster";

protocol::Roster::Reply roster_of(const Fleet& fleet) {
  protocol::Roster::Reply roster;
  for (const auto& [id, recorder] : fleet.all()) *roster.add_recorders() = recorder.info;
  return roster;
}

}  // namespace

RollCall::RollCall(os::Host& host, Index& index, os::Path folder)
    : host_(host),
      index_(index),
      folder_(std::move(folder)),
      started_(host.loop.now()),
      became_caught_up_(host.loop),
      tasks_(host.loop) {
  if (!folder_.empty()) {
    load_roster();
    tasks_.spawn(keep_roster());
  }
  tasks_.spawn(watch());
}

os::Task<> RollCall::watch() {
  for (;;) {
    co_await os::sleep(host_.loop, caught_up_ ? 500ms : 50ms);
    index_.check_presence();
    if (caught_up_ || !enough_reported()) continue;
    caught_up_ = true;
    became_caught_up_.notify();
    log::info("caught up", "recorders", index_.fleet().all().size(), "silent",
              index_.fleet().silent(), "marks", index_.marks().all().size(), "took_ms",
              (host_.loop.now() - started_) / 1ms);
  }
}

// Whatever was acknowledged is on `copies` machines, so fewer silent ones than that hide nothing.
bool RollCall::enough_reported() const {
  const os::Time now = host_.loop.now();
  size_t up = 0;
  std::set<std::string_view> silent_machines;
  for (const auto& [id, recorder] : index_.fleet().all()) {
    const bool still_listing = !recorder.listed && now - recorder.last_heard < kSilence;
    if (still_listing && now - started_ < kGrace) return false;
    up += recorder.up() ? 1 : 0;
    if (!recorder.up()) silent_machines.insert(recorder.info.machine());
  }
  const bool enough = up >= index_.copies() && silent_machines.size() < index_.copies();
  return up > 0 && now - started_ >= (enough ? os::Duration(kWarmUp) : kLongestCatchUp);
}

os::Task<> RollCall::catch_up() {
  if (!caught_up_) co_await became_caught_up_.wait_for(kRequestTime);
  if (caught_up_) co_return;
  fail(Cause::kUnavailable, "this gateway is still catching up: {} of {} recorders have reported",
       index_.fleet().all().size() - index_.fleet().silent(), index_.fleet().all().size());
}

os::Task<> RollCall::warm_up() {
  if (!caught_up_) co_await os::sleep_until(host_.loop, started_ + kWarmUp);
}

os::Task<unsigned> RollCall::wait_for(std::function<bool()> known) {
  const os::Time start = host_.loop.now();
  // The usual wait is for an inventory that is already on its way.
  while (!known() && host_.loop.now() < start + 100ms) {
    co_await index_.changed().wait_until(start + 100ms);
  }
  if (known()) co_return 0;

  // The next report may have been written before now, but the one after it cannot have been.
  std::map<RecorderId, uint64_t> awaited;
  for (const auto& [id, recorder] : index_.fleet().all()) awaited[id] = recorder.reports + 2;
  while (!known() && !awaited.empty() && host_.loop.now() < start + kTwoReports) {
    co_await os::sleep(host_.loop, 25ms);
    std::erase_if(awaited, [&](const auto& entry) {
      const Recorder* recorder = index_.fleet().find(entry.first);
      return recorder == nullptr || recorder->reports >= entry.second;
    });
  }
  co_return std::max<unsigned>(awaited.size(), index_.fleet().silent());
}

// The file is the roster's SHA-256 and then the roster. One that cannot be read is only a cache
// lost.
void RollCall::load_roster() {
  host_.disk.make_folder(folder_);
  const auto file = host_.disk.open(folder_ / kRosterFile, os::Disk::IfMissing::kCreate);
  const Bytes content = file->read(0, file->size());
  const BytesView body = BytesView(content).substr(std::min(content.size(), ObjectId::kSize));
  if (!content.starts_with(format::object_id(body).view())) return;
  const auto roster = format::parse<protocol::Roster::Reply>(body, "the roster");
  for (const protocol::RecorderInfo& recorder : roster.recorders()) index_.expect(recorder);
}

os::Task<> RollCall::keep_roster() {
  for (Bytes saved;;) {
    co_await os::sleep(host_.loop, 2s);
    Bytes roster = roster_of(index_.fleet()).SerializeAsString();
    if (roster == saved) continue;
    const auto outcome = co_await os::attempt(save_roster(roster));
    if (outcome) {
      saved = std::move(roster);
    } else {
      log::warning("roster not saved", "error", outcome.error().what());
    }
  }
}

os::Task<> RollCall::save_roster(Bytes roster) {
  const os::Path draft = folder_ / "roster.new";
  const auto file = host_.disk.open(draft, os::Disk::IfMissing::kCreate);
  file->truncate(0);
  file->write(0, format::object_id(roster).bytes() + roster);
  co_await file->sync();
  host_.disk.rename(draft, folder_ / kRosterFile);
  co_await host_.disk.sync_folder(folder_);
}

}  // namespace tickrec::gateway
