#include "load/ledger.hpp"

#include <algorithm>

namespace tickrec::load {
namespace {

constexpr int kIdentical = 0;
constexpr int kDiffers = 1;

template <typename... Args>
Breach breach(const char* count, fmt::format_string<Args...> what, Args&&... args) {
  return {count, fmt::format(what, std::forward<Args>(args)...)};
}

}  // namespace

uint64_t parse_hash(const Json& hex) {
  return hex.is_string() ? std::strtoull(hex.get<std::string>().c_str(), nullptr, 16) : kUnhashed;
}

Window Session::window(uint64_t first_step, uint64_t last_step) const {
  const auto at = [&](uint64_t step) { return hashes.begin() + std::min(step, hashes.size()); };
  return {
      id, group, first_step, last_step, {at(first_step), at(std::max(first_step, last_step + 1))}};
}

AnswerVerdict judge_answer(const Session& session, StepRange asked, StepRange saved,
                           bool said_shortened) {
  const bool whole = saved.contains(asked.first) && saved.contains(asked.last);
  AnswerVerdict verdict{.shortened = said_shortened || !whole};
  const Window live = session.window(saved.first.number(), saved.last.number());
  // A re-run may start from a checkpoint of the lost step itself.
  const auto lost = session.lost_steps.upper_bound(live.first_step);
  if (lost != session.lost_steps.end() && *lost <= live.last_step) {
    verdict.breach = breach("reruns_across_gap", "{} were promised, but {} is lost", saved, *lost);
  } else if (std::ranges::count(live.hashes, kUnhashed) > 0) {
    verdict.breach = breach("wrong_windows", "{} were promised, but not all have a hash", saved);
  } else if (!whole && !said_shortened) {
    verdict.breach = breach("wrong_windows", "{} were saved in silence, not {}", saved, asked);
  }
  return verdict;
}

std::vector<Screenshot> mismatched_screenshots(const Session& session,
                                               std::vector<Screenshot> stored) {
  const std::set offered(session.screenshots.begin(), session.screenshots.end());
  std::erase_if(stored, [&](const Screenshot& each) { return offered.contains(each); });
  return stored;
}

bool played(const Finished& rerun) {
  return rerun.status == kIdentical || rerun.status == kDiffers;
}

std::optional<Breach> judge_rerun(const Finished& rerun, const Window& live, bool with_full_hash) {
  constexpr const char* kCount = "hash_mismatches";
  Json said = rerun.json();
  const Json hashes = said["hashes"];
  if (rerun.status != kIdentical || said["verdict"] != "identical")
    return breach(kCount, "the verdict is {} {}", said["verdict"].dump(),
                  said["first_difference"].dump());
  if (said["first_step"] != live.first_step ||
      hashes.size() != live.last_step - live.first_step + 1)
    return breach(kCount, "it played {} steps from {}", hashes.size(), said["first_step"].dump());
  for (size_t i = 0; i < live.hashes.size(); ++i) {
    if (live.hashes[i] != kUnhashed && parse_hash(hashes[i]) != live.hashes[i])
      return breach(kCount, "step {} is not as it was in the live room", live.first_step + i);
  }
  if (with_full_hash && said["full_hash"] != hashes.back())
    return breach(kCount, "step {} has another hash from scratch", live.last_step);
  return std::nullopt;
}

std::optional<Breach> judge_patched(const Finished& rerun, std::optional<uint64_t> differs_at) {
  Json said = rerun.json();
  const bool right = differs_at ? rerun.status == kDiffers && said["verdict"] == "differs" &&
                                      said["first_difference"]["step"] == *differs_at
                                : rerun.status == kIdentical && said["verdict"] == "identical";
  if (right) return std::nullopt;
  return breach("wrong_patch_reports", "the patch changes {}, but the report is {} {}",
                differs_at ? fmt::format("step {}", *differs_at) : "nothing",
                said["verdict"].dump(), said["first_difference"].dump());
}

}  // namespace tickrec::load
