#include "rerun/trial/remote_plays.hpp"

#include "rerun/trial/graft_method.hpp"
#include "rerun/trial/play_task.pb.h"

namespace tickrec::rerun {
namespace {

Bytes request_for(const PlayTerms& terms, const PlayTask& task) {
  PlayRequest request;
  request.set_first_step(terms.steps.first.number());
  request.set_last_step(terms.steps.last.number());
  request.set_failure(terms.failure.number());
  request.set_start(terms.start.number());
  request.set_near_start(terms.near_start.number());
  request.set_is_a_crash(terms.is_a_crash);
  request.set_kind(static_cast<uint32_t>(task.kind));
  request.set_number(task.number);
  request.set_is_originals(task.is_originals);
  return request.SerializeAsString();
}

bool says_enough(const PlayTask& task, Ending::Kind kind) {
  return kind <= (task.is_originals ? Ending::Kind::kCheckErred : Ending::Kind::kFinished);
}

}  // namespace

std::map<PlayTask, Ending> play_elsewhere(const Plays& plays, std::vector<PlayTask> tasks) {
  std::ranges::stable_partition(tasks, &PlayTask::is_long);
  std::vector<Bytes> requests;
  requests.reserve(tasks.size());
  for (const PlayTask& task : tasks) requests.push_back(request_for(plays.terms(), task));
  const std::vector<Bytes> replies = plays.trial().play_elsewhere(requests);

  std::map<PlayTask, Ending> endings;
  for (size_t index = 0; index < std::min(tasks.size(), replies.size()); ++index) {
    PlayReply reply;
    if (!reply.ParseFromString(replies[index]) || !reply.has_steps_passed()) continue;
    Ending ending{.kind = static_cast<Ending::Kind>(reply.kind()),
                  .step = Step(reply.step()),
                  .steps_passed = reply.steps_passed()};
    if (reply.has_last_tested()) ending.last_tested = Step(reply.last_tested());
    if (says_enough(tasks[index], ending.kind)) endings[tasks[index]] = ending;
  }
  return endings;
}

Bytes play_proof_task(Recording& recording, Trial trial, BytesView task) {
  PlayRequest request;
  const bool is_read = request.ParseFromString(Bytes(task));
  const PlayTerms terms{{Step(request.first_step()), Step(request.last_step())},
                        Step(request.failure()),
                        Step(request.start()),
                        Step(request.near_start()),
                        request.is_a_crash()};
  const PlayTask asked{static_cast<PlayTask::Kind>(request.kind()), request.number(),
                       request.is_originals()};
  if (!is_read || asked.kind > PlayTask::Kind::kFromStep0 ||
      !std::ranges::is_sorted(std::array{terms.steps.first, terms.start, terms.near_start,
                                         terms.failure, terms.steps.last}))
    fail(Cause::kInvalid, "that is no play of a proof");

  trial.steps = terms.steps;
  trial.has_passed_window = true;
  Occasion occasion(recording, trial);
  const std::optional<PatchedStart> start = start_by_graft(occasion);
  if (!start) return {};
  Plays plays(recording, trial, *start, occasion.patch_player, terms);
  if ((asked.kind == PlayTask::Kind::kNewRoom && !plays.add_other_rooms(recording)) ||
      (asked.kind == PlayTask::Kind::kFromStep0 && !plays.add_session(recording)))
    return {};
  Contenders lane = plays.builds();
  const Ending ending = plays.play(lane, asked).ending;
  if (!says_enough(asked, ending.kind)) return {};

  PlayReply reply;
  reply.set_kind(static_cast<uint32_t>(ending.kind));
  reply.set_step(ending.step.number());
  if (ending.last_tested) reply.set_last_tested(ending.last_tested->number());
  reply.set_steps_passed(ending.steps_passed);
  return reply.SerializeAsString();
}

}  // namespace tickrec::rerun
