#include "recorder/store/hashers.hpp"

#include "recorder/testing.hpp"

namespace tickrec::recorder::testing {
namespace {

// More come at once than the threads and their line take.
TEST(Hashers, GiveEachOfABurstOfRequestsItsOwnObjects) {
  for (const unsigned cores : {1, 2, 8}) {
    sim::Universe universe(cores);
    sim::Process process(universe, "recorder");
    Hashers hashers(process.host().loop, cores);
    size_t done = 0;
    const auto take = [&]() -> os::Task<> {
      const Bytes content = process.host().random.bytes(300'000);
      protocol::Store request;
      request.add_objects(content);
      const std::vector<format::Object> objects = co_await hashers.take(*request.mutable_objects());
      if (objects.size() == 1 && objects[0].id() == format::object_id(content)) ++done;
    };
    constexpr size_t kRequests = 30;
    os::Scope requests(process.host().loop);
    for (size_t i = 0; i < kRequests; ++i) requests.spawn(take());
    process.run(requests.join());
    EXPECT_EQ(done, kRequests) << cores;
  }
}

}  // namespace
}  // namespace tickrec::recorder::testing
