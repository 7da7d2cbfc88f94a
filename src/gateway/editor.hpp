#pragma once

#include <string>

#include "gateway/history_repairer.hpp"
#include "gateway/locator.hpp"
#include "gateway/tombstone_sweeper.hpp"
#include "protocol/access.hpp"

namespace tickrec::gateway {

// Every change that a person makes through a gateway. Each is a tombstone or a fact on the
// recorders, and is safe to repeat. `by` is the name on the caller's token.
class Editor {
 public:
  Editor(os::Host& host, Index& index, Locator& locator, const HistoryRepairer& history,
         const TombstoneSweeper& tombstones)
      : host_(host), index_(index), locator_(locator), history_(history), tombstones_(tombstones) {}

  os::Task<protocol::ReleaseMarks::Reply> release(std::string by, protocol::ReleaseMarks request);
  os::Task<protocol::EditMark::Reply> edit(std::string by, protocol::EditMark request);
  os::Task<protocol::Drain::Reply> drain(std::string by, protocol::Drain request);
  protocol::Drain::Reply drain_progress(const RecorderId& id) const;
  os::Task<protocol::RevokeToken::Reply> revoke(std::string by, std::string token_id);

 private:
  os::Task<> weigh(const std::vector<MarkRef>& marks, protocol::ReleaseMarks::Reply& reply);
  format::Fact new_fact(const MarkId& mark, const std::string& key, const std::string& value,
                        const std::string& by, uint64_t nonce) const;
  // Nothing, if it stays as it is. Throws kRefused.
  std::optional<std::string> drain_state_after(const RecorderId& id,
                                               protocol::Drain::Change change) const;
  os::Task<> set_cluster_fact(std::string key, std::string value, std::string by);

  os::Host& host_;
  Index& index_;
  Locator& locator_;
  const HistoryRepairer& history_;
  const TombstoneSweeper& tombstones_;
};

}  // namespace tickrec::gateway
