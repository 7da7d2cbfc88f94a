#include "base/limits.hpp"
#include "gateway/api/body.hpp"
#include "gateway/api/mark_filter.hpp"
#include "gateway/api/quota_json.hpp"
#include "gateway/api/routes.hpp"
#include "os/offload.hpp"

namespace tickrec::api {
namespace {

using namespace protocol;
using http::Request;
using Answer = os::Task<http::Response>;

constexpr uint64_t kUsualPage = 100;

template <typename Search>
Search paged(const Request& request) {
  Search search;
  search.set_limit(std::min<uint64_t>(request.number("limit").value_or(kUsualPage), UINT32_MAX));
  search.set_after(request.text("after"));
  return search;
}

protocol::Window take_window(Body& body) {
  protocol::Window window;
  if (const auto before = body.take<std::string>("before")) window.before = parse_duration(*before);
  if (const auto after = body.take<std::string>("after")) window.after = parse_duration(*after);
  return window;
}

// Takes the fields that every change may have (rule 27), which must be the last.
template <typename Change>
void take_version_and_id(Body& body, Change& change) {
  if (const auto version = body.take<uint64_t>("version")) change.set_version(*version);
  if (const auto id = body.take<std::string>("request_id")) {
    if (id->empty()) fail(Cause::kInvalid, "'request_id' is empty");
    limits::check_bytes("'request_id'", id->size(), limits::kNameBytes);
    const ObjectId digest = format::object_id(*id);
    change.set_nonce(ByteReader(digest.view()).fixed<uint64_t>());
  }
  body.require_all_taken();
}

// It acts with the gateway's own token, so the caller's is checked first.
os::Task<protocol::MarkMaker> marker_for(Backend backend, Caller caller) {
  co_await backend.gateway.admit(caller, protocol::kPeople, "make marks");
  co_return protocol::MarkMaker(backend.host, backend.itself, backend.gateway.index().copies());
}

Answer get_caller(Backend /*backend*/, Request request) {
  const Json caller{{"name", request.caller.name},
                    {"role", role_name(request.caller.role)},
                    {"expires_unix_ms", request.caller.expires_unix_ms}};
  co_return reply(caller);
}

Answer get_status(Backend backend, Request request) {
  const GetStatus question;
  co_return reply(to_json(co_await backend.gateway.ask(request.caller, question)));
}

Answer get_marks(Backend backend, Request request) {
  auto search = paged<SearchMarks>(request);
  *search.mutable_filter() = parse_filter(request.query);
  search.set_usage(request.flag("usage"));
  std::optional<size_t> most_groups;
  if (request.flag("group")) {
    if (search.usage()) fail(Cause::kInvalid, "give either 'group' or 'usage'");
    most_groups = search.limit();
    search.set_limit(UINT32_MAX);  // The longest page is grouped.
  }
  Bytes found = co_await backend.gateway.ask_serialised(request.caller, search);
  // A long page takes several times longer to write as JSON than to find.
  auto write = [found = std::move(found), most_groups] {
    const auto list = format::parse<SearchMarks::Reply>(found, "a list of marks");
    return most_groups ? to_line(groups_json(list, *most_groups)) : as_line(list);
  };
  std::string line = co_await os::offload(backend.host.loop, std::move(write));
  co_return http::Response{200, "application/json", std::move(line)};
}

Answer get_mark(Backend backend, Request request) {
  DescribeMark describe;
  describe.set_mark(request.wildcards[0]);
  const DescribeMark::Reply described = co_await backend.gateway.ask(request.caller, describe);
  Json drops = co_await drops_of(backend, request.caller, described.summary());
  Json json = to_json(described);
  json["drops"] = std::move(drops);
  co_return reply(json);
}

Answer edit_mark(Backend backend, Request request) {
  Body body(request);
  EditMark edit;
  edit.set_mark(request.wildcards[0]);
  for (const char* key : {"owner", "status", "ticket"}) {
    if (const auto value = body.take<std::string>(key)) (*edit.mutable_facts())[key] = *value;
  }
  if (const auto seen = body.take<std::map<std::string, std::string>>("was"))
    edit.mutable_was()->insert(seen->begin(), seen->end());
  take_version_and_id(body, edit);
  co_return reply(to_json((co_await backend.gateway.ask(request.caller, edit)).summary()));
}

Answer release_mark(Backend backend, Request request) {
  Body body(request);
  ReleaseMarks release;
  release.add_marks(request.wildcards[0]);
  release.set_purge(body.take<bool>("now").value_or(false));
  take_version_and_id(body, release);
  const ReleaseMarks::Reply released = co_await backend.gateway.ask(request.caller, release);
  if (!released.changed().empty())
    fail(Cause::kRefused, "meanwhile, mark {} has been edited or restored",
         to_hex(released.changed(0)));
  co_return reply(to_json(released, false));
}

Answer restore_mark(Backend backend, Request request) {
  Body body(request);
  RestoreMarks restore;
  restore.add_marks(request.wildcards[0]);
  take_version_and_id(body, restore);
  const RestoreMarks::Reply restored = co_await backend.gateway.ask(request.caller, restore);
  if (!restored.purged().empty())
    fail(Cause::kNotFound, "mark {} has been purged, and cannot be restored",
         to_hex(restored.purged(0)));
  if (!restored.changed().empty())
    fail(Cause::kRefused, "meanwhile, mark {} has been released", to_hex(restored.changed(0)));
  co_return co_await get_mark(backend, request);
}

Answer release_marks(Backend backend, Request request) {
  Body body(request);
  ReleaseMarks release;
  const auto marks =
      body.take<std::vector<std::string>>("marks").value_or(std::vector<std::string>());
  release.mutable_marks()->Add(marks.begin(), marks.end());
  release.set_dry_run(body.take<bool>("dry_run").value_or(false));
  release.set_purge(body.take<bool>("now").value_or(false));
  take_version_and_id(body, release);
  co_return reply(
      to_json(co_await backend.gateway.ask(request.caller, release), release.dry_run()));
}

Answer widen_mark(Backend backend, Request request) {
  Body body(request);
  const protocol::Window window = take_window(body);
  body.require_all_taken();
  protocol::MarkMaker mark_maker = co_await marker_for(backend, request.caller);
  co_return reply(to_json(co_await mark_maker.widen(request.wildcards[0], window)));
}

Answer make_mark(Backend backend, Request request) {
  Body body(request);
  format::MarkInfo mark;
  mark.set_tester(request.caller.name);
  mark.set_note(body.take<std::string>("note").value_or(""));
  if (const auto tags = body.take<std::vector<std::string>>("tags")) {
    mark.mutable_tags()->Add(tags->begin(), tags->end());
  }
  std::optional<Step> step;
  if (const auto number = body.take<uint64_t>("step")) step = Step(*number);
  const protocol::Window window = take_window(body);
  body.require_all_taken();
  protocol::MarkMaker mark_maker = co_await marker_for(backend, request.caller);
  co_return reply(to_json(co_await mark_maker.mark(request.wildcards[0], step, mark, window)), 201);
}

Answer get_sessions(Backend backend, Request request) {
  auto search = paged<SearchSessions>(request);
  search.set_text(request.text("text"));
  search.set_live(request.flag("live"));
  co_return reply(to_json(co_await backend.gateway.ask(request.caller, search)));
}

Answer get_session(Backend backend, Request request) {
  DescribeSession describe;
  describe.set_session(request.wildcards[0]);
  const DescribeSession::Reply described = co_await backend.gateway.ask(request.caller, describe);
  Json drops = co_await drops_of(backend, request.caller, described.summary());
  Json json = to_json(described.summary());
  json["drops"] = std::move(drops);
  co_return reply(json);
}

template <Drain::Change change>
Answer drain(Backend backend, Request request) {
  Drain order;
  order.set_recorder(request.wildcards[0]);
  order.set_change(change);
  Body body(request);
  take_version_and_id(body, order);
  co_return reply(to_json(co_await backend.gateway.ask(request.caller, order)));
}

Answer get_quotas(Backend backend, Request request) {
  const ListQuotas question;
  co_return reply(to_json(co_await backend.gateway.ask(request.caller, question)));
}

template <bool resets>
Answer set_quota(Backend backend, Request request) {
  Body body(request);
  SetQuota order;
  Quota& quota = *order.mutable_quota();
  quota.set_team(request.wildcards[0]);
  if constexpr (!resets) {
    if (const auto weight = body.take<uint64_t>("weight"))
      quota.set_weight(std::min<uint64_t>(*weight, UINT32_MAX));
    if (const auto percent = body.take<uint64_t>("cap_percent"))
      quota.set_cap_percent(std::min<uint64_t>(*percent, UINT32_MAX));
  }
  take_version_and_id(body, order);
  if (!resets && !quota.has_weight() && !quota.has_cap_percent())
    fail(Cause::kInvalid, "give 'weight', 'cap_percent' or both");
  co_return reply(to_json(quota, co_await backend.gateway.ask(request.caller, order)));
}

Answer revoke(Backend backend, Request request) {
  RevokeToken order;
  order.set_token_id(request.wildcards[0]);
  const RevokeToken::Reply revoked = co_await backend.gateway.ask(request.caller, order);
  co_return reply(to_json(revoked, order.token_id()));
}

}  // namespace

void add_catalogue_routes(http::Site& site, const Backend& backend) {
  const auto add = [&](const char* method, const std::string& path, Roles roles, auto answer,
                       const std::vector<std::string>& parameters = {}) {
    site.add({method, "/api/v1/" + path, roles, std::bind_front(answer, backend), parameters});
  };
  std::vector<std::string> mark_search{"limit", "after", "usage", "group"};
  for (const FilterKey& key : filter_keys()) mark_search.emplace_back(key.name);

  add("GET", "me", kRoomsAndReaders, get_caller);
  add("GET", "status", kReaders, get_status);
  add("GET", "marks", kReaders, get_marks, mark_search);
  add("GET", "marks/*", kReaders, get_mark);
  add("PATCH", "marks/*", kEditors, edit_mark);
  add("DELETE", "marks/*", protocol::kPeople, release_mark);
  add("POST", "marks/*/widen", protocol::kPeople, widen_mark);
  add("POST", "marks/*/restore", protocol::kPeople, restore_mark);
  add("POST", "releases", protocol::kPeople, release_marks);
  add("GET", "sessions", kReaders, get_sessions, {"limit", "after", "text", "live"});
  add("GET", "sessions/*", kReaders, get_session);
  add("POST", "sessions/*/marks", protocol::kPeople, make_mark);
  add("GET", "recorders/*/drain", kOperators, drain<Drain::NONE>);
  add("PUT", "recorders/*/drain", kOperators, drain<Drain::START>);
  add("DELETE", "recorders/*/drain", kOperators, drain<Drain::STOP>);
  add("PUT", "recorders/*/lost", kOperators, drain<Drain::LOST>);
  add("GET", "quotas", kReaders, get_quotas);
  add("PUT", "quotas/*", kOperators, set_quota<false>);
  add("DELETE", "quotas/*", kOperators, set_quota<true>);
  add("DELETE", "tokens/*", kOperators, revoke);
}

}  // namespace tickrec::api
