#include "cli/mark_edit.hpp"

#include "protocol/change_requests.hpp"
#include "rerun/trial/trial.hpp"

namespace tickrec::cli {
namespace {

using namespace std::chrono_literals;
using protocol::EditMark;
using protocol::kTagEditsKey;
using protocol::MarkSummary;
using protocol::value_of;

// Each lost try is another's edit that was saved, so this many can edit one mark's tags at once.
constexpr int kTries = 64;

bool changes_tags(const MarkEdit& edit) {
  return !edit.added_tags.empty() || !edit.removed_tags.empty();
}

EditMark request_for(const MarkEdit& edit, const std::string& mark) {
  EditMark request;
  request.set_mark(mark);
  request.mutable_facts()->insert(edit.values.begin(), edit.values.end());
  return request;
}

void set_tags(EditMark& request, const MarkEdit& edit, const MarkSummary& seen) {
  const std::string before = value_of(seen.facts(), kTagEditsKey);
  protocol::Tags tags = protocol::tags_of(seen.mark(), before);
  for (const std::string& tag : edit.removed_tags) std::erase(tags, tag);
  for (const std::string& tag : edit.added_tags) {
    if (std::ranges::count(tags, tag) == 0) tags.push_back(tag);
  }
  (*request.mutable_facts())[kTagEditsKey] = protocol::tag_edits_for(seen.mark(), tags);
  (*request.mutable_was())[kTagEditsKey] = before;
}

os::Outcome<EditMark::Reply> send(const rerun::Cluster& cluster, const EditMark& request) {
  protocol::ChangeRequests changes(cluster.real.host(), cluster.gateways);
  return cluster.real.run(os::attempt(changes.send(request)));
}

os::Task<> wait_out(protocol::Backoff& backoff, os::Host& host) { co_await backoff.wait(host); }

}  // namespace

MarkSummary describe_mark(const rerun::Cluster& cluster, const std::string& mark) {
  protocol::DescribeMark request;
  request.set_mark(mark);
  return cluster.real.run(cluster.gateways.call(request)).summary();
}

std::optional<std::string> MarkEdit::why_not_for(const rerun::Cluster& cluster,
                                                 const MarkSummary& mark) const {
  const std::string id = to_hex(mark.mark().id());
  if (value_of(values, protocol::kDuplicateOfKey) == id) return "it would be its own duplicate";
  if (!check) return std::nullopt;
  const auto recording = rerun::ClusterRecording::of_mark(cluster, id);
  const rerun::Side played =
      rerun::run_trial(*recording,
                       {.steps = recording->window(), .check = check, .stop_at_failed_check = true})
          .original;
  if (played.stop && played.stop->kind == rerun::Stop::Kind::kDiverged)
    throw rerun::Stopped(*played.stop);
  const rerun::CheckResult& result = played.check.value();
  if (result.exercised == 0) return fmt::format("{} never applies in its window", check->name);
  if (result.first_failure) return std::nullopt;
  return fmt::format("{} does not fail in its window", check->name);
}

MarkSummary MarkEdit::apply(const rerun::Cluster& cluster, const std::string& mark) const {
  EditMark request = request_for(*this, mark);
  if (!changes_tags(*this)) return send(cluster, request)->summary();
  protocol::Backoff backoff(5ms, 200ms);
  MarkSummary seen = describe_mark(cluster, mark);
  for (int tries = 1;; ++tries) {
    set_tags(request, *this, seen);
    os::Outcome<EditMark::Reply> reply = send(cluster, request);
    if (reply || reply.error().cause() != Cause::kRefused || tries == kTries)
      return reply->summary();
    cluster.real.run(wait_out(backoff, cluster.real.host()));
    const uint64_t version = seen.version();
    seen = describe_mark(cluster, mark);
    if (seen.version() == version) throw Error(reply.error());  // Nobody came between.
  }
}

void MarkEdit::apply_as_listed(const rerun::Cluster& cluster, const MarkSummary& mark,
                               uint64_t version) const {
  EditMark request = request_for(*this, to_hex(mark.mark().id()));
  if (changes_tags(*this)) set_tags(request, *this, mark);
  const auto is_so_already = [&](const auto& fact) {
    return value_of(mark.facts(), fact.first) == fact.second;
  };
  // A script may repeat its edit every night, and a mark takes only so many.
  if (std::ranges::all_of(request.facts(), is_so_already)) return;
  // The ledger watches only the keys that are set.
  for (const std::string& key : filtered_keys)
    request.mutable_facts()->insert({key, value_of(mark.facts(), key)});
  request.set_version(version);
  if (const auto reply = send(cluster, request); !reply) throw Error(reply.error());
}

}  // namespace tickrec::cli
