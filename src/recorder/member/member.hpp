#pragma once

#include "protocol/access.hpp"
#include "protocol/gateway.pb.h"
#include "protocol/lookup/await_vouch.pb.h"
#include "recorder/member/admission.hpp"
#include "recorder/member/bin_purger.hpp"
#include "recorder/member/founder.hpp"
#include "recorder/member/joiner.hpp"
#include "recorder/member/ledger_space.hpp"
#include "recorder/member/revocations.hpp"
#include "recorder/store/options.hpp"

namespace tickrec::recorder {

// All of a recorder's dealings with the ledger: it finds or founds it, joins it, acts on it, and
// keeps it if it is asked to. docs/internals/ledger.md describes the whole.
class Member {
 public:
  using Addresses = std::function<std::vector<os::Address>()>;
  // What it needs to know of the rest of the recorder. None is called before start().
  struct Others {
    Addresses near;  // A few, to which it has connections.
    Addresses all;   // That it knows of, and that are not being drained.
    Addresses gateways;
    Addresses former_keepers;            // If its data folder has been emptied.
    Addresses answering;                 // Those of its links that do.
    std::function<size_t()> fleet_size;  // Roughly.
    std::function<bool()> is_seed;
    std::function<Delegates&()> delegates;
  };

  // `store` must be open. All of these must outlive it. It may give `self` another id at any time.
  Member(os::Host& host, const RecorderOptions& options, protocol::Gatekeeper& gatekeeper,
         Identity& identity, protocol::RecorderInfo& self, Store& store, Others others);
  // Call it first, and then start().
  os::Task<> open();
  void start();

  const Standing& standing() const { return standing_; }
  Admission& admission() { return admission_; }
  const Admission& admission() const { return admission_; }
  const ledger::Keepers& keepers() const { return client_.keepers(); }
  // As in Inventory.
  uint64_t ledger_entry() const { return watch_->entry(); }
  // Rule 38. Nothing, unless it has a lease that covers the mark.
  std::optional<protocol::Vouch> vouch_for(const MarkId& mark) const {
    return watch_->vouch_for(mark);
  }
  Revocations& revocations() { return *revocations_; }
  // A member that has been off may have been drained meanwhile. This waits a little for the ledger,
  // and then makes do with having heard any other server. Otherwise it throws kUnavailable.
  os::Task<> require_in_touch();
  bool is_in_touch() const;
  os::Task<> sync();
  // The keepers' calendar, or a little less. Nothing, unless a leader has just been heard of.
  std::optional<int64_t> ledger_unix_ms() const;
  // As ledger::read_purges().
  os::Task<std::vector<format::Tombstone>> read_purges(MarkId first, MarkId last, size_t limit);
  // Throws unless the ledger has taken it.
  os::Task<> enrol(ledger::Enrol news);

  os::Task<ledger::FindLedger::Reply> answer(protocol::Caller, ledger::FindLedger request);
  os::Task<ledger::Canvass::Reply> answer(protocol::Caller, ledger::Canvass request);
  os::Task<ledger::Submit::Reply> answer(protocol::Caller caller, ledger::Submit request);
  os::Task<ledger::Pull::Reply> answer(protocol::Caller, ledger::Pull request);
  os::Task<ledger::Watch::Reply> answer(protocol::Caller, ledger::Watch request);
  os::Task<ledger::WatchMany::Reply> answer(protocol::Caller, ledger::WatchMany request);
  os::Task<ledger::RelayWatch::Reply> answer(protocol::Caller caller, ledger::RelayWatch request);
  os::Task<ledger::RenewLease::Reply> answer(protocol::Caller, ledger::RenewLease request);
  os::Task<ledger::ConfirmMove::Reply> answer(protocol::Caller caller, ledger::ConfirmMove request);
  os::Task<ledger::AdmitServer::Reply> answer(protocol::Caller caller, ledger::AdmitServer);
  os::Task<ledger::Rebuild::Reply> answer(protocol::Caller caller, ledger::Rebuild request);
  os::Task<protocol::ReadLedger::Reply> answer(protocol::Caller caller,
                                               protocol::ReadLedger request);
  os::Task<protocol::GetStanding::Reply> answer(protocol::Caller, protocol::GetStanding request);
  os::Task<protocol::AwaitVouch::Reply> answer(protocol::Caller, protocol::AwaitVouch request);
  os::Task<protocol::CatchUp::Reply> answer(protocol::Caller caller, protocol::CatchUp request);
  os::Task<PassJoin::Reply> answer(protocol::Caller, PassJoin request);
  void note_gateway() { has_heard_gateway_ = true; }

 private:
  std::vector<os::Address> with_seeds(std::vector<os::Address> addresses) const;
  bool knows_only_a_few() const;
  std::optional<std::vector<os::Address>> founders() const;
  std::vector<os::Address> to_search() const;
  bool is_in_large_fleet() const { return others_.delegates().stretches() > 0; }
  os::Duration pause_before_asking_keepers() const;
  os::Time turn();
  os::Time first_turn() const;
  ledger::Options ledger_options() const;
  void take_cluster_row(const protocol::LedgerRow& row, uint64_t entry);
  void take_own_row(std::optional<BytesView> value, uint64_t entry);
  void note_keepers();
  void note_clock(const protocol::LedgerClock& clock);
  os::Task<> open_keeper();
  os::Task<> require_keeper();
  os::Task<> catch_up();
  os::Task<> keep_looking();
  os::Task<> check_for_rollback();
  os::Task<> keep_joined();
  os::Task<> end_set_up();
  os::Task<> join();
  os::Task<> await_row(uint64_t entry);
  bool has_unrecorded_moves() const;
  void require_unfenced() const;

  os::Host& host_;
  const RecorderOptions& options_;
  protocol::Gatekeeper& gatekeeper_;
  const protocol::RecorderInfo& self_;
  Store& store_;
  Others others_;
  Standing standing_;
  LedgerSpace space_{store_};
  const ledger::Options ledger_options_ = ledger_options();
  ledger::Client client_;
  ledger::Keeper keeper_;
  os::Time started_;
  os::Signal keeper_opened_{host_.loop};
  std::vector<protocol::RecorderInfo> moves_;  // That an operator has last confirmed.
  os::Time moves_awaited_until_ = os::Time::min();
  bool may_have_missed_news_ = false;  // It was a member before it started.
  bool has_heard_gateway_ = false;     // Since end_set_up() last looked.
  bool has_proposed_move_ = false;
  struct {
    ledger::Lineage lineage;
    os::Time time;
  } turn_;  // To call that ledger while it has too few keepers.
  bool is_catching_up_ = false;
  os::Signal caught_up_{host_.loop};
  os::Time leader_heard_ = os::Time::min();
  int64_t leaders_unix_ms_ = 0;  // Then.
  os::Signal row_changed_;
  Admission admission_;
  std::optional<Revocations> revocations_;
  WatchRoute watch_route_{
      host_, self_, client_, options_.ledger.watch_arcs, others_.all, others_.fleet_size};
  std::optional<LedgerWatch> watch_;
  std::optional<BinPurger> purger_;
  std::optional<Joiner> joiner_;
  std::optional<Founder> founder_;  // Once the keeper is open.
  os::Scope tasks_;
};

}  // namespace tickrec::recorder
