#include "uplink/first_world_file.hpp"

#include <gtest/gtest.h>

#include "format/checkpoint.hpp"
#include "sim/universe.hpp"

namespace tickrec::uplink {
namespace {

TEST(FirstWorldFile, GivesTheBaseOfAWholeWorldAndNoneOfAPart) {
  sim::Universe universe{1};
  sim::Process process{universe, "room"};
  for (const size_t pages : {1, 127, 128, 129, 1000}) {
    SCOPED_TRACE(pages);
    const Bytes world = universe.random().bytes(pages * 4096);
    shared_memory::SessionStart start;
    start.world_bytes = world.size();
    const auto read = [&](size_t end, const shared_memory::RoomFeed::TakeChunk& take) {
      for (size_t at = 0; at + format::kChunkBytes <= end; at += format::kChunkBytes)
        take(BytesView(world).substr(at, format::kChunkBytes), at);
      const size_t last = end - end % format::kChunkBytes;
      if (end == world.size() && last < end) take(BytesView(world).substr(last), last);
      return end == world.size();
    };
    const auto base_from_file = [&](size_t end) {
      const auto file = process.host().disk.open(fmt::to_string(end), os::Disk::IfMissing::kCreate);
      write_first_world(std::bind_front(read, end), *file);
      return pack_first_world(*file, start);
    };
    format::CheckpointWriter writer(Step(), world.size());
    read(world.size(), [&](BytesView chunk, uint64_t hash) { writer.add(chunk, hash); });

    EXPECT_EQ(base_from_file(world.size()).value().piece.SerializeAsString(),
              std::move(writer).finish(format::Piece::BASE).piece.SerializeAsString());
    EXPECT_FALSE(base_from_file(world.size() - 1));
  }
}

}  // namespace
}  // namespace tickrec::uplink
