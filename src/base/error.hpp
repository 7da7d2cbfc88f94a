#pragma once

#include <cstdint>
#include <stdexcept>
#include <string>
#include <string_view>
#include <utility>

#include "base/fmt.hpp"

namespace tickrec {

// Why something failed. The values cross the wire, so they never change.
enum class Cause : uint8_t {
  kInternal = 1,     // A bug in tickrec.
  kInvalid = 2,      // The input is malformed or past a limit.
  kNotFound = 3,     // Known not to exist. Never used for "could not find out".
  kUnavailable = 4,  // No answer, or not ready: trying again or elsewhere may work.
  kDenied = 5,       // The token is missing, expired, revoked or of the wrong role.
  kRefused = 6,      // Doing it would break a promise: a gap, a full share, a wrong build.
  kDamaged = 7,      // Bytes fail their checksum or chain.
  kSystem = 8,       // The operating system reported an error.
  kDiskFull = 9,
};

// Every expected failure. The text says what happened and, where it can, what to do next.
class Error : public std::runtime_error {
 public:
  Error(Cause cause, const std::string& text) : std::runtime_error(text), cause_(cause) {}
  Cause cause() const { return cause_; }

 private:
  Cause cause_;
};

template <typename... Args>
[[noreturn]] void fail(Cause cause, fmt::format_string<Args...> text, Args&&... args) {
  throw Error(cause, fmt::format(text, std::forward<Args>(args)...));
}

// Throws for the current errno. `doing` completes "could not ...".
[[noreturn]] void fail_errno(std::string_view doing);

[[noreturn]] void assertion_failed(const char* condition, const char* file, int line);

}  // namespace tickrec

// Stays on in every build: stopping is safer than storing or answering from a broken state.
#define TICKREC_ASSERT(condition) \
  ((condition) ? void() : ::tickrec::assertion_failed(#condition, __FILE__, __LINE__))
