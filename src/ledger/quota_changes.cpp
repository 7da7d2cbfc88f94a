#include "ledger/judging.hpp"
#include "protocol/quotas.hpp"

namespace tickrec::ledger {

void apply(Judging& judging, const protocol::SetQuota& change) {
  protocol::Quota quota = change.quota();
  auto row = judging.rows.get<protocol::Quotas>(kQuotasKey).value_or(protocol::Quotas());
  auto& quotas = *row.mutable_quotas();
  auto replaced = std::ranges::find(quotas, quota.team(), &protocol::Quota::team);
  if (replaced != quotas.end() && replaced->version() > judging.change.seen()) {
    return judging.refuse(Answer::CHANGED, "meanwhile, '{}' has changed the quota of '{}'",
                          printable(replaced->by()), printable(quota.team()));
  }
  if (replaced == quotas.end() && !require_room(judging)) return;
  if (replaced == quotas.end() && quotas.size() >= protocol::kMostQuotas) {
    replaced = std::ranges::find_if(quotas, protocol::is_default);
    if (replaced == quotas.end()) {
      return judging.refuse(Answer::FULL, "a cluster has up to {} quotas; reset one first",
                            protocol::kMostQuotas);
    }
  }
  if (replaced != quotas.end()) quotas.erase(replaced);
  const Stamp stamp = judging.stamp();
  quota.set_by(stamp.by());
  quota.set_unix_ms(stamp.unix_ms());
  quota.set_version(stamp.version());
  quota.set_time_ms(stamp.time_ms());
  *quotas.Add() = std::move(quota);
  judging.rows.put(kQuotasKey, row);
}

}  // namespace tickrec::ledger
