#pragma once

#include <filesystem>
#include <functional>
#include <string>

namespace tickrec::load {

// Runs `work` in a child process, and returns its exit code. Afterwards no process that it started
// is left, and nor is `folder`. SIGINT, SIGTERM and SIGHUP reach `work` as SIGTERM, and so does the
// death of the caller: whichever of the two is killed, the other cleans up. Call it before starting
// any thread.
int run_and_clean_up(const std::filesystem::path& folder, const std::function<int()>& work);

// Gives this process and its children a network and mounts of their own, where the system allows.
// Returns the address at which they reach one another. It is a loopback one only if that failed,
// since tickrec does not encrypt on loopback.
std::string enter_private_network();

}  // namespace tickrec::load
