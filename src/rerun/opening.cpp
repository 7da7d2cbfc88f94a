#include "rerun/opening.hpp"

#include <set>

#include "rerun/restorer.hpp"

namespace tickrec::rerun {
namespace {

using namespace std::chrono_literals;

// Up to this size, fetching a build's debug information costs less than learning which part it is.
constexpr uint64_t kSmallBuildBytes = 1 << 20;

// A shortcut that is on its way is worth a wait, but not as long as the steps that it saves.
os::Duration patience_to_save(uint64_t steps) { return std::min<os::Duration>(steps * 1ms, 1s); }

os::Duration patience_for(const Recording& recording, const format::WindowPlan& plan) {
  if (!plan.shortcut || !plan.base || !recording.is_on_its_way(*plan.shortcut)) return {};
  return patience_to_save(plan.shortcut->steps().first() - plan.base->steps().first());
}

// Meanwhile it fetches the base, whose chunks the shortcut reuses, and returns those.
Objects await_late_shortcut(Recording& recording, StepRange steps) {
  const std::optional<Step> late = recording.late_shortcut();
  if (!late || *late > steps.first) return {};
  const format::WindowPlan plan = recording.plan(steps);
  const Step nearest(plan.checkpoint().steps().first());
  if (nearest >= *late) return {};

  Objects early;
  std::vector<protocol::Wanted> wanted;
  protocol::want(wanted, plan.base.value_or(plan.checkpoint()));
  recording.fetch(wanted, [&](format::Object object) { early.emplace(object.id(), object); }, {});
  recording.await_late_shortcut(patience_to_save(*late - nearest));
  return early;
}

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

}  // namespace

Opening open_steps(Recording& recording, StepRange steps, format::DebugInfo debug_info,
                   WorldFile& world) {
  const Objects early = await_late_shortcut(recording, steps);
  for (;;) {  // Each round gains a holder or loses a piece, until there is no plan.
    const format::WindowPlan plan = recording.plan(steps);
    Tape tape(recording, plan);
    std::vector<protocol::Wanted> wanted = tape.next_wanted();
    if (plan.build->bytes() <= kSmallBuildBytes) {
      protocol::want(wanted, *plan.build);
    } else {
      wanted.push_back({ObjectId(plan.build->objects(0)), 1});
    }
    std::set<ObjectId> to_keep;
    for (const protocol::Wanted& object : wanted) to_keep.insert(object.id);
    protocol::want(wanted, plan.checkpoint());

    Objects objects;
    Restorer restorer(plan.checkpoint(), world);
    const auto take = [&](format::Object object) {
      if (to_keep.contains(object.id())) objects.emplace(object.id(), object);
      restorer.take(object);
    };
    std::erase_if(wanted, [&](const protocol::Wanted& object) {
      const auto found = early.find(object.id);
      if (found != early.end()) take(found->second);
      return found != early.end();
    });
    const auto missing = recording.fetch(std::move(wanted), take, patience_for(recording, plan));
    if (!missing.empty()) {
      recording.do_without(missing, steps);
      continue;
    }
    tape.take_next(objects);
    Bytes library = unpack_library(recording, *plan.build, debug_info, objects);
    return {Step(plan.checkpoint().steps().first()), restorer.finish(), std::move(library),
            std::move(tape)};
  }
}

}  // namespace tickrec::rerun
