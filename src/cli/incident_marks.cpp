#include "cli/incident_marks.hpp"

#include "base/text.hpp"
#include "cli/mark_choice.hpp"
#include "cli/table.hpp"
#include "format/object.hpp"
#include "protocol/mark_maker.hpp"

namespace tickrec::cli {

std::string tag_of(const rerun::CheckSource& check) {
  return "check-" + short_id(format::object_id(check.lua).view());
}

std::map<Moment, Bytes> marks_tagged(Context& context, const std::string& tag) {
  protocol::MarkFilter filter;
  filter.set_tag(tag);
  const protocol::SearchMarks::Reply found = search_marks(context, filter);
  std::map<Moment, Bytes> marks;
  for (const protocol::MarkSummary& summary : found.marks())
    marks[{summary.mark().session(), summary.mark().step()}] = summary.mark().id();
  return marks;
}

format::MarkInfo incident_mark(const std::string& maker, const rerun::CheckSource& check,
                               std::string_view message) {
  format::MarkInfo mark;
  mark.add_tags(maker);
  mark.add_tags(tag_of(check));
  mark.set_note(fmt::format("{}: {}", printable(check.name), message));
  return mark;
}

IncidentMarks mark_incidents(Context& context, const std::vector<rerun::SweptRoom>& rooms,
                             const rerun::CheckSource& check, uint64_t most) {
  IncidentMarks marks{.tag = tag_of(check)};
  std::multimap<int, std::pair<Moment, const rerun::Incident*>> in_turn;
  for (const rerun::SweptRoom& room : rooms) {
    for (int turn = 0; const rerun::Incident& incident : room.incidents)
      in_turn.insert({turn++, {{room.session.id(), incident.first_step()}, &incident}});
  }
  std::map<Moment, Bytes> earlier;
  try {
    earlier = marks_tagged(context, marks.tag);
  } catch (const Error& error) {
    marks.troubles.push_back(fmt::format("Nothing was marked: {}", error.what()));
    return marks;
  }
  protocol::MarkMaker maker(context.host(), context.gateways(), context.settings().copies);
  for (const auto& [turn, entry] : in_turn) {
    const auto& [moment, incident] = entry;
    if (earlier.contains(moment)) {
      marks.ids[incident] = earlier[moment];
      continue;
    }
    if (marks.made + marks.troubles.size() == most) {
      ++marks.over_the_limit;
      continue;
    }
    Context::progress(fmt::format("Marking: {} of {}", marks.ids.size() + 1, in_turn.size()));
    format::MarkInfo info = incident_mark("sweep", check, incident->message());
    info.set_tester(protocol::read_token(context.settings().credentials.token).name);
    auto marked =
        context.run(os::attempt(maker.mark(to_hex(moment.first), Step(moment.second), info, {})));
    if (marked) {
      marks.ids[incident] = marked->hold.mark().id();
      ++marks.made;
    } else {
      marks.troubles.push_back(fmt::format("Step {} of session {} was not marked: {}",
                                           moment.second, short_id(moment.first),
                                           marked.error().what()));
    }
  }
  return marks;
}

}  // namespace tickrec::cli
