#include "rerun/source/file_recording.hpp"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include "base/files.hpp"

namespace tickrec::rerun {
namespace {

TEST(FileRecording, OpensTheMarkOfTheLatestStepWhicheverHoldCameLast) {
  format::SessionInfo session;
  session.set_id(Bytes(SessionId::kSize, 's'));
  session.set_build(Bytes(BuildId::kSize, 'b'));
  session.set_steps_per_second(30);
  const Fd file(memfd_create("recording", MFD_CLOEXEC), "make a file");
  format::ArchiveWriter writer([&](uint64_t, BytesView bytes) { write_all(file.get(), bytes); },
                               format::ArchiveKind::kRecording, session);
  char hold_id = 'a';
  for (const auto& [step, purpose] : {std::pair(100, format::Hold::WINDOW),
                                      {110, format::Hold::WINDOW},
                                      {100, format::Hold::AFTERMATH}}) {
    format::Hold hold;
    hold.set_id(Bytes(HoldId::kSize, hold_id++));
    hold.set_purpose(purpose);
    *hold.mutable_session() = session;
    hold.mutable_mark()->set_id(Bytes(MarkId::kSize, static_cast<char>(step)));
    hold.mutable_mark()->set_session(session.id());
    hold.mutable_mark()->set_step(step);
    writer.add(hold);
  }
  const FileRecording recording(fmt::format("/proc/self/fd/{}", file.get()));
  ASSERT_NE(recording.mark(), nullptr);
  EXPECT_EQ(recording.mark()->step(), 110);
}

}  // namespace
}  // namespace tickrec::rerun
