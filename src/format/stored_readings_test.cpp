#include "format/stored_readings.hpp"

#include <gmock/gmock.h>

#include <map>
#include <random>

#include "base/reading_stream.hpp"

namespace tickrec::format {
namespace {

constexpr size_t kRunBytes = 100'000;

Bytes noise(size_t size) {
  std::mt19937 random(size);
  Bytes bytes(size, '\0');
  for (char& byte : bytes) byte = static_cast<char>(random());
  return bytes;
}

Bytes runs_of(const std::string& path, BytesView file, size_t run_bytes = kRunBytes) {
  Bytes packed;
  for (size_t at = 0; at < file.size(); at += run_bytes)
    append_reading(packed, {ReadingKind::kBytes, path, at, 0, 0, file.substr(at, run_bytes)});
  append_reading(packed, {ReadingKind::kBytes, path, file.size()});
  return packed;
}

struct Recorder {
  Bytes store(BytesView readings) {
    std::vector<Object> made;
    Bytes stored = store_readings(readings, kReadingBytesInSession, made);
    new_bytes = 0;
    for (const Object& object : made) {
      if (objects.emplace(object.id(), object.content()).second) new_bytes += object.size();
    }
    return stored;
  }
  ContentOf content_of() const {
    return [this](const ObjectId& id) { return BytesView(objects.at(id)); };
  }

  std::map<ObjectId, Bytes> objects;
  size_t new_bytes = 0;
};

TEST(StoredReadings, ComeBackRunForRunAndNameAllTheirObjects) {
  const Bytes map = noise(6'000'000);
  Bytes readings = runs_of("small", noise(300)) + runs_of("map", map) + runs_of("empty", "");
  for (size_t at = 0; at < 2'000'000; at += kRunBytes) {  // By turns, and one of them backwards.
    append_reading(readings, {ReadingKind::kBytes, "a", at, 7, 0, map.substr(at, kRunBytes)});
    append_reading(readings, {ReadingKind::kBytes, "b", 9'000'000 - at, 0, 0, noise(at / 100)});
  }
  append_reading(readings, {ReadingKind::kBytes, "broken", 0, 0, EIO});
  append_reading(readings, {ReadingKind::kFolder, "maps", 0, 0, 0, noise(5'000'000)});

  Recorder recorder;
  const Bytes stored = recorder.store(readings);
  EXPECT_LT(stored.size(), 200);
  EXPECT_TRUE(load_readings(stored, recorder.content_of()) == readings);
  std::vector<ObjectId> named = objects_of_readings(stored);
  std::ranges::copy(further_objects_of_readings(stored, recorder.content_of()),
                    std::back_inserter(named));
  EXPECT_EQ(std::set(named.begin(), named.end()).size(), recorder.objects.size());
}

TEST(StoredReadings, AFileIsStoredOnceWhateverItsPathItsRunsAndItsNeighbours) {
  const Bytes map = noise(5'000'000), level = noise(700'000);
  Recorder recorder;
  recorder.store(runs_of("a/map", map) + runs_of("a/level", level));
  recorder.store(runs_of("b/level", level, 4096) + runs_of("b/new", noise(900)) +
                 runs_of("elsewhere/map", map, 262'144));
  EXPECT_LT(recorder.new_bytes, 4000);
}

TEST(StoredReadings, SmallFilesAreSharedFromAnotherFolderToo) {
  const auto read_all = [](const std::string& folder) {
    Bytes readings;
    for (size_t size = 1000; size < 3000; ++size)
      readings += runs_of(folder + std::to_string(size), noise(size));
    return readings;
  };
  Recorder recorder;
  recorder.store(read_all("assets/"));
  const size_t first_bytes = recorder.new_bytes;
  recorder.store(read_all("release-2/assets/"));
  EXPECT_LT(recorder.new_bytes, first_bytes / 100);
}

// 0.3.0 cut them every 4 MiB, with their paths.
TEST(StoredReadings, OfEarlierReleasesAreRead) {
  const Bytes readings = runs_of("map", noise(5'000'000));
  Recorder recorder;
  Bytes stored;
  for (size_t at = 0; at < readings.size(); at += 4 << 20) {
    const Object object(compress(readings.substr(at, 4 << 20)));
    recorder.objects[object.id()] = object.content();
    append_reading(stored, {.kind = ReadingKind::kStored, .answer = object.id().view()});
  }
  EXPECT_TRUE(load_readings(stored, recorder.content_of()) == readings);
}

TEST(StoredReadings, AWrongSizeIsDamage) {
  Recorder recorder;
  const Bytes stored = recorder.store(runs_of("map", noise(2'000'000)));
  const Reading sound = unpack_readings(stored).at(0);
  for (const uint64_t size : {sound.number - 1, sound.number + 1, UINT64_MAX}) {
    Bytes wrong;
    append_reading(wrong, {.kind = sound.kind, .number = size, .answer = sound.answer});
    EXPECT_THAT([&] { load_readings(wrong, recorder.content_of()); },
                testing::ThrowsMessage<Error>(testing::HasSubstr("damaged")));
  }
}

TEST(ReadingStream, GivesTheSameReadingsHoweverTheyAreCut) {
  const Bytes readings = runs_of("a", noise(50), 20) + runs_of("b", noise(450'000), 200'000);
  for (const size_t block_bytes : {37, 4096, 70'001, 300'000}) {
    Bytes taken;
    ReadingStream stream([&](const Reading& reading) { append_reading(taken, reading); });
    for (size_t at = 0; at < readings.size(); at += block_bytes) {
      stream.add(BytesView(readings).substr(at, block_bytes));
      ASSERT_EQ(stream.is_whole(), taken.size() == std::min(at + block_bytes, readings.size()));
    }
    EXPECT_TRUE(taken == readings);
  }
}

}  // namespace
}  // namespace tickrec::format
