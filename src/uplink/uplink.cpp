#include "uplink/uplink.hpp"

#include <cstdlib>
#include <set>

#include "base/log.hpp"
#include "format/create_time.hpp"
#include "format/imported_build.hpp"
#include "format/stored_readings.hpp"
#include "protocol/fetcher.hpp"
#include "uplink/client_pieces.hpp"
#include "uplink/crowd_watch.hpp"
#include "uplink/disk_watch.hpp"
#include "uplink/marker.hpp"
#include "uplink/packing/part_sources.hpp"
#include "uplink/parts_on_disk.hpp"
#include "uplink/presence.hpp"
#include "uplink/rescue_keeper.hpp"
#include "uplink/retention.hpp"
#include "uplink/right_of_way.hpp"
#include "uplink/unsent_keeper.hpp"
#include "uplink/utf8.hpp"
#include "uplink/waypoints.hpp"

namespace tickrec::uplink {
namespace {

using namespace std::chrono_literals;

constexpr os::Duration kPollInterval = 250ms;
// Lets the network and other tasks have a turn between the parts of a backlog.
constexpr os::Duration kBacklogPollInterval = 250us;
constexpr os::Duration kTrimInterval = 1s;
constexpr os::Duration kEndingPollInterval = 5ms;
// A sender that hears nothing for this long may have the addresses of a cluster that has moved.
constexpr os::Duration kSendersPatience = 15s;
constexpr std::string_view kLostPart =
    "a part of the session's build or files is damaged on this machine's disk, or gone from its "
    "unsent folder, and the file that it was read from has changed or gone";
constexpr std::string_view kSessionKey = "session";

bool has_ended(const shared_memory::RoomState& state) {
  return state.phase == shared_memory::RoomState::Phase::kExited ||
         state.phase == shared_memory::RoomState::Phase::kCrashed;
}

format::SessionInfo describe(const shared_memory::SessionStart& start,
                             const format::PackedBuild& build, const std::string& machine) {
  format::SessionInfo info;
  info.set_id(start.session.bytes());
  info.set_room(valid_utf8(start.room_name));
  info.set_game(valid_utf8(os::Path(start.game_path).stem().string()));
  info.set_map(valid_utf8(start.map_name));
  info.set_machine(machine);
  info.set_build(build.id.bytes());
  info.set_revision(valid_utf8(build.revision));
  info.set_seed(start.seed);
  info.set_config(start.config);
  info.set_world_bytes(start.world_bytes);
  info.set_steps_per_second(start.steps_per_second);
  info.set_started_unix_ms(start.started_unix_ms);
  info.set_first_step(start.first_step.number());
  if (start.parent) info.set_parent_session(start.parent->bytes());
  info.set_imported_build(start.parent && std::getenv(format::kImportedBuildVariable) != nullptr);
  return info;
}

void name_parts(format::Piece& piece, const std::vector<Part>& parts) {
  std::set<Bytes> named(piece.objects().begin(), piece.objects().end());
  for (const Part& part : parts) {
    if (!named.insert(part.id.bytes()).second) continue;
    piece.add_objects(part.id.bytes());
    piece.set_bytes(piece.bytes() + part.bytes);
  }
}

// The build is read once a session: the file may be rebuilt while the room runs.
LiveSession& open(LiveSession& session, History& history, PartsOnDisk& on_disk,
                  const std::function<PackedStart()>& load_build) {
  if (const std::optional<Bytes> saved = session.spool.get(kSessionKey)) {
    session.info = format::parse<format::SessionInfo>(*saved, "the spooled session");
    return session;
  }
  PackedStart start = load_build();
  format::PackedBuild& build = start.build;
  session.info = describe(session.room.start(), build, session.options.machine);
  session.info.set_recorded_to(session.options.cluster);
  std::vector<format::Object> objects;
  objects.reserve(build.objects.size());
  for (Bytes& content : build.objects) objects.emplace_back(std::move(content));
  if (Entry* interrupted = history.latest(format::Piece::BUILD)) history.forget(*interrupted);
  const Step first = session.first_step();
  format::Packed packed = format::pack(format::Piece::BUILD, {first, first}, std::move(objects));
  // Every mark holds the build, and a patch needs these to open the room again.
  std::vector<format::Object> files;
  session.info.set_set_up_readings(
      start.set_up_readings ? *start.set_up_readings
                            : format::store_readings(session.room.set_up_readings(),
                                                     format::kReadingBytesInSession, files));
  session.info.set_create_us(format::create_us_in(session.info.set_up_readings()));
  format::add_objects(packed, std::move(files));
  name_parts(packed.piece, start.on_disk.parts);
  on_disk.set(session.spool, start.on_disk);
  history.add(packed);
  session.spool.put(kSessionKey, session.info.SerializeAsString());
  return session;
}

}  // namespace

// Each part uses only those above it.
class Uplink::Parts {
 public:
  Parts(os::Host& host, UplinkOptions options, shared_memory::RoomFeed& room,
        std::shared_ptr<os::File> spool, const std::function<PackedStart()>& load_build)
      : session_{host, options, room, Spool(std::move(spool), options.spool_slots)},
        history_(host.loop, session_.spool, &on_disk_),
        reporter_(open(session_, history_, on_disk_, load_build), history_) {
    if (const Entry* build = history_.latest(format::Piece::BUILD, session_.first_step()))
      object_sender_.let_keys_be_made({build->piece.bytes(), options.time_per_sent_byte});
    first_packing_.emplace(session_, history_, object_sender_);
    task_.spawn(keep_polling());
    task_.spawn(claim_the_way(marks_, marker_));
    task_.spawn(give_way(marks_, marker_));
  }

  os::Task<> opened() { return rescue_.first_written(); }

  void poll() {
    // Read first: once it says that the room is over, nothing can come after what is read below.
    shared_memory::RoomState state = session_.room.state();
    const bool is_alive = !has_ended(state);
    // Whatever became of the room comes after all of its log.
    if (!read_log()) state = {.step = state.step};
    if (state.phase != shared_memory::RoomState::Phase::kRunning) log_.flush();
    checkpoints_.set_sparing(streams_.tight());
    checkpoints_.poll();
    marker_.poll(state);
    // Once the room has ended, that is up to the sender of the unsent folder.
    if (!session_.ended || unsent_.has_only_copy()) marker_.try_put_off_again();
    reporter_.poll();
    if (has_ended(state) && !std::exchange(session_.ended, true)) {
      reporter_.flush();
      pool_.hurry();
      history_.grew().notify();
    }
    first_packing_->poll({.are_flowing = streams_.flowing(),
                          .are_placed = streams_.are_placed(),
                          .have_lost_a_recorder = streams_.has_lost_a_recorder()});
    rescue_.poll();
    if (is_alive || unsent_.has_copy_of_end()) presence_.note_nothing_is_hidden();
    marks_.polled.notify();
  }

  os::Task<bool> is_awaited_at_next_poll() {
    co_await marks_.polled.wait();
    co_return marker_.is_awaited() || session_.ended;
  }

  os::Task<> room_ended() {
    while (!session_.ended) co_await marks_.polled.wait();
  }

  os::Task<bool> finished() {
    co_await room_ended();
    session_.closing = true;
    marks_.polled.notify();
    history_.grew().notify();
    const os::Time start = session_.now();
    os::Time deadline = start + session_.options.linger;
    for (os::Duration pause = kEndingPollInterval; session_.now() < deadline;) {
      if (unsent_.has_only_copy()) deadline = session_.now() + session_.options.linger;
      // The last report counts every screenshot, so it waits for them.
      if (clients_.drained()) reporter_.flush();
      const bool is_idle =
          marker_.idle() && (checkpoints_.idle() || session_.recipe.is_base_put_off);
      const bool is_drained = clients_.drained() && streams_.drained();
      if (is_idle && is_drained && marker_.put_off().empty()) {
        rescue_.remove();
        unsent_.remove();
        co_return true;
      }
      const bool is_refused = is_idle && !refusal().empty() && (is_drained || was_denied());
      if (is_refused && !unsent_.has_only_copy()) break;
      const bool is_sender = session_.options.is_from_unsent_file;
      if (has_lost_part_ && unsent_.has_copy_of_end()) break;
      if (is_sender && !was_answered() && session_.now() >= start + kSendersPatience) break;
      co_await os::sleep(session_.loop(), pause);
      pause = std::min(kPollInterval, pause + kEndingPollInterval);
    }
    co_return false;
  }

  os::Task<> keep_unsent() {
    is_stopping_ = true;
    while (!session_.ended && has_ended(session_.room.state())) {
      poll();
      trim();
    }
    return unsent_.keep();
  }
  std::string refusal() const {
    if (has_lost_part_ && unsent_.has_copy_of_end()) return std::string(kLostPart);
    if (!marker_.put_off().empty()) return "a mark was refused: " + marker_.put_off().front().text;
    const bool is_denied = unsent_.has_copy_of_end() && pool_.denial();
    return is_denied ? pool_.denial()->what() : "";
  }
  bool has_only_copy() const { return unsent_.has_only_copy(); }
  bool is_sending() const { return streams_.flowing(); }
  bool has_copy_of_end() const { return unsent_.has_copy_of_end(); }
  bool was_answered() const { return pool_.was_answered() || streams_.was_answered(); }
  ClientSink& clients() { return clients_; }

 private:
  // Then nothing else gets through either.
  bool was_denied() const {
    return pool_.denial() ||
           std::ranges::count(marker_.put_off(), "denied", &shared_memory::Answer::reason) > 0;
  }

  // Returns whether it has read all that there is.
  bool read_log() {
    has_backlog_ = false;
    if (session_.room.can_steps_wait() && !is_stopping_ && retention_.needs_time_for_log() &&
        session_.room.has_more_steps()) {
      session_.room.keep_steps_waiting();
      return false;
    }
    log_.poll();
    has_backlog_ = session_.room.has_more_steps();
    if (has_backlog_) backlog_found_.notify();
    return !has_backlog_;
  }

  void trim() {
    retention_.trim(marker_.wants(), !has_ended(session_.room.state()));
    marker_.note_steps_that_left();
  }

  os::Task<> keep_polling() {
    os::Time next_trim = session_.now();
    while (true) {
      poll();
      if (session_.now() >= next_trim) {
        trim();
        next_trim = session_.now() + kTrimInterval;
      }
      co_await backlog_found_.wait_for(has_backlog_ ? kBacklogPollInterval : kPollInterval);
    }
  }

  std::optional<Bytes> pack_again(const ObjectId& part) {
    if (!sources_) {
      log::warning("a part is damaged or gone on this disk, so its files are read again");
      sources_.emplace(
          session_.host.disk, session_.info, session_.room.start().game_path,
          PartSources::Objects{[this](const ObjectId& id) { return history_.read(id); },
                               [this](const ObjectId& id) { return on_disk_.raw_size_of(id); }});
    }
    return sources_->pack_again(part);
  }

  // Objects that have left the spool are passed on from the recorders that had the stream.
  os::Task<std::vector<Bytes>> read_objects(std::vector<ObjectId> ids) {
    std::vector<Bytes> contents;
    std::vector<protocol::Wanted> elsewhere;
    for (const ObjectId& id : ids) {
      const format::Object* const of_a_point = marks_.splits.find(id);
      contents.push_back(of_a_point ? of_a_point->content() : history_.read(id).value_or(""));
      if (contents.back().empty() && on_disk_.has(id))
        contents.back() = pack_again(id).value_or("");
      if (contents.back().empty()) elsewhere.push_back({id});
    }
    if (elsewhere.empty()) co_return contents;
    protocol::Fetcher fetcher(session_.host, pool_.used(), {}, session_.info.id());
    const protocol::Fetcher::Take take = [&](const format::Object& object) {
      contents.at(std::ranges::find(ids, object.id()) - ids.begin()) = object.content();
    };
    co_await fetcher.fetch(std::move(elsewhere), take);
    for (size_t i = 0; i < ids.size(); ++i) {
      if (!contents[i].empty() || !on_disk_.has(ids[i])) continue;
      has_lost_part_ = true;
      throw Error(Cause::kUnavailable, std::string(kLostPart));
    }
    co_return contents;
  }

  LiveSession session_;
  PartsOnDisk on_disk_{session_};
  History history_;
  std::optional<PartSources> sources_;
  Reporter reporter_;
  RescueKeeper rescue_{session_, history_};
  LogWriter log_{session_, history_, reporter_};
  CheckpointPicker checkpoints_{session_, history_};
  RecorderPool pool_{session_};
  protocol::ObjectSender object_sender_{session_.host, std::bind_front(&Parts::read_objects, this),
                                        session_.key()};
  Streams streams_{session_, history_, pool_, object_sender_};
  DiskWatch disk_watch_{{session_, history_, pool_, streams_}};
  CrowdWatch crowd_watch_{{session_, history_, pool_, streams_}};
  ClientPieces clients_{session_, history_, reporter_, streams_, object_sender_};
  Waypoints waypoints_{session_, history_, checkpoints_, streams_, object_sender_};
  Retention retention_{session_, history_, reporter_, streams_, clients_};
  MarkContext marks_{session_, history_, reporter_,      log_,    checkpoints_,
                     pool_,    streams_, object_sender_, clients_};
  Marker marker_{marks_};
  UnsentKeeper unsent_{marks_, marker_, clients_, rescue_};
  Presence presence_{session_};
  std::optional<FirstPacking> first_packing_;
  bool has_backlog_ = false;
  bool is_stopping_ = false;
  bool has_lost_part_ = false;  // That a recorder lacks too.
  os::Signal backlog_found_{session_.loop()};
  os::Scope task_{session_.loop()};
};

Uplink::Uplink(os::Host& host, UplinkOptions options, shared_memory::RoomFeed& room,
               std::shared_ptr<os::File> spool, const std::function<PackedStart()>& load_build)
    : parts_(
          std::make_unique<Parts>(host, std::move(options), room, std::move(spool), load_build)) {}

Uplink::~Uplink() = default;

os::Task<> Uplink::opened() { return parts_->opened(); }
void Uplink::poll() { parts_->poll(); }
os::Task<bool> Uplink::is_awaited_at_next_poll() { return parts_->is_awaited_at_next_poll(); }
os::Task<> Uplink::room_ended() { return parts_->room_ended(); }
os::Task<bool> Uplink::finished() { return parts_->finished(); }
os::Task<> Uplink::keep_unsent() { return parts_->keep_unsent(); }
std::string Uplink::refusal() const { return parts_->refusal(); }
bool Uplink::has_only_copy() const { return parts_->has_only_copy(); }
bool Uplink::is_sending() const { return parts_->is_sending(); }
bool Uplink::has_copy_of_end() const { return parts_->has_copy_of_end(); }
bool Uplink::was_answered() const { return parts_->was_answered(); }
ClientSink& Uplink::clients() { return parts_->clients(); }

}  // namespace tickrec::uplink
