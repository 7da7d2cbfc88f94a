#include "uplink/spool.hpp"

#include <gtest/gtest.h>

#include "sim/universe.hpp"

namespace tickrec::uplink {
namespace {

using Contents = std::map<Bytes, Bytes>;
struct Killed {};

// Passes everything on, until its process is killed just before a write or a discard.
class MortalFile : public os::File {
 public:
  MortalFile(std::shared_ptr<os::File> file, uint64_t changes_left)
      : file_(std::move(file)), changes_left_(changes_left) {}

  void write(uint64_t offset, BytesView bytes) override { live().write(offset, bytes); }
  void discard(uint64_t offset, uint64_t size) override { live().discard(offset, size); }
  Bytes read(uint64_t offset, size_t size) override { return file_->read(offset, size); }
  uint64_t size() override { return file_->size(); }
  void truncate(uint64_t size) override { live().truncate(size); }
  void allocate(uint64_t offset, uint64_t size) override { live().allocate(offset, size); }
  void start_writeback(uint64_t /*offset*/, uint64_t /*size*/) override {}
  void forget_cached(uint64_t /*offset*/, uint64_t /*size*/) override {}
  os::Task<> sync() override { return file_->sync(); }
  bool try_lock() override { return file_->try_lock(); }

 private:
  os::File& live() {
    if (changes_left_-- == 0) throw Killed();
    return *file_;
  }

  std::shared_ptr<os::File> file_;
  uint64_t changes_left_;
};

class SpoolTest : public testing::Test {
 protected:
  static constexpr uint32_t kSlots = 64;

  Contents read_back() {
    const Spool spool(file, kSlots);
    Contents contents;
    for (const Bytes& key : spool.keys("")) contents[key] = spool.get(key).value();
    return contents;
  }

  sim::Universe universe;
  sim::Process process{universe, "room"};
  std::shared_ptr<os::File> file = process.host().disk.open("spool", os::Disk::IfMissing::kCreate);
  os::Random& random = universe.random();
};

TEST_F(SpoolTest, EachChangeIsWholeOrAbsentWhereverTheProcessIsKilled) {
  Contents before;
  for (int life = 0; life < 500; ++life) {
    Spool spool(std::make_shared<MortalFile>(file, random.below(20)), kSlots);
    Contents after = before;
    try {
      for (;; before = after) {
        const Bytes key = std::to_string(random.below(kSlots));
        if (random.below(3) == 0) {
          after.erase(key);
          spool.erase(key);
        } else {
          after[key] = random.bytes(random.below(3) * random.below(5000));
          spool.put(key, after[key]);
        }
      }
    } catch (const Killed&) {
      const Contents found = read_back();
      ASSERT_TRUE(found == before || found == after) << "life " << life;
      before = found;
    }
  }
}

TEST_F(SpoolTest, ChangesMadeTogetherAreAllThereOrNone) {
  const Contents before{{"gone", "1"}, {"kept", "2"}};
  const Contents after{{"kept", "3"}, {"new", "4"}};
  std::set<Contents> seen;
  for (uint64_t writes = 0; writes < 30; ++writes) {
    file->truncate(0);
    for (const auto& [key, value] : before) Spool(file, kSlots).put(key, value);
    Spool spool(std::make_shared<MortalFile>(file, writes), kSlots);
    try {
      spool.atomically([&] {
        spool.erase("gone");
        for (const auto& [key, value] : after) spool.put(key, value);
      });
    } catch (const Killed&) {
      seen.insert(read_back());
    }
  }
  EXPECT_EQ(seen, (std::set{before, after}));
}

TEST_F(SpoolTest, GivesItsMemoryBack) {
  Spool spool(file, kSlots);
  for (int i = 0; i < 2000; ++i)
    spool.put(std::to_string(i % 50), random.bytes(random.below(3000)));
  EXPECT_LT(file->size(), 2 * 50 * 3000);
  for (const Bytes& key : spool.keys("")) spool.erase(key);
  const auto& pages = universe.storage("room").names.begin()->second->cached.pages;
  EXPECT_LE(pages.size(), 2) << "only the table stays, and the page that the file ends in";
}

TEST_F(SpoolTest, RefusesMoreKeysThanSlots) {
  Spool spool(file, kSlots);
  for (uint32_t i = 0; i < kSlots; ++i) spool.put(std::to_string(i), "value");
  EXPECT_THROW(spool.put("one more", "value"), Error);
  spool.put("0", "replaced");
  EXPECT_EQ(read_back().at("0"), "replaced");
}

}  // namespace
}  // namespace tickrec::uplink
