#pragma once

#include "ledger/keeper/leader.hpp"
#include "ledger/keeper/watches.hpp"

namespace tickrec::ledger {

// A recorder's part in keeping the ledger. Every recorder has one, which holds nothing and does
// nothing until a leader recruits it. docs/internals/ledger.md describes the whole.
class Keeper {
 public:
  // All of these must outlive it.
  Keeper(os::Host& host, const Options& options, unsigned copies,
         const protocol::RecorderInfo& self, const os::Path& folder, Space& space, Client& client);
  // Reads the folder. Call it first, and again if it throws.
  os::Task<> open();
  // From now on it may lead, and be given the calls below. A fenced recorder's is stopped.
  void start();
  void stop();

  os::Task<Canvass::Reply> answer(Canvass request) { return voter_.answer(std::move(request)); }
  os::Task<Submit::Reply> answer(protocol::Caller caller, Submit request);
  os::Task<Pull::Reply> answer(Pull request);
  os::Task<Watch::Reply> answer(Watch request);
  os::Task<WatchMany::Reply> answer(WatchMany request);
  os::Task<RenewLease::Reply> answer(RenewLease request);

  // As in FindLedger.
  void hear_dispute(const Lineage& disputed);

  // Both make this the only keeper of a new lineage, which then recruits others. A rebuild keeps
  // the rows that are here, and throws kRefused if `replaced` has been superseded by another's.
  os::Task<> found();
  os::Task<> rebuild(Lineage replaced, int64_t agreed_unix_ms);

  Whereabouts whereabouts() const { return voter_.whereabouts(); }
  // The head that a rebuild here would go on from. A vote may have been acknowledged, so it counts.
  const Head& newest_head() const;
  const Storage& storage() const { return storage_; }
  os::Task<> sync() { return storage_.sync(); }

 private:
  os::Task<> start_lineage(Lineage lineage, uint64_t first_entry, int64_t unix_ms);
  os::Task<std::optional<Submit::Reply>> pass_on(os::Address leader, Submit request);
  os::Task<> keep_house();
  bool is_disputed() const;
  bool has_spare_rows() const;
  void rescue_superseded_rows();

  os::Host& host_;
  const Options& options_;
  const unsigned copies_;
  const protocol::RecorderInfo& self_;
  Client& client_;
  Storage storage_;
  Replica replica_;
  Voter voter_;
  Leader leader_;
  Lessee lessee_;
  Watches watches_;
  Lineage rescued_;                       // The last whose rows were handed over.
  std::optional<Lineage> last_replaced_;  // By a rebuild here.
  Lineage disputed_;
  os::Time disputed_until_ = os::Time::min();
  os::Scope handing_over_;
  os::Scope tasks_;
};

}  // namespace tickrec::ledger
