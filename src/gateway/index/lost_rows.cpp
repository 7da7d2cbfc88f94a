#include "gateway/index/lost_rows.hpp"

namespace tickrec::gateway {

ledger::HandOver cluster_rows_of(const Index& index, const ledger::Lineage& superseded) {
  ledger::HandOver rows(superseded);
  for (const auto& [key, value] : index.cluster_rows()) rows.add(key, value);
  return rows;
}

ledger::HandOver lost_edits_of(const Index& index, const ledger::Lineage& superseded) {
  ledger::HandOver rows(superseded);
  const Marks& marks = index.marks();
  marks.for_each(std::bind_front(&Marks::has_old_rows, &marks), nullptr, [&](const Mark& mark) {
    for (const KnownEdit& edit : mark.edits) {
      if (edit.snapshot != marks.snapshot() && !edit.is_unimported)
        rows.add(edit.key, edit.row.SerializeAsString());
    }
  });
  return rows;
}

}  // namespace tickrec::gateway
