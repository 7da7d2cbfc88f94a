#include "schedule/course.hpp"

#include <gmock/gmock.h>

namespace tickrec::schedule {
namespace {

// Of a play that began with it.
Course::Finished played(size_t place, bool ends_job = false, std::string entry_hash = "") {
  Course::Finished finished{.origin = place};
  finished.played.set_entry_hash(entry_hash.empty() ? std::to_string(place) : entry_hash);
  finished.played.set_exit_hash(std::to_string(place + 1));
  finished.played.set_ends_job(ends_job);
  return finished;
}

TEST(Course, ASegmentThatEndsTheJobCountsOnlyAfterAllEarlierOnes) {
  Course course(std::vector<Segment>(5));
  course.finish(3, played(3, true));
  course.finish(0, played(0));
  EXPECT_TRUE(course.is_finished(4));
  EXPECT_FALSE(course.is_complete());
  course.finish(1, played(1, true));
  ASSERT_TRUE(course.is_complete());
  EXPECT_EQ(course.take().size(), 2);
}

TEST(Course, NorIfItDoesNotJoinTheOneBefore) {
  Course course(std::vector<Segment>(3));
  course.finish(1, played(1, true, "another world"));
  course.finish(0, played(0));
  EXPECT_FALSE(course.is_finished(1));
  EXPECT_FALSE(course.is_finished(2));
  EXPECT_FALSE(course.can_start(1));
}

TEST(Course, ItsPlayIsNotBlamedForEndingThere) {
  Course course(std::vector<Segment>(3));
  course.finish(1, played(1, true));
  course.note_failure(2, 1);
  EXPECT_TRUE(course.can_start(1));
}

}  // namespace
}  // namespace tickrec::schedule
