#include <gmock/gmock.h>

#include <csignal>
#include <filesystem>

#include "base/files.hpp"
#include "game/elf/displacement.hpp"
#include "game/loader/larger_cards.hpp"
#include "game/loader/private_room.hpp"
#include "sdk/capture/hasher.hpp"
#include "sdk/capture/threads.hpp"

namespace tickrec {
namespace {

using game::Marks;
using testing::HasSubstr;
using testing::Optional;

const std::string kBuild = TICKREC_BUILD_DIR;

std::span<char> bytes_of(const game::PrivateRoom& room) {
  return {reinterpret_cast<char*>(game::kWorldAddress), room.world().size()};
}

Bytes order(BytesView text) {
  Bytes packed;
  append_action(packed, {.kind = TICKREC_ACTION_INPUT, .client = 1, .data = text});
  return packed;
}

// Each step's hash, from scratch. With marks, it expects the hash that follows them to be the same.
std::vector<StateHash> play(const std::string& library, Marks marks, BytesView action, int steps) {
  steps += steps > 1 ? 40 : 0;
  game::PrivateRoom room(library, marks);
  room.create(1, "");
  std::optional<capture::Hasher> hasher;
  if (!room.game().why_unmarked()) hasher.emplace(bytes_of(room), capture::Tracking::kMarks);
  EXPECT_EQ(hasher.has_value(), marks == Marks::kIfPossible);
  std::vector<StateHash> hashes;
  for (int step = 1; step <= steps; ++step) {
    const size_t size_before = room.world().size();
    room.game().step(Step(step), order(action));
    hashes.push_back(capture::hash_from_scratch(bytes_of(room)));
    if (!hasher) continue;
    hasher->update();
    if (room.world().size() > size_before) hasher->grow(room.world().size());
    if (hasher->hash() != hashes.back()) {
      ADD_FAILURE() << "a write was missed in step " << step;
      break;
    }
    // The last steps have each larger size of card in turn.
    if (const int left = steps - step; left > 0 && left <= 40 && left % 10 == 0)
      game::LargerCards(13 - left / 10).install();
  }
  return hashes;
}

class Scribbler : public testing::TestWithParam<const char*> {
 protected:
  const std::string library_ = kBuild + "/tests/marks/" + GetParam() + ".so";

  void expect_as_without_marks(BytesView way) const {
    SCOPED_TRACE(way);
    EXPECT_EQ(play(library_, Marks::kIfPossible, way, 150), play(library_, Marks::kNone, way, 150));
  }

  // How many pages one step has marked, and whether marks are of any use afterwards.
  std::pair<std::optional<size_t>, bool> marks_of(BytesView way) const {
    game::PrivateRoom room(library_, Marks::kIfPossible);
    room.create(1, "");
    capture::WriteMarks marks(bytes_of(room));
    room.game().step(Step(1), order(way));
    const auto pages = marks.take();
    room.game().step(Step(2), order("global"));
    return {pages ? std::optional(pages->size()) : std::nullopt, marks.take().has_value()};
  }
};
INSTANTIATE_TEST_SUITE_P(Builds, Scribbler,
                         testing::Values("scribbler", "scribbler_unoptimised",
                                         "scribbler_fortified", "scribbler_awkward"));

constexpr std::array kMarkedWays{
    "straddle",       "neighbours",     "moving_base", "joined",          "odd_registers",
    "from_the_stack", "read_and_write", "repeated",    "repeated_words",  "counted_loop",
    "crowded_calls",  "flags",          "leftovers",   "global",          "atomic",
    "switch",         "exception",      "long_jump",   "stream",          "memset",
    "memmove",        "strcpy",         "strtok",      "wmemset",         "sprintf",
    "snprintf",       "strtod",         "frexp",       "scratch_register"};
constexpr std::array kUnseenWays{"percent_n", "sscanf",  "system_call",
                                 "backwards", "far_bit", "own_fibre"};
constexpr std::array kLastingWays{"unknown_import", "thread"};

TEST_P(Scribbler, NoWriteIsMissedAndTheWorldIsAsWithoutMarks) {
  for (const char* way : kMarkedWays) expect_as_without_marks(way);
  for (const char* way : kUnseenWays) expect_as_without_marks(way);
  expect_as_without_marks("unknown_import");
}

TEST_P(Scribbler, AStringInstructionMarksEveryQuarterThatItWritesWithCardsOfAnySize) {
  game::PrivateRoom room(library_, Marks::kIfPossible);
  room.create(1, "");
  capture::WriteMarks marks(bytes_of(room));
  Step step;
  for (unsigned bits = 8; bits <= 12; ++bits) {
    if (bits > 8) game::LargerCards(bits).install();
    for (int round = 0; round < 40; ++round) {
      Bytes followed(bytes_of(room).data(), bytes_of(room).size());
      room.game().step(++step, order(round % 2 == 0 ? "repeated" : "repeated_words"));
      const auto written = marks.take();
      for (const auto& [page, quarters] : written.value()) {
        for (size_t quarter = 0; quarter < capture::kPageQuarters; ++quarter) {
          const size_t at = page * capture::kPageBytes + quarter * capture::kQuarterBytes;
          if ((quarters >> quarter & 1) != 0)
            std::copy_n(&bytes_of(room)[at], capture::kQuarterBytes, &followed[at]);
        }
      }
      ASSERT_TRUE(std::ranges::equal(followed, bytes_of(room))) << "with cards of 2^" << bits;
    }
  }
}

TEST_P(Scribbler, OnlyPagesNearAWriteAreMarked) {
  for (const char* way : kMarkedWays) {
    EXPECT_THAT(marks_of(way), testing::Pair(Optional(testing::Le(30)), true)) << way;
  }
}

TEST_P(Scribbler, AStepThatMarksCannotFollowIsKnown) {
  for (const char* way : kUnseenWays) {
    EXPECT_THAT(marks_of(way), testing::Pair(std::nullopt, true)) << way;
  }
}

TEST_P(Scribbler, MarksAreNotTrustedAgainAfterAnUnknownImport) {
  for (const char* way : kLastingWays) {
    EXPECT_THAT(marks_of(way), testing::Pair(std::nullopt, false)) << way;
  }
}

class Awkward : public Scribbler {};
INSTANTIATE_TEST_SUITE_P(Builds, Awkward, testing::Values("scribbler_awkward", "scribbler_fibres"));

TEST_P(Awkward, DenseCodeAndTablesCostNoMarks) {
  for (const char* way :
       {"dense_calls", "dense_jumps", "tables_in_code", "untyped_function", "undecodable_branch"}) {
    expect_as_without_marks(way);
    EXPECT_THAT(marks_of(way), testing::Pair(Optional(testing::Le(30)), true)) << way;
  }
}

TEST_P(Awkward, AFunctionThatCannotBeMarkedCostsOnlyTheStepsThatRunIt) {
  for (const char* way : {"dense_cases", "worked_out_jump", "scratch_of_unmarked"}) {
    expect_as_without_marks(way);
    EXPECT_THAT(marks_of(way), testing::Pair(std::nullopt, true)) << way;
  }
}

TEST_P(Awkward, OneThatMayWaitInACallEndsTheMarksWhenItRuns) {
  expect_as_without_marks("worked_out_with_call");
  EXPECT_THAT(marks_of("worked_out_with_call"), testing::Pair(std::nullopt, false));
}

class Fibres : public Scribbler {};
INSTANTIATE_TEST_SUITE_P(Builds, Fibres,
                         testing::Values("scribbler_fibres", "scribbler_fibres_unoptimised",
                                         "scribbler_own_fibres"));

TEST_P(Fibres, TheirStacksAreMarkedAsFarAsTheyAreWritten) {
  std::vector<const char*> ways{"fibres", "own_fibre"};
  ways.insert(ways.end(), kMarkedWays.begin(), kMarkedWays.end());
  for (const char* way : ways) {
    expect_as_without_marks(way);
    EXPECT_THAT(marks_of(way), testing::Pair(Optional(testing::Le(60)), true)) << way;
  }
}

// Between them: containers, streams, exceptions, Lua, physics, and uninitialised padding.
TEST(Marks, RealGamesPlayAsWithoutThem) {
  for (const char* game :
       {"games/ashfall/ashfall", "games/brawl/brawl", "tests/games/examples/scripted",
        "tests/games/sentry_original", "tests/games/zoo_unoptimised",
        "tests/games/hoarder_original", "tests/games/borrower_original",
        "tests/games/litterer_streams", "tests/games/litterer_library_unoptimised"}) {
    SCOPED_TRACE(game);
    const std::string library = kBuild + "/" + game + ".so";
    EXPECT_EQ(play(library, Marks::kIfPossible, "2", 100), play(library, Marks::kNone, "2", 100));
  }
}

uint64_t* fault_address = nullptr;  // Shared with a child.

uint64_t address_of_crash(Marks marks) {
  const capture::MemoryFile file("fault", capture::kPageBytes);
  const capture::Mapping shared(file, capture::Mapping::Access::kReadWrite);
  fault_address = reinterpret_cast<uint64_t*>(shared.bytes().data());
  const auto crash = [&] {
    capture::ensure_signal_stack();
    struct sigaction action{};
    action.sa_flags = SA_SIGINFO | SA_ONSTACK;
    action.sa_sigaction = [](int, siginfo_t*, void* context) {
      const greg_t address = static_cast<ucontext_t*>(context)->uc_mcontext.gregs[REG_RIP];
      *fault_address = game::MarkedCode::original_address(address);
      _exit(0);
    };
    sigaction(SIGSEGV, &action, nullptr);
    play(kBuild + "/tests/marks/scribbler.so", marks, "crash", 1);
  };
  EXPECT_EXIT(crash(), testing::ExitedWithCode(0), "");
  return *fault_address;
}

TEST(MarksDeathTest, ACrashIsTracedToTheOriginalInstruction) {
  EXPECT_EQ(address_of_crash(Marks::kIfPossible), address_of_crash(Marks::kNone));
}

std::optional<std::string> why_unmarked(const std::string& library) {
  return game::Game(library, Marks::kIfPossible).why_unmarked();
}

TEST(Marks, SurviveAJumpToAStubThatReachesPastItsFunction) {
  EXPECT_EQ(why_unmarked(kBuild + "/tests/obstacles/counter_O2.so"), std::nullopt);
}

TEST(Marks, AreNotUsedForOtherCodeThanTheyWereMadeFrom) {
  const std::string moved = testing::TempDir() + "moved_" + std::to_string(getpid()) + ".so";
  write_file(moved, elf::displace(elf::File(read_file(kBuild + "/tests/marks/scribbler.so"))));
  EXPECT_THAT(why_unmarked(moved), Optional(HasSubstr("was changed")));
  std::filesystem::remove(moved);
}

}  // namespace
}  // namespace tickrec
