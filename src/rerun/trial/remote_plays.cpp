#include "rerun/trial/remote_plays.hpp"

#include "rerun/trial/changed_files.hpp"
#include "rerun/trial/graft_method.hpp"
#include "rerun/trial/sent_world.hpp"

namespace tickrec::rerun {
namespace {

using enum PlayTask::Kind;

struct Bundle {
  std::vector<PlayTask> tasks;
  uint64_t steps = 0;
};

// No play is split, and each worker must be sent the build and fetch the world. So it takes only as
// many as end well before the longest play does, unless they would hold their slots for long.
std::vector<Bundle> deal(const Plays& plays, std::vector<PlayTask> tasks) {
  const auto steps_of = [&](const PlayTask& task) { return plays.steps_of(task); };
  std::ranges::stable_sort(tasks, std::greater(), steps_of);
  uint64_t all = 0;
  for (const PlayTask& task : tasks) all += steps_of(task);
  const Elsewhere& elsewhere = plays.trial().elsewhere;
  const uint64_t at_once =
      std::min<uint64_t>(elsewhere.slots, 2 * all / (steps_of(tasks.front()) + 1) + 1);
  std::vector<Bundle> bundles(
      std::min<uint64_t>(std::max(at_once, all / elsewhere.steps_in_a_share), tasks.size()));
  for (const PlayTask& task : tasks) {
    Bundle& lightest = *std::ranges::min_element(bundles, {}, &Bundle::steps);
    lightest.tasks.push_back(task);
    lightest.steps += steps_of(task);
  }
  return bundles;
}

Bytes request_for(const PlayTerms& terms, const Bundle& bundle) {
  PlayRequest request;
  request.set_first_step(terms.steps.first.number());
  request.set_last_step(terms.steps.last.number());
  request.set_failure(terms.failure.number());
  request.set_start(terms.start.number());
  request.set_near_start(terms.near_start.number());
  request.set_is_a_crash(terms.is_a_crash);
  for (const PlayTask& task : bundle.tasks) {
    PlayRequest::Task& asked = *request.add_tasks();
    asked.set_kind(static_cast<uint32_t>(task.kind));
    asked.set_number(task.number);
    asked.set_is_originals(task.is_originals);
  }
  return request.SerializeAsString();
}

void read_endings(const Bytes& answer, const Bundle& bundle, std::map<PlayTask, Ending>& endings) {
  PlayReply reply;
  if (!reply.ParseFromString(answer)) return;
  for (const PlayReply::Played& played : reply.plays()) {
    if (played.place() >= bundle.tasks.size()) continue;
    const PlayTask& task = bundle.tasks[played.place()];
    const Ending::Kind worst =
        task.is_originals ? Ending::Kind::kCheckErred : Ending::Kind::kFinished;
    if (played.kind() > static_cast<uint32_t>(worst)) continue;
    endings[task] = {.kind = static_cast<Ending::Kind>(played.kind()),
                     .step = Step(played.step()),
                     .steps_passed = played.steps_passed()};
    if (played.has_last_tested()) endings[task].last_tested = Step(played.last_tested());
  }
}

}  // namespace

std::map<PlayTask, Ending> play_elsewhere(const Plays& plays, std::vector<PlayTask> tasks) {
  const std::vector<Bundle> bundles = deal(plays, std::move(tasks));
  std::vector<Elsewhere::Share> shares;
  shares.reserve(bundles.size());
  for (const Bundle& bundle : bundles)
    shares.push_back({request_for(plays.terms(), bundle) + plays.world_to_send(), bundle.steps});
  const std::vector<Bytes> answers = plays.trial().elsewhere.play(shares);
  std::map<PlayTask, Ending> endings;
  for (size_t place = 0; place < answers.size(); ++place)
    read_endings(answers[place], bundles.at(place), endings);
  return endings;
}

Bytes play_share(Recording& recording, Trial trial, BytesView request) {
  PlayRequest asked;
  const bool is_read = asked.ParseFromString(Bytes(request));
  const PlayTerms terms{{Step(asked.first_step()), Step(asked.last_step())},
                        Step(asked.failure()),
                        Step(asked.start()),
                        Step(asked.near_start()),
                        asked.is_a_crash()};
  if (!is_read || !trial.patched ||
      !std::ranges::is_sorted(std::array{terms.steps.first, terms.start, terms.near_start,
                                         terms.failure, terms.steps.last}))
    fail(Cause::kInvalid, "that is no share of a proof");

  trial.steps = terms.steps;
  trial = with_files_placed(recording, std::move(trial));
  trial.has_passed_window = true;
  if (asked.has_world()) trial.steps.first = terms.start;
  Occasion occasion(recording, trial);
  const std::optional<PatchedStart> start =
      asked.has_world() ? start_in_sent_world(occasion, asked.world(), terms.steps.first)
                        : start_by_graft(occasion);
  if (!start) return {};
  Plays plays(recording, trial, *start, occasion.patch_player, terms);
  Contenders lane = plays.builds();
  PlayReply reply;
  for (int place = 0; place < asked.tasks_size(); ++place) {
    const PlayRequest::Task& one = asked.tasks(place);
    const PlayTask task{static_cast<PlayTask::Kind>(one.kind()), one.number(), one.is_originals()};
    if (one.kind() > static_cast<uint32_t>(kOtherSeed) ||
        (task.kind == kNewRoom && !plays.add_other_rooms(recording)) ||
        ((task.kind == kFromStep0 || task.kind == kOtherSeed) && !plays.add_session(recording)))
      continue;
    const Ending ending = plays.play(lane, task).ending;
    PlayReply::Played& played = *reply.add_plays();
    played.set_place(place);
    played.set_kind(static_cast<uint32_t>(ending.kind));
    played.set_step(ending.step.number());
    if (ending.last_tested) played.set_last_tested(ending.last_tested->number());
    played.set_steps_passed(ending.steps_passed);
  }
  return reply.SerializeAsString();
}

}  // namespace tickrec::rerun
