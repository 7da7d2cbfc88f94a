#include <xxhash.h>

#include "base/files.hpp"
#include "ledger/agreement.pb.h"
#include "ledger/rows.hpp"
#include "recorder/disk/identity.hpp"
#include "recorder/testing.hpp"

namespace tickrec::recorder::testing {
namespace {

// The folder has entries of every kind, in segments with and without tables. It is never made
// again: every later version must open it as it is.
struct FirstFormat : OneRecorder {
  explicit FirstFormat(const std::string& fixture = "data-folder-v1") {
    machine.crash();
    machine.storage = {};
    for (const auto& file :
         std::filesystem::directory_iterator(TICKREC_SOURCE_DIR "/tests/fixtures/" + fixture)) {
      auto& inode = machine.storage.names[machine.options.data / file.path().filename()];
      inode = std::make_shared<sim::Inode>();
      inode->cached.write(0, read_file(file.path()));
    }
  }
};

TEST_F(FirstFormat, StillOpens) {
  machine.start();
  universe.run_for(1min);
  const FakeGateway::View& view = view_of(machine);
  EXPECT_EQ(machine.counter("lost_objects"), 0U);
  ASSERT_EQ(view.holds.size(), 1U);
  EXPECT_EQ(view.holds.begin()->second.hold().mark().note(), "held");
  EXPECT_FALSE(view.holds.begin()->second.damaged());
  EXPECT_EQ(view.tombstones.at(0).mark(), "rrrrrrrrrr");
  EXPECT_EQ(view.facts.at(0).value(), "ada");
  EXPECT_EQ(view.neighbours.at(0), "next-door");

  ASSERT_EQ(view.sessions.size(), 1U);
  const protocol::SessionEntry& session = view.sessions.begin()->second;
  EXPECT_EQ(session.info().room(), "fixture");
  EXPECT_FALSE(session.live());
  EXPECT_EQ(format::to_range(session.kept().at(0)), seconds(0, 30));
  protocol::Fetch fetch;
  for (const Piece& piece : pieces_on(machine, session.id())) {
    fetch.mutable_ids()->MergeFrom(piece.objects());
  }
  const protocol::Fetch::Reply fetched = ask(machine, fetch);
  ASSERT_EQ(fetched.objects_size(), 12);
  for (int i = 0; i < fetched.objects_size(); ++i) {
    EXPECT_EQ(format::object_id(fetched.objects(i)).bytes(), fetch.ids(i));
  }
}

TEST_F(FirstFormat, ItsFactsGoWithTheirMark) {
  machine.options.tombstone_recency = 10s;
  machine.start();
  universe.run_for(5s);
  protocol::Append purge;
  purge.set_purged(true);
  purge.add_tombstones()->set_mark(view_of(machine).facts.at(0).mark());
  ask(machine, purge);
  universe.run_for(20s);
  machine.lose_power();
  universe.run_for(5s);
  EXPECT_TRUE(view_of(machine).facts.empty());
}

struct ThirdFormat : FirstFormat {
  ThirdFormat() : FirstFormat("data-folder-v3") {}
};

TEST_F(ThirdFormat, StillHasItsHomeAndItsLedger) {
  machine.start();
  EXPECT_EQ(ask(machine, ledger::FindLedger()).was_at(), "127.0.0.1:23410");
  ledger::Pull pull;
  pull.add_prefixes(Bytes(ledger::kMarkRows));
  const ledger::Pull::Reply pulled = ask(machine, pull);
  ASSERT_EQ(pulled.rows_size(), 40);
  EXPECT_EQ(format::parse<ledger::MarkRow>(pulled.rows(0).value(), "a row").session().game(),
            "ashfall");
}

TEST_F(FirstFormat, ANewerOneIsRefused) {
  Bytes stamp = "TRID";
  ByteWriter(stamp).fixed(Identity::kFormatVersion + 1);
  ByteWriter(stamp).fixed(RecorderId());
  ByteWriter(stamp).fixed(XXH3_64bits(stamp.data(), stamp.size()));
  machine.storage.names.at(machine.options.data / "identity")->cached.write(0, stamp);
  EXPECT_THAT([&] { machine.start(); },
              ::testing::ThrowsMessage<Error>(::testing::HasSubstr("has format 5")));
}

}  // namespace
}  // namespace tickrec::recorder::testing
