#include "base/container.hpp"

#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>

#include "base/fmt.hpp"

namespace tickrec {
namespace {

// A folder that stands for /proc/self, and has the groups' files too.
class ContainerTest : public testing::Test {
 protected:
  ~ContainerTest() override { std::filesystem::remove_all(folder_); }

  void write(const std::string& name, const std::string& text) const {
    std::filesystem::create_directories((folder_ / name).parent_path());
    std::ofstream(folder_ / name, std::ios::app) << text << '\n';
  }

  void mount(const std::string& root, const std::string& place, const std::string& kind) const {
    write("mountinfo", fmt::format("30 24 0:26 {} {}/{} rw,nosuid shared:4 - {}", root,
                                   folder_.string(), place, kind));
  }

  Container container() const { return {folder_, folder_}; }

 private:
  const std::filesystem::path folder_ = fmt::format("{}container-{}", testing::TempDir(), getpid());
};

TEST_F(ContainerTest, TheTightestGroupOfVersion2Counts) {
  mount("/", "all\\040groups", "cgroup2 cgroup2 rw");
  write("cgroup", "0::/pod/game:1");
  write("all groups/pod/cpu.max", "25000 50000");
  write("all groups/pod/cpu.stat", "usage_usec 5\nnr_periods 9\nnr_throttled 7");
  write("all groups/pod/game:1/cpu.max", "max 100000");
  write("all groups/pod/memory.max", "5000");
  write("all groups/pod/game:1/memory.max", "max");
  write("all groups/pod/game:1/memory.high", "4000");
  write("all groups/pod/pids.max", "100");
  write("all groups/pod/pids.current", "97");
  write("all groups/pod/game:1/pids.max", "20");
  write("all groups/pod/game:1/pids.current", "2");
  EXPECT_EQ(container().cpu_quota().value().cores(), 0.5);
  EXPECT_EQ(container().cpu_quota().value().stalls(), 7);
  EXPECT_EQ(container().memory_bytes(), 4000);
  EXPECT_EQ(container().spare_tasks(), 3);
}

TEST_F(ContainerTest, Version1MayMountOnlyTheContainersOwnGroups) {
  mount("/docker/ab", "cpu", "cgroup cgroup rw,cpu,cpuacct");
  mount("/docker/ab", "sets", "cgroup cgroup rw,cpuset");
  mount("/docker/ab", "memory", "cgroup cgroup rw,memory");
  mount("/docker/other", "others", "cgroup cgroup rw,memory");
  mount("/", "pids", "cgroup cgroup rw,pids");
  mount("/", "unified", "cgroup2 cgroup2 rw");
  write("cgroup",
        "4:pids:/ab\n3:cpuset:/\n2:cpu,cpuacct:/docker/ab/inner\n1:memory:/docker/ab\n0::/");
  write("cpu/cpu.cfs_quota_us", "150000");
  write("cpu/cpu.cfs_period_us", "100000");
  write("cpu/inner/cpu.cfs_quota_us", "-1");
  write("cpu/inner/cpu.cfs_period_us", "100000");
  write("memory/memory.limit_in_bytes", "8000");
  write("others/memory.limit_in_bytes", "10");
  write("pids/ab/pids.max", "5");
  write("pids/ab/pids.current", "9");
  EXPECT_EQ(container().cpu_quota().value().cores(), 1.5);
  EXPECT_EQ(container().memory_bytes(), 8000);
  EXPECT_EQ(container().spare_tasks(), 0);
}

TEST_F(ContainerTest, Version1TellsOfAMemoryLimitAboveTheMount) {
  mount("/task/ab", "memory", "cgroup cgroup rw,memory");
  mount("/", "unified", "cgroup2 cgroup2 rw");
  write("cgroup", "1:memory:/task/ab\n0::/");
  write("memory/memory.limit_in_bytes", "9223372036854771712");
  write("memory/memory.stat", "cache 4096\nhierarchical_memory_limit 8192\ntotal_rss 0");
  EXPECT_EQ(container().memory_bytes(), 8192);
}

TEST_F(ContainerTest, ALooserGroupAboveStopsItToo) {
  mount("/", "groups", "cgroup2 cgroup2 rw");
  mount("/", "groups/.", "cgroup2 cgroup2 rw");
  write("cgroup", "0::/pod/game");
  write("groups/pod/cpu.max", "100000 100000");
  write("groups/pod/cpu.stat", "nr_periods 9\nnr_throttled 7");
  write("groups/pod/game/cpu.max", "50000 100000");
  write("groups/pod/game/cpu.stat", "nr_periods 9\nnr_throttled 1");
  EXPECT_EQ(container().cpu_quota().value().cores(), 0.5);
  EXPECT_EQ(container().cpu_quota().value().stalls(), 8);
}

TEST_F(ContainerTest, AFreezeIsSeenWhateverPartOfTheGroupsIsMounted) {
  mount("/docker/ab", "groups", "cgroup2 cgroup2 rw");
  write("cgroup", "0::/docker/ab/play");
  write("groups/cgroup.events", "populated 1\nfrozen 0");
  EXPECT_FALSE(container().is_frozen());
  write("groups/play/cgroup.events", "populated 1\nfrozen 1");
  EXPECT_TRUE(container().is_frozen());
}

TEST_F(ContainerTest, WhatIsMissingOrMalformedIsNoLimit) {
  EXPECT_FALSE(container().cpu_quota());
  mount("/", "groups", "cgroup2 cgroup2 rw");
  write("mountinfo", " - cgroup\n1 2 3 \\ \\9 - cgroup2");
  write("cgroup", "0::/\nnonsense");
  write("groups/cpu.max", "1000 0");
  write("groups/memory.max", "");
  write("groups/pids.max", "max");
  EXPECT_FALSE(container().cpu_quota());
  EXPECT_FALSE(container().memory_bytes());
  EXPECT_FALSE(container().spare_tasks());
}

}  // namespace
}  // namespace tickrec
