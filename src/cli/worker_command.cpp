#include "base/log.hpp"
#include "base/orphans.hpp"
#include "base/priority.hpp"
#include "base/process.hpp"
#include "cli/target.hpp"
#include "rerun/remote/trial_request.hpp"
#include "worker/worker.hpp"

namespace tickrec::cli {
namespace {

struct Worker {
  std::optional<uint64_t> jobs;

  void declare(Arguments& arguments) {
    arguments.optional("--jobs", jobs, "Re-runs at once (default: one for each core, at least 2)");
  }

  Exit run(Context& context) const {
    rerun::take_callers_environment({});  // The API's callers have none.
    give_way_to_steps(kNicenessOfSpareTime);
    allow_many_files();
    reap_orphans_if_first();
    const worker::Worker worker(context.real(), context.settings(), job_count(jobs));
    log::info("worker started", "address", worker.address());
    context.run(context.real().stop_requested());
    return Exit::kOk;
  }
};

const Registered<Worker> kWorker(Topic::kServices, "worker",
                                 "Verify marks, and run re-runs for commands and the web page",
                                 "tickrec worker --config server.toml");

}  // namespace
}  // namespace tickrec::cli
