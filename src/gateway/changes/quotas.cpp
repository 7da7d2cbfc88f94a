#include "gateway/changes/quotas.hpp"

#include "base/log.hpp"
#include "gateway/index/fresh_reports.hpp"
#include "gateway/index/timing.hpp"
#include "ledger/rows.hpp"
#include "protocol/quotas.hpp"

namespace tickrec::gateway {
namespace {

using protocol::ListQuotas;
using protocol::ReadLedger;

os::Task<ReadLedger::Reply> read_row(ledger::Client& client, bool stale_will_do) {
  ReadLedger request;
  request.set_stale_will_do(stale_will_do);
  ReadLedger::Range& range = *request.add_ranges();
  range.set_first(Bytes(ledger::kQuotasKey));
  range.set_end(ledger::end_of(ledger::kQuotasKey));
  co_return co_await client.read(std::move(request));
}

protocol::Quotas quotas_in(const ReadLedger::Reply& read) {
  return ledger::parse_row<protocol::Quotas>(read.rows().empty() ? "" : read.rows(0).value());
}

// Old keepers would refuse the change as malformed, or not pass it on.
void require_upgraded_keepers(const Fleet& fleet, const ledger::Keepers& keepers) {
  for (const protocol::RecorderInfo& seat : keepers.seats()) {
    const Recorder* keeper = fleet.find(RecorderId(seat.id()));
    if (keeper != nullptr && keeper->up() && keeper->usage.teams().empty()) {
      fail(Cause::kRefused, "the recorder at {} knows no quotas; upgrade it first",
           printable(seat.address()));
    }
  }
}

}  // namespace

std::map<std::string, protocol::TeamUsage> usage_of_teams(const Fleet& fleet) {
  std::map<std::string, protocol::TeamUsage> teams;
  for (const auto& [id, recorder] : fleet.all()) {
    if (!recorder.up()) continue;
    for (const protocol::TeamUsage& here : recorder.usage.teams()) {
      protocol::TeamUsage& sum = teams[here.team()];
      sum.set_team(here.team());
      sum.set_held_bytes(sum.held_bytes() + here.held_bytes());
      sum.set_part_bytes(sum.part_bytes() + here.part_bytes());
      sum.set_refusals(sum.refusals() + here.refusals());
    }
    if (recorder.usage.teams().empty())
      teams[""].set_held_bytes(teams[""].held_bytes() + recorder.usage.held_bytes());
  }
  return teams;
}

os::Task<ListQuotas::Reply> list_quotas(ledger::Client& client, const Fleet& fleet) {
  const ReadLedger::Reply read = co_await read_row(client, true);
  ListQuotas::Reply reply;
  reply.set_confirmed(read.confirmed());
  reply.set_version(read.clock().entry());
  std::map<std::string, ListQuotas::Team> teams;
  for (const auto& [name, usage] : usage_of_teams(fleet)) {
    if (!name.empty() || usage.held_bytes() > 0) *teams[name].mutable_usage() = usage;
  }
  const protocol::Quotas quotas = quotas_in(read);
  for (const protocol::Quota& quota : quotas.quotas()) {
    if (!protocol::is_default(quota)) *teams[quota.team()].mutable_quota() = quota;
  }
  for (auto& [name, team] : teams) {
    team.mutable_quota()->set_team(name);
    *reply.add_teams() = std::move(team);
  }
  reply.set_silent_recorders(fleet.silent());
  for (const auto& [id, recorder] : fleet.all()) {
    if (!recorder.up()) continue;
    reply.set_held_bytes(reply.held_bytes() + recorder.usage.held_bytes());
    reply.set_share_bytes(reply.share_bytes() + recorder.usage.share_bytes());
    if (recorder.usage.teams().empty()) reply.set_older_recorders(reply.older_recorders() + 1);
  }
  co_return reply;
}

os::Task<protocol::SetQuota::Reply> set_quota(os::Host& host, const Fleet& fleet,
                                              Proposer& proposer, Receipt receipt,
                                              protocol::SetQuota request) {
  protocol::check_quota(request.quota());
  co_await proposer.prepare();
  require_upgraded_keepers(fleet, proposer.feed().keepers());
  SeenVersion seen = proposer.seen_by(receipt, version_in(request));
  const protocol::Quotas quotas = quotas_in(co_await read_row(proposer.feed().client(), false));
  for (const protocol::Quota& quota : quotas.quotas()) {
    if (quota.team() == request.quota().team()) seen.consider(quota.version(), quota.time_ms());
  }
  ledger::Change change;
  *change.mutable_set_quota()->mutable_quota() = request.quota();
  change.set_seen(request.version());
  proposer.sign(change, receipt.caller, request.nonce());
  change.set_seen(seen.version());
  protocol::SetQuota::Reply reply;
  reply.set_version((co_await proposer.propose(std::move(change))).version());
  log::info("quota set", "team", request.quota().team(), "by", receipt.caller.name);

  std::set<os::Address> recorders;
  for (const auto& [id, recorder] : fleet.all()) {
    if (!recorder.is_given_up()) recorders.insert(recorder.info.address());
  }
  protocol::CatchUp news;
  news.set_entry(reply.version());
  const std::set<os::Address> unaware =
      co_await have_catch_up(host, recorders, news, kFreshReportTime);
  reply.mutable_unconfirmed()->Add(unaware.begin(), unaware.end());
  co_return reply;
}

}  // namespace tickrec::gateway
