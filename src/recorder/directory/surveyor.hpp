#pragma once

#include <functional>

#include "os/turnstile.hpp"
#include "protocol/findings.hpp"
#include "recorder/directory/overlay.hpp"

namespace tickrec::recorder {

// Asks every recorder about a subject. Each link is handed the ring from itself to the next link,
// and divides that in the same way. So each recorder is asked once, over a connection that is open.
class Surveyor {
 public:
  // This recorder's own part. It is left out if that throws.
  using FindHere = std::function<os::Task<protocol::Findings>(protocol::Subject)>;

  Surveyor(os::Host& host, const Roster& roster, Overlay& overlay, FindHere find_here,
           unsigned copies);

  os::Task<protocol::Findings> survey(protocol::Subject subject, std::chrono::milliseconds time);
  os::Task<protocol::SurveyArc::Reply> survey_arc(protocol::SurveyArc request);

 private:
  // A stretch of the ring, by distances ahead of this recorder. Both ends are included.
  struct Arc {
    const protocol::Subject& subject;
    Key first;
    Key last;
    os::Time deadline;
  };

  os::Task<protocol::SurveyArc::Reply> take_arc(protocol::SurveyArc request);
  os::Task<protocol::Findings> divide(Arc arc);
  os::Task<protocol::Findings> cover(Arc arc, protocol::RecorderInfo head);
  os::Task<protocol::Findings> cover_rest(Arc arc);
  os::Task<std::optional<protocol::SurveyArc::Reply>> hand_over(Arc arc, os::Address head);
  os::Task<protocol::Findings> ask_alone(Arc arc, protocol::RecorderInfo head);
  os::Task<protocol::SurveyArc::Reply> ask(Arc arc, os::Address head);
  protocol::SurveyArc request_for(const Arc& arc) const;

  os::Host& host_;
  const Roster& roster_;
  Overlay& overlay_;
  FindHere find_here_;
  const unsigned copies_;
  os::Turnstile surveys_;
};

}  // namespace tickrec::recorder
