#include "format/window.hpp"

#include <gmock/gmock.h>

#include <algorithm>
#include <random>

namespace tickrec::format {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

StepRange steps(uint64_t first, uint64_t last) { return {Step(first), Step(last)}; }

class Window : public testing::Test {
 protected:
  Window() { add(Piece::BUILD, 0, 0); }

  Piece& add(Piece::Kind kind, uint64_t first, uint64_t last) {
    Piece& piece = pieces.emplace_back();
    piece.set_kind(kind);
    *piece.mutable_steps() = to_steps(steps(first, last));
    return piece;
  }
  void base(uint64_t step) { add(Piece::BASE, step, step); }
  // In runs of ten steps.
  void log(uint64_t first, uint64_t last) {
    for (; first <= last; first += 10) add(Piece::LOG, first, std::min(last, first + 9));
  }
  WindowPlan plan(uint64_t first, uint64_t last) { return plan_window(pieces, steps(first, last)); }

  std::vector<Piece> pieces;
};

TEST_F(Window, AHoldKeepsBothRunsOfAStepThatHungAndThenEnded) {
  base(0);
  log(0, 49);
  for (const char* object : {"stuck", "ended", "stuck"})
    add(Piece::LOG, 50, 50).add_objects(object);
  log(51, 99);
  const Hold hold = hold_for(plan(0, 99));
  std::vector<Bytes> objects;
  for (const Piece& piece : hold.pieces())
    objects.insert(objects.end(), piece.objects().begin(), piece.objects().end());
  EXPECT_THAT(objects, ElementsAre("stuck", "ended"));
}

TEST(MarkWindow, IsTheUnionOfTheHoldsThatGuaranteeSomething) {
  const auto whole = [](uint64_t first, uint64_t last) {
    return MarkWindow{steps(first, last), steps(first, last)};
  };
  const MarkWindow voided{steps(0, 900), steps(901, 900)};
  const MarkWindow joined =
      join_windows({whole(200, 300), voided, whole(50, 300), whole(200, 400)});
  EXPECT_EQ(joined.steps, steps(50, 400));
  EXPECT_EQ(joined.guaranteed, steps(50, 400));
  EXPECT_EQ(join_windows({voided}).steps, voided.steps);
}

TEST_F(Window, AMarkJustAfterACheckpointKeepsItsLeadUp) {
  log(0, 199);
  for (const uint64_t step : {0, 60, 120}) base(step);
  const WindowPlan window = plan(91, 121);
  EXPECT_EQ(window.guaranteed, steps(91, 121));
  EXPECT_EQ(window.shortfall, "");
  EXPECT_EQ(window.checkpoint().steps().first(), 60);
  EXPECT_EQ(window.log.front().steps().first(), 60);
  EXPECT_EQ(window.log.back().steps().last(), 129);
}

TEST_F(Window, StartsFromAShortcutButHoldsTheBase) {
  log(0, 99);
  base(0);
  for (const uint64_t step : {40, 50, 60}) add(Piece::SHORTCUT, step, step);
  const WindowPlan window = plan(55, 90);
  EXPECT_EQ(window.checkpoint().steps().first(), 50);
  const Hold hold = hold_for(window);
  EXPECT_EQ(std::ranges::count(hold.pieces(), Piece::BASE, &Piece::kind), 1);
  EXPECT_EQ(std::ranges::count(hold.pieces(), Piece::SHORTCUT, &Piece::kind), 0);
  EXPECT_EQ(std::ranges::count(hold.pieces(), Piece::LOG, &Piece::kind), 10);
}

TEST_F(Window, AGapShortensItAndWhatCameBeforeIsStillHeld) {
  log(0, 49);
  log(52, 99);
  base(0);
  base(58);
  const WindowPlan window = plan(30, 90);
  EXPECT_EQ(window.guaranteed, steps(58, 90));
  EXPECT_THAT(window.gaps, ElementsAre(steps(50, 51)));
  EXPECT_EQ(window.shortfall, "the log has a gap at steps 50 to 51");
  pieces = window.pieces();
  EXPECT_TRUE(plan(30, 49).whole());
}

TEST_F(Window, NamesAGapBetweenTheCheckpointAndTheWindow) {
  log(0, 19);
  log(21, 99);
  base(0);
  const WindowPlan window = plan(30, 90);
  EXPECT_FALSE(window.runnable);
  EXPECT_THAT(window.shortfall, HasSubstr("gap at step 20,"));
  EXPECT_THROW(hold_for(window), Error);
}

TEST_F(Window, NeedsTheBuildAndTheLastStep) {
  log(0, 49);
  base(0);
  EXPECT_THAT(plan(10, 55).gaps, ElementsAre(steps(50, 55)));
  EXPECT_FALSE(plan(10, UINT64_MAX).runnable);
  pieces.erase(pieces.begin());
  EXPECT_FALSE(plan(10, 20).runnable);
  EXPECT_THAT(plan(10, 20).shortfall, HasSubstr("build"));
}

TEST_F(Window, GuaranteesNoUnhashedStepButRunsAcrossIt) {
  base(0);
  Piece& run = add(Piece::LOG, 0, 99);
  *run.add_unhashed() = to_steps(steps(40, 41));
  *run.add_unhashed() = to_steps(steps(90, 90));
  EXPECT_EQ(plan(30, 80).guaranteed, steps(42, 80));
  EXPECT_EQ(plan(30, 90).guaranteed, steps(42, 89));
  EXPECT_TRUE(plan(30, 90).whole());
  EXPECT_FALSE(plan(40, 41).guaranteed);
  EXPECT_EQ(plan(30, 80).shortfall, "there is no live hash for steps 40 to 41");
}

TEST_F(Window, GuaranteesTheHashedStretchNearestToTheMarkedStep) {
  base(0);
  Piece& run = add(Piece::LOG, 0, 99);
  *run.add_unhashed() = to_steps(steps(30, 31));
  *run.add_unhashed() = to_steps(steps(60, 60));
  const WindowPlan window = plan(30, 90);
  EXPECT_EQ(window.guaranteed_for(Step(30)), steps(32, 59));
  EXPECT_EQ(window.guaranteed_for(Step(50)), steps(32, 59));
  EXPECT_EQ(window.guaranteed_for(Step(60)), steps(32, 59));
  EXPECT_EQ(window.guaranteed_for(Step(61)), steps(61, 90));
}

TEST_F(Window, AHoldOpensItsUnhashedStepsEvenIfItGuaranteesNone) {
  base(0);
  *add(Piece::LOG, 0, 99).add_unhashed() = to_steps(steps(40, 50));
  for (const StepRange asked : {steps(30, 50), steps(30, 51), steps(40, 50)})
    EXPECT_EQ(window_of(hold_for(plan_window(pieces, asked))), asked);
  EXPECT_TRUE(to_range(hold_for(plan(40, 50)).steps()).empty());
}

TEST_F(Window, AnOlderHoldOpensAllThatItsPiecesAllow) {
  base(0);
  add(Piece::LOG, 0, 19);
  base(25);
  Piece& run = add(Piece::LOG, 21, 99);
  *run.add_unhashed() = to_steps(steps(88, 88));
  *run.add_unhashed() = to_steps(steps(90, 90));
  const auto older_hold = [&](uint64_t first, uint64_t last) {
    Hold hold = hold_for(plan(first, last));
    hold.clear_window();
    return hold;
  };
  EXPECT_EQ(to_range(older_hold(30, 90).steps()), steps(89, 89));
  EXPECT_EQ(window_of(older_hold(30, 90)), steps(30, 90));
  EXPECT_EQ(window_of(older_hold(10, 90)), steps(25, 90)) << "not across the gap";
  Hold cut_short = older_hold(30, 99);
  cut_short.mutable_asked()->set_last(200);
  EXPECT_EQ(window_of(cut_short), steps(30, 99)) << "nor past the end of the log";
  cut_short.clear_pieces();
  EXPECT_EQ(window_of(cut_short), steps(91, 99)) << "as an older recorder reports it";
}

// Whether some checkpoint at or before `first` has a record for every step from it to `last`.
bool can_run(const std::vector<Piece>& pieces, uint64_t first, uint64_t last) {
  const auto has = [&](uint64_t step, bool is_log) {
    return std::ranges::any_of(pieces, [&](const Piece& piece) {
      return piece.kind() != Piece::BUILD && (piece.kind() == Piece::LOG) == is_log &&
             to_range(piece.steps()).contains(Step(step));
    });
  };
  for (uint64_t step = last; has(step, true); --step) {
    if (step <= first && has(step, false)) return true;
  }
  return false;
}

TEST_F(Window, AgreesWithAStepByStepSearchOnRandomHistories) {
  std::mt19937_64 random(7);
  for (int round = 0; round < 3000; ++round) {
    pieces.resize(1);
    for (int i = 0; i < 16; ++i) {
      const uint64_t step = random() % 40;
      add(Piece::LOG, step, step + random() % 8);
      if (i % 4 == 0) add(i % 8 == 0 ? Piece::BASE : Piece::SHORTCUT, step, step);
    }
    const uint64_t first = random() % 40;
    const uint64_t last = first + random() % 12;
    uint64_t start = first;
    while (start <= last && !can_run(pieces, start, last)) ++start;

    const WindowPlan window = plan(first, last);
    ASSERT_EQ(window.runnable, start <= last ? std::optional(steps(start, last)) : std::nullopt);
    ASSERT_EQ(window.shortfall.empty(), start == first);
    ASSERT_TRUE(!window.runnable || can_run(window.pieces(), start, last));
  }
}

}  // namespace
}  // namespace tickrec::format
