#include "rerun/cluster_recording.hpp"

#include <algorithm>
#include <thread>

#include "protocol/gateway.pb.h"

namespace tickrec::rerun {

std::unique_ptr<ClusterRecording> ClusterRecording::of_mark(const Cluster& cluster,
                                                            const std::string& mark) {
  auto recording = std::make_unique<ClusterRecording>(cluster);
  recording->locate_mark(mark);
  return recording;
}

void ClusterRecording::locate_mark(const std::string& mark) {
  protocol::LocateMark request;
  request.set_mark(mark);
  const auto reply = cluster_.real.run(cluster_.gateways.call(request));
  if (reply.holds().empty()) {
    fail(Cause::kUnavailable, "no holder of mark {} is in reach; see `tickrec status`", mark);
  }
  settled_ = reply.settled();
  if (!holds().empty() && std::ssize(holds()) >= reply.holds_size()) return;
  choose_mark({reply.holds().begin(), reply.holds().end()},
              {reply.facts().begin(), reply.facts().end()});
  add_holders(reply.holders());
}

void ClusterRecording::await_late_shortcut(os::Duration patience) {
  constexpr std::chrono::milliseconds kPause(5);
  const os::Time began = std::chrono::steady_clock::now();
  const auto waited = [&] { return std::chrono::steady_clock::now() - began; };
  while (late_shortcut() && waited() < patience) {
    try {
      locate_mark(to_hex(mark()->id()));
    } catch (const Error&) {
      return;  // The window's hold is enough.
    }
    // Less and less often, since a burst of marks has hundreds of re-runs asking.
    if (late_shortcut()) std::this_thread::sleep_for(kPause + waited() / 16);
  }
}

std::unique_ptr<ClusterRecording> ClusterRecording::of_session(const Cluster& cluster,
                                                               const std::string& session,
                                                               StepRange steps) {
  auto recording = std::make_unique<ClusterRecording>(cluster);
  recording->located_.emplace(steps, recording->locate(session, steps));
  return recording;
}

Recording::Found ClusterRecording::locate(const std::string& session, StepRange steps) {
  protocol::LocateSteps request;
  request.set_session(session);
  *request.mutable_steps() = format::to_steps(steps);
  const auto reply = cluster_.real.run(cluster_.gateways.call(request));
  if (session_.id().empty()) session_ = reply.session();
  log_account_ = reply.log();
  return {.pieces = {reply.pieces().begin(), reply.pieces().end()},
          .new_holders = add_holders(reply.holders()),
          .is_all = reply.silent_holders() == 0};
}

Recording::Found ClusterRecording::look_for(StepRange steps) {
  if (located_ && located_->first == steps) return std::move(located_->second);
  try {
    return locate(to_hex(session_.id()), steps);
  } catch (const Error& error) {
    // What the mark's holds name may still be enough.
    if (error.cause() == Cause::kDenied) throw;
    return {.is_all = error.cause() != Cause::kUnavailable};
  }
}

bool ClusterRecording::add_holders(
    const google::protobuf::RepeatedPtrField<protocol::RecorderInfo>& holders) {
  const size_t before = holders_.size();
  for (const protocol::RecorderInfo& holder : holders) {
    if (std::ranges::count(holders_, holder.address()) == 0) holders_.push_back(holder.address());
  }
  if (holders_.size() > before) fetcher_.reset();
  return holders_.size() > before;
}

std::vector<ObjectId> ClusterRecording::fetch(std::vector<protocol::Wanted> wanted,
                                              const protocol::Fetcher::Take& take,
                                              os::Duration patience) {
  const std::optional<ObjectCache>& cache = cluster_.cache;
  std::erase_if(wanted, [&](const protocol::Wanted& object) {
    std::optional<format::Object> cached = cache ? cache->find(object.id) : std::nullopt;
    if (cached) take(*cached);
    return cached.has_value();
  });
  const auto keep_and_take = [&](format::Object object) {
    if (cache) cache->keep(object);
    take(std::move(object));
  };
  if (!fetcher_) fetcher_.emplace(cluster_.real.host(), holders_);
  return cluster_.real.run(fetcher_->fetch(std::move(wanted), keep_and_take, patience));
}

}  // namespace tickrec::rerun
