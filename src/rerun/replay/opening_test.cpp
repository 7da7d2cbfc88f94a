#include "rerun/replay/opening.hpp"

#include <gmock/gmock.h>

#include <random>

#include "base/files.hpp"
#include "format/checkpoint.hpp"
#include "rerun/replay/restorer.hpp"
#include "rerun/source/file_recording.hpp"
#include "rerun/source/transfer.hpp"

namespace tickrec::rerun {
namespace {

using format::Piece;
using testing::HasSubstr;
using testing::ThrowsMessage;

// Steps 0 to 99, with a base at 0 and a shortcut at 50. Objects arrive in any order.
class MadeUpRecording : public Recording {
 public:
  explicit MadeUpRecording(std::optional<size_t> torn_chunk = {}) : torn_chunk_(torn_chunk) {
    const format::PackedBuild build =
        format::pack_build(read_file(TICKREC_BUILD_DIR "/tests/rerun/duel_original.so"));
    session_.set_id(SessionId().bytes());
    session_.set_build(build.id.bytes());
    add(format::pack(Piece::BUILD, {}, {build.objects.begin(), build.objects.end()}));
    add_checkpoint(Piece::BASE, Step(0));
    add_checkpoint(Piece::SHORTCUT, Step(50));
    Chain chain = first_chain(0, "");
    for (Step step; step < Step(100); ++step) {
      records.push_back({.step = step, .chain_before = chain, .hash = StateHash{}});
      chain = records.back().chain = next_chain(chain, step, "");
    }
  }

  void add_log(size_t first, size_t count) {
    add(format::pack_run(std::span(records).subspan(first, count)));
  }
  void lose(Piece::Kind kind) {
    objects_.erase(ObjectId(*std::ranges::find(all_, kind, &Piece::kind)->objects().rbegin()));
  }

  // Makes this a mark whose shortcut is still being compressed.
  void announce_late_shortcut(bool arrives, uint32_t step_cpu_us = 0) {
    const auto shortcut = std::ranges::find(all_, Piece::SHORTCUT, &Piece::kind);
    if (arrives) *shortcut_hold_.add_pieces() = *shortcut;
    all_.erase(shortcut);
    format::Hold window;
    *window.mutable_session() = *shortcut_hold_.mutable_session() = session_;
    window.set_late_shortcut(50);
    window.set_step_cpu_us(step_cpu_us);
    choose_mark({window}, {});
  }
  // Makes this a mark whose shortcut has a name, and has not reached the recorders.
  void announce_absent_shortcut() {
    lose(Piece::SHORTCUT);
    format::Hold window;
    *window.mutable_session() = session_;
    *window.add_hints() = *std::ranges::find(all_, Piece::SHORTCUT, &Piece::kind);
    choose_mark({window}, {});
  }
  // As a folder's file that has a mark, and whose shortcut lost a page in a power cut.
  Bytes file_with_a_hole() const {
    Bytes file;
    format::ArchiveWriter writer([&](uint64_t, BytesView bytes) { file += bytes; },
                                 format::ArchiveKind::kRecording, session_);
    const Piece& shortcut = *std::ranges::find(all_, Piece::SHORTCUT, &Piece::kind);
    for (const auto& [id, object] : objects_) {
      writer.add(object);
      if (id.view() == *shortcut.objects().rbegin()) file.back() ^= 1;
    }
    std::vector<Piece> others = all_;
    std::erase_if(others, [](const Piece& piece) { return piece.kind() == Piece::SHORTCUT; });
    format::Hold hold = format::hold_for(format::plan_window(others, {Step(60), Step(99)}));
    *hold.mutable_session() = session_;
    hold.mutable_mark()->set_id(MarkId().bytes());
    hold.set_purpose(format::Hold::WINDOW);
    writer.add(hold);
    hold.set_purpose(format::Hold::SHORTCUT);
    hold.clear_pieces();
    *hold.add_pieces() = shortcut;
    writer.add(hold);
    return file;
  }
  void settle() { settled_ = true; }
  void await_late_shortcut(os::Duration patience) override {
    waited += patience;
    shortcut_hold_.set_purpose(format::Hold::SHORTCUT);
    if (!shortcut_hold_.pieces().empty()) choose_mark({holds()[0], shortcut_hold_}, {});
  }

  // Forty different chunks, two equal ones, one of zeros, and a short one that changes.
  static Bytes world_at(Step step) {
    Bytes world;
    for (char fill = 1; fill <= 40; ++fill) world.append(format::kChunkBytes, fill);
    return world + Bytes(2 * format::kChunkBytes, 'w') + Bytes(format::kChunkBytes, '\0') +
           Bytes(capture::kPageBytes, static_cast<char>(step.number() + 'A'));
  }

  std::vector<ObjectId> fetch(std::vector<protocol::Wanted> wanted,
                              const protocol::Fetcher::Take& take, os::Duration patience) override {
    waited += patience;
    std::shuffle(wanted.begin(), wanted.end(), random_);
    std::vector<ObjectId> missing;
    for (const protocol::Wanted& object : wanted) {
      objects_.contains(object.id) ? take(objects_.at(object.id)) : missing.push_back(object.id);
    }
    return missing;
  }

  std::vector<StepRecord> records;
  os::Duration waited{};

 private:
  Found look_for(StepRange) override { return {all_}; }

  void add(const format::Packed& packed) {
    all_.push_back(packed.piece);
    for (const format::Object& object : packed.objects) objects_.emplace(object.id(), object);
  }

  void add_checkpoint(Piece::Kind kind, Step step) {
    const Bytes world = world_at(step);
    format::CheckpointWriter writer(step, world.size());
    for (size_t i = 0; i < format::chunk_count(world.size()); ++i) {
      const auto chunk = format::chunk_of(std::span(world), i);
      writer.add(chunk, hash_chunk(i, {chunk.data(), chunk.size()}) + (i == torn_chunk_ ? 1 : 0));
    }
    add(std::move(writer).finish(kind));
  }

  std::optional<size_t> torn_chunk_;
  std::vector<Piece> all_;
  format::Hold shortcut_hold_;
  Objects objects_;
  std::mt19937 random_;
};

class OpeningTest : public testing::Test {
 protected:
  Opening open(uint64_t first, uint64_t last) {
    return open_steps(recording_, {Step(first), Step(last)}, format::DebugInfo::kWith, world_);
  }
  Opening open_on_demand(Recording& recording) {
    return open_steps(recording, {Step(60), Step(99)}, {}, world_, Restoring::kOnDemand);
  }
  Cause cause_of_opening(uint64_t first, uint64_t last) {
    try {
      open(first, last);
    } catch (const Error& error) {
      return error.cause();
    }
    return {};
  }

  MadeUpRecording recording_;
  std::shared_ptr<WorldFile> world_ = std::make_shared<WorldFile>();
};

TEST_F(OpeningTest, RestoresTheNearestCheckpointInWhateverOrderItArrives) {
  recording_.add_log(0, 100);
  for (uint64_t first = 40; first < 60; ++first) {
    Opening opening = open(first, 99);
    EXPECT_EQ(opening.step, Step(first < 50 ? 0 : 50));
    EXPECT_TRUE(world_->view() == MadeUpRecording::world_at(opening.step));
    EXPECT_EQ(opening.log_cursor.at(Step(99)).chain, recording_.records[99].chain);
  }
}

TEST_F(OpeningTest, OnDemandItRestoresWhatChangedAndThenWhatIsAskedFor) {
  recording_.add_log(0, 100);
  const auto pager = open_on_demand(recording_).pager;
  const Bytes whole = MadeUpRecording::world_at(Step(50));
  EXPECT_EQ(pager->absent().size(), 41);
  EXPECT_EQ(world_->view().back(), whole.back());
  pager->check_the_rest();
  EXPECT_EQ(world_->view()[7 * format::kChunkBytes], 0);
  EXPECT_FALSE(pager->supply(7));
  EXPECT_EQ(world_->view()[7 * format::kChunkBytes], whole[7 * format::kChunkBytes]);

  size_t chunk = 8;
  while (!pager->supply(chunk)) ++chunk;
  EXPECT_LT(chunk, 30) << "a game that keeps asking is given the rest";
  EXPECT_TRUE(world_->view() == whole);
}

TEST_F(OpeningTest, AChunkThatDoesNotHaveItsHashIsFoundEvenIfNobodyAsksForIt) {
  MadeUpRecording torn(20);
  torn.add_log(0, 100);
  const auto is_damaged = ThrowsMessage<Error>(HasSubstr("does not have that step's hash"));
  EXPECT_THAT([&] { open_steps(torn, {Step(60), Step(99)}, {}, world_); }, is_damaged);
  const auto pager = open_on_demand(torn).pager;
  EXPECT_THAT([&] { pager->check_the_rest(); }, is_damaged);
}

TEST_F(OpeningTest, AFileOpensAndExportsThoughItsShortcutHasAHole) {
  recording_.add_log(0, 100);
  const std::string path = fmt::format("{}/hole-{}.tickrec", testing::TempDir(), getpid());
  write_file(path, recording_.file_with_a_hole());
  FileRecording spoilt(path);
  EXPECT_EQ(open_steps(spoilt, {Step(60), Step(99)}, {}, world_).step, Step(0));
  export_mark(spoilt, Extent::kWindow, path);
  FileRecording exported(path);
  EXPECT_EQ(open_steps(exported, {Step(60), Step(99)}, {}, world_).step, Step(0));
  std::filesystem::remove(path);
}

TEST_F(OpeningTest, FallsBackOnTheBaseWhenAShortcutIsIncomplete) {
  recording_.add_log(0, 100);
  recording_.lose(Piece::SHORTCUT);
  EXPECT_EQ(open(60, 99).step, Step(0));
  EXPECT_TRUE(world_->view() == MadeUpRecording::world_at(Step(0)));
}

TEST_F(OpeningTest, WaitsForALateShortcutOnlyIfItWouldHelp) {
  recording_.add_log(0, 100);
  recording_.announce_late_shortcut(true);
  EXPECT_EQ(open(40, 99).step, Step(0));
  EXPECT_EQ(recording_.waited, os::Duration());
  EXPECT_EQ(open(60, 99).step, Step(50));
  EXPECT_EQ(recording_.late_shortcut(), std::nullopt);
}

TEST_F(OpeningTest, WaitsNoLongerThanALateShortcutWouldSave) {
  recording_.add_log(0, 100);
  recording_.announce_late_shortcut(false);
  EXPECT_EQ(open(60, 99).step, Step(0));
  EXPECT_EQ(recording_.waited, std::chrono::milliseconds(100));
}

TEST_F(OpeningTest, WaitsLongerForTheShortcutOfARoomWithDearSteps) {
  recording_.add_log(0, 100);
  recording_.announce_late_shortcut(false, 7000);
  EXPECT_EQ(open(60, 99).step, Step(0));
  EXPECT_EQ(recording_.waited, std::chrono::milliseconds(350));
}

TEST_F(OpeningTest, OnlyANewMarkWaitsForItsShortcut) {
  for (const bool named : {false, true}) {
    for (const bool settled : {false, true}) {
      MadeUpRecording recording;
      recording.add_log(0, 100);
      named ? recording.announce_absent_shortcut() : recording.announce_late_shortcut(false);
      if (settled) recording.settle();
      EXPECT_EQ(open_steps(recording, {Step(60), Step(99)}, {}, world_).step, Step(0));
      EXPECT_EQ(recording.waited == os::Duration(), settled);
    }
  }
}

TEST_F(OpeningTest, AGapIsRefusedByItsSteps) {
  recording_.add_log(0, 70);
  recording_.add_log(72, 28);
  EXPECT_THAT([&] { open(60, 99); }, ThrowsMessage<Error>(HasSubstr("steps 70 to 71")));
  EXPECT_EQ(cause_of_opening(60, 99), Cause::kRefused);
  EXPECT_EQ(open(60, 69).step, Step(50));
}

TEST_F(OpeningTest, ALogThatCannotBeFetchedIsNotCalledAGap) {
  recording_.add_log(0, 100);
  recording_.lose(Piece::LOG);
  EXPECT_EQ(cause_of_opening(60, 99), Cause::kUnavailable);
  EXPECT_THAT([&] { open(60, 99); }, ThrowsMessage<Error>(HasSubstr("steps 60 to 99 is in reach")));
}

TEST_F(OpeningTest, ARunOfAnotherLogIsRefused) {
  recording_.add_log(0, 70);
  StepRecord& foreign = recording_.records[70];
  foreign.chain_before = Chain{1};
  foreign.chain = next_chain(foreign.chain_before, foreign.step, "");
  recording_.add_log(70, 1);
  EXPECT_EQ(cause_of_opening(60, 70), Cause::kRefused);
}

}  // namespace
}  // namespace tickrec::rerun
