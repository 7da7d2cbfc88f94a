#include "gateway/changes/drain_finisher.hpp"

#include "base/log.hpp"
#include "gateway/changes/store_records.hpp"
#include "gateway/index/timing.hpp"

namespace tickrec::gateway {

os::Task<> DrainFinisher::run() {
  for (;;) {
    co_await os::sleep(host_.loop, kHeartbeat);
    if (!readiness_.trusts_view()) continue;
    protocol::Append records = editor_.forgettings();
    for (const auto& [id, recorder] : index_.fleet().all()) {
      if (recorder.up() && recorder.closed() && !recorder.retired &&
          editor_.drain_progress(id).safe_to_stop())
        *records.add_facts() = protocol::finished(*index_.drain_fact(id));
    }
    if (records.facts().empty()) continue;
    const os::Outcome<> stored =
        co_await os::attempt(store_records(host_, index_, std::move(records)));
    if (!stored)
      log::warning("could not store that a recorder has left", "why", stored.error().what());
  }
}

}  // namespace tickrec::gateway
