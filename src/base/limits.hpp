#pragma once

#include <cstdint>
#include <string_view>

#include "base/error.hpp"

// The limits that docs/limits.md states. Each is far above real use.
namespace tickrec::limits {

constexpr uint64_t kKiB = 1024;
constexpr uint64_t kMiB = 1024 * kKiB;

constexpr uint64_t kWorldBytes = 4096 * kMiB;
constexpr uint64_t kConfigBytes = 64 * kKiB;
constexpr uint64_t kActionBytes = 64 * kKiB;
constexpr uint64_t kStepBytes = 1 * kMiB;           // All of one step's actions.
constexpr uint64_t kStepReadingBytes = 512 * kMiB;  // All that one step reads from files.
constexpr uint64_t kSetUpReadingBytes = 10240 * kMiB;
constexpr uint64_t kReadingBytesAtOnce = 1024 * kMiB;  // Of those, in one buffer or message.
constexpr uint64_t kNoteBytes = 4 * kKiB;
constexpr uint64_t kNameBytes = 256;  // A tester, tag, room, map, owner or status.
constexpr uint64_t kTags = 32;
constexpr uint64_t kScreenshotBytes = 4 * kMiB;
constexpr uint64_t kBuildBytes = 2048 * kMiB;
constexpr uint64_t kObjectBytes = 8 * kMiB;
constexpr uint64_t kMessageBytes = 64 * kMiB;  // One request or reply between tickrec's processes.
constexpr uint64_t kGateways = 64;
constexpr uint64_t kRules = 16;
constexpr uint64_t kRuleBytes = 64 * kKiB;  // Its check and its filters.
constexpr uint64_t kRuleMarks = 1000;
constexpr uint64_t kRuleSessions = 100'000;

// Throws kInvalid if `size` is past `limit`. `what` is a subject, such as "the note".
inline void check_bytes(std::string_view what, uint64_t size, uint64_t limit) {
  if (size > limit) fail(Cause::kInvalid, "{} is {} bytes; the limit is {}", what, size, limit);
}

}  // namespace tickrec::limits
