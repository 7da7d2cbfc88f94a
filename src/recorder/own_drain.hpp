#pragma once

#include "protocol/cluster_facts.hpp"
#include "protocol/recorder.pb.h"
#include "recorder/store/ledger.hpp"

namespace tickrec::recorder {

// Whether this recorder is being drained, by the facts on its own disk. So a drain outlasts a
// restart and the gateways, and only a later fact ends it.
class OwnDrain {
 public:
  // `self` may get a new id, which no earlier drain is about.
  OwnDrain(const Ledger& ledger, const protocol::RecorderInfo& self)
      : ledger_(ledger), self_(self) {
    review();
  }

  // Call it when a fact about the drain has been stored.
  void review() {
    id_ = self_.id();
    fact_ = fact_about(id_, ledger_);
  }
  static format::Fact fact_about(const Bytes& recorder_id, const Ledger& ledger) {
    return ledger.winning_fact(protocol::kCluster, protocol::kDrainingKey + to_hex(recorder_id));
  }
  const format::Fact& fact() const {
    return id_ == self_.id() ? fact_ : format::Fact::default_instance();
  }
  bool draining() const { return !fact().value().empty(); }

 private:
  const Ledger& ledger_;
  const protocol::RecorderInfo& self_;
  Bytes id_;
  format::Fact fact_;
};

}  // namespace tickrec::recorder
