#include "recorder/directory/surveyor.hpp"

#include "protocol/object_sender.hpp"

namespace tickrec::recorder {
namespace {

using protocol::Findings;
using protocol::SurveyArc;
using Parts = os::Group<bool, Findings>;

// Each costs every recorder of the fleet a call.
constexpr size_t kSurveysAtOnce = 64;
constexpr size_t kSurveysWaiting = 1024;
constexpr std::chrono::milliseconds kLongestSurvey = std::chrono::seconds(10);
// A link that was silent when last called is asked too, and has this small a part of the time.
constexpr int kPartForSilent = 5;

Findings silence_of(unsigned recorders) {
  Findings findings;
  findings.set_silent(recorders);
  return findings;
}

// A part that fails may have had any number of recorders.
os::Task<Findings> sum_of(Parts& parts, unsigned copies) {
  Findings sum;
  while (auto part = co_await parts.next())
    protocol::merge(sum, part->outcome ? *part->outcome : silence_of(copies));
  co_return sum;
}

}  // namespace

Surveyor::Surveyor(os::Host& host, const Roster& roster, Overlay& overlay, FindHere find_here,
                   unsigned copies)
    : host_(host),
      roster_(roster),
      overlay_(overlay),
      find_here_(std::move(find_here)),
      copies_(copies),
      surveys_(host.loop, "the recorder is too busy with look-ups; try again", kSurveysAtOnce,
               kSurveysWaiting) {}

os::Task<Findings> Surveyor::survey(protocol::Subject subject, std::chrono::milliseconds time) {
  const Arc ring{subject, 0, UINT64_MAX, host_.loop.now() + std::min(time, kLongestSurvey)};
  if (overlay_.is_small()) co_return co_await divide(ring);
  co_return co_await surveys_.pass(divide(ring), {}, ring.deadline);
}

os::Task<SurveyArc::Reply> Surveyor::survey_arc(SurveyArc request) {
  return overlay_.route<SurveyArc>(std::move(request), std::bind_front(&Surveyor::take_arc, this));
}

os::Task<SurveyArc::Reply> Surveyor::take_arc(SurveyArc request) {
  const std::chrono::milliseconds time(request.route().time_ms());
  Arc arc{request.subject(), request.first_key() - roster_.own_key(),
          request.last_key() - roster_.own_key(),
          host_.loop.now() + std::min(time, kLongestSurvey)};
  if (arc.first > arc.last) fail(Cause::kUnavailable, "this recorder has another address");
  SurveyArc::Reply reply;
  // One with a new disk would take its arc for empty.
  reply.set_covered(overlay_.is_placed());
  if (!reply.covered() && arc.first > 0) co_return reply;
  if (!reply.covered()) arc.last = 0;
  *reply.mutable_findings() = co_await divide(arc);
  co_return reply;
}

os::Task<Findings> Surveyor::divide(Arc arc) {
  // An arc that starts among strangers may have any number of them.
  if (arc.first > roster_.known_distance()) co_return silence_of(copies_);
  Parts parts(host_.loop);
  if (arc.first == 0) parts.add(true, find_here_(arc.subject));
  const auto end = roster_.ring().upper_bound(arc.last);
  for (auto head = roster_.ring().lower_bound(std::max<Key>(arc.first, 1));
       arc.last > 0 && head != end;) {
    const auto next = std::find_if(std::next(head), end, [&](const auto& entry) {
      return overlay_.links().contains(entry.first);
    });
    const Arc part{arc.subject, head->first, next == end ? arc.last : next->first - 1,
                   arc.deadline};
    parts.add(true, cover(part, head->second.recorder()));
    head = next;
  }
  Findings sum = co_await sum_of(parts, copies_);
  sum.set_members(std::max<size_t>(sum.members(), roster_.size()));
  co_return sum;
}

// If its head does not take the arc, that one answers for itself and the rest is asked without it.
os::Task<Findings> Surveyor::cover(Arc arc, protocol::RecorderInfo head) {
  const bool silent = overlay_.is_silent(head.address());
  const auto next = roster_.ring().upper_bound(arc.first);
  const bool is_alone = arc.last <= roster_.known_distance() &&
                        (next == roster_.ring().end() || next->first > arc.last);
  if (!silent && !is_alone) {
    std::optional<SurveyArc::Reply> reply = co_await hand_over(arc, head.address());
    if (reply && reply->covered()) co_return std::move(*reply->mutable_findings());
  }
  const os::Time now = host_.loop.now();
  Parts parts(host_.loop);
  const Arc alone{arc.subject, arc.first, is_alone ? arc.last : arc.first,
                  silent ? now + (arc.deadline - now) / kPartForSilent : arc.deadline};
  parts.add(true, ask_alone(alone, head));
  if (!is_alone) parts.add(true, cover_rest({arc.subject, arc.first + 1, arc.last, arc.deadline}));
  co_return co_await sum_of(parts, copies_);
}

// The recorder before the head knows who follows.
os::Task<Findings> Surveyor::cover_rest(Arc arc) {
  if (arc.first <= roster_.known_distance()) co_return co_await divide(arc);
  SurveyArc request = request_for(arc);
  request.mutable_route()->set_key(request.first_key() - 2);
  SurveyArc::Reply reply = co_await survey_arc(std::move(request));
  co_return reply.covered() ? std::move(*reply.mutable_findings()) : silence_of(copies_);
}

// A late answer may be the fault of a later hop, so the head is given up on only if it does not
// answer a ping either.
os::Task<std::optional<SurveyArc::Reply>> Surveyor::hand_over(Arc arc, os::Address head) {
  const os::Duration patience = (arc.deadline - host_.loop.now()) / 8;
  os::Group<bool, SurveyArc::Reply> call(host_.loop);
  call.add(true, ask(arc, head));
  auto finished = co_await call.next(host_.loop.now() + patience);
  if (!finished) {
    const bool alive = co_await protocol::ping(host_, head, 2 * patience);
    if (!alive) overlay_.doubt(head);
    finished = co_await call.next(alive ? os::kNever : host_.loop.now());
  }
  if (finished && finished->outcome) co_return std::move(*finished->outcome);
  co_return std::nullopt;
}

os::Task<Findings> Surveyor::ask_alone(Arc arc, protocol::RecorderInfo head) {
  auto reply = co_await os::attempt(ask(arc, head.address()));
  if (reply && reply->has_findings()) co_return std::move(*reply->mutable_findings());
  Findings silence = silence_of(1);
  if (!head.machine().empty()) *silence.add_named_silent() = head;
  co_return silence;
}

os::Task<SurveyArc::Reply> Surveyor::ask(Arc arc, os::Address head) {
  const os::Duration left = arc.deadline - host_.loop.now();
  if (left <= os::Duration::zero()) co_return SurveyArc::Reply();
  const SurveyArc request = request_for(arc);
  auto reply = co_await os::attempt(protocol::call(host_, head, request, left));
  if (!reply) overlay_.doubt(head);
  co_return std::move(*reply);
}

SurveyArc Surveyor::request_for(const Arc& arc) const {
  SurveyArc request;
  *request.mutable_subject() = arc.subject;
  request.set_first_key(roster_.own_key() + arc.first);
  request.set_last_key(roster_.own_key() + arc.last);
  request.mutable_route()->set_key(request.first_key());
  request.mutable_route()->set_time_ms(arc.deadline > host_.loop.now()
                                           ? (arc.deadline - host_.loop.now()) /
                                                 std::chrono::milliseconds(1)
                                           : 0);
  return request;
}

}  // namespace tickrec::recorder
