#include "base/process.hpp"

#include <fcntl.h>
#include <gtest/gtest.h>

#include <array>
#include <csignal>

#include "base/files.hpp"

namespace tickrec {
namespace {

TEST(Process, GetsItsFilesAndEnvironmentAndReportsItsCode) {
  std::array<int, 2> ends{};
  ASSERT_EQ(::pipe2(ends.data(), O_CLOEXEC), 0);
  const Fd reader(ends[0]);
  Process child({.arguments = {"sh", "-c", "echo $WORD >&7; exit 3"},
                 .environment = {{"WORD", "hello"}},
                 .fds = {{7, Fd(ends[1]).get()}}});
  EXPECT_EQ(read_to_end(reader.get()), "hello\n");
  EXPECT_EQ(child.wait().code, 3);
}

TEST(Process, ReportsASignalAndAMissingProgram) {
  Process child({.arguments = {"sleep", "100"}});
  EXPECT_FALSE(child.poll());
  child.signal(SIGTERM);
  EXPECT_EQ(child.wait().signal, SIGTERM);
  EXPECT_THROW(Process({.arguments = {"/no/such/program"}}), Error);
}

}  // namespace
}  // namespace tickrec
