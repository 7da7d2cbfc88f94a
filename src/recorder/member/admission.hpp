#pragma once

#include "ledger/client.hpp"
#include "recorder/member/standing.hpp"

namespace tickrec::recorder {

// Finds out whether a recorder that has yet to join may take copies (rule 30). It may until it
// hears that the cluster is in use. From then on, its address must be a member's, by the word of
// any one keeper or gateway, or an operator must admit it. So it needs no quorum (rule 24).
class Admission {
 public:
  // All of these must outlive it. `on_change` is called when it starts to wait, or is admitted.
  // `pause` is between its questions to the keepers.
  Admission(os::Loop& loop, const protocol::RecorderInfo& self, Standing& standing,
            ledger::Client& client, std::function<os::Duration()> pause,
            std::function<void()> on_change);

  // By the ledger that the recorder knows of.
  bool is_given() const;
  bool is_needed() const { return client_.keepers().in_use() && !is_given(); }
  // It is needed, and the keepers have been asked.
  bool is_awaited() const { return has_asked_ && is_needed(); }
  // Returns once it is awaited, or not needed. That takes under a second.
  os::Task<> settle();

  // The ledger of this origin has admitted the recorder's address.
  void hear_of(uint64_t origin);
  // True if it was needed. Sync the standing next.
  bool hear_from_operator();

 private:
  os::Task<> keep_asking();
  os::Task<> ask();

  os::Loop& loop_;
  const protocol::RecorderInfo& self_;
  Standing& standing_;
  ledger::Client& client_;
  std::function<os::Duration()> pause_;
  std::function<void()> on_change_;
  bool has_asked_ = false;
  os::Signal asked_;
  os::Scope tasks_;
};

}  // namespace tickrec::recorder
