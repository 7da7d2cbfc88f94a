#pragma once

#include <string>
#include <vector>

#include "protocol/findings.hpp"
#include "protocol/lookup/remembered_recorders.hpp"
#include "protocol/rpc.hpp"

namespace tickrec::protocol {

// How long a survey waits for a silent recorder, when something may be about to go ahead without
// it, and when nothing was found.
constexpr std::chrono::milliseconds kSurveyInDoubt{800};
constexpr std::chrono::milliseconds kSurveyAfterMiss{2000};

enum class Locating : uint8_t { kCommand, kGateway };
// A command goes on to fetch in the bulk lane, so its questions open those connections.
inline os::Lane lane_of(Locating caller) {
  return caller == Locating::kCommand ? os::Lane::kBulk : os::Lane::kUrgent;
}

// A few recorders, through any one of which all the others can be asked. Every call throws
// kUnavailable if none of them answers.
//
// Rule 39: the next is asked only if one has failed, has fallen silent, or cannot reach the rest.
// No one recorder's failure to reach others is taken for their silence.
class Seeds {
 public:
  // A longer list is a large fleet's, where a first contact takes ten times as long as a call, and
  // now and then far longer.
  static constexpr size_t kFew = 16;

  // With a `cache`, a recorder that is remembered there is asked first.
  Seeds(os::Host& host, std::vector<os::Address> addresses, unsigned copies,
        const os::Path& cache = {});

  // The registrars' answer, if it is one clear match. If not, `catalogue` is awaited: what a
  // gateway knows, with its count of the recorders that report and that are silent. All recorders
  // are asked only if they are few, if the id is a whole one, or if `catalogue` fails, and never
  // because the registrars are slow.
  os::Task<Findings> find(Subject subject, os::Task<Findings> catalogue);
  os::Task<Findings> survey(Subject subject, std::chrono::milliseconds time);
  os::Task<GetStanding::Reply> standing_of(Bytes mark);
  // For work that nobody waits for. A survey then throws kUnavailable.
  void forbid_surveys() { may_survey_ = false; }

  bool empty() const { return addresses_.empty(); }
  // The one that answered last is first.
  const std::vector<os::Address>& addresses() const { return addresses_; }
  // For a command that has another question for any recorder, in a large fleet: two seeds to ask
  // at once, or else none. The look-up then goes to the quicker of those, over the same connection.
  std::vector<os::Address> share_first_contacts();
  os::Host& host() const { return host_; }
  unsigned copies() const { return copies_; }

 private:
  template <typename Request>
  os::Task<typename Request::Reply> ask(Request request, os::Duration time);
  os::Task<> put_quicker_first();
  bool may_another_do_better(const os::Address& asked, const Find::Reply& reply) const;
  static bool may_another_do_better(const os::Address& asked, const Survey::Reply& reply);
  static bool may_another_do_better(const os::Address& asked, const GetStanding::Reply& reply);
  os::Task<> ask_the_silent(Subject subject, Findings& surveyed);
  os::Task<GetStanding::Reply> ask_ledger(GetStanding request);
  os::Task<Findings> survey_and_ask_ledger(Subject subject, std::optional<Findings> surveyed);
  os::Task<Find::Reply> ask_registrars(Subject subject);

  os::Host& host_;
  std::vector<os::Address> addresses_;
  unsigned copies_;
  RememberedRecorders remembered_;
  os::Address stand_in_;  // The one of those that is among `addresses_`.
  bool may_survey_ = true;
  bool shares_first_contacts_ = false;  // Until its first question.
};

// Throws kInvalid if there are several. If there is none, it throws kNotFound only if no recorder
// is `silent` (rule 15), and otherwise kUnavailable.
const Match& only_match(const Findings& findings, const Subject& subject, unsigned silent);

}  // namespace tickrec::protocol
