#include "game/io/call_table.hpp"

#include <algorithm>

#include "game/io/calls.hpp"
#include "game/io/server_calls.hpp"
#include "game/io/simulated_calls.hpp"

namespace tickrec::game {
namespace {

using ingame::Request;
using enum CallRule::IfUnlogged;
using enum CallRule::Subject;

bool may_make(const IoCall& call) { return (call.file->flags & O_CREAT) != 0; }
bool must_make(const IoCall& call) { return may_make(call) && (call.file->flags & O_EXCL) != 0; }
bool is_of_a_file(const IoCall& call) { return calls::is_fact_of_a_file(call.number); }

// In the order of the requests. Library answers kGrow, which is no input.
// clang-format off
constexpr CallRule kRules[] = {
    {.request = Request::kClock, .ask = calls::clock},
    {.request = Request::kOpen, .applies = must_make, .subject = kPath, .ask = calls::make_file,
     .simulate = simulated::make_new_file, .note = calls::note_open, .model = simulated::model_open},
    {.request = Request::kOpen, .applies = may_make, .subject = kPath, .ask = calls::make_file,
     .if_unlogged = kSucceed, .simulate = simulated::make_file, .note = calls::note_open,
     .model = simulated::model_open},
    {.request = Request::kOpen, .subject = kPath, .ask = calls::open, .if_unlogged = kTryOtherTurns,
     .simulate = simulated::open, .note = calls::note_open, .model = simulated::model_open},
    {.request = Request::kClose, .ask = calls::close, .model = simulated::model_close},
    {.request = Request::kStatus, .subject = kPath, .ask = calls::status,
     .if_unlogged = kTryOtherTurns, .simulate = simulated::status, .model = simulated::model_status},
    {.request = Request::kAccess, .subject = kPath, .ask = calls::access,
     .if_unlogged = kTryOtherTurns, .simulate = simulated::access, .model = simulated::model_access},
    {.request = Request::kRead, .subject = kBytes, .ask = calls::read,
     .if_unlogged = kTryOtherTurns, .simulate = simulated::read, .model = simulated::model_read},
    {.request = Request::kReadDevice, .ask = calls::read_device},
    {.request = Request::kList, .subject = kPath, .ask = calls::list,
     .if_unlogged = kTryOtherTurns, .simulate = simulated::list, .model = simulated::model_list},
    {.request = Request::kWrite, .subject = kPath, .ask = calls::write,
     .model = simulated::model_write},
    {.request = Request::kMakeFolder, .subject = kPath, .ask = calls::make_folder,
     .if_unlogged = kMakeOnce, .simulate = simulated::make_name, .note = calls::note_change,
     .model = simulated::model_make_folder},
    {.request = Request::kRemove, .subject = kPath, .ask = calls::remove,
     .simulate = simulated::remove, .note = calls::note_change, .model = simulated::model_remove},
    {.request = Request::kRename, .subject = kPath, .ask = calls::rename,
     .simulate = simulated::rename, .note = calls::note_rename, .model = simulated::model_rename},
    {.request = Request::kFact, .applies = is_of_a_file, .subject = kPath, .ask = calls::fact,
     .if_unlogged = kTryOtherTurns, .model = simulated::model_fact},
    {.request = Request::kFact, .ask = calls::fact, .if_unlogged = kTryOtherTurns},
    {.request = Request::kReadLine, .subject = kBytes, .ask = calls::read,
     .if_unlogged = kTryOtherTurns, .simulate = simulated::read, .model = simulated::model_read},
    {.request = Request::kSleep, .ask = calls::sleep},
    {.request = Request::kDuplicate, .subject = kPath, .ask = calls::duplicate,
     .model = simulated::model_duplicate},
    {.request = Request::kResize, .subject = kPath, .ask = calls::resize,
     .model = simulated::model_write},
    {.request = Request::kCopy, .subject = kPath, .ask = calls::copy,
     .model = simulated::model_write},
    {.request = Request::kLock, .subject = kPath, .ask = calls::lock,
     .simulate = simulated::lock, .model = simulated::model_lock},
    {.request = Request::kLockRange, .subject = kPath, .ask = calls::lock,
     .simulate = simulated::lock, .model = simulated::model_lock},
    {.request = Request::kChangeMode, .subject = kPath, .ask = calls::change_mode,
     .simulate = simulated::change_mode, .note = calls::note_change,
     .model = simulated::model_change_mode},
    {.request = Request::kMakeLink, .subject = kPath, .ask = calls::make_link,
     .simulate = simulated::make_link, .note = calls::note_link,
     .model = simulated::model_make_link},
    {.request = Request::kChangeFolder, .subject = kPath, .ask = calls::change_folder,
     .model = simulated::model_change_folder},
    {.request = Request::kSetMask, .ask = calls::set_mask},
    {.request = Request::kSetVariable, .ask = calls::set_variable, .if_unlogged = kSucceed,
     .simulate = simulated::set_variable, .note = calls::note_variable},
    {.request = Request::kLogState, .ask = calls::log_state},
    {.request = Request::kRecallState, .ask = calls::recall_state},
    {.request = Request::kSync, .ask = calls::sync},
    {.request = Request::kFollow, .ask = calls::follow},
    {.request = Request::kWhereIs, .ask = calls::where_is},
    {.request = Request::kPlaceAfter, .subject = kPath, .ask = calls::place_after,
     .simulate = simulated::list, .model = simulated::model_list},
    {.request = Request::kRepeat, .ask = calls::repeat},
    {.request = Request::kBeginResults, .ask = calls::begin_results},
    {.request = Request::kReportResults, .ask = calls::report_results},
    {.request = Request::kReadShared, .subject = kPath, .ask = calls::read_shared},
    {.request = Request::kWriteShared, .subject = kPath, .ask = calls::write,
     .model = simulated::model_write},
    {.request = Request::kRestoreSetting, .ask = calls::restore_setting},
    {.request = Request::kRecallDraw, .ask = calls::recall_draw},
    {.request = Request::kKeepDraw, .ask = calls::keep_draw},
    {.request = Request::kInherit, .ask = calls::inherit},
    {.request = Request::kSocket, .ask = calls::socket},
    {.request = Request::kLookUpHost, .ask = calls::look_up_host},
    {.request = Request::kSyncOutside, .ask = calls::sync_outside},
    {.request = Request::kPutInput, .ask = calls::put_input},
    {.request = Request::kTakeInput, .ask = calls::take_input},
    {.request = Request::kSlice, .ask = calls::slice},
    {.request = Request::kConstructorsInput, .ask = calls::constructors_input},
    {.request = Request::kConstructorsChange, .ask = calls::constructors_change},
    {.request = Request::kCheckModule, .ask = calls::check_module},
    {.request = Request::kCheckAsset, .ask = calls::check_asset},
};
// clang-format on
static_assert(std::ranges::is_sorted(kRules, {}, &CallRule::request));

}  // namespace

const CallRule* rule_for(const IoCall& call) {
  for (const CallRule* rule =
           std::ranges::lower_bound(kRules, call.request, {}, &CallRule::request);
       rule != std::end(kRules) && rule->request == call.request; ++rule) {
    if (rule->applies == nullptr || rule->applies(call)) return rule;
  }
  return nullptr;
}

}  // namespace tickrec::game
