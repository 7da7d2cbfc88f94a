// Patches that are uploaded in parts, over HTTP and by tickrec's own calls.
#include "format/object.hpp"
#include "format/upload.hpp"
#include "gateway/api/body.hpp"
#include "gateway/api/part_store.hpp"
#include "gateway/api/routes.hpp"
#include "os/offload.hpp"
#include "protocol/uploads.pb.h"

namespace tickrec::api {
namespace {

using protocol::Caller;
using protocol::GetParts;
using protocol::OfferUpload;
using protocol::PutParts;
using Store = std::shared_ptr<PartStore>;

constexpr uint64_t kMostReplyBytes = limits::kMessageBytes / 2;

OfferUpload::Reply offer(PartStore& store, const OfferUpload& request) {
  OfferUpload::Reply answer;
  for (const uint32_t place : store.offer(request.list())) answer.add_missing(place);
  return answer;
}

PutParts::Reply put_parts(PartStore& store, const PutParts& request) {
  for (const Bytes& frame : request.frames()) store.put_frame(frame);
  return {};
}

GetParts::Reply get_parts(PartStore& store, const GetParts& request) {
  limits::check_bytes("the list of parts", request.ByteSizeLong(), format::kUploadListBytes);
  GetParts::Reply answer;
  uint64_t bytes = 0;
  for (const Bytes& hash : request.hashes()) {
    bytes += (*answer.add_frames() = store.frame_of(ObjectId(hash))).size();
    limits::check_bytes("the reply", bytes, kMostReplyBytes);
  }
  return answer;
}

Json offer_by_http(PartStore& store, BytesView list) {
  return {{"build", format::object_id(list).hex()}, {"missing", store.offer(list)}};
}

Json put_by_http(PartStore& store, BytesView part) {
  store.put(part);
  return Json::object();
}

// The disk and zstd are kept off the gateway's own thread.
template <typename Request>
os::Task<typename Request::Reply> answer_call(Backend backend, Store store, protocol::Roles roles,
                                              typename Request::Reply (*answer)(PartStore&,
                                                                                const Request&),
                                              Caller caller, Request request) {
  co_await backend.gateway.admit(caller, roles, "use uploaded patches");
  auto work = [store, answer, request = std::move(request)] { return answer(*store, request); };
  co_return co_await os::offload(backend.host.loop, std::move(work));
}

os::Task<http::Response> answer_post(Backend backend, Store store,
                                     Json (*answer)(PartStore&, BytesView), http::Request request) {
  auto work = [store, answer, body = std::move(request.body)] { return answer(*store, body); };
  const Json answered = co_await os::offload(backend.host.loop, std::move(work));
  co_return reply(answered);
}

template <typename Request>
void serve(const Backend& backend, const Store& store, protocol::Roles roles,
           typename Request::Reply (*answer)(PartStore&, const Request&)) {
  backend.gateway.server().on<Request>(
      roles, std::bind_front(answer_call<Request>, backend, store, roles, answer));
}

}  // namespace

void add_upload_routes(http::Site& site, const Backend& backend, std::filesystem::path folder) {
  const auto store = std::make_shared<PartStore>(std::move(folder));
  // A worker passes a proof's patch on to others.
  serve(backend, store, protocol::kEditors, offer);
  serve(backend, store, protocol::kEditors, put_parts);
  serve(backend, store, protocol::kReaders, get_parts);
  const auto post = [&](const std::string& path, auto answer, uint64_t bytes) {
    site.add({"POST",
              "/api/v1/" + path,
              protocol::kPeople,
              std::bind_front(answer_post, backend, store, answer),
              {},
              bytes});
  };
  post("uploads", offer_by_http, format::kUploadListBytes);
  post("uploads/parts", put_by_http, format::kUploadPartBytes);
}

}  // namespace tickrec::api
