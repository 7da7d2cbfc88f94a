#include "uplink/recall.hpp"

#include "uplink/follow_ups.hpp"

namespace tickrec::uplink {

os::Task<size_t> recall(MarkContext& context, const SpooledMark& mark, TakeRecalled take,
                        os::Duration wait) {
  const LiveSession& session = context.session;
  protocol::ListPieces request;
  request.set_session(session.info.id());
  request.set_session_key(session.key());
  // A hang that was put off for hours has its aftermath that far back too.
  *request.mutable_steps() = format::to_steps(with_aftermath(session, mark));
  os::Group<os::Address, protocol::ListPieces::Reply> calls(session.loop());
  for (const os::Address& to : context.pool.used())
    calls.add(to, protocol::call(session.host, to, request, wait));
  size_t silent = 0;
  while (auto listed = co_await calls.next()) {
    silent += !listed->outcome && listed->outcome.error().cause() != Cause::kDenied ? 1 : 0;
    if (listed->outcome && take(*listed->outcome)) co_return 0;
  }
  co_return silent;
}

}  // namespace tickrec::uplink
