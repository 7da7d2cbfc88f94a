#pragma once

#include "http/metrics.hpp"
#include "protocol/inventory.pb.h"

namespace tickrec::http {

// A recorder's figures, which it and every gateway publish under the same names.
inline void measure_usage(Metrics& metrics, const protocol::Usage& usage,
                          const Metrics::Labels& labels = {}) {
  metrics.gauge("recorder_budget_bytes", "Most disk that it may use", usage.budget_bytes(), labels);
  metrics.gauge("recorder_used_bytes", "Disk in use", usage.used_bytes(), labels);
  metrics.gauge("recorder_share_bytes", "Most that marks may fill", usage.share_bytes(), labels);
  metrics.gauge("recorder_held_bytes", "What marks fill", usage.held_bytes(), labels);
  metrics.gauge("recorder_history_start_seconds", "When its oldest unheld log arrived",
                usage.oldest_unix_ms() / 1e3, labels);
  if (usage.oldest_unix_ms() != 0 && usage.unix_ms() != 0) {
    metrics.gauge("recorder_history_seconds", "The age of its oldest unheld log",
                  std::max<int64_t>(0, usage.unix_ms() - usage.oldest_unix_ms()) / 1e3, labels);
  }
  if (!usage.cold_stores().empty()) {
    const auto has_trouble = [](const protocol::ColdStoreUsage& store) {
      return !store.trouble().empty() || !store.refusal().empty() || !store.unsound_marks().empty();
    };
    metrics.gauge("recorder_troubled_cold_stores", "Those that are silent, full or damaged",
                  std::ranges::count_if(usage.cold_stores(), has_trouble), labels);
  }
  for (const auto& [name, count] : usage.counters()) {
    metrics.counter("recorder_" + name, "Since the recorder started", count, labels);
  }
}

inline void measure_team(Metrics& metrics, const protocol::TeamUsage& usage) {
  const Metrics::Labels labels{{"team", usage.team()}};
  metrics.gauge("team_held_bytes", "What a team's marks fill", usage.held_bytes(), labels);
  metrics.gauge("team_part_bytes", "A team's part of the share", usage.part_bytes(), labels);
  metrics.counter("team_refusals", "How often a recorder has refused a mark for its team's quota",
                  usage.refusals(), labels);
}

}  // namespace tickrec::http
