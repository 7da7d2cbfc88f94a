// What a later tickrec wrote is refused with a message that says so.
#include <gmock/gmock.h>
#include <xxhash.h>

#include "base/files.hpp"
#include "format/archive.hpp"
#include "format/build.hpp"
#include "format/checkpoint.hpp"
#include "format/log.hpp"

namespace tickrec::format {
namespace {

auto asks_for_an_upgrade() { return testing::ThrowsMessage<Error>(testing::HasSubstr("upgrade")); }

TEST(NewerFormat, OfALogCheckpointOrBuild) {
  const Bytes build = "tickrec build 2\n";
  EXPECT_THAT([] { decode_run("TRL\x05 and so on"); }, asks_for_an_upgrade());
  EXPECT_THAT([] { decode_manifest("\x03 and so on"); }, asks_for_an_upgrade());
  EXPECT_THAT([&] { parse_build(object_id(build), build); }, asks_for_an_upgrade());
}

TEST(NewerFormat, OfAnExport) {
  constexpr size_t kVersionAt = 16;
  constexpr size_t kChecksumAt = 24;
  Bytes file = read_file(TICKREC_SOURCE_DIR "/tests/fixtures/export-1.tickrec");
  ++file[kVersionAt];
  const uint64_t checksum = XXH3_64bits(file.data(), kChecksumAt);
  std::memcpy(&file[kChecksumAt], &checksum, sizeof checksum);
  const auto read_at = [&](uint64_t offset, size_t size) { return file.substr(offset, size); };
  EXPECT_THAT([&] { Archive(read_at, file.size()).pieces(); }, asks_for_an_upgrade());
}

}  // namespace
}  // namespace tickrec::format
