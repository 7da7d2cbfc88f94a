#include "gateway/index/lost_rows.hpp"

#include "ledger/rows.hpp"

namespace tickrec::gateway {

ledger::HandOver cluster_rows_of(const Index& index, const ledger::Lineage& superseded) {
  ledger::HandOver rows(superseded);
  for (const auto& [address, snapshot] : index.admitted())
    rows.add(ledger::admission_key(address), "");
  for (const auto& [id, member] : index.members())
    rows.add(ledger::member_key(id), member.SerializeAsString());
  for (const std::string& token_id : index.revoked_tokens())
    rows.add(ledger::token_key(token_id), "");
  for (const Bytes& certificate : index.revoked_certificates())
    rows.add(ledger::certificate_key(certificate), "");
  return rows;
}

ledger::HandOver lost_edits_of(const Index& index, const ledger::Lineage& superseded) {
  ledger::HandOver rows(superseded);
  for (const Mark* mark : index.marks().unordered()) {
    for (const KnownEdit& edit : mark->edits) {
      if (edit.snapshot != index.marks().snapshot() && !edit.is_unimported)
        rows.add(edit.key, edit.row.SerializeAsString());
    }
  }
  return rows;
}

}  // namespace tickrec::gateway
