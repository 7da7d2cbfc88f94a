#include "ledger/note_file.hpp"

#include <gtest/gtest.h>

#include "base/log.hpp"
#include "sim/universe.hpp"

namespace tickrec::ledger {
namespace {

struct NoteFiles : testing::Test {
  NoteFiles() {
    log::set_level(log::Level::kOff);
    EXPECT_TRUE(write_naming("the-first:1"));
  }
  bool write_naming(const std::string& witness) {
    LedgerNote note;
    note.add_witnesses(witness);
    return process.run(file.write(note));
  }
  static std::string named_by(const NoteFile& any) {
    const LedgerNote note = any.read();
    return note.witnesses().empty() ? "nobody" : note.witnesses(0);
  }

  sim::Universe universe;
  sim::Process process{universe, "east"};
  sim::Storage& storage = universe.storage("east");
  NoteFile file{process.host(), "/data", "ours", "east:1"};
};

TEST_F(NoteFiles, CountOnlyInTheirOwnClusterAndAtTheirOwnAddress) {
  EXPECT_EQ(named_by({process.host(), "/data", "ours", "east:1"}), "the-first:1");
  EXPECT_EQ(named_by({process.host(), "/data", "theirs", "east:1"}), "nobody");
  EXPECT_EQ(named_by({process.host(), "/data", "ours", "drill:1"}), "nobody");
}

TEST_F(NoteFiles, ThatAreDamagedAreIgnoredAndReplaced) {
  ASSERT_GT(storage.rot("the-first"), 0);
  EXPECT_EQ(named_by(file), "nobody");
  process.host().disk.open("/data/ledger-note", os::Disk::IfMissing::kFail)->truncate(5);
  EXPECT_EQ(named_by(file), "nobody");
  EXPECT_TRUE(write_naming("b:1"));
  EXPECT_EQ(named_by(file), "b:1");
}

TEST_F(NoteFiles, OutlastAWriteThatFails) {
  storage.syncs_to_fail = 1;
  EXPECT_FALSE(write_naming("a-longer-name:1"));
  EXPECT_EQ(named_by(file), "the-first:1");
  EXPECT_TRUE(write_naming("b:1"));
  EXPECT_EQ(named_by(file), "b:1");
}

}  // namespace
}  // namespace tickrec::ledger
