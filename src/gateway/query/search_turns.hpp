#pragma once

#include <map>
#include <memory>

#include "os/allowance.hpp"
#include "os/turnstile.hpp"
#include "protocol/access.hpp"

namespace tickrec::gateway {

// The most entries that a search will look through, and list.
struct SearchSize {
  uint64_t scanned = 0;
  uint64_t listed = 0;
};

// A long search holds up a gateway's one thread for many milliseconds. So each token has one at a
// time, and all together get only a part of the core (journal/long-searches.md). Work is counted in
// entries listed.
class SearchTurns {
 public:
  explicit SearchTurns(os::Loop& loop);

  // A short search does not wait. Throws kUnavailable if its turn would come too late.
  template <typename Reply>
  os::Task<Reply> take(protocol::Caller caller, SearchSize size, os::Task<Reply> search) {
    if (work_of(size) <= kShortWork) co_return co_await search;
    const std::shared_ptr<Share> share = share_of(caller.token_id);
    const os::Time deadline = deadline_of(caller);
    co_return co_await share->line.pass(in_turn(*share, deadline, size, std::move(search)), {},
                                        deadline);
  }

 private:
  // About a millisecond, and more than a page that a person looks at.
  static constexpr uint64_t kShortWork = 250;

  struct Share {
    Share(os::Loop& loop, double work_per_second);
    os::Turnstile line;
    os::Allowance allowance;
  };

  template <typename Reply>
  os::Task<Reply> in_turn(Share& share, os::Time deadline, SearchSize size,
                          os::Task<Reply> search) {
    co_await wait_for(share);
    co_await all_.line.pass(wait_for(all_), {}, deadline);
    Reply reply = co_await search;
    if constexpr (std::is_same_v<Reply, Bytes>) {
      charge(share, size, reply.size());
    } else {
      charge(share, size, reply.ByteSizeLong());
    }
    co_return reply;
  }

  static uint64_t work_of(SearchSize size);
  void charge(Share& share, SearchSize size, size_t reply_bytes);
  std::shared_ptr<Share> share_of(const std::string& token_id);
  os::Time deadline_of(const protocol::Caller& caller) const;
  os::Task<> wait_for(const Share& share);

  os::Loop& loop_;
  Share all_;
  std::map<std::string, std::shared_ptr<Share>> tokens_;  // Those that have searched lately.
};

}  // namespace tickrec::gateway
