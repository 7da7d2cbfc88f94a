#include "rerun/replay/opening.hpp"

#include <numeric>
#include <set>

#include "base/limits.hpp"
#include "rerun/replay/restorer.hpp"

namespace tickrec::rerun {
namespace {

using namespace std::chrono_literals;

// Up to this size, fetching a build's debug information costs less than learning which part it is.
constexpr uint64_t kSmallBuildBytes = 1 << 20;
// A world is restored whole if it is smaller, or has changed in more of its chunks.
constexpr int kObjectsWorthPaging = 32;
constexpr int kObjectsForEachChanged = 4;
// What one core takes to receive, check and restore a compressed megabyte.
constexpr os::Duration kTimeToRestoreMb = 15ms;
// An uplink gives up packing a shortcut after as long.
constexpr os::Duration kMostPatience = 10s;

// A shortcut that is on its way is worth waiting for as long as doing without it would take. If it
// never comes, the re-run is then about twice as slow as it could have been.
os::Duration patience_for(const Recording& recording, const format::WindowPlan& plan) {
  if (!plan.shortcut || !plan.base || !recording.is_on_its_way(*plan.shortcut)) return {};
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

// The manifest, and the objects that are newer than the base. Nothing if paging is not worth it.
std::vector<protocol::Wanted> wanted_before_paging(const format::WindowPlan& plan) {
  const format::Piece& checkpoint = plan.checkpoint();
  if (!plan.base || checkpoint.objects_size() < kObjectsWorthPaging) return {};
  const std::set<BytesView> old(plan.base->objects().begin() + 1, plan.base->objects().end());
  std::vector<protocol::Wanted> wanted;
  protocol::want(wanted, checkpoint);
  std::erase_if(wanted, [&](const auto& object) { return old.contains(object.id.view()); });
  if (std::ssize(wanted) * kObjectsForEachChanged > checkpoint.objects_size()) return {};
  return wanted;
}

format::Manifest read_manifest(const format::Piece& checkpoint, BytesView content,
                               WorldFile& world) {
  format::Manifest manifest = format::decode_manifest(content);
  if (const Step step(checkpoint.steps().first()); manifest.step != step) {
    fail(Cause::kDamaged, "the checkpoint of step {} is that of step {}", step, manifest.step);
  }
  world.clear(manifest.world_bytes);
  return manifest;
}

// Restores all of a checkpoint, from objects that may come before its manifest.
class WholeRestore {
 public:
  WholeRestore(const format::Piece& checkpoint, WorldFile& world)
      : checkpoint_(checkpoint), world_(world) {}

  void take(const format::Object& object) {
    if (restorer_) return restorer_->take(object);
    if (object.id().view() != checkpoint_.objects(0)) return early_.push_back(object);
    manifest_ = read_manifest(checkpoint_, object.content(), world_);
    std::vector<size_t> chunks(manifest_.chunks.size());
    std::iota(chunks.begin(), chunks.end(), 0);
    restorer_.emplace(manifest_, chunks, &world_);
    for (const format::Object& early : std::exchange(early_, {})) restorer_->take(early);
  }

  StateHash finish() {
    restorer_.value().finish();
    return manifest_.hash();
  }

 private:
  const format::Piece& checkpoint_;
  WorldFile& world_;
  std::vector<format::Object> early_;
  format::Manifest manifest_;
  std::optional<Restorer> restorer_;
};

Bytes unpack_library(Recording& recording, const format::Piece& build, format::DebugInfo debug_info,
                     Objects& objects) {
  const format::BuildManifest manifest = format::parse_build(
      BuildId(recording.session().build()), objects.at(ObjectId(build.objects(0))).content());
  std::vector<protocol::Wanted> wanted;
  for (const ObjectId& id : format::build_objects(manifest, debug_info)) {
    if (!objects.contains(id)) wanted.push_back({id, build.bytes() / build.objects_size()});
  }
  const auto keep = [&](format::Object object) { objects.emplace(object.id(), object); };
  recording.fetch_all(wanted, keep, "the build");
  return format::unpack_build(manifest, debug_info, [&](const ObjectId& id) -> BytesView {
    return objects.at(id).content();
  });
}

// Nothing if some objects were missing, which `recording` has then been told.
std::optional<Opening> try_to_open(Recording& recording, StepRange steps,
                                   format::DebugInfo debug_info, WorldFile& world,
                                   Restoring restoring) {
  const format::WindowPlan plan = recording.plan(steps);
  const format::Piece& checkpoint = plan.checkpoint();
  Opening opening{.step = Step(checkpoint.steps().first()),
                  .log_cursor = LogCursor(recording, plan)};
  std::vector<protocol::Wanted> wanted;
  if (restoring == Restoring::kOnDemand) wanted = wanted_before_paging(plan);
  const bool pages = !wanted.empty();
  std::ranges::copy(opening.log_cursor.next_wanted(), std::back_inserter(wanted));
  if (plan.build->bytes() <= kSmallBuildBytes) {
    protocol::want(wanted, *plan.build);
  } else {
    wanted.push_back({ObjectId(plan.build->objects(0)), 1});
  }
  std::set<ObjectId> to_keep;
  for (const protocol::Wanted& object : wanted) to_keep.insert(object.id);
  if (!pages) protocol::want(wanted, checkpoint);

  Objects objects;
  WholeRestore whole(checkpoint, world);
  const auto take = [&](const format::Object& object) {
    if (to_keep.contains(object.id())) objects.emplace(object.id(), object);
    if (!pages) whole.take(object);
  };
  const auto missing = recording.fetch(std::move(wanted), take, patience_for(recording, plan));
  if (!missing.empty()) {
    recording.do_without(missing, steps);
    return std::nullopt;
  }
  opening.log_cursor.take_next(objects);
  opening.library = unpack_library(recording, *plan.build, debug_info, objects);
  if (pages) {
    format::Manifest manifest =
        read_manifest(checkpoint, objects.at(ObjectId(checkpoint.objects(0))).content(), world);
    opening.hash = manifest.hash();
    opening.pager = std::make_unique<Pager>(recording, std::move(manifest), world, objects);
  } else {
    opening.hash = whole.finish();
  }
  return opening;
}

}  // namespace

Opening open_steps(Recording& recording, StepRange steps, format::DebugInfo debug_info,
                   WorldFile& world, Restoring restoring) {
  await_late_shortcut(recording, steps);
  for (;;) {  // Each round gains a holder or loses a piece, until there is no plan.
    auto opening = try_to_open(recording, steps, debug_info, world, restoring);
    if (opening) return std::move(*opening);
  }
}

}  // namespace tickrec::rerun
