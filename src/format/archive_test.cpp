#include "format/archive.hpp"

#include <gtest/gtest.h>

namespace tickrec::format {
namespace {

class ArchiveTest : public testing::Test {
 protected:
  ArchiveWriter::WriteAt into_file() {
    return [this](uint64_t offset, BytesView bytes) { file_.replace(offset, bytes.size(), bytes); };
  }

  ArchiveWriter write(ArchiveKind kind) {
    SessionInfo session;
    session.set_id("0123456789abcdef");
    ArchiveWriter writer(into_file(), kind, session);
    writer.add(log_.objects[0]);
    writer.add(log_.piece);
    return writer;
  }

  static Archive open(const Bytes& file) {
    return {[file](uint64_t offset, size_t size) { return file.substr(offset, size); },
            file.size()};
  }

  Bytes file_;
  const Packed log_ = pack(Piece::LOG, {Step(1), Step(9)}, {Object("nine steps")});
};

TEST_F(ArchiveTest, GivesBackWhatWasAdded) {
  ArchiveWriter writer = write(ArchiveKind::kExport);
  Hold hold;
  hold.mutable_mark()->set_note("no damage");
  hold.add_pieces()->set_kind(Piece::BASE);
  writer.add(hold);
  writer.finish();

  const Archive archive = open(file_);
  EXPECT_EQ(archive.holds().at(0).mark().note(), "no damage");
  EXPECT_EQ(archive.pieces().size(), 2);
  EXPECT_EQ(archive.object(log_.objects[0].id())->content(), "nine steps");
  EXPECT_FALSE(archive.object(object_id("something else")));
}

TEST_F(ArchiveTest, RefusesAnExportThatIsCutChangedOrExtended) {
  write(ArchiveKind::kExport).finish();
  for (size_t at = 0; at < file_.size(); ++at) {
    EXPECT_THROW(open(file_.substr(0, at)), Error) << at;
    Bytes changed = file_;
    changed[at] ^= 3;
    EXPECT_THROW(open(changed), Error) << at;
  }
  EXPECT_THROW(open(file_ + "x"), Error);
}

TEST_F(ArchiveTest, ARecordingGoesOnFromItsLastWholeEntry) {
  write(ArchiveKind::kRecording);
  file_.pop_back();
  const Archive torn = open(file_);
  EXPECT_TRUE(torn.pieces().empty());

  file_.resize(torn.intact_bytes());
  ArchiveWriter writer(into_file(), torn);
  EXPECT_TRUE(writer.has(log_.objects[0].id()));
  writer.add(log_.piece);
  EXPECT_EQ(open(file_).pieces().size(), 1);
}

TEST_F(ArchiveTest, ARecordingKeepsItsMarkWhateverBecomesOfTheBytesAfterIt) {
  ArchiveWriter writer = write(ArchiveKind::kRecording);
  Hold hold;
  *hold.add_pieces() = log_.piece;
  writer.add(hold);
  const size_t synced = file_.size();
  const Packed later = pack(Piece::LOG, {Step(10), Step(19)}, {Object("ten more steps")});
  writer.add(later.objects[0]);
  writer.add(later.piece);
  for (size_t at = synced; at < file_.size(); ++at) {
    const Archive archive = open(file_.substr(0, at) + Bytes(file_.size() - at + 4096, '\0'));
    ASSERT_EQ(archive.holds().size(), 1) << at;
    for (const Piece& piece : archive.pieces())
      EXPECT_TRUE(archive.object(ObjectId(piece.objects(0)))) << at;
  }
}

TEST_F(ArchiveTest, AHoleInARecordingCostsOnlyWhatItTouches) {
  ArchiveWriter writer = write(ArchiveKind::kRecording);
  const size_t hole = file_.size();
  const Packed lost = pack(Piece::LOG, {Step(10), Step(19)}, {Object(Bytes(3'000'000, 'x'))});
  const Packed last = pack(Piece::LOG, {Step(20), Step(29)}, {Object("ten more steps")});
  for (const Packed& run : {lost, last}) {
    writer.add(run.objects[0]);
    writer.add(run.piece);
  }
  file_.replace(hole, 4096, 4096, '\0');
  const Archive archive = open(file_);
  EXPECT_EQ(archive.first_damage(), hole);
  ASSERT_EQ(archive.pieces().size(), 2);
  EXPECT_EQ(archive.pieces()[1].steps().first(), 20);
  EXPECT_EQ(archive.object(last.objects[0].id())->content(), "ten more steps");
}

TEST_F(ArchiveTest, ARecordingNeverGivesADamagedObject) {
  write(ArchiveKind::kRecording);
  file_[file_.find("nine steps")] = 'f';
  EXPECT_THROW(open(file_).object(log_.objects[0].id()), Error);
}

}  // namespace
}  // namespace tickrec::format
