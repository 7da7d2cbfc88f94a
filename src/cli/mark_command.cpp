#include <nlohmann/json.hpp>

#include "base/text.hpp"
#include "cli/mark_choice.hpp"
#include "cli/table.hpp"
#include "gateway/api/json.hpp"
#include "protocol/mark_maker.hpp"

namespace tickrec::cli {
namespace {

struct Mark {
  std::string id;
  std::optional<uint64_t> step;
  std::string before = "30s";
  std::string after = "0s";
  std::optional<std::string> note;
  std::vector<std::string> tags;

  void declare(Arguments& arguments) {
    arguments.required("ID", id, "A session to mark, or a mark to widen");
    arguments.optional("--step", step, "The step to mark (default: the newest)");
    arguments.optional("--before", before, "How much to keep before it (default: 30s)");
    arguments.optional("--after", after, "How much to keep after it (default: none)");
    arguments.optional("--note", note, "What happened");
    arguments.optional("--tag", tags, "A word to find it by; may be repeated");
  }

  Exit run(Context& context) const {
    const protocol::Window window{parse_duration(before), parse_duration(after)};
    protocol::MarkMaker marker(context.host(), context.gateways(), context.settings().copies);
    const bool is_new = step || names_session(context, id);
    if (!is_new && (note || !tags.empty())) {
      fail(Cause::kInvalid, "a mark's note never changes. For its tags, see 'tickrec edit'");
    }
    const std::optional<Step> marked_step = step ? std::optional(Step(*step)) : std::nullopt;
    Context::progress("Saving...");
    const protocol::Marked marked = context.run(
        is_new ? marker.mark(id, marked_step, info(context), window) : marker.widen(id, window));
    Context::progress("");
    if (marked.is_unconfirmed) {
      fmt::print(stderr,
                 "The ledger did not answer, so this mark may have been released, and would then "
                 "keep nothing.\n");
    }
    if (context.json()) {
      Context::print(api::to_json(marked));
      return Exit::kOk;
    }
    const format::Hold& hold = marked.hold;
    fmt::print("Mark {} keeps {}, on {}.\n", to_hex(hold.mark().id()),
               format::to_range(hold.window()), printable(machine_list(marked.holders)));
    if (!hold.shortened().empty())
      fmt::print("Not all that was asked for is guaranteed: {}.\n", printable(hold.shortened()));
    warn_of_silence(marked.silent_recorders);
    return Exit::kOk;
  }

  format::MarkInfo info(Context& context) const {
    format::MarkInfo mark;
    mark.set_note(note.value_or(""));
    mark.set_tester(protocol::read_token(context.settings().credentials.token).name);
    mark.mutable_tags()->Add(tags.begin(), tags.end());
    return mark;
  }
};

const Registered<Mark> kMark(Topic::kMarks, "mark", "Mark a moment of a session, or widen a mark",
                             "tickrec mark 7be0c1 --step 5400 --note 'the bridge fell twice'");

}  // namespace
}  // namespace tickrec::cli
