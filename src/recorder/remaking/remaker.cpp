#include "recorder/remaking/remaker.hpp"

#include "base/log.hpp"
#include "base/text.hpp"
#include "format/checkpoint.hpp"
#include "format/recipe.hpp"
#include "recorder/store/listing.hpp"
#include "recorder/store/requests.hpp"
#include "sdk/capture/page_hash.hpp"

namespace tickrec::recorder {
namespace {

using namespace std::chrono_literals;
using protocol::MakeChunks;
using protocol::Remake;

// About 2 MB, so that buffers are used again, and a press soon has the worker to itself.
constexpr int kChunksInCall = 16;
constexpr size_t kMostWaiting = 256;
// A press that would wait for more worlds than this is better served by its room.
constexpr size_t kMostAwaitedPerLane = 3;
// A core that is shared with rooms has about a third to spare.
constexpr int kSlowdownBesideRooms = 3;
constexpr size_t kMostProvenBuilds = 256;
constexpr os::Duration kReadersTurnWait = 10s;
// A room that has sent nothing for so long will not have its recipe tried.
constexpr os::Duration kAbandonedAfter = 10s;
// Such trials then take a fifth of one lane at most.
constexpr int kRestPerTrialTime = 4;
// Keys that are not made in time are sent, which costs more. So they stop pausing this long before.
constexpr os::Duration kTimeAfterPauses = protocol::kYouth / 2;

// Hashes a key of chunk `index`. Throws kDamaged.
format::Chunk describe(const format::Object& key, size_t index, uint64_t world_bytes) {
  const size_t start = index * format::kChunkBytes;
  Bytes bytes(std::min(format::kChunkBytes, world_bytes - start), '\0');
  format::restore_key(key.content(), bytes);
  format::Chunk chunk;
  for (size_t at = 0; at + capture::kPageBytes <= bytes.size(); at += capture::kPageBytes)
    chunk.hash += capture::hash_page(&bytes[at], (start + at) / capture::kPageBytes);
  if (!is_zeroes(bytes)) chunk.key = {key.id(), static_cast<uint32_t>(key.size())};
  return chunk;
}

}  // namespace

// A job's place in the line of its urgency, and then its turn, until it is destroyed.
class Remaker::Turn {
 public:
  Turn(Remaker& remaker, const Job& job)
      : remaker_(remaker), job_(job), line_(remaker.lines_.at(job.urgency)) {
    if (line_.size() >= kMostWaiting) fail(Cause::kUnavailable, "{}", kTooBusy);
    line_.push_back(this);
  }
  Turn(const Turn&) = delete;
  ~Turn() {
    line_.remove(this);
    remaker_.changed_.notify();
  }

  bool has_come() const {
    return std::distance(line_.begin(), std::ranges::find(line_, this)) < remaker_.worker_.lanes();
  }
  os::Task<> wait() const {
    while (!has_come()) co_await wait_for_change();
  }
  os::Task<> wait_for_change() const {
    co_await remaker_.changed_.wait_until(job_.deadline);
    if (remaker_.host_.loop.now() >= job_.deadline) fail(Cause::kUnavailable, "{}", kTooBusy);
  }

  static constexpr std::string_view kTooBusy = "the recorder's worker is busy with other worlds";

 private:
  Remaker& remaker_;
  const Job& job_;
  std::list<const Turn*>& line_;
};

Remaker::Remaker(os::Host& host, Store& store, const protocol::RecorderInfo& self, Pause pause)
    : host_(host),
      store_(store),
      pause_(std::move(pause)),
      worker_(host, self),
      lives_(host.loop),
      untried_came_(host.loop),
      changed_(host.loop),
      tasks_(host.loop) {
  for (const auto& [id, session] : store.history.sessions()) {
    if (!session.recipe_has_worked() && recipe_of(store, id)) untried_.insert(id);
  }
  tasks_.spawn(try_abandoned_recipes());
}

void Remaker::note_stream(const protocol::Store& request) {
  const SessionId session(request.session().id());
  if (std::ranges::count(request.pieces(), format::Piece::RECIPE, &format::Piece::kind) > 0) {
    untried_.insert(session);
    untried_came_.notify();
  }
  if (request.repair()) return;
  const bool is_new = !request.borrow() && store_.history.find(session) == nullptr;
  if (is_new && format::may_be_only_a_recipe(request.session())) lives_.note_start(session);
  if (request.ended()) lives_.note_end(session);
}

os::Task<Remake::Reply> Remaker::answer(protocol::Caller caller, Remake request) {
  check(caller, request);
  const Urgency urgency = request.is_awaited()     ? MakeChunks::AWAITED
                          : request.keys().empty() ? MakeChunks::USUAL
                                                   : MakeChunks::IDLE_TIME;
  if (urgency == MakeChunks::AWAITED &&
      lines_[urgency].size() >= kMostAwaitedPerLane * worker_.lanes())
    fail(Cause::kUnavailable, "{}", Turn::kTooBusy);
  if (request.keys().empty() && !request.gets_ready())
    co_return co_await answer_trial(std::move(request), urgency, caller.gives_up);
  Remake::Reply reply;
  Job job{request.session(), urgency, caller.gives_up};
  if (request.gets_ready()) {
    MakeChunks warning = order(job);
    warning.set_gets_ready(true);
    co_await worker_.call(std::move(warning));
    co_return reply;
  }
  const Turn turn(*this, job);
  co_await turn.wait();
  co_await make_keys(job, std::deque(request.keys().begin(), request.keys().end()));
  reply.set_differs(job.differs);
  co_return reply;
}

os::Duration Remaker::time_to_get_ready(const Remake& request) {
  const format::SessionInfo& session = request.session();
  if (!request.gets_ready() || !format::may_be_only_a_recipe(session)) return {};
  return kSlowdownBesideRooms * format::time_to_make(session, session.world_bytes() / 2);
}

os::Task<Remake::Reply> Remaker::answer_trial(Remake request, Urgency urgency, os::Time deadline) {
  const auto has_build_worked = [&] {
    return worker_.is_there() && std::ranges::count(proven_builds_, request.session().build()) > 0;
  };
  Remake::Reply reply;
  if (request.build_will_do() && has_build_worked()) co_return reply;
  Job job{request.session(), urgency, deadline};
  const Turn turn(*this, job);
  while (!turn.has_come()) {
    co_await turn.wait_for_change();
    if (request.build_will_do() && has_build_worked()) co_return reply;
  }
  co_await try_recipe(job);
  reply.set_differs(job.differs);
  co_return reply;
}

MakeChunks Remaker::order(const Job& job) const {
  MakeChunks request;
  *request.mutable_session() = job.session;
  request.set_urgency(job.urgency);
  return request;
}

// Its part in this process has no priority of its own.
os::Task<> Remaker::give_way(const Job& job) {
  while (job.urgency == MakeChunks::IDLE_TIME &&
         host_.loop.now() + kTimeAfterPauses < job.deadline) {
    const os::Duration pause = pause_();
    if (pause == os::Duration()) break;
    co_await os::sleep(host_.loop, pause);
  }
  while (job.urgency == MakeChunks::IDLE_TIME && !lines_[MakeChunks::AWAITED].empty() &&
         host_.loop.now() < job.deadline)
    co_await changed_.wait_until(job.deadline);
  if (host_.loop.now() >= job.deadline) fail(Cause::kUnavailable, "{}", Turn::kTooBusy);
  const StoredSession* session = store_.history.find(SessionId(job.session.id()));
  if (job.urgency == MakeChunks::IDLE_TIME && session != nullptr && session->ended())
    fail(Cause::kUnavailable, "the room has ended, and cannot wait for idle time");
}

os::Task<> Remaker::finish(MakeChunks last) {
  last.set_is_last(true);
  co_await os::attempt(worker_.call(std::move(last)));
}

void Remaker::note_difference(Job& job, std::string_view why) {
  if (std::exchange(job.differs, true)) return;
  log::info("step 0 was not made again", "session", SessionId(job.session.id()), "why",
            printable(why));
}

// ---- Keys that a room has named ----

bool Remaker::is_lacked(const Remake::Key& key) const {
  const StoredObject* object = store_.objects.find(ObjectId(key.object()));
  return object != nullptr && !object->placed();
}

os::Task<> Remaker::make_keys(Job& job, std::deque<Remake::Key> keys) {
  co_await give_way(job);
  if (std::ranges::none_of(keys, std::bind_front(&Remaker::is_lacked, this))) co_return;
  os::Group<unsigned> lanes(host_.loop);
  for (unsigned lane = 0; lane < (job.urgency == MakeChunks::AWAITED ? worker_.lanes() : 1); ++lane)
    lanes.add(lane, make_some_keys(job, keys));
  while (const auto ended = co_await lanes.next()) {
    if (!ended->outcome) throw Error(ended->outcome.error());
  }
  tasks_.spawn(finish(order(job)));
}

// The room, or another on its map, may be sending some meanwhile.
os::Task<> Remaker::make_some_keys(Job& job, std::deque<Remake::Key>& keys) {
  while (!job.differs) {
    MakeChunks request = order(job);
    std::vector<ObjectId> named;
    for (; !keys.empty() && request.chunks_size() < kChunksInCall; keys.pop_front()) {
      if (!is_lacked(keys.front())) continue;
      request.add_chunks(keys.front().chunk());
      named.emplace_back(keys.front().object());
    }
    if (named.empty()) co_return;
    MakeChunks::Reply reply = co_await worker_.call(std::move(request));
    if (!reply.failure().empty()) co_return note_difference(job, reply.failure());
    const std::vector<format::Object> made = take_objects(*reply.mutable_keys());
    if (!std::ranges::equal(made, named, {}, &format::Object::id))
      co_return note_difference(job, "a chunk came out with other bytes");
    co_await store_.supply(made, job.urgency == MakeChunks::AWAITED);
    for (const format::Object& object : made) made_bytes_ += object.size();
    if (!keys.empty()) co_await give_way(job);
  }
}

// ---- Recipes ----

os::Task<StateHash> Remaker::hash_in_recipe(SessionId session) {
  const std::optional<format::Piece> recipe = recipe_of(store_, session);
  if (!recipe) fail(Cause::kNotFound, "the recipe of session {} is not here", session);
  const std::vector<Bytes> read = co_await store_.objects.read(to_ids<ObjectId>(recipe->objects()));
  co_return format::hash_in_recipe(read.front());
}

os::Task<> Remaker::try_recipe(Job& job) {
  const SessionId id(job.session.id());
  const StateHash hash = co_await hash_in_recipe(id);
  // Whatever the request says, a reader would be served by this.
  if (const StoredSession* session = store_.history.find(id)) job.session = session->info();
  MakeChunks request = order(job);
  request.set_wants_hash(true);
  request.set_is_last(true);
  const MakeChunks::Reply reply = co_await worker_.call(std::move(request));
  std::erase(proven_builds_, job.session.build());
  if (!reply.failure().empty() || StateHash{reply.hash()} != hash) {
    note_difference(job, reply.failure().empty() ? "it has another hash" : reply.failure());
    co_return note_failed_recipe(id);
  }
  store_.history.note_that_recipe_works(id);
  proven_builds_.push_back(job.session.build());
  if (proven_builds_.size() > kMostProvenBuilds) proven_builds_.pop_front();
}

void Remaker::note_failed_recipe(const SessionId& id) {
  const StoredSession* session = store_.history.find(id);
  if (session != nullptr && !session->recipe_has_worked()) store_.history.drop_recipe(id);
}

// One at a time, and the slower the rarer (rule 39).
os::Task<> Remaker::try_abandoned_recipes() {
  for (;;) {
    while (untried_.empty()) co_await untried_came_.wait();
    co_await os::sleep(host_.loop, kAbandonedAfter / 2);
    for (const SessionId& id : std::set(untried_)) {
      const StoredSession* session = store_.history.find(id);
      if (session == nullptr || session->recipe_has_worked() || !recipe_of(store_, id)) {
        untried_.erase(id);
      } else if (worker_.is_there() && session->heard <= host_.loop.now() - kAbandonedAfter &&
                 rests_on_untried_recipe(store_, id)) {
        const os::Time began = host_.loop.now();
        co_await os::attempt(try_abandoned_recipe(session->info()));
        co_await os::sleep(host_.loop, kRestPerTrialTime * (host_.loop.now() - began));
      }
    }
  }
}

os::Task<> Remaker::try_abandoned_recipe(format::SessionInfo session) {
  if (!format::may_be_only_a_recipe(session))
    co_return store_.history.drop_recipe(SessionId(session.id()));
  Job job{std::move(session), MakeChunks::USUAL, host_.loop.now() + kReadersTurnWait};
  const Turn turn(*this, job);
  co_await turn.wait();
  co_await try_recipe(job);
}

os::Task<> Remaker::make_first_base(SessionId session, StepRange steps) {
  if (!rests_on_recipe(store_, session, steps)) co_return;
  // It goes on if this caller gives up, so that the next one finds the base.
  if (making_bases_.insert(session).second)
    tasks_.spawn(make_base_for_readers(store_.history.find(session)->info()));
  while (making_bases_.contains(session)) co_await changed_.wait();
  if (!rests_on_recipe(store_, session, steps)) co_return;
  fail(Cause::kUnavailable, "session {} has only its recipe, and {}", session,
       worker_.is_there() ? "its worker did not make the world; see the recorder's log"
                          : "needs a worker on the recorder's machine");
}

os::Task<> Remaker::make_base_for_readers(format::SessionInfo session) {
  const SessionId id(session.id());
  const os::Outcome<> made = co_await os::attempt(make_whole_base(std::move(session)));
  if (!made)
    log::warning("a first base could not be made", "session", id, "why", made.error().what());
  making_bases_.erase(id);
  changed_.notify();
}

os::Task<> Remaker::make_whole_base(format::SessionInfo session) {
  const SessionId id(session.id());
  const Pager::Use use = co_await store_.pager.use(id);
  if (!format::may_be_only_a_recipe(session)) co_return store_.history.drop_recipe(id);
  Job job{session, MakeChunks::USUAL, host_.loop.now() + kReadersTurnWait};
  const Turn turn(*this, job);
  co_await turn.wait();
  const StateHash hash = co_await hash_in_recipe(id);
  const size_t chunks = format::chunk_count(session.world_bytes());
  format::CheckpointWriter writer(Step(), session.world_bytes());
  std::vector<format::Object> keys;
  uint64_t sum = 0;
  while (keys.size() < chunks && !job.differs) {
    MakeChunks request = order(job);
    for (size_t next = keys.size(); next < chunks && request.chunks_size() < kChunksInCall; ++next)
      request.add_chunks(next);
    request.set_is_last(keys.size() + request.chunks_size() == chunks);
    MakeChunks::Reply reply = co_await worker_.call(std::move(request));
    if (!reply.failure().empty()) note_difference(job, reply.failure());
    for (format::Object& key : take_objects(*reply.mutable_keys())) {
      const format::Chunk chunk = describe(key, keys.size(), session.world_bytes());
      sum += chunk.hash;
      writer.reuse(chunk);
      keys.push_back(std::move(key));
    }
  }
  if (job.differs || StateHash{sum} != hash) {
    note_failed_recipe(id);
    fail(Cause::kUnavailable, "the game does not make the room's world on this machine");
  }
  store_.history.note_that_recipe_works(id);
  format::Packed base = std::move(writer).finish(format::Piece::BASE);
  made_bytes_ += base.piece.bytes();
  std::ranges::move(keys, std::back_inserter(base.objects));
  co_await store_.add_made_base(id, std::move(base));
}

}  // namespace tickrec::recorder
