#include "rerun/replay/remake.hpp"

#include "base/limits.hpp"
#include "base/log.hpp"
#include "format/remakeable.hpp"
#include "format/stored_readings.hpp"
#include "rerun/process/player.hpp"

namespace tickrec::rerun {
namespace {

using namespace std::chrono_literals;

// For a process, and for the memory of its world. See journal/remaking-step-0.md.
constexpr os::Duration kTimeToStart = 5ms;
constexpr os::Duration kTimePerWorldMb = 400us;

}  // namespace

void create_step_0(const format::SessionInfo& session, BytesView readings,
                   std::future<SharedBytes>& library, const std::shared_ptr<WorldFile>& file) {
  constexpr std::string_view kOccasion = "while creating its world";
  Player maker({.start_timeout = 2s + 10 * std::chrono::microseconds(session.create_us()),
                .may_write_file = true},
               file);
  if (file->bytes().size() == session.world_bytes()) {
    std::ranges::fill(file->bytes(), '\0');
  } else {
    file->clear(session.world_bytes());
    file->find_memory();
  }
  maker.load(library.get());
  maker.send_set_up(readings);
  Order order;
  order.set_kind(Order::MEASURE);
  order.set_seed(session.seed());
  order.set_config(session.config());
  maker.send(order);
  const uint64_t world_bytes = maker.receive(kOccasion).world_bytes();
  if (world_bytes != session.world_bytes()) file->clear(world_bytes);  // It grew as it was made.
  order.set_kind(Order::CREATE_ONLY);
  maker.send(order);
  maker.receive(kOccasion);
}

std::vector<protocol::Wanted> objects_of(const format::SessionInfo& session,
                                         const format::Piece& checkpoint, bool remakeable) {
  // A piece gives only the size of all its objects, and most of that is usually its keys'.
  const std::set<ObjectId> keys = format::remakeable_objects(checkpoint);
  const uint64_t count = checkpoint.objects_size();
  const uint64_t chunks =
      std::clamp<uint64_t>(format::chunk_count(session.world_bytes()), keys.size() + 1, count);
  const uint64_t key_bytes = checkpoint.bytes() / (chunks + (count - chunks) / 8);
  const uint64_t other_bytes =
      (checkpoint.bytes() - key_bytes * keys.size()) / (count - keys.size());
  std::vector<protocol::Wanted> wanted;
  for (const Bytes& name : checkpoint.objects()) {
    const ObjectId id(name);
    if (keys.contains(id) == remakeable)
      wanted.push_back({id, remakeable ? key_bytes : other_bytes});
  }
  return wanted;
}

std::optional<os::Duration> time_to_remake(Recording& recording, const format::Piece& checkpoint,
                                           const format::Piece& build) {
  const format::SessionInfo& session = recording.session();
  if (session.create_us() == 0 || !session.parent_session().empty() ||
      recording.wants_stored_bytes())
    return std::nullopt;
  os::Duration time = kTimeToStart + std::chrono::microseconds(session.create_us()) +
                      kTimePerWorldMb * (session.world_bytes() / limits::kMiB);
  std::vector<protocol::Wanted> files;
  const std::vector<ObjectId> ids = format::objects_of_readings(session.set_up_readings());
  files.reserve(ids.size());
  for (const ObjectId& id : ids) files.push_back({id, build.bytes() / ids.size()});
  time += recording.time_to_fetch(files);
  if (time >= recording.time_to_fetch(objects_of(session, checkpoint, true))) return std::nullopt;
  return time;
}

std::future<bool> remake_step_0(Recording& recording, std::future<SharedBytes> library,
                                std::shared_ptr<WorldFile> file) {
  const auto succeeds = [](const auto& work) {
    try {
      work();
      return true;
    } catch (const Error& error) {
      log::debug("step 0 was not made again", "why", error.what());
      return false;
    } catch (const std::future_error&) {
      return false;
    }
  };
  BytesView readings;
  const bool has_readings = succeeds([&] { readings = recording.set_up_readings(); });
  // Its process has ended before any byte is checked.
  return std::async(
      std::launch::async, [=, session = recording.session(), library = std::move(library),
                           file = std::move(file)]() mutable {
        return has_readings && succeeds([&] { create_step_0(session, readings, library, file); });
      });
}

KnownWorld as_step_0(std::shared_ptr<WorldFile> file, const format::Piece& checkpoint,
                     const format::Manifest& manifest) {
  const std::set<ObjectId> keys = format::remakeable_objects(checkpoint);
  KnownWorld made{std::move(file)};
  for (const format::Chunk& chunk : manifest.chunks) {
    const bool is_made = chunk.key && keys.contains(chunk.key->id);
    made.chunks.push_back(is_made ? std::optional(format::Chunk{.key = chunk.key}) : std::nullopt);
  }
  return made;
}

}  // namespace tickrec::rerun
