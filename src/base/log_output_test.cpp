#include "base/log_output.hpp"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/socket.h>

#include <regex>

#include "base/files.hpp"
#include "base/log.hpp"

namespace tickrec::log {
namespace {

constexpr int kLines = 40'000;  // Far more than the kernel and the queue hold together.

// The first is for reading.
using Ends = std::array<int, 2>;

Ends of_pipe() {
  Ends ends{};
  EXPECT_EQ(pipe(ends.data()), 0);
  return ends;
}

Ends of_socket() {
  Ends ends{};
  EXPECT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()), 0);
  return ends;
}

// Like a file, it cannot say whether a write would block.
Ends of_terminal() {
  const int reader = posix_openpt(O_RDWR | O_NOCTTY);
  EXPECT_EQ(unlockpt(reader), 0);
  return {reader, open(ptsname(reader), O_WRONLY | O_NOCTTY)};
}

class AsStandardError {
 public:
  explicit AsStandardError(int fd) { dup2(fd, STDERR_FILENO); }
  ~AsStandardError() { dup2(before_.get(), STDERR_FILENO); }

 private:
  Fd before_{dup(STDERR_FILENO)};
};

class StalledLog : public testing::TestWithParam<Ends (*)()> {};

TEST_P(StalledLog, BlocksNobodyAndCountsEachLineThatItDrops) {
  const Ends ends = GetParam()();
  const Fd reader(ends[0]), writer(ends[1]);
  const AsStandardError redirected(writer.get());
  for (int number = 0; number < kLines; ++number) info("line", "number", number);

  const std::regex kept(R"(time=\S+ level=info event=line number=(\d+)\r?)");
  const std::regex drops(R"(time=\S+ level=warning event="log lines dropped" count=(\d+) .*\r?)");
  int next = 0, dropped = 0;
  for (std::string line; next < kLines; line.clear()) {
    for (char byte = 0; read(reader.get(), &byte, 1) == 1 && byte != '\n';) line += byte;
    std::smatch found;
    if (std::regex_match(line, found, drops)) {
      dropped += std::stoi(found[1]);
      next += std::stoi(found[1]);
    } else {
      ASSERT_TRUE(std::regex_match(line, found, kept)) << line;
      ASSERT_EQ(std::stoi(found[1]), next++);
    }
  }
  EXPECT_EQ(next, kLines);
  EXPECT_GT(dropped, 0);
}

INSTANTIATE_TEST_SUITE_P(Log, StalledLog, testing::Values(of_pipe, of_socket, of_terminal));

TEST(Log, AProcessExitsThoughNobodyReadsItsLog) {
  const auto flood_and_exit = [] {
    dup2(of_pipe()[1], STDERR_FILENO);
    for (int number = 0; number < kLines; ++number) info("line", "number", number);
    std::exit(7);
  };
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(flood_and_exit(), testing::ExitedWithCode(7), "");
}

}  // namespace
}  // namespace tickrec::log
