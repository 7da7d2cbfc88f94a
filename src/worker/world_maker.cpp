#include "worker/world_maker.hpp"

#include <sys/eventfd.h>
#include <unistd.h>

#include <atomic>
#include <thread>

#include "format/build.hpp"
#include "format/checkpoint.hpp"
#include "format/recipe.hpp"
#include "format/stored_readings.hpp"
#include "protocol/fetcher.hpp"
#include "rerun/process/stop.hpp"
#include "rerun/replay/remake.hpp"
#include "sdk/capture/page_hash.hpp"

namespace tickrec::worker {
namespace {

using namespace std::chrono_literals;
using protocol::MakeChunks;

// A recorder asks for the next chunks at once, unless a press has come between.
constexpr os::Duration kKeptFor = 3s;
// Recorders ask for fewer. This is for a machine that has many of them.
constexpr size_t kMostWorlds = 32;
constexpr size_t kMostWorldsToGetReady = 6;
constexpr size_t kMostSpareFiles = 2;
constexpr int kMostChunks = 128;
constexpr int kNicenessOfIdleTime = 9;

// Throws what `work` does. Cancelling it waits for the thread.
os::Task<> on_a_thread(os::RealHost& real, MakeChunks::Urgency urgency,
                       std::function<void()> work) {
  const Fd finished(eventfd(0, EFD_CLOEXEC), "start a thread");
  std::exception_ptr failure;
  std::jthread thread([&] {
    // Of this thread, and all that it starts.
    if (urgency == MakeChunks::IDLE_TIME) std::ignore = nice(kNicenessOfIdleTime);
    try {
      work();
    } catch (const Error&) {
      failure = std::current_exception();
    } catch (const std::exception& error) {
      failure = std::make_exception_ptr(Error(Cause::kSystem, error.what()));
    }
    eventfd_write(finished.get(), 1);
  });
  co_await real.readable(finished.get());
  thread.join();
  if (failure) std::rethrow_exception(failure);
}

// Only such a world is worth memory that nobody may need.
bool is_small(const MakeChunks& request) { return format::may_be_only_a_recipe(request.session()); }

Bytes key_of(const rerun::WorldFile& world, size_t chunk) {
  const std::span<char> bytes = format::chunk_of(world.bytes(), chunk);
  return format::encode_key(bytes);
}

}  // namespace

struct WorldMaker::World {
  explicit World(os::Loop& loop) : changed(loop) {}

  std::shared_ptr<rerun::WorldFile> file;  // Once it is made.
  std::string failure;                     // The game's own.
  std::optional<Error> error;              // Any other.
  bool has_ended = false;                  // Its making.
  std::vector<Bytes> keys;                 // Of its first chunks, packed before any was asked for.
  std::atomic<bool> is_asked_for = false;
  os::Time kept_until;
  os::Signal changed;
};

WorldMaker::WorldMaker(os::RealHost& real, std::function<void()> on_change)
    : real_(real), on_change_(std::move(on_change)), tasks_(real.loop()) {}

WorldMaker::~WorldMaker() = default;

std::optional<MakeChunks::Urgency> WorldMaker::urgency() const {
  std::optional<MakeChunks::Urgency> highest;
  for (const auto& [key, world] : worlds_) highest = std::max(highest, std::optional(key.second));
  return highest;
}

os::Task<MakeChunks::Reply> WorldMaker::answer(MakeChunks request) {
  const size_t chunks = format::chunk_count(request.session().world_bytes());
  if (!format::has_recipe(request.session()) || request.chunks_size() > kMostChunks ||
      std::ranges::any_of(request.chunks(), [&](uint32_t chunk) { return chunk >= chunks; }))
    fail(Cause::kInvalid, "these are no chunks of a world that can be made");
  const Key key(SessionId(request.session().id()), request.urgency());
  const bool wants_any = request.wants_hash() || !request.chunks().empty();
  MakeChunks::Reply reply;
  if (request.gets_ready() && is_small(request) && worlds_.size() < kMostWorldsToGetReady)
    find_or_start(key, request);
  if (request.gets_ready() || (!wants_any && !worlds_.contains(key))) co_return reply;

  const std::shared_ptr<World> world = find_or_start(key, request);
  world->is_asked_for = true;
  while (!world->has_ended) co_await world->changed.wait();
  const std::shared_ptr<const rerun::WorldFile> file = world->file;
  world->kept_until = real_.loop().now() + (request.is_last() || !file ? 0s : kKeptFor);
  world->changed.notify();
  if (world->error) throw Error(*world->error);
  reply.set_failure(world->failure);
  if (!file || !wants_any) co_return reply;
  const std::function<void()> pack = [&] {
    if (request.wants_hash())
      reply.set_hash(static_cast<uint64_t>(capture::hash_from_scratch(file->bytes())));
    for (const uint32_t chunk : request.chunks())
      reply.add_keys(chunk < world->keys.size() ? world->keys[chunk] : key_of(*file, chunk));
  };
  co_await on_a_thread(real_, request.urgency(), pack);
  co_return reply;
}

std::shared_ptr<WorldMaker::World> WorldMaker::find_or_start(const Key& key,
                                                             const MakeChunks& request) {
  if (const auto found = worlds_.find(key); found != worlds_.end()) return found->second;
  if (worlds_.size() >= kMostWorlds) fail(Cause::kRefused, "this worker has too many worlds");
  tasks_.spawn(keep(key, request));
  const auto world = worlds_[key] = std::make_shared<World>(real_.loop());
  on_change_();
  return world;
}

os::Task<> WorldMaker::keep(Key key, MakeChunks request) {
  World& world = *worlds_.at(key);
  const os::Outcome<> made = co_await os::attempt(make(world, request));
  // A recorder takes kUnavailable to mean that this worker is gone.
  if (!made) world.error.emplace(Cause::kSystem, made.error().what());
  world.has_ended = true;
  world.kept_until = real_.loop().now() + kKeptFor;
  world.changed.notify();
  while (real_.loop().now() < world.kept_until) co_await world.changed.wait_until(world.kept_until);
  if (world.file && is_small(request)) spare_files_.push_back(world.file);
  if (spare_files_.size() > kMostSpareFiles) spare_files_.pop_front();
  worlds_.erase(key);
  on_change_();
  const os::Time until = real_.loop().now() + kKeptFor;
  spare_until_ = until;
  co_await os::sleep_until(real_.loop(), until);
  if (spare_until_ == until) spare_files_.clear();
}

// Finding and freeing a world's memory takes twice as long as the reference game does to fill it.
std::shared_ptr<rerun::WorldFile> WorldMaker::take_file(uint64_t world_bytes) {
  const auto spare = std::ranges::find_if(spare_files_, [&](const auto& file) {
    return file.use_count() == 1 && file->bytes().size() == world_bytes;
  });
  if (spare == spare_files_.end()) return std::make_shared<rerun::WorldFile>();
  std::shared_ptr<rerun::WorldFile> file = std::move(*spare);
  spare_files_.erase(spare);
  return file;
}

os::Task<> WorldMaker::make(World& world, const MakeChunks& request) {
  const format::SessionInfo& session = request.session();
  protocol::Fetcher fetcher(real_.host(), {request.recorder()}, {}, session.id());
  std::vector<ObjectId> ids(1, ObjectId(session.build()));
  const std::vector<format::Object> root = co_await fetcher.fetch_all(ids);
  const format::BuildManifest build =
      format::parse_build(BuildId(session.build()), root.front().content());
  ids = format::build_objects(build, format::DebugInfo::kWithout);
  std::ranges::copy(format::objects_of_readings(session.set_up_readings()),
                    std::back_inserter(ids));
  std::vector<format::Object> objects = co_await fetcher.fetch_all(ids);
  const auto content_of = [&](const ObjectId& id) -> BytesView {
    return std::ranges::find(objects, id, &format::Object::id)->content();
  };
  ids = format::further_objects_of_readings(session.set_up_readings(), content_of);
  if (!ids.empty()) {
    const std::vector<format::Object> files = co_await fetcher.fetch_all(ids);
    objects.insert(objects.end(), files.begin(), files.end());
  }

  const std::shared_ptr<rerun::WorldFile> file = take_file(session.world_bytes());
  const std::function<void()> create = [&] {
    std::promise<SharedBytes> library;
    library.set_value(format::unpack_build(build, format::DebugInfo::kWithout, content_of));
    std::future<SharedBytes> unpacked = library.get_future();
    try {
      const rerun::SetUp set_up(session.set_up_readings(), content_of);
      rerun::create_step_0(session, set_up.readings(), unpacked, file);
    } catch (const rerun::GameDidNotStart& error) {
      world.failure = error.what();
      return;
    }
    file->follow_size();
    if (file->bytes().size() != session.world_bytes()) {
      world.failure = "its world has another size";
      return;
    }
    world.file = file;
    while (!world.is_asked_for && world.keys.size() < format::chunk_count(session.world_bytes()))
      world.keys.push_back(key_of(*file, world.keys.size()));
  };
  co_await on_a_thread(real_, request.urgency(), create);
}

}  // namespace tickrec::worker
