#include "sdk/room/rescue_writer.hpp"

#include <gtest/gtest.h>

#include "base/files.hpp"
#include "sdk/capture/mapping.hpp"

namespace tickrec::room {
namespace {

TEST(RescueWriter, HasAWholeLogBeforeItsThreadHasRun) {
  const std::string stem = testing::TempDir() + "rescue-writer-" + std::to_string(getpid());
  const capture::Mapping memory(sizeof(shared_memory::Shared));
  auto& shared = *reinterpret_cast<shared_memory::Shared*>(memory.bytes().data());
  shared.rescue.stem.set(stem);
  shared.rescue.is_wanted = true;
  for (const std::string_view ending : shared_memory::kRescueLogEndings)
    write_file(stem + std::string(ending), "");

  const RescueWriter writer(shared, {.steps_per_second = 30, .checkpoint_steps = 15});
  shared_memory::RescueLog log;
  for (const std::string_view ending : shared_memory::kRescueLogEndings) {
    log.read(read_file(stem + std::string(ending)));
    std::filesystem::remove(stem + std::string(ending));
  }
  EXPECT_TRUE(log.is_whole());
}

}  // namespace
}  // namespace tickrec::room
