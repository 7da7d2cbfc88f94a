#include "gateway/query/search_turns.hpp"

#include <gtest/gtest.h>

#include "gateway/query/search.hpp"
#include "os/scope.hpp"
#include "sim/universe.hpp"

namespace tickrec::gateway {
namespace {

using namespace std::chrono_literals;

struct SearchTurnsTest : ::testing::Test {
  static os::Task<Bytes> page_of(uint64_t entries) { co_return Bytes(entries * 100, 'x'); }

  os::Task<Bytes> search(const std::string& token, uint64_t scanned, uint64_t limit) {
    return turns.take({.token_id = token}, {scanned, limit}, page_of(limit));
  }
  os::Task<> list_for_ever(std::string token) {
    for (;; listed[token] += kLongestPage) co_await search(token, 0, kLongestPage);
  }
  os::Duration time_of(os::Task<Bytes> searching) {
    const os::Time start = universe.now();
    process.run(std::move(searching));
    return universe.now() - start;
  }

  sim::Universe universe;
  sim::Process process{universe, "gateway"};
  SearchTurns turns{process.host().loop};
  std::map<std::string, uint64_t> listed;
  os::Scope listers{process.host().loop};
};

TEST_F(SearchTurnsTest, OneWholeListIsNotSlowed) {
  for (int page = 0; page < 10; ++page)
    EXPECT_LT(time_of(search("desk", 50'000, kLongestPage)), 1ms);
}

TEST_F(SearchTurnsTest, ManyListsOfOneTokenGetOneShareAndDelayNobody) {
  for (int list = 0; list < 16; ++list) listers.spawn(list_for_ever("greedy"));
  universe.run_for(60s);
  EXPECT_NEAR(listed["greedy"], 65 * 20'000, 10'000);
  EXPECT_LT(time_of(search("desk", 50'000, 20)), 1ms);
  EXPECT_LT(time_of(search("greedy", 0, 20)), 1ms);
}

TEST_F(SearchTurnsTest, ManyTokensShareABoundedPartEqually) {
  for (int token = 0; token < 10; ++token) listers.spawn(list_for_ever(std::to_string(token)));
  universe.run_for(60s);
  for (const auto& [token, count] : listed) EXPECT_NEAR(count, 65 * 4000, 10'000) << token;
  EXPECT_LT(time_of(search("desk", 0, 20)), 1ms);
}

}  // namespace
}  // namespace tickrec::gateway
