#include "sdk/shared_memory/set_up_pipe.hpp"

#include <gmock/gmock.h>

#include <future>
#include <random>

namespace tickrec::shared_memory {
namespace {

SetUpReader reader_of(SetUpWriter& writer) {
  const std::map<int, int> fds = writer.descriptors();
  Fd ring(dup(fds.begin()->second)), socket(dup(fds.rbegin()->second));
  writer.close_packers_end();
  return {std::move(ring), std::move(socket)};
}

TEST(SetUpPipe, BringsWhatWasNotTakenBackAndThenTheResult) {
  for (const size_t size : {0, 1 << 20, 40 << 20, 41'000'001}) {
    std::optional<SetUpWriter> writer(std::in_place);
    SetUpReader reader = reader_of(*writer);
    auto received = std::async(std::launch::async, [&] {
      Bytes all;
      while (reader.read([&](BytesView block) { all += block; })) continue;
      reader.finish("packed");
      return all;
    });
    std::mt19937 random(size);
    Bytes sent;
    while (sent.size() < size) {
      const Bytes more(std::min<size_t>(random() % 700'000, size - sent.size()),
                       static_cast<char>(random()));
      writer->append(more + Bytes(SetUpWriter::kBytesToTakeBack, 'x'));
      writer->take_back(SetUpWriter::kBytesToTakeBack);
      sent += more;
      const size_t distance = std::min<size_t>(sent.size(), 5'000'000);
      EXPECT_TRUE(writer->recall(distance, distance) == sent.substr(sent.size() - distance));
    }
    EXPECT_EQ(writer->recall(size, 0).has_value(), size <= 1 << 20);
    EXPECT_EQ(writer->finish(), "packed");
    writer.reset();
    EXPECT_TRUE(received.get() == sent);
  }
}

TEST(SetUpPipe, EitherEndLearnsThatTheOtherHasGone) {
  std::optional<SetUpWriter> writer(std::in_place);
  reader_of(*writer);
  EXPECT_THROW(writer->append(Bytes(20 << 20, 'x')), Error);
  SetUpReader reader = reader_of(writer.emplace());
  writer.reset();
  EXPECT_THROW(reader.read([](BytesView) {}), Error);
}

}  // namespace
}  // namespace tickrec::shared_memory
