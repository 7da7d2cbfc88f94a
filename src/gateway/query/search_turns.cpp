#include "gateway/query/search_turns.hpp"

#include "gateway/index/timing.hpp"

namespace tickrec::gateway {
namespace {

// An entry takes 5 to 10 µs to list, so this is at most a fifth of a core, and all get twice that.
constexpr double kWorkOfATokenEachSecond = 20'000;
constexpr double kWorkOfAllEachSecond = 2 * kWorkOfATokenEachSecond;
// A list of a whole fleet's 50,000 marks, with a filter, is not slowed the first time.
constexpr double kBurstSeconds = 5;
constexpr size_t kMostWaiting = 1000;
constexpr uint64_t kScannedForEachListed = 250;  // Which cost about the same.
constexpr size_t kLeastEntryBytes = 100;         // So a short reply shows that few were listed.

}  // namespace

SearchTurns::Share::Share(os::Loop& loop, double work_per_second)
    : line(loop, "too many long searches are waiting; make fewer, or narrow them", 1, kMostWaiting),
      allowance(work_per_second, kBurstSeconds * work_per_second) {}

SearchTurns::SearchTurns(os::Loop& loop) : loop_(loop), all_(loop, kWorkOfAllEachSecond) {}

uint64_t SearchTurns::work_of(SearchSize size) {
  return size.scanned / kScannedForEachListed + size.listed;
}

void SearchTurns::charge(Share& share, SearchSize size, size_t reply_bytes) {
  size.listed = std::min(size.listed, reply_bytes / kLeastEntryBytes);
  for (Share* charged : {&share, &all_}) charged->allowance.spend(loop_.now(), work_of(size));
}

std::shared_ptr<SearchTurns::Share> SearchTurns::share_of(const std::string& token_id) {
  std::erase_if(tokens_, [&](const auto& entry) {
    return entry.second.use_count() == 1 && entry.second->allowance.is_full(loop_.now());
  });
  std::shared_ptr<Share>& share = tokens_[token_id];
  if (!share) share = std::make_shared<Share>(loop_, kWorkOfATokenEachSecond);
  return share;
}

os::Time SearchTurns::deadline_of(const protocol::Caller& caller) const {
  return std::min(caller.gives_up, loop_.now() + kRequestTime);
}

// Even with no wait, all else that has come in goes first.
os::Task<> SearchTurns::wait_for(const Share& share) {
  co_await os::sleep_until(loop_, std::max(loop_.now(), share.allowance.ready_at()));
}

}  // namespace tickrec::gateway
