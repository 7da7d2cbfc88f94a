#include "recorder/directory/registry.hpp"

#include <gtest/gtest.h>

#include "sim/universe.hpp"

namespace tickrec::recorder {
namespace {

using News = protocol::Announce::News;

TEST(Registry, OldMarksNeitherFillMemoryNorKeepNewOnesOut) {
  sim::Universe universe;
  sim::Process process(universe, "registrar");
  Registry registry(process.host().loop);
  const auto announce = [&](bool is_new) {
    News news;
    news.set_id(process.host().random.id<MarkId>().bytes());
    news.set_holder("holder:1");
    news.set_kind(News::HAS);
    news.set_urgent(is_new);
    registry.hear(news);
    return to_hex(news.id());
  };
  for (int count = 0; count < 300'000; ++count) announce(false);
  const size_t full = registry.size();
  EXPECT_LT(full, 300'000);
  for (int count = 0; count < 100; ++count) {
    protocol::Subject subject;
    subject.set_prefix(announce(true));
    subject.set_kind(protocol::Subject::MARK);
    EXPECT_EQ(registry.find(IdRange(subject)).matches_size(), 1);
  }
  EXPECT_EQ(registry.size(), full);
}

}  // namespace
}  // namespace tickrec::recorder
