#pragma once

#include "gateway/index/index.hpp"
#include "gateway/index/recent_versions.hpp"
#include "ledger/follower.hpp"
#include "ledger/hand_over.hpp"
#include "ledger/note_file.hpp"

namespace tickrec::gateway {

// Keeps the index up to date with the ledger, and says how far it is (rule 31). The index gets rows
// in the ledger's order and nothing else from here, so it can be saved between any two entries.
class LedgerFeed {
 public:
  // It starts from what `note_file` says, and keeps that up to date.
  LedgerFeed(os::Host& host, Index& index, ledger::NoteFile note_file);

  // Returns once the index has every change that was acknowledged before the call. Throws
  // kUnavailable, with the reason.
  os::Task<> confirm(os::Duration timeout = ledger::Client::kTimeout);
  // The same, if it can be done quickly. It does not throw.
  os::Task<protocol::AsOf> refresh();
  // Makes an answer from the index, after refresh(). Recorders may have reported purged marks since
  // then, so it is made again if the ledger says so. `as_of` is cleared if it cannot be kept true.
  template <typename Answer>
  os::Task<Answer> read(protocol::AsOf& as_of, std::function<os::Task<Answer>()> make) {
    const uint64_t fresh_starts = index_.fresh_starts();
    for (int tries = 1;; ++tries) {
      const uint64_t ends_before = unexpected_ends_;
      Answer answer = co_await make();
      const bool is_upheld = co_await upholds(as_of, ends_before, tries);
      index_.require_sound_since(fresh_starts);
      if (is_upheld) co_return answer;
    }
  }
  // Returns once a rebuilt ledger has the edits that only this index had. Throws kUnavailable.
  os::Task<> wait_for_lost_edits();
  // Returns once the index has the effects of this entry. Throws kUnavailable.
  os::Task<> reach(uint64_t entry);

  // Gives the index those of its note. Call it once the index has its watchers.
  void recall_revocations();
  // Where the index has got to, and the rows that it keeps only in memory.
  SavedLedger saved() const;
  // Those rows count once a keeper goes on from there. If the ledger turns out to be another, or an
  // older one, the index starts afresh.
  void recall(SavedLedger saved);
  // The index has lost all rows.
  void start_over();

  bool is_loaded() const { return follower_.is_loaded(); }
  // Of the ledger that has admitted the index's addresses. 0 if they cannot be vouched for now.
  uint64_t admitting_origin() const;
  // Whether a quorum has answered in the last few seconds.
  bool is_in_touch() const;
  // Why the last confirm() failed.
  const std::string& trouble() const { return trouble_; }
  uint64_t version() const { return follower_.entry(); }
  // One that the index had at that time.
  uint64_t version_at(os::Time time) const { return versions_.last_by(time); }
  // Its calendar is this gateway's own while that agrees with the keepers', or they are unheard.
  protocol::LedgerClock clock() const;
  uint64_t timed_at() const { return follower_.timed_at(); }
  uint64_t most_time_ms_at(os::Time moment) const { return follower_.most_time_ms_at(moment); }
  // By most of the keepers' calendars, or 0 if they have not lately been heard.
  int64_t agreed_unix_ms() const { return is_in_touch() ? clock().unix_ms() : 0; }

  ledger::Client& client() { return client_; }
  const ledger::Keepers& keepers() const { return client_.keepers(); }
  // The keepers, and some recorders that are known to belong to a ledger, up or not.
  ledger::NameWitnesses::Reply witnesses() const;
  // Those of marks from `first` to `last`, in order, and up to `limit`. Throws kUnavailable.
  os::Task<std::vector<format::Tombstone>> read_purges(MarkId first, MarkId last, size_t limit);

 private:
  std::vector<os::Address> seeds() const;
  ledger::Follower::Owner as_owner();
  bool hears_every_witness() const;
  bool may_have_replaced_noted(const ledger::Keepers& others) const;
  void recall(ledger::LedgerNote note);
  ledger::LedgerNote make_note() const;
  os::Task<> keep_noting();
  void hand_over_lost_rows();
  os::Task<> hand_over_edits(ledger::HandOver edits);
  bool is_hopeless() const;
  os::Task<bool> upholds(protocol::AsOf& as_of, uint64_t ends_before, int tries);
  os::Task<> keep_settling_doubts();
  os::Task<> settle(std::vector<MarkId> doubted);
  os::Task<> recognise(std::vector<MarkId> perhaps_purged);
  os::Task<> wait_for_doubts(os::Time deadline);

  os::Host& host_;
  Index& index_;
  RecentVersions versions_;
  ledger::Client client_;
  ledger::Follower follower_;
  ledger::Lineage loaded_lineage_;  // The last that was, even before a restart.
  ledger::NoteFile note_file_;
  ledger::LedgerNote recalled_;
  SavedLedger last_saved_;  // It stands in while the follower is not loaded.
  bool has_heard_ledger_ = false;
  const os::Time started_;
  std::set<os::Address> recalled_witnesses_;  // Until a ledger has been loaded.
  size_t edits_under_way_ = 0;                // Hand-overs of them.
  std::string trouble_;
  uint64_t settled_snapshot_ = 0;
  uint64_t unexpected_ends_ = 0;  // Those that only a doubt has brought to light.
  // Each round settles all the doubts that there were when it began.
  uint64_t rounds_begun_ = 0;
  uint64_t last_round_done_ = 0;
  os::Signal round_wanted_;
  os::Signal round_done_;
  os::Scope tasks_;
};

}  // namespace tickrec::gateway
