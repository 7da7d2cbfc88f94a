#pragma once

#include <string>
#include <vector>

#include "protocol/findings.hpp"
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
class Seeds {
 public:
  Seeds(os::Host& host, std::vector<os::Address> addresses, unsigned copies)
      : host_(host), any_(host, std::move(addresses)), copies_(copies) {}

  // The registrars' answer, if it is one clear match. If not, `catalogue` is awaited: what a
  // gateway knows, with its count of the recorders that report and that are silent. All recorders
  // are asked only if they are few, if the id is a whole one, or if `catalogue` fails.
  os::Task<Findings> find(Subject subject, os::Task<Findings> catalogue);
  os::Task<Findings> survey(Subject subject, std::chrono::milliseconds time);
  os::Task<GetStanding::Reply> standing_of(Bytes mark);

  bool empty() const { return any_.addresses().empty(); }
  const std::vector<os::Address>& addresses() const { return any_.addresses(); }
  os::Host& host() const { return host_; }
  unsigned copies() const { return copies_; }

 private:
  template <typename Request>
  os::Task<Findings> ask(Request request, os::Duration patience);
  os::Task<GetStanding::Reply> ask_ledger(GetStanding request);
  os::Task<Findings> survey_and_ask_ledger(Subject subject, std::optional<Findings> surveyed);
  os::Task<Findings> ask_registrars(Subject subject);

  os::Host& host_;
  Gateways any_;
  unsigned copies_;
};

// Throws kInvalid if there are several. If there is none, it throws kNotFound only if no recorder
// is `silent` (rule 15), and otherwise kUnavailable.
const Match& only_match(const Findings& findings, const Subject& subject, unsigned silent);

}  // namespace tickrec::protocol
