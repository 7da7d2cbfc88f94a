#include "simulation/linearizability.hpp"

#include <gmock/gmock.h>

#include <algorithm>
#include <numeric>

#include "sim/scheduler.hpp"

namespace tickrec::simulation {
namespace {

using testing::HasSubstr;
using testing::Optional;

os::Time at(uint64_t seconds) { return os::Time(std::chrono::seconds(seconds)); }

Operation write(uint64_t began, uint64_t ended, const std::string& value) {
  return {"write " + value, at(began), at(ended), [value](Registers& state) {
            state["x"] = value;
            return true;
          }};
}

Operation read(uint64_t began, uint64_t ended, const std::string& value) {
  return {"read " + value, at(began), at(ended),
          [value](Registers& state) { return state["x"] == value; }};
}

Operation replace(uint64_t began, uint64_t ended, const std::string& was,
                  const std::string& value) {
  return {"replace by " + value, at(began), at(ended),
          [was, value](Registers& state) { return std::exchange(state["x"], value) == was; }};
}

Operation unanswered(Operation operation) {
  operation.answered = false;
  return operation;
}

Operation overwriting(Operation operation) {
  operation.kind = "write";
  operation.would_undo = {"write"};
  return operation;
}

TEST(Linearizability, OverlappingRequestsMayTakeEffectInEitherOrder) {
  EXPECT_FALSE(find_unexplained({}));
  EXPECT_FALSE(find_unexplained({write(0, 5, "a"), write(1, 2, "b"), read(6, 7, "a")}));
  EXPECT_FALSE(find_unexplained({write(0, 5, "a"), write(1, 2, "b"), read(6, 7, "b")}));
}

TEST(Linearizability, FindsWhichOfManyOverlappingWritesCameLast) {
  std::vector<Operation> history{read(200, 201, "0")};
  history.back().needs = {{"x", "0"}};
  for (uint64_t number = 0; number < 18; ++number)
    history.emplace_back(write(0, 100 + number, std::to_string(number))).replaces = {"x"};
  EXPECT_FALSE(find_unexplained(history));
  history.emplace_back(write(150, 151, "later")).replaces = {"x"};
  EXPECT_TRUE(find_unexplained({history[0], history[1], history.back()}));
}

TEST(Linearizability, FindsAStaleRead) {
  EXPECT_THAT(find_unexplained({write(0, 1, "a"), write(2, 3, "b"), read(4, 5, "a")}),
              Optional(HasSubstr("\"read a\" at 5.000 s cannot follow x=b")));
}

TEST(Linearizability, FindsTwoWinnersOfOneRace) {
  EXPECT_TRUE(find_unexplained({replace(0, 3, "", "a"), replace(1, 2, "", "b")}));
}

TEST(Linearizability, FindsAValueThatWasReadBeforeItWasWritten) {
  EXPECT_TRUE(find_unexplained({read(0, 1, "a"), unanswered(write(2, 3, "a"))}));
}

TEST(Linearizability, AnUnansweredChangeHappensLateOrNeverButNotTwiceAndIsNotUndone) {
  const Operation lost = unanswered(write(0, 1, "a"));
  EXPECT_FALSE(find_unexplained({lost, read(2, 3, "")}));
  EXPECT_FALSE(find_unexplained({lost, read(2, 3, ""), read(4, 5, "a")}));
  EXPECT_TRUE(find_unexplained({lost, read(2, 3, "a"), read(4, 5, "")}));
  EXPECT_TRUE(find_unexplained({lost, read(2, 3, "a"), write(4, 5, "b"), read(6, 7, "a")}));
}

TEST(Linearizability, FindsAChangeThatWasGivenUpAndUndidALaterOne) {
  const Operation late = overwriting(unanswered(write(0, 2, "a")));
  EXPECT_TRUE(find_unexplained({late, overwriting(write(3, 4, "b")), read(5, 6, "a")}));
  EXPECT_FALSE(find_unexplained({late, overwriting(write(1, 4, "b")), read(5, 6, "a")}));
}

TEST(Linearizability, JudgesAHistoryWithManyUnansweredChanges) {
  std::vector<Operation> history;
  for (uint64_t time = 0; time < 200; time += 2) {
    history.push_back(unanswered(write(time, time + 1, "lost " + std::to_string(time))));
    history.push_back(write(time, time + 1, std::to_string(time)));
  }
  history.push_back(read(300, 301, "100"));
  EXPECT_THAT(find_unexplained(history), Optional(HasSubstr("read 100")));
}

// An unanswered operation that never took effect may as well come last.
bool has_an_order(const std::vector<Operation>& history) {
  std::vector<size_t> order(history.size());
  std::iota(order.begin(), order.end(), 0);
  do {
    Registers state;
    os::Time now;
    const auto fits = [&](size_t index) {
      const Operation& operation = history[index];
      now = std::max(now, operation.began);
      Registers next = state;
      const bool applies = operation.apply(next);
      if (applies) state = next;
      return !operation.answered || (applies && now <= operation.ended);
    };
    if (std::ranges::all_of(order, fits)) return true;
  } while (std::ranges::next_permutation(order).found);
  return false;
}

TEST(Linearizability, AgreesWithTryingEveryOrder) {
  sim::SeededRandom random(1);
  const auto value = [&] { return std::string(random.below(3), 'v'); };
  std::map<bool, int> verdicts;
  for (int round = 0; round < 1000; ++round) {
    std::vector<Operation> history;
    while (history.size() < 6) {
      const uint64_t began = random.below(12);
      const uint64_t ended = began + random.below(6);
      const std::array kinds{write(began, ended, value()), read(began, ended, value()),
                             replace(began, ended, value(), value())};
      history.push_back(kinds.at(random.below(kinds.size())));
      history.back().answered = random.chance(0.7);
    }
    const bool expected = has_an_order(history);
    ASSERT_EQ(!find_unexplained(history), expected) << "round " << round;
    ++verdicts[expected];
  }
  EXPECT_GT(verdicts[true], 100);
  EXPECT_GT(verdicts[false], 100);
}

}  // namespace
}  // namespace tickrec::simulation
