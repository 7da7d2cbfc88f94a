#pragma once

#include <string>

#include "gateway/changes/mark_locks.hpp"
#include "gateway/index/agreed_clock.hpp"
#include "gateway/query/locator.hpp"
#include "gateway/repair/history_repairer.hpp"
#include "gateway/repair/tombstone_sweeper.hpp"
#include "protocol/access.hpp"

namespace tickrec::gateway {

// Every change but a release that a person makes through a gateway. Each is a fact on the
// recorders, and is safe to repeat. `by` is the name on the caller's token.
class Editor {
 public:
  Editor(os::Host& host, Index& index, Locator& locator, MarkLocks& locks,
         const HistoryRepairer& history, const TombstoneSweeper& tombstones, AgreedClock& clock)
      : host_(host),
        index_(index),
        locator_(locator),
        locks_(locks),
        history_(history),
        tombstones_(tombstones),
        clock_(clock) {}

  os::Task<protocol::EditMark::Reply> edit(std::string by, protocol::EditMark request);
  os::Task<protocol::Drain::Reply> drain(std::string by, protocol::Drain request);
  protocol::Drain::Reply drain_progress(const RecorderId& id) const;
  os::Task<protocol::RevokeToken::Reply> revoke(std::string by, std::string token_id);
  // A fact for each of Index::unstored_forgettings().
  protocol::Append forgettings() const;

 private:
  os::Task<> store_edit(std::string by, MarkRef mark, const protocol::EditMark& request);
  format::Fact new_fact(const MarkId& mark, const std::string& key, const std::string& value,
                        const std::string& by, uint64_t nonce) const;
  // Nothing, if it stays as it is. Throws kRefused.
  os::Task<> set_drain(RecorderId id, std::string state, std::string by, uint64_t nonce);
  os::Task<> undo_unless_enough_are_left(RecorderId id, std::string by);
  std::optional<std::string> drain_state_after(const RecorderId& id,
                                               protocol::Drain::Change change) const;
  os::Task<> set_cluster_fact(std::string key, std::string value, std::string by,
                              uint64_t nonce = 0);

  os::Host& host_;
  Index& index_;
  Locator& locator_;
  MarkLocks& locks_;
  const HistoryRepairer& history_;
  const TombstoneSweeper& tombstones_;
  AgreedClock& clock_;
};

}  // namespace tickrec::gateway
