#include "uplink/spool_copy.hpp"

#include <gmock/gmock.h>

#include "sim/universe.hpp"

namespace tickrec::uplink {
namespace {

using Entries = std::map<Bytes, Bytes>;
constexpr uint32_t kSlots = 256;

struct Copying {
  explicit Copying(uint64_t seed) : universe(seed) {
    sim::Process process(universe, "room");
    const auto file = process.host().disk.open("copy", os::Disk::IfMissing::kCreate);
    SpoolCopy copy(file, kSlots);
    os::Random& random = process.host().random;
    for (int count = 0; count < 200; ++count) {
      if (count == 190) process.run(file->sync());
      Entries& entries = moments.emplace_back(moments.empty() ? Entries() : moments.back());
      const Bytes key = std::to_string(random.below(100));
      entries.erase(key);
      if (random.below(4) == 0) {
        copy.change(key, std::nullopt);
      } else {
        copy.change(key, entries[key] = random.bytes(random.below(9000)));
      }
    }
  }

  std::optional<Entries> read() {
    sim::Process process(universe, "room");
    Entries entries;
    const bool is_whole =
        SpoolCopy::read(process.host().disk.open("copy", os::Disk::IfMissing::kCreate), kSlots,
                        [&](BytesView key, BytesView value) { entries.emplace(key, value); });
    return is_whole ? std::optional(entries) : std::nullopt;
  }

  sim::Universe universe;
  std::vector<Entries> moments;
};

TEST(SpoolCopy, HasEveryChangeAfterAKill) {
  Copying copying(1);
  EXPECT_TRUE(copying.read() == copying.moments.back());
}

TEST(SpoolCopy, IsRefusedAfterAPowerCutUnlessItIsAsItOnceWas) {
  int refused = 0;
  for (uint64_t seed = 0; seed < 20; ++seed) {
    Copying copying(seed);
    sim::Storage& storage = copying.universe.storage("room");
    storage.durable_names = storage.names;
    storage.lose_power(copying.universe.random());
    const std::optional<Entries> entries = copying.read();
    refused += entries ? 0 : 1;
    EXPECT_TRUE(!entries || std::ranges::count(copying.moments, *entries) > 0);
  }
  EXPECT_GT(refused, 0);
}

}  // namespace
}  // namespace tickrec::uplink
