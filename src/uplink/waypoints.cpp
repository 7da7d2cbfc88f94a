#include "uplink/waypoints.hpp"

namespace tickrec::uplink {
namespace {

using namespace std::chrono_literals;
using format::Piece;

constexpr os::Duration kPackingWait = 10s;

}  // namespace

Waypoints::Waypoints(LiveSession& session, History& history, CheckpointPicker& checkpoints,
                     Streams& streams, protocol::ObjectSender& object_sender)
    : session_(session),
      history_(history),
      checkpoints_(checkpoints),
      streams_(streams),
      object_sender_(object_sender),
      spacing_steps_(session.steps_in(session.options.waypoint_interval_s)),
      // Rooms that start together must not all send theirs together.
      earliest_(session.first_step() + spacing_steps_ +
                session.host.random.below(spacing_steps_ / 4 + 1)),
      turn_(session.host.random.below(session.options.copies)),
      task_(session.loop()) {
  task_.spawn(run());
}

os::Task<> Waypoints::run() {
  while (true) {
    if (const std::optional<Step> step = due()) {
      earliest_ = *step + spacing_steps_;
      co_await send(*step);
    } else {
      co_await history_.grew().wait();
    }
  }
}

std::optional<Step> Waypoints::due() const {
  const Entry* base = history_.latest(Piece::BASE);
  const std::optional<StepRange> log = history_.unbroken_log();
  if (base == nullptr || !log || !streams_.flowing() || streams_.tight()) return std::nullopt;
  const Step step =
      std::max({earliest_, base->steps().first + spacing_steps_, log->last - spacing_steps_ / 2});
  if (step > log->last || step + spacing_steps_ / 4 > checkpoints_.next_base()) return std::nullopt;
  return step;
}

os::Task<> Waypoints::send(Step step) {
  const Piece base = history_.latest(Piece::BASE)->piece;
  const CheckpointPicker::Shortcut shortcut =
      co_await checkpoints_.shortcut_for(step, base, session_.now() + kPackingWait);
  Entry* entry = shortcut.piece ? history_.find(*shortcut.piece) : nullptr;
  const std::vector<os::Address> recorders = streams_.current();
  if (entry == nullptr || entry->stored || recorders.empty()) co_return;

  const Pin pin(*entry);
  protocol::Store request;
  *request.mutable_session() = session_.info;
  *request.add_pieces() = entry->piece;
  // A full recorder evicts shortcuts first, but keeps a base for as long as the log around it.
  request.mutable_pieces(0)->set_kind(Piece::BASE);
  const os::Address& to = recorders[turn_++ % recorders.size()];
  auto delivery = object_sender_.deliver(to, std::move(request), protocol::Urgency::kExtra);
  auto reply = co_await os::attempt(std::move(delivery));
  if (reply && reply->missing().empty()) history_.note_stored(*entry);
}

}  // namespace tickrec::uplink
