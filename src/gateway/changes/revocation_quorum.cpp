#include "gateway/changes/revocation_quorum.hpp"

#include <algorithm>

#include "gateway/index/old_disks.hpp"
#include "gateway/index/timing.hpp"
#include "os/scope.hpp"
#include "protocol/retry.hpp"
#include "protocol/rpc.hpp"

namespace tickrec::gateway {
namespace {

using protocol::ListRevocations;
using protocol::RecorderInfo;
using Answers = os::Group<RecorderInfo, ListRevocations::Reply>;

// Enough that a few dead machines stop no release, and few enough to ask before each.
constexpr size_t kMostWitnesses = 15;
// Long enough for a recorder to restart, and leaves a request time to store its records.
constexpr auto kAnswerTime = 3s;

// One recorder for each machine. Ids are random, and in the same order on every gateway.
std::map<std::string, RecorderInfo> witnesses_in(const Fleet& fleet) {
  std::map<std::string, RecorderInfo> witnesses;
  for (const auto& [id, recorder] : fleet.all()) {
    // Up or not, since the two sides of a partition must count the same machines.
    if (recorder.retired) continue;
    const std::string& machine = recorder.info.machine();
    if (witnesses.contains(machine) ? recorder.up() : witnesses.size() < kMostWitnesses)
      witnesses[machine] = recorder.info;
  }
  return witnesses;
}

size_t most_of(size_t witnesses) { return witnesses / 2 + 1; }

// Enough to meet two that have synced a revocation, if one may since have got a new disk. A restart
// alone raises no doubt, or a bare majority could give nobody up after a power cut.
size_t answers_needed(const Index& index, const std::map<std::string, RecorderInfo>& witnesses,
                      const std::set<std::string>& unheard) {
  const auto is_missed = [&](const Recorder& recorder) {
    return !recorder.retired && unheard.contains(recorder.info.machine());
  };
  const auto is_new_witness = [&](const Recorder* recorder) {
    return recorder->up() && witnesses.contains(recorder->info.machine()) &&
           index.may_have_new_disk(*recorder);
  };
  const size_t all = witnesses.size();
  if (std::ranges::none_of(doubted_recorders(index.fleet(), is_missed), is_new_witness))
    return most_of(all);
  // Unless the witnesses are only some of the machines, they also have its fact's copies.
  const size_t aware =
      std::max<size_t>(all + 1 - most_of(all), all < kMostWitnesses ? index.copies() : 0);
  return std::clamp(all + 2 - std::min(aware, all), most_of(all), all);
}

// Ends only with an answer that has the tokens in `question`. An older recorder does not take them
// from it, but soon hears of them from a gateway.
os::Task<ListRevocations::Reply> keep_asking(os::Host& host, os::Address recorder,
                                             ListRevocations question) {
  protocol::Backoff backoff(kPatience / 2, kPatience);
  for (;;) {
    auto reply = co_await os::attempt(protocol::call(host, recorder, question, kAnswerTime));
    const auto is_known = [&](const std::string& token_id) {
      return std::ranges::count(reply->revoked_tokens(), token_id) > 0;
    };
    if (reply && std::ranges::all_of(question.revoked_tokens(), is_known))
      co_return std::move(*reply);
    co_await backoff.wait(host);
  }
}

}  // namespace

os::Task<> learn_revocations(os::Host& host, Index& index) {
  // Most of the machines that it knows of may be a small part of the cluster.
  if (index.fleet().has_unheard_stretch(index.machines_named())) {
    fail(Cause::kUnavailable,
         "nothing was changed: this gateway has heard too few recorders to know all the machines, "
         "and most must confirm that the token has not been revoked; see 'tickrec status'");
  }
  const os::Time deadline = host.loop.now() + kAnswerTime;
  const std::map<std::string, RecorderInfo> witnesses = witnesses_in(index.fleet());
  Answers answers(host.loop);
  std::set<std::string> unheard;
  for (const auto& [machine, witness] : witnesses) {
    unheard.insert(machine);
    answers.add(witness, keep_asking(host, witness.address(), {}));
  }
  for (size_t answered = 0; answered < witnesses.size(); ++answered) {
    const size_t most = most_of(witnesses.size());
    const size_t needed = answered < most ? most : answers_needed(index, witnesses, unheard);
    if (answered >= needed) break;
    auto answer = co_await answers.next(deadline);
    if (!answer) {
      fail(Cause::kUnavailable,
           "nothing was changed: {} of {} machines must confirm that the token has not been "
           "revoked{}, and {} answered; see 'tickrec status'",
           needed, witnesses.size(),
           needed > most ? ", since one where a disk was replaced, lately or not, has restarted"
                         : "",
           answered);
    }
    unheard.erase(answer->key.machine());
    for (const std::string& token_id : answer->outcome->revoked_tokens()) index.revoke(token_id);
  }
}

os::Task<protocol::RevokeToken::Reply> spread_revocation(os::Host& host, const Index& index,
                                                         std::string token_id) {
  const os::Time deadline = host.loop.now() + kAnswerTime;
  const std::map<std::string, RecorderInfo> witnesses = witnesses_in(index.fleet());
  ListRevocations news;
  news.add_revoked_tokens(token_id);
  std::map<Bytes, RecorderInfo> unconfirmed;
  Answers answers(host.loop);
  for (const auto& [id, recorder] : index.fleet().all()) {
    if (recorder.is_given_up()) continue;
    unconfirmed[id.bytes()] = recorder.info;
    answers.add(recorder.info, keep_asking(host, recorder.info.address(), news));
  }
  while (auto answer = co_await answers.next(deadline)) unconfirmed.erase(answer->key.id());

  protocol::RevokeToken::Reply reply;
  std::set<std::string> unaware_witnesses;
  for (const auto& [id, recorder] : unconfirmed) {
    *reply.add_unconfirmed() = recorder;
    if (witnesses.contains(recorder.machine())) unaware_witnesses.insert(recorder.machine());
  }
  reply.set_may_still_release(unaware_witnesses.size() >= most_of(witnesses.size()));
  co_return reply;
}

}  // namespace tickrec::gateway
