#include "gateway/changes/revoker.hpp"

#include "base/log.hpp"
#include "gateway/index/fresh_reports.hpp"
#include "gateway/index/timing.hpp"

namespace tickrec::gateway {

os::Task<protocol::RevokeToken::Reply> revoke(os::Host& host, const Index& index,
                                              Proposer& proposer, protocol::Caller caller,
                                              ledger::Revoke credentials) {
  co_await proposer.prepare();
  ledger::Change change;
  *change.mutable_revoke() = credentials;
  proposer.sign(change, caller, 0);
  protocol::CatchUp request;
  request.set_entry((co_await proposer.propose(std::move(change))).version());
  for (const std::string& token_id : credentials.token_ids())
    log::info("token revoked", "token", token_id, "by", caller.name);

  std::set<os::Address> recorders;
  for (const auto& [id, recorder] : index.fleet().all()) {
    if (!recorder.is_given_up()) recorders.insert(recorder.info.address());
  }
  const std::set<os::Address> unaware =
      co_await have_catch_up(host, recorders, request, kFreshReportTime);
  protocol::RevokeToken::Reply reply;
  for (const auto& [id, recorder] : index.fleet().all()) {
    if (unaware.contains(recorder.info.address())) *reply.add_unconfirmed() = recorder.info;
  }
  co_return reply;
}

}  // namespace tickrec::gateway
