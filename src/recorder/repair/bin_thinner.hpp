#pragma once

#include "recorder/directory/directory.hpp"
#include "recorder/store/awaited_rounds.hpp"
#include "recorder/store/store.hpp"

namespace tickrec::recorder {

// Makes room without a purge, by giving up this recorder's copies of released marks (rule 14).
// A copy goes only once other machines, which also have the mark in their bins, have confirmed
// theirs. So a release can still be undone. Marks that keep the most copies go first.
class BinThinner {
 public:
  // All of these must outlive it.
  BinThinner(os::Host& host, Store& store, const protocol::RecorderInfo& self, Directory& directory,
             unsigned copies);
  ~BinThinner() { store_.thin_bin = nullptr; }

 private:
  struct Candidate {
    MarkId mark;
    std::vector<os::Address> others;  // That have some of it.
  };

  os::Task<> await_room(uint64_t bytes, bool is_for_room);
  os::Task<> run();
  os::Task<> thin_to(uint64_t level_bytes, unsigned least_copies);
  std::vector<Candidate> draw_candidates() const;
  os::Task<> find_others(std::span<Candidate> candidates);
  os::Task<> give_up(const Candidate& candidate, size_t copies_left);
  os::Task<> give_up(HoldId id, const Candidate& candidate, size_t copies_left);

  os::Host& host_;
  Store& store_;
  const protocol::RecorderInfo& self_;
  Directory& directory_;
  const unsigned copies_;
  os::Time rests_until_ = os::Time::min();
  bool has_room_waiting_ = false;  // Among those that wait for the next round.
  AwaitedRounds rounds_;           // The level is what the bin may take.
  os::Scope tasks_;
};

}  // namespace tickrec::recorder
