#include "protocol/settings.hpp"

#include <gtest/gtest.h>
#include <pwd.h>
#include <unistd.h>

namespace tickrec::protocol {
namespace {

TEST(Settings, AServiceWithNoHomeHasItsUsersFolders) {
  const passwd* const user = getpwuid(geteuid());
  const std::filesystem::path home = user != nullptr ? user->pw_dir : "/";
  const auto is_found_without_variables = [&] {
    clearenv();
    _exit(default_cluster_folder() == home / ".local/state/tickrec" ? 0 : 1);
  };
  EXPECT_EXIT(is_found_without_variables(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace tickrec::protocol
