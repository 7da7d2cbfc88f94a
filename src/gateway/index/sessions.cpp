#include "gateway/index/sessions.hpp"

#include <algorithm>

#include "format/press_counts.hpp"
#include "gateway/index/card.hpp"
#include "gateway/index/codec.hpp"

namespace tickrec::gateway {
namespace {

StepSet to_set(const google::protobuf::RepeatedPtrField<format::Steps>& ranges) {
  StepSet set;
  for (const format::Steps& steps : ranges) set.add(format::to_range(steps));
  return set;
}

Bytes names_of(const format::SessionInfo& session) {
  Bytes names;
  Encoder out(names);
  for (const auto* name : {&session.room(), &session.game(), &session.map(), &session.machine()})
    out(fold_case(*name));
  return names;
}

bool is_among(BytesView names, std::string_view text) {
  for (Decoder in(names); !in.done();) {
    if (in.take<BytesView>().find(text) != BytesView::npos) return true;
  }
  return false;
}

void name_steps(Encoder& out, const StepSet& steps) {
  out.each(steps.ranges(), [&](StepRange range) { out(range); });
}

void name_steps(Decoder& in, StepSet& steps) {
  for (auto left = in.take<size_t>(); left > 0; --left) steps.add(in.take<StepRange>());
}

// Any change here needs a new kIndexVersion.
template <typename Codec, typename AnySession, typename NameRecorder>
void name_fields(Codec& codec, AnySession& session, NameRecorder name_recorder) {
  codec(session.info, session.report);
  codec.each(session.parts, [&](auto& part) {
    name_recorder(part.recorder);
    codec(part.listing, part.bytes, part.has_extras);
    name_steps(codec, part.kept);
    name_steps(codec, part.damaged);
  });
}

std::vector<std::pair<RecorderId, uint32_t>> listings_of(const KnownSession& session) {
  std::vector<std::pair<RecorderId, uint32_t>> listings;
  listings.reserve(session.parts.size());
  for (const KnownSession::Part& part : session.parts)
    listings.emplace_back(part.recorder->id, part.listing);
  return listings;
}

}  // namespace

bool is_named(const format::SessionInfo& session, std::string_view folded_text) {
  return is_among(names_of(session), folded_text);
}

const KnownSession::Part* KnownSession::part_on(const Recorder& recorder) const {
  const auto at = std::ranges::find(parts, &recorder, &Part::recorder);
  return at == parts.end() ? nullptr : &*at;
}

bool KnownSession::live() const {
  return std::ranges::any_of(parts, [&](const Part& part) { return streams_to(*part.recorder); });
}

StepSet KnownSession::kept() const {
  StepSet kept;
  for (const Part& part : parts) {
    if (part.recorder->up()) kept.add(part.kept);
  }
  return kept;
}

StepSet Sessions::put(Recorder& recorder, const protocol::SessionEntry& entry, os::Time now) {
  const SessionId id(entry.id());
  Resident* const known = bring_in(id);
  Resident& resident = known != nullptr ? *known : add(id, entry.info());
  note_unwritten(resident);
  KnownSession& session = resident.session;

  auto part =
      std::ranges::lower_bound(session.parts, recorder.id, {},
                               [](const KnownSession::Part& other) { return other.recorder->id; });
  const bool added = part == session.parts.end() || part->recorder != &recorder;
  if (added) part = session.parts.insert(part, {.recorder = &recorder});

  KnownSession::Part told{&recorder,     recorder.listing,     to_set(entry.kept()),
                          entry.bytes(), to_set(entry.lost()), entry.has_extras()};
  const bool grew = added || recorder.reports == 0 || told.kept.last() > part->kept.last();
  StepSet lost = told.damaged.without(part->damaged);
  // A recorder that has restarted does not know what it had.
  if (part->listing != told.listing) lost.add(part->kept.without(told.kept));
  *part = std::move(told);

  if (!entry.live()) {
    recorder.streams.erase(id);
  } else if (grew) {
    recorder.streams[id] = {now, std::hash<std::string>()(entry.info().map())};
  }
  // A recorder that the room has left keeps an old report.
  format::Report report;
  if (report.ParseFromString(entry.report()) && report.number() > session.report.number()) {
    // A full listing tells of presses that may be weeks old.
    if (recorder.listed) format::add_growth(presses_, session.report.presses(), report.presses());
    session.report = std::move(report);
  }
  return lost;
}

void Sessions::drop(Recorder& recorder, const SessionId& id) {
  recorder.streams.erase(id);
  Resident* const resident = bring_in(id);
  if (resident == nullptr) return;
  std::erase_if(resident->session.parts,
                [&](const KnownSession::Part& part) { return part.recorder == &recorder; });
  if (!resident->session.parts.empty()) return note_unwritten(*resident);
  write_parts(*resident);
  database_.run("DELETE FROM sessions WHERE row = ?", resident->row);
  database_.run("DELETE FROM session_bodies WHERE row = ?", resident->row);
  resident_.erase(id);
  --size_;
}

std::vector<SessionId> Sessions::listed_before(const Recorder& recorder, uint32_t listing) const {
  write_some(SIZE_MAX);
  std::vector<SessionId> ids;
  auto row = database_.query("SELECT session FROM parts WHERE recorder = ? AND listing < ?",
                             recorder.id, listing);
  while (row.next()) ids.emplace_back(row.bytes(0));
  return ids;
}

std::vector<const KnownSession*> Sessions::live() const {
  std::vector<SessionId> ids;
  for (const auto& [id, recorder] : fleet_.all()) {
    if (!recorder.up()) continue;
    for (const auto& [session, stream] : recorder.streams) ids.push_back(session);
  }
  std::ranges::sort(ids);
  ids.erase(std::unique(ids.begin(), ids.end()), ids.end());
  std::vector<const KnownSession*> live;
  for (const SessionId& id : ids) {
    if (const KnownSession* session = find(id)) live.push_back(session);
  }
  return live;
}

const KnownSession* Sessions::find(const SessionId& id) const {
  const Resident* const resident = bring_in(id);
  return resident != nullptr ? &resident->session : nullptr;
}

const KnownSession* Sessions::find(const Prefix<SessionId>& prefix) const {
  std::vector<SessionId> found;
  for (auto row =
           database_.query("SELECT id FROM sessions WHERE id BETWEEN ? AND ? ORDER BY id LIMIT 2",
                           prefix.lowest(), prefix.highest());
       row.next();)
    found.emplace_back(row.bytes(0));
  const std::optional<SessionId> id = prefix.only_of(found);
  return id ? find(*id) : nullptr;
}

const KnownSession* Sessions::peek(const SessionId& id, KnownSession& spare) const {
  if (const Resident* resident = resident_.peek(id)) return &resident->session;
  return read(id, spare) != 0 ? &spare : nullptr;
}

void Sessions::walk_back(const Key& before, const std::function<bool(const Key&)>& visit) const {
  auto row = database_.query(
      "SELECT started, id FROM sessions WHERE (started, id) < (?, ?) ORDER BY started DESC, id "
      "DESC",
      before.first, before.second);
  while (row.next() && visit({row.number(0), SessionId(row.bytes(1))})) continue;
}

void Sessions::scan(const Prefix<SessionId>& prefix, std::string_view folded_text,
                    const std::function<void(const Key&)>& visit) const {
  auto row =
      prefix.hex().empty()
          ? database_.query("SELECT started, id, names FROM sessions")
          : database_.query("SELECT started, id, names FROM sessions WHERE id BETWEEN ? AND ?",
                            prefix.lowest(), prefix.highest());
  while (row.next()) {
    if (is_among(row.bytes(2), folded_text)) visit({row.number(0), SessionId(row.bytes(1))});
  }
}

// Returns its row, or 0.
int64_t Sessions::read(const SessionId& id, KnownSession& session) const {
  auto row = database_.query(
      "SELECT row, body FROM sessions JOIN session_bodies USING (row) WHERE id = ?", id);
  if (!row.next()) return 0;
  session.id = id;
  Decoder in(row.bytes(1));
  name_fields(in, session, [&](Recorder*& recorder) {
    recorder = fleet_.find(in.take<RecorderId>());
    TICKREC_ASSERT(recorder != nullptr);
  });
  return row.number(0);
}

Sessions::Resident* Sessions::bring_in(const SessionId& id) const {
  if (Resident* resident = resident_.find(id)) return resident;
  KnownSession session;
  const int64_t row = read(id, session);
  if (row == 0) return nullptr;
  Resident& resident = resident_.add(id) = {std::move(session), row};
  resident.filed_parts = listings_of(resident.session);
  return &resident;
}

// What searches go by never changes, and is written at once.
Sessions::Resident& Sessions::add(const SessionId& id, const format::SessionInfo& info) {
  database_.run("INSERT INTO sessions VALUES (NULL, ?, ?, ?)", id, info.started_unix_ms(),
                names_of(info));
  ++size_;
  return resident_.add(id) = {{id, info}, database_.last_row()};
}

void Sessions::note_unwritten(Resident& resident) {
  if (!std::exchange(resident.is_unwritten, true)) unwritten_.push_back(resident.session.id);
}

void Sessions::write(Resident& resident) const {
  if (!std::exchange(resident.is_unwritten, false)) return;
  Bytes body;
  Encoder out(body);
  name_fields(out, resident.session, [&](const Recorder* recorder) { out(recorder->id); });
  database_.run("REPLACE INTO session_bodies VALUES (?, ?)", resident.row, body);
  write_parts(resident);
}

void Sessions::write_parts(Resident& resident) const {
  const auto before = std::exchange(resident.filed_parts, listings_of(resident.session));
  for (const auto& part : before) {
    if (std::ranges::count(resident.filed_parts, part) > 0) continue;
    database_.run("DELETE FROM parts WHERE recorder = ? AND listing = ? AND session = ?",
                  part.first, part.second, resident.session.id);
  }
  for (const auto& part : resident.filed_parts) {
    if (std::ranges::count(before, part) > 0) continue;
    database_.run("INSERT INTO parts VALUES (?, ?, ?)", part.first, part.second,
                  resident.session.id);
  }
}

void Sessions::trim() {
  while (resident_.size() > most_resident_) {
    write(*resident_.begin());
    resident_.erase(resident_.begin()->session.id);
  }
}

bool Sessions::write_some(size_t count) const {
  for (; count > 0 && !unwritten_.empty(); unwritten_.pop_front()) {
    Resident* const resident = resident_.peek(unwritten_.front());
    if (resident == nullptr || !resident->is_unwritten) continue;
    write(*resident);
    --count;
  }
  return !unwritten_.empty();
}

void Sessions::clear() {
  resident_.take_all();
  unwritten_.clear();
  size_ = 0;
}

}  // namespace tickrec::gateway
