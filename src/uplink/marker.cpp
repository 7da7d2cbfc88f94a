#include "uplink/marker.hpp"

#include "base/log.hpp"
#include "base/mark_id.hpp"
#include "format/log.hpp"
#include "format/stored_readings.hpp"
#include "uplink/backtrace.hpp"
#include "uplink/failures.hpp"
#include "uplink/utf8.hpp"

namespace tickrec::uplink {
namespace {

using Phase = shared_memory::RoomState::Phase;

constexpr std::string_view kLastFailureKey = "last failure";

// The end of `window` that one of `stretches` has. A step that hangs is not in the log.
std::optional<StepRange> part_within(const std::vector<StepRange>& stretches, StepRange window) {
  const auto found = std::ranges::find_if(stretches, [&](StepRange steps) {
    return steps.first <= window.last && window.last <= steps.last + 1;
  });
  if (found == stretches.end()) return std::nullopt;
  return StepRange{std::max(window.first, found->first), window.last};
}

// With all that it has read, stored as the log would store that.
void keep_hung_step(StepRecord step, History& history, SpooledMark& mark) {
  std::vector<format::Object> objects;
  step.readings = format::store_readings(step.readings, format::kReadingBytesInRun, objects);
  for (const format::Object& object : objects) history.keep_for_hang(object);
  format::Packed packed = format::pack_run(std::span(&step, 1));
  mark.set_unfinished_run(Bytes(packed.objects.front().content()));
  format::add_objects(packed, std::move(objects));
  *mark.mutable_unfinished_piece() = std::move(packed.piece);
}

bool has_mark_of_hang(const Spool& spool) {
  return std::ranges::any_of(spool.keys(Attempts::kSpoolPrefix), [&](const Bytes& key) {
    return format::parse<SpooledMark>(spool.get(key).value(), "a spooled mark")
        .has_unfinished_piece();
  });
}

}  // namespace

Marker::Marker(MarkContext& context)
    : context_(context), session_(context.session), tasks_(session_.loop()) {
  for (const Bytes& key : session_.spool.keys(Attempts::kSpoolPrefix)) resume(key);
}

void Marker::resume(BytesView spool_key) {
  start(format::parse<SpooledMark>(session_.spool.get(spool_key).value(), "a spooled mark"));
}

void Marker::poll(const shared_memory::RoomState& state) {
  for (const shared_memory::Press& waiting : session_.room.read_presses()) press(waiting);
  if (state.phase == Phase::kCrashed || state.phase == Phase::kHung) mark_failure(state);
  double progress = 0;
  for (const auto& [id, job] : jobs_) {
    if (!job.is_answered()) progress = std::max(progress, job.progress());
    // A copy on the disk is made from the log.
    if (job.is_late_with_tail(kGraceOfPress / 2)) context_.log.flush();
  }
  session_.room.show_saving(static_cast<uint8_t>(99 * progress));
}

Marker::Windows Marker::windows_in_spool() const {
  const std::vector<StepRange> stretches = context_.history.resident_stretches();
  Windows windows;
  for (const MarkId& id : waiting_for(os::Duration::zero())) {
    const StepRange asked = jobs_.contains(id) ? jobs_.at(id).asked() : put_off_.at(id).asked;
    if (const auto part = part_within(stretches, asked)) windows.emplace(id, *part);
  }
  return windows;
}

void Marker::note_copied(const Windows& windows) {
  copied_.insert(windows.begin(), windows.end());
  note_steps_that_left();
}

void Marker::note_steps_that_left() {
  std::erase_if(copied_, [&](const auto& entry) {
    const auto job = jobs_.find(entry.first);
    return job != jobs_.end() ? job->second.is_answered() : !put_off_.contains(entry.first);
  });
  if (copied_.empty()) return;
  const std::vector<StepRange> stretches = context_.history.resident_stretches();
  const auto has_left = [&](const auto& entry) {
    return entry.second && part_within(stretches, *entry.second) != entry.second;
  };
  if (std::ranges::none_of(copied_, has_left)) return;
  for (auto& [id, window] : copied_) window.reset();
  ++outlasted_steps_;
}

void Marker::try_put_off_again() {
  for (const auto& [id, mark] : put_off_) {
    if (session_.now() >= mark.next_try && !jobs_.contains(id))
      resume(Bytes(Attempts::kSpoolPrefix) + id.bytes());
  }
}

std::vector<shared_memory::Answer> Marker::put_off() const {
  std::vector<shared_memory::Answer> refusals;
  for (const auto& [id, mark] : put_off_) {
    if (!jobs_.contains(id)) refusals.push_back(mark.refusal);
  }
  return refusals;
}

std::set<Step> Marker::logged_ends_of_put_off() const {
  std::set<Step> ends;
  for (const auto& [id, mark] : put_off_) {
    for (const Step end :
         {mark.asked.last, mark.asked.last + session_.steps_in(session_.options.aftermath_s)}) {
      if (context_.history.has_logged(end)) ends.insert(end);
    }
  }
  return ends;
}

bool Marker::all_answered() const {
  return std::ranges::all_of(jobs_, [](const auto& entry) { return entry.second.is_answered(); });
}

std::set<MarkId> Marker::waiting_for(os::Duration time) const {
  std::set<MarkId> waiting;
  for (const auto& [id, job] : jobs_) {
    if (job.has_waited(time)) waiting.insert(id);
  }
  for (const auto& [id, mark] : put_off_) {
    if (!jobs_.contains(id)) waiting.insert(id);
  }
  return waiting;
}

bool Marker::is_awaited() const {
  return std::ranges::any_of(jobs_, [](const auto& entry) { return entry.second.is_awaited(); });
}

Wants Marker::wants() const {
  Wants wants;
  for (const auto& [id, mark] : put_off_) {
    // A slow room's log grows by the clock, and an unpaced one's by its steps.
    const uint32_t kept_s = session_.options.put_off_s;
    const bool is_long_ago =
        session_.now() >= mark.since + std::chrono::seconds(kept_s) ||
        context_.history.has_logged(mark.asked.last + session_.steps_in(kept_s));
    if (!session_.ended && is_long_ago) continue;
    wants.from = std::min(wants.from, mark.wants.from);
    wants.shortcuts.insert(mark.wants.shortcuts.begin(), mark.wants.shortcuts.end());
  }
  for (const auto& [id, job] : jobs_) job.add_wants(wants);
  return wants;
}

void Marker::press(const shared_memory::Press& press) {
  if (const auto known = jobs_.find(press.mark); known != jobs_.end())
    return known->second.send_answer();
  SpooledMark record = record_for(press.salt, press.step, press.lead_steps);
  format::MarkInfo& mark = *record.mutable_mark();
  mark.set_client(press.client);
  mark.set_note(valid_utf8(press.note));
  mark.set_tester(valid_utf8(press.tester));
  for (const std::string& tag : press.tags) mark.add_tags(valid_utf8(tag));
  mark.set_obstacle(valid_utf8(press.obstacle));
  record.set_share_percent(press_rates_.count(press, session_.now()));
  start(std::move(record));
}

void Marker::mark_failure(const shared_memory::RoomState& state) {
  const std::string note = describe_failure(state);
  if (session_.spool.get(kLastFailureKey) == note) return;
  const MarkId id = derive_mark_id(session_.id(), note);
  if (!jobs_.contains(id) && may_mark_failure(session_, state)) {
    // A room that is killed between steps may not have left the newest one behind.
    const std::optional<StepRange> log = context_.history.unbroken_log();
    const bool hung = state.phase == Phase::kHung;
    SpooledMark record = record_for(note, hung || !log ? state.step : log->last, 0);
    format::MarkInfo& mark = *record.mutable_mark();
    mark.set_origin(is_hang(state) ? format::MarkInfo::HANG : format::MarkInfo::CRASH);
    mark.set_note(note);
    if (const Step marked(mark.step());
        marked < state.step && session_.room.last_dropped_step() > marked)
      mark.set_unreached_step(state.step.number());
    mark.set_signal(state.signal);
    const BuildId build(session_.info.build());
    mark.set_backtrace(valid_utf8(with_function_names(state.backtrace, context_.history, build)));
    std::optional<StepRecord> running = hung ? session_.room.unfinished_step() : std::nullopt;
    if (running && running->step == state.step)
      keep_hung_step(std::move(*running), context_.history, record);
    start(std::move(record));
  }
  log::warning("room failed", "session", session_.id(), "how", note, "mark",
               jobs_.contains(id) ? id.hex() : "none: it has failed too often lately");
  session_.spool.put(kLastFailureKey, note);
}

SpooledMark Marker::record_for(const Bytes& salt, Step step, uint64_t lead_steps) const {
  if (lead_steps == 0) lead_steps = session_.steps_in(session_.options.window_s);
  SpooledMark record;
  const Step first = std::min(step, std::max(session_.first_step(), step - lead_steps));
  *record.mutable_asked() = format::to_steps({first, step});
  format::MarkInfo& mark = *record.mutable_mark();
  mark.set_id(derive_mark_id(session_.id(), salt).bytes());
  mark.set_salt(salt);
  mark.set_session(session_.info.id());
  mark.set_step(step.number());
  mark.set_made_unix_ms(session_.loop().unix_ms());
  return record;
}

void Marker::start(SpooledMark record) {
  const MarkId id(record.mark().id());
  jobs_.try_emplace(id, context_, std::move(record));
  tasks_.spawn(run(id));
}

os::Task<> Marker::run(MarkId id) {
  co_await jobs_.at(id).run();
  if (const auto& refusal = jobs_.at(id).put_off_by()) {
    const PutOff first{.asked = jobs_.at(id).asked(), .since = session_.now()};
    PutOff& mark = put_off_.try_emplace(id, first).first->second;
    mark.next_try = session_.now() + kPauseAfterRefusal;
    mark.refusal = *refusal;
    jobs_.at(id).add_wants(mark.wants);
  } else {
    put_off_.erase(id);
    ++completed_;
  }
  jobs_.erase(id);
  if (context_.history.keeps_any_for_hang() && !has_mark_of_hang(session_.spool))
    context_.history.forget_hangs();
}

}  // namespace tickrec::uplink
