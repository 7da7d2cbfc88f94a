#include "uplink/streams.hpp"

#include <algorithm>

#include "base/log.hpp"
#include "protocol/press_lock.hpp"
#include "protocol/spread.hpp"

namespace tickrec::uplink {
namespace {

using namespace std::chrono_literals;

constexpr os::Duration kCheckInterval = 500ms;
// While every stream fails, the trouble is probably this machine's, so others are tried slowly.
constexpr os::Duration kRotationInterval = 250ms;
constexpr os::Duration kSearchInterval = 2s;
// Three copies of a world that compresses 2:1 then take about 6 s if the recorders get its map from
// other rooms. Any faster, four new rooms fill a core (journal/young-rooms.md).
constexpr uint64_t kSlowestSecondsPerWorld = 10;
constexpr uint64_t kSlowestBytesPerSecond = 4'000'000;
// By then the rooms have started. What is left goes faster, or ordinary presses would meet it.
constexpr os::Duration kSlowestTime = 6s;
constexpr uint64_t kLaterSpeedUp = 3;
// With its rests, it may take this many times as long as any other before it is late.
constexpr int kToleranceOfFirstBase = 2;

uint64_t slowest_rate(const LiveSession& session) {
  return std::max(kSlowestBytesPerSecond, session.info.world_bytes() / kSlowestSecondsPerWorld);
}

}  // namespace

Streams::Streams(LiveSession& session, History& history, RecorderPool& pool,
                 protocol::ObjectSender& object_sender)
    : session_(session),
      history_(history),
      pool_(pool),
      object_sender_(object_sender),
      changed_(session.loop()),
      moves_(session, streams_, changed_),
      tasks_(session.loop()) {
  // Rooms often start together, and one with a press must not queue behind every first base.
  object_sender_.pacer().spread(slowest_rate(session_));
  tasks_.spawn(manage());
}

template <typename Predicate>
std::set<std::string> Streams::machines_that(Predicate qualifies) const {
  std::set<std::string> machines;
  protocol::Spread spread;
  for (const Stream& stream : streams_) {
    if (!std::invoke(qualifies, stream) || spread.has_machine(stream.recorder())) continue;
    machines.insert(stream.machine());
    if (!stream.recorder().machine().empty()) spread.add(stream.recorder());
  }
  return machines;
}

bool Streams::has_copies(const Entry& entry, bool (Stream::*has)(const Entry&) const) const {
  const size_t needed = entry.from_client() ? 1 : session_.options.copies;
  const auto has_it = [&](const Stream& stream) { return (stream.*has)(entry); };
  return machines_that(has_it).size() >= needed;
}

bool Streams::is_safe(const Entry& entry) const { return has_copies(entry, &Stream::has_stored); }
bool Streams::is_synced(const Entry& entry) const { return has_copies(entry, &Stream::has_synced); }

bool Streams::flowing() const {
  return machines_that(&Stream::current).size() >= session_.options.copies;
}

bool Streams::are_heard() const {
  const auto is_heard = [](const Stream& stream) {
    return stream.current() || stream.found_no_room();
  };
  return machines_that(is_heard).size() >= session_.options.copies;
}

bool Streams::in_trouble() const {
  return std::ranges::any_of(streams_, &Stream::troubled) && !flowing();
}

bool Streams::has_lost_a_recorder() const {
  return !std::ranges::all_of(streams_, std::bind_front(&Streams::is_sound, this)) && !flowing();
}

bool Streams::drained() const {
  return machines_that(&Stream::drained).size() >= session_.options.copies;
}

bool Streams::was_answered() const {
  return progress() > 0 || std::ranges::any_of(streams_, &Stream::was_answered);
}

std::vector<os::Address> Streams::current() const {
  std::vector<os::Address> addresses;
  for (const Stream& stream : streams_) {
    if (stream.current()) addresses.push_back(stream.recorder().address());
  }
  return addresses;
}

bool Streams::tight() const {
  return std::ranges::any_of(
      streams_, [](const Stream& stream) { return stream.current() && stream.tight(); });
}

std::vector<RecorderInfo> Streams::candidates() const {
  std::vector<RecorderInfo> recorders;
  std::vector<RecorderInfo> passed_over;
  for (const bool current : {true, false}) {
    for (const Stream& stream : streams_) {
      if (stream.current() != current) continue;
      (stream.troubled() ? passed_over : recorders).push_back(stream.recorder());
    }
  }
  for (const RecorderInfo& spare : pool_.healthy()) {
    if (!lists(recorders, spare.address()) && !lists(passed_over, spare.address()))
      recorders.push_back(spare);
  }
  return recorders;
}

void Streams::suspect(const os::Address& address) {
  pool_.note_trouble(address);
  if (Stream* stream = find(address)) stream->suspect();
}

void Streams::leave_until(Stream& stream, os::Time time) {
  moves_.choose_to_leave(stream);
  stream.leave_until(time);
}

std::set<std::string> Streams::sound_machines() const {
  return machines_that(std::bind_front(&Streams::is_sound, this));
}

Stream* Streams::find(const os::Address& address) {
  const auto found = std::ranges::find(
      streams_, address, [](const Stream& stream) { return stream.recorder().address(); });
  return found == streams_.end() ? nullptr : &*found;
}

os::Task<> Streams::manage() {
  const os::Time speed_up_at = session_.now() + kSlowestTime;
  while (!pool_.ready()) co_await pool_.changed().wait();
  while (true) {
    if (object_sender_.pacer().spreading() && session_.now() >= speed_up_at)
      object_sender_.pacer().spread(kLaterSpeedUp * slowest_rate(session_));
    if (const Entry* base = history_.latest(format::Piece::BASE);
        !established_ && base != nullptr) {
      const auto has_it = [&](const Stream& stream) { return stream.has_taken(*base); };
      established_ = machines_that(has_it).size() >= session_.options.copies;
    }
    if (established_ || session_.ended) object_sender_.pacer().hurry();
    review();
    retire_surplus();
    while (sound_machines().size() < session_.options.copies) {
      if (add_from(pool_.healthy())) continue;
      if (!std::exchange(searching_, true)) tasks_.spawn(search());
      break;
    }
    // Or they would be admitted for asking again.
    if (sound_machines().size() >= session_.options.copies)
      streams_.remove_if(Moves::was_turned_away);
    co_await changed_.wait_for(kCheckInterval);
  }
}

void Streams::review() {
  const int surplus = static_cast<int>(streams_.size()) - static_cast<int>(session_.options.copies);
  const bool is_first = object_sender_.pacer().spreading();
  const int tolerance = (is_first ? kToleranceOfFirstBase : 1) + std::max(0, surplus);
  os::Time now = session_.now();
  if (is_first) now -= protocol::longest_pause(session_.info.world_bytes());
  const auto is_late = [&](const Stream& stream) {
    if (stream.sent_at() == os::kNever) return false;
    const os::Duration least = stream.due(tolerance) - stream.sent_at();
    return now >=
           stream.sent_at() + session_.host.detector.patience(stream.recorder().address(), least);
  };
  moves_.review(is_late, !object_sender_.pacer().link_is_narrow());
  for (const Stream& stream : streams_) {
    if (stream.troubled()) pool_.note_trouble(stream.recorder().address());
  }
}

void Streams::retire_surplus() {
  if (!flowing()) return;
  protocol::Spread kept;
  const size_t retired = streams_.remove_if([&](const Stream& stream) {
    const bool is_surplus = !stream.current() || kept.machines() == session_.options.copies ||
                            kept.has_machine(stream.recorder());
    if (!is_surplus) kept.add(stream.recorder());
    if (is_surplus && stream.was_answered())
      log::info("left a recorder", "recorder", stream.recorder().address());
    return is_surplus;
  });
  if (retired == 0 && std::exchange(settled_, true)) return;
  for (const Stream& stream : streams_) pool_.prefer(stream.recorder());
  log::debug("streaming", "session", session_.id(), "recorders",
             fmt::to_string(fmt::join(current(), ",")));
}

// Adds the first recorder that is on a new machine, and in a new zone if there is one.
bool Streams::add_from(const std::vector<RecorderInfo>& recorders) {
  const std::set<std::string> machines = sound_machines();
  protocol::Spread sound;
  std::set<std::string> zones;
  for (const Stream& stream : streams_) {
    if (!is_sound(stream)) continue;
    zones.insert(stream.recorder().zone());
    if (!stream.recorder().machine().empty()) sound.add(stream.recorder());
  }
  const RecorderInfo* best = nullptr;
  for (const RecorderInfo& recorder : recorders) {
    if (machines.contains(recorder.machine()) || sound.has_machine(recorder) ||
        find(recorder.address()) != nullptr)
      continue;
    if (best == nullptr || (zones.contains(best->zone()) && !zones.contains(recorder.zone())))
      best = &recorder;
  }
  if (best == nullptr || !make_room()) return false;
  streams_.emplace_back(session_, history_, object_sender_, *best, established_, changed_);
  settled_ = false;
  return true;
}

// The oldest streams stay, so that a room that was cut off goes back to the recorders that already
// have its base.
bool Streams::make_room() {
  if (streams_.size() < 2 * size_t{session_.options.copies}) return true;
  if (session_.now() < next_rotation_) return false;
  for (auto stream = streams_.end(); stream != streams_.begin();) {
    --stream;
    const auto is_twin = [&](const Stream& other) {
      return is_sound(other) && other.machine() == stream->machine();
    };
    if (!stream->failing() && std::none_of(streams_.begin(), stream, is_twin)) continue;
    pool_.note_trouble(stream->recorder().address());
    streams_.erase(stream);
    next_rotation_ = session_.now() + kRotationInterval;
    return true;
  }
  return false;
}

os::Task<> Streams::search() {
  std::vector<RecorderInfo> known;
  for (const Stream& stream : streams_) known.push_back(stream.recorder());
  // The first round yields the recorders that were in trouble lately; the second asks the gateways.
  const protocol::Place::Reply others = co_await pool_.more(known);
  std::vector<RecorderInfo> doubtful(others.recorders().begin(), others.recorders().end());
  known.insert(known.end(), doubtful.begin(), doubtful.end());
  if (!doubtful.empty()) co_await pool_.more(known);
  std::ranges::shuffle(doubtful, session_.host.random);
  if (sound_machines().size() < session_.options.copies && !add_from(pool_.healthy()))
    add_from(doubtful);
  changed_.notify();
  co_await os::sleep(session_.loop(), kSearchInterval);
  searching_ = false;
}

}  // namespace tickrec::uplink
