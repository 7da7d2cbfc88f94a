#include "rerun/replay/opening.hpp"

#include <set>

#include "base/limits.hpp"
#include "base/log.hpp"
#include "format/stored_readings.hpp"
#include "rerun/replay/large_build.hpp"
#include "rerun/replay/remake.hpp"

namespace tickrec::rerun {
namespace {

using namespace std::chrono_literals;

// Up to this size, fetching a build's debug information costs less than learning which part it is.
constexpr uint64_t kSmallBuildBytes = 1 << 20;
// A world is restored whole if it is smaller, or has changed in more of its chunks.
constexpr int kObjectsWorthPaging = 32;
constexpr int kObjectsForEachChanged = 4;
// All that differs from step 0 comes with a point's own objects, if it is only so many times those.
constexpr size_t kObjectsAlongWithEach = 5;
// What one core takes to receive, check and restore a compressed megabyte.
constexpr os::Duration kTimeToRestoreMb = 15ms;
// An uplink gives up packing a shortcut after as long.
constexpr os::Duration kMostPatience = 10s;
constexpr os::Duration kPatienceWithOneHolder = 3s;  // That of the split points.
constexpr os::Duration kTimeToStart = 20ms;  // For a command, its connections and its player.
// Of objects that wait in memory for a world to put them in.
constexpr uint64_t kMostBytesKept = 64 << 20;

// A shortcut that is on its way is worth waiting for as long as doing without it would take. If it
// never comes, the re-run is then about twice as slow as it could have been.
os::Duration patience_for(const Recording& recording, const format::WindowPlan& plan) {
  if (!plan.shortcut || !plan.base) return {};
  // It has one copy, so this also ends the wait for a holder that has frozen.
  if (recording.is_split_point(*plan.shortcut)) {
    const uint64_t steps = Step(plan.shortcut->steps().first()) - recording.window().first;
    return std::clamp(recording.time_to_play(steps), kPatienceWithOneHolder, kMostPatience);
  }
  if (!recording.is_on_its_way(*plan.shortcut)) return {};
  const std::set<BytesView> shared(plan.shortcut->objects().begin(),
                                   plan.shortcut->objects().end());
  const auto own = std::ranges::count_if(plan.base->objects(),
                                         [&](BytesView id) { return !shared.contains(id); });
  const auto own_mb =
      static_cast<int64_t>(plan.base->bytes() / limits::kMiB) * own / plan.base->objects_size();
  const uint64_t steps = plan.shortcut->steps().first() - plan.base->steps().first();
  return std::min(recording.time_to_play(steps) + own_mb * kTimeToRestoreMb, kMostPatience);
}

void await_late_shortcut(Recording& recording, StepRange steps) {
  const std::optional<Step> late = recording.late_shortcut();
  if (!late || *late > steps.first) return;
  const Step nearest(recording.plan(steps).checkpoint().steps().first());
  if (nearest < *late)
    recording.await_late_shortcut(std::min(recording.time_to_play(*late - nearest), kMostPatience));
}

// The manifest, and the objects that are newer than the checkpoint before. Nothing if paging is not
// worth it.
std::vector<protocol::Wanted> wanted_before_paging(const format::Piece& checkpoint,
                                                   const std::optional<format::Piece>& before) {
  if (!before || checkpoint.objects_size() < kObjectsWorthPaging) return {};
  const std::set<BytesView> old(before->objects().begin() + 1, before->objects().end());
  std::vector<protocol::Wanted> wanted;
  protocol::want(wanted, checkpoint);
  std::erase_if(wanted, [&](const auto& object) { return old.contains(object.id.view()); });
  if (std::ssize(wanted) * kObjectsForEachChanged > checkpoint.objects_size()) return {};
  return wanted;
}

format::Manifest read_manifest(const format::Piece& checkpoint, BytesView content) {
  format::Manifest manifest = format::decode_manifest(content);
  if (const Step step(checkpoint.steps().first()); manifest.step != step) {
    fail(Cause::kDamaged, "the checkpoint of step {} is that of step {}", step, manifest.step);
  }
  return manifest;
}

SharedBytes unpack_library(Recording& recording, const format::Piece& build,
                           format::DebugInfo debug_info, Objects& objects) {
  const format::BuildManifest manifest = format::parse_build(
      BuildId(recording.session().build()), objects.at(ObjectId(build.objects(0))).content());
  if (is_large(manifest)) return large_library(recording, build, manifest, debug_info);
  std::vector<protocol::Wanted> wanted;
  for (const ObjectId& id : format::build_objects(manifest, debug_info)) {
    if (!objects.contains(id)) wanted.push_back({id, build.bytes() / build.objects_size()});
  }
  const auto keep = [&](format::Object object) { objects.emplace(object.id(), object); };
  if (!wanted.empty()) recording.fetch_all(wanted, keep, "the build");
  return format::unpack_build(manifest, debug_info, [&](const ObjectId& id) -> BytesView {
    return objects.at(id).content();
  });
}

// One attempt at the checkpoint of a plan.
class Opener {
 public:
  Opener(Recording& recording, StepRange steps, Restoring restoring)
      : recording_(recording),
        plan_(recording.plan(steps)),
        checkpoint_(plan_.checkpoint()),
        step_(checkpoint_.steps().first()),
        is_split_point_(recording.is_split_point(checkpoint_)),
        restoring_(restoring),
        patience_(patience_for(recording, plan_)),
        time_to_remake_(time_to_remake(recording, checkpoint_, *plan_.build)) {
    const bool is_on_one_core = restoring == Restoring::kOnOneCore;
    if (restoring != Restoring::kOnDemand && !is_on_one_core) return;
    if (time_to_remake_ &&
        (recording.round_trip() > protocol::kFar || (is_on_one_core && !is_split_point_)))
      return;
    std::optional<format::Piece> before = plan_.base;
    if (is_split_point_ && before) before = recording.plan({step_ - 1, steps.last}).checkpoint();
    likely_ = wanted_before_paging(checkpoint_, before);
    // Most chunks may have several objects.
    if (likely_.size() * kObjectsForEachChanged >
            format::chunk_count(recording.session().world_bytes()) &&
        likely_.size() > kObjectsWorthPaging)
      likely_.clear();
  }

  os::Duration expected_time(bool as_a_point) const {
    if (!likely_.empty() && (is_split_point_ || as_a_point))
      return kTimeToStart + recording_.time_to_fetch(likely_) * 2;
    const auto time_for = [&](bool remakeable) {
      return recording_.time_to_fetch(objects_of(recording_.session(), checkpoint_, remakeable));
    };
    return kTimeToStart + time_for(false) + time_to_remake_.value_or(time_for(true));
  }

  // Nothing if some objects were missing, which the recording has then been told.
  std::optional<Opening> open(format::DebugInfo debug_info,
                              const std::shared_ptr<WorldFile>& world) {
    Opening opening{.step = step_, .log_cursor = LogCursor(recording_, plan_)};
    if (likely_.empty() && time_to_remake_)
      remaking_ = remake_step_0(recording_, library_.emplace().get_future(), world);
    if (!fetch_first(opening, world)) return std::nullopt;
    opening.log_cursor.take_next(objects_);
    opening.library = unpack_library(recording_, *plan_.build, debug_info, objects_);
    if (!restorer_) manifest_ = read_manifest(checkpoint_, objects_.at(root()).content());
    if (!likely_.empty()) {
      opening.pager = start_paging(opening.library, *world);
    } else {
      if (!restorer_ && !restore(all_chunks(manifest_), *world, remake(opening.library, world)))
        return std::nullopt;
      if (const std::vector<size_t> unmatched = restorer_->finish(); !unmatched.empty()) {
        log::debug("step 0 was made otherwise than in the room", "chunks", unmatched.size());
        if (!restore(unmatched, *world, {})) return std::nullopt;
        const bool has_all = restorer_->finish().empty();
        TICKREC_ASSERT(has_all);  // Rule 32.
      }
    }
    opening.hash = manifest_.hash();
    opening.manifest = manifest_;
    return opening;
  }

 private:
  ObjectId root() const { return ObjectId(checkpoint_.objects(0)); }

  bool fetch(std::vector<protocol::Wanted> wanted, const protocol::Fetcher::Take& take) {
    // A shortcut that no hold keeps may never have arrived, and the base will do.
    if (plan_.shortcut && plan_.base && recording_.is_only_a_hint(checkpoint_)) {
      const std::set<BytesView> own(checkpoint_.objects().begin(), checkpoint_.objects().end());
      for (protocol::Wanted& object : wanted) object.is_optional = own.contains(object.id.view());
    }
    std::vector<ObjectId> missing = recording_.fetch(std::move(wanted), take, patience_);
    std::erase_if(missing, [this](const ObjectId& id) { return optional_.contains(id); });
    if (!missing.empty()) recording_.do_without(missing, plan_.asked);
    return missing.empty();
  }

  // All that is known to be needed, in one go. A world that comes whole is unpacked as it arrives.
  bool fetch_first(Opening& opening, const std::shared_ptr<WorldFile>& world) {
    std::vector<protocol::Wanted> wanted{{root(), 1}};
    if (plan_.build->bytes() <= kSmallBuildBytes) {
      protocol::want(wanted, *plan_.build);
    } else {
      wanted.push_back({ObjectId(plan_.build->objects(0)), 1});
    }
    std::ranges::copy(opening.log_cursor.next_wanted(), std::back_inserter(wanted));
    std::set<ObjectId> to_keep;
    for (const protocol::Wanted& object : wanted) to_keep.insert(object.id);
    const bool comes_whole = likely_.empty() && !time_to_remake_;
    if (comes_whole) protocol::want(wanted, checkpoint_);
    uint64_t bytes = 0;
    for (const protocol::Wanted& object : likely_.empty() && !comes_whole
                                              ? objects_of(recording_.session(), checkpoint_, false)
                                              : likely_) {
      bytes += object.bytes;
      if (bytes <= kMostBytesKept) wanted.push_back(object);
    }
    if (is_split_point_) want_what_changes_rest_on(wanted);
    want_split_points(wanted);
    return fetch(std::move(wanted), [&](const format::Object& object) {
      if (optional_.contains(object.id()))
        return void(opening.of_split_points.emplace(object.id(), object));
      if (!restorer_ || to_keep.contains(object.id())) objects_.emplace(object.id(), object);
      if (restorer_) return restorer_->take(object);
      give_library_if_possible();
      if (!comes_whole || object.id() != root()) return;
      manifest_ = read_manifest(checkpoint_, object.content());
      world->clear(manifest_.world_bytes);
      start_restorer(all_chunks(manifest_), *world, {});
    });
  }

  // A point has only deltas, and its manifest says which keys they need. Where the game keeps
  // rewriting the same chunks, that is plain without it, which saves a round trip.
  void want_what_changes_rest_on(std::vector<protocol::Wanted>& wanted) const {
    const auto changed = objects_of(recording_.session(), checkpoint_, false);
    if (changed.size() <= kObjectsAlongWithEach * likely_.size() &&
        changed.size() * format::kChunkBytes <= kMostBytesKept)
      std::ranges::copy(changed, std::back_inserter(wanted));
  }

  // From afar, a fetch of their own would cost them several more round trips.
  void want_split_points(std::vector<protocol::Wanted>& wanted) {
    if (restoring_ != Restoring::kForSplitting || recording_.round_trip() <= protocol::kFar) return;
    const std::set<BytesView> own(checkpoint_.objects().begin(), checkpoint_.objects().end());
    for (const format::Piece& point : recording_.known_pieces()) {
      const Step step(point.steps().first());
      if (!recording_.is_split_point(point) || step <= step_ || step >= plan_.asked.last) continue;
      std::vector<protocol::Wanted> all;
      protocol::want(all, point);
      for (const protocol::Wanted& object : all) {
        if (!own.contains(object.id.view()) && optional_.insert(object.id).second)
          wanted.push_back(object);
      }
      patience_ = std::max(patience_, kPatienceWithOneHolder);
    }
  }

  // While the rest is still arriving.
  void give_library_if_possible() {
    const auto has_arrived = [this](BytesView id) { return objects_.contains(ObjectId(id)); };
    if (library_ && std::ranges::all_of(plan_.build->objects(), has_arrived))
      give_library(unpack_library(recording_, *plan_.build, format::DebugInfo::kWithout, objects_));
  }
  void give_library(const SharedBytes& library) {
    if (library_) std::exchange(library_, std::nullopt)->set_value(library);
  }

  void start_restorer(const std::vector<size_t>& chunks, WorldFile& world,
                      const KnownWorld& known) {
    restorer_.emplace(manifest_, chunks, &world, known);
    for (const auto& [id, object] : objects_) restorer_->take(object);
  }

  bool restore(const std::vector<size_t>& chunks, WorldFile& world, const KnownWorld& known) {
    start_restorer(chunks, world, known);
    return fetch(restorer_->wanted(),
                 [this](const format::Object& object) { restorer_->take(object); });
  }

  // In the very file that the game will play from.
  KnownWorld remake(const SharedBytes& library, const std::shared_ptr<WorldFile>& world) {
    give_library(library);
    if (!remaking_.get() || world->view().size() > manifest_.world_bytes) {
      world->clear(manifest_.world_bytes);
      return {};
    }
    world->grow(manifest_.world_bytes);
    return as_step_0(world, checkpoint_, manifest_);
  }

  // The window's first part checks what no part touches, and the others join it by their hashes.
  std::unique_ptr<Pager> start_paging(const SharedBytes& library, WorldFile& world) const {
    Pager::Options options{.patience = patience_, .checks_the_rest = !is_split_point_};
    if (time_to_remake_) {
      options.remake = [&recording = recording_, library, checkpoint = checkpoint_,
                        manifest = manifest_] {
        const auto file = std::make_shared<WorldFile>();
        std::promise<SharedBytes> given;
        given.set_value(library);
        return remake_step_0(recording, given.get_future(), file).get()
                   ? as_step_0(file, checkpoint, manifest)
                   : KnownWorld();
      };
    }
    world.clear(manifest_.world_bytes);
    return std::make_unique<Pager>(recording_, manifest_, world, objects_, std::move(options));
  }

  Recording& recording_;
  const format::WindowPlan plan_;
  const format::Piece& checkpoint_;
  const Step step_;
  const bool is_split_point_;
  const Restoring restoring_;
  os::Duration patience_;
  const std::optional<os::Duration> time_to_remake_;
  std::vector<protocol::Wanted> likely_;  // If there are any, the world is restored on demand.
  std::set<ObjectId> optional_;           // Fetched along, for later parts of the window.
  Objects objects_;
  std::future<bool> remaking_;
  std::optional<std::promise<SharedBytes>>
      library_;  // That waits for it, so it must be destroyed first.
  format::Manifest manifest_;
  std::optional<Restorer> restorer_;
};

}  // namespace

Opening open_steps(Recording& recording, StepRange steps, format::DebugInfo debug_info,
                   const std::shared_ptr<WorldFile>& world, Restoring restoring) {
  recording.await_split_points({steps.first, steps.first + 1});
  await_late_shortcut(recording, steps);
  for (;;) {  // Each round gains a holder or loses a piece, until there is no plan.
    auto opening = Opener(recording, steps, restoring).open(debug_info, world);
    if (opening) return std::move(*opening);
  }
}

SharedBytes fetch_library(Recording& recording, StepRange steps) {
  const format::Piece build = recording.plan(steps).build.value();
  Objects objects;
  recording.fetch_all(
      {{ObjectId(build.objects(0)), build.bytes() / build.objects_size()}},
      [&](format::Object manifest) { objects.emplace(manifest.id(), manifest); }, "the build");
  return unpack_library(recording, build, format::DebugInfo::kWith, objects);
}

os::Duration time_to_open(Recording& recording, StepRange steps) {
  return Opener(recording, steps, Restoring::kOnOneCore).expected_time(false);
}

// A point is restored as the checkpoint before it would be, but nothing checks the rest.
os::Duration time_to_open_a_point(Recording& recording, StepRange steps) {
  return Opener(recording, steps, Restoring::kOnDemand).expected_time(true);
}

}  // namespace tickrec::rerun
