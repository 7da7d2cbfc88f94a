#include "cold/s3_bucket.hpp"

#include <boost/algorithm/string.hpp>
#include <boost/property_tree/xml_parser.hpp>
#include <sstream>

#include "base/text.hpp"
#include "cold/digests.hpp"
#include "format/object.hpp"
#include "http/client/url.hpp"
#include "os/budget.hpp"
#include "os/offload.hpp"
#include "os/secrets.hpp"

namespace tickrec::cold {
namespace {

using namespace std::chrono_literals;
using Xml = boost::property_tree::ptree;

constexpr os::Duration kLongestCall = 2min;
constexpr std::chrono::seconds kLongestStall = 10s;
constexpr size_t kMostKeysInReply = 1000;
constexpr size_t kMostQuoted = 200;
constexpr int kMostRepeats = 3;
constexpr os::Duration kFirstPause = 100ms;  // At most. Each later one may be twice as long.

// Empty if it is no XML.
Xml parse_xml(const Bytes& body) {
  Xml tree;
  std::istringstream in(body);
  try {
    read_xml(in, tree);
  } catch (const boost::property_tree::ptree_error&) {
    tree.clear();
  }
  return tree;
}

std::string code_of(const http::Reply& reply) {
  return parse_xml(reply.body).get<std::string>("Error.Code", "");
}

bool asks_for_repeat(const http::Reply& reply) {
  if (reply.status == 400) return code_of(reply) == "RequestTimeout";
  if (reply.status == 409) return code_of(reply) == "ConditionalRequestConflict";
  return reply.status == 429 || reply.status == 500 || (reply.status >= 502 && reply.status <= 504);
}

void require_ok(const http::Reply& reply) {
  if (reply.ok()) return;
  const Xml error = parse_xml(reply.body);
  const std::string said =
      error.get<std::string>("Error.Code", "") + " " + error.get<std::string>("Error.Message", "");
  fail(
      Cause::kUnavailable, "it answered {}",
      boost::trim_copy(fmt::format("{} {}", reply.status, printable(said.substr(0, kMostQuoted)))));
}

void require_plain(std::string_view what, std::string_view text, std::string_view others) {
  const auto is_plain = [&](char letter) {
    return std::isalnum(static_cast<unsigned char>(letter)) != 0 ||
           others.find(letter) != std::string_view::npos;
  };
  if (!std::ranges::all_of(text, is_plain) || text.find("..") != std::string_view::npos)
    fail(Cause::kInvalid, "its {} may have only letters, digits and {}", what, others);
}

}  // namespace

S3Place parse_s3_place(std::string_view url, std::string region, std::string endpoint) {
  url.remove_prefix(std::string_view("s3://").size());
  const std::string_view path = url.substr(0, url.find('?'));
  std::vector<std::string> options;
  if (path.size() < url.size())
    boost::split(options, url.substr(path.size() + 1), boost::is_any_of("&"));
  for (const std::string& option : options) {
    const bool is_region = option.starts_with("region=");
    if (!is_region && !option.starts_with("endpoint="))
      fail(Cause::kInvalid, "after the '?', it takes only region=NAME and endpoint=URL");
    (is_region ? region : endpoint) = option.substr(option.find('=') + 1);
  }
  std::vector<std::string> parts;
  boost::split(parts, path, boost::is_any_of("/"));
  const std::string bucket = parts.front();
  if (bucket.empty()) fail(Cause::kInvalid, "it names no bucket");
  S3Place place{.region = region.empty() ? "us-east-1" : region};
  for (size_t i = 1; i < parts.size(); ++i) {
    if (!parts[i].empty() && parts[i] != ".") place.prefix += parts[i] + "/";
  }
  require_plain("bucket", bucket, ".-_");
  require_plain("folder", place.prefix, ".-_/");
  require_plain("region", place.region, "-_");
  place.root = "/" + bucket;
  if (endpoint.empty()) {
    endpoint = fmt::format("https://s3.{}.amazonaws.com", place.region);
    // No certificate covers a host that has a dot in its bucket's name.
    if (bucket.find('.') == std::string::npos) {
      endpoint.insert(std::string_view("https://").size(), bucket + ".");
      place.root.clear();
    }
  }
  const http::Origin origin = http::origin_of(endpoint, "its endpoint");
  if (!boost::iequals(boost::trim_right_copy_if(endpoint, boost::is_any_of("/")), origin.text()))
    fail(Cause::kInvalid, "its endpoint must be only a scheme, a host and a port");
  place.scheme = origin.scheme;
  place.host = origin.host + (origin.port.empty() ? "" : ":" + origin.port);
  return place;
}

// Names need no escapes.
S3Request S3Bucket::request_for(std::string method, std::string_view name) const {
  return {std::move(method), fmt::format("{}/{}{}", place_.root, place_.prefix, name)};
}

// The body's hash is signed, so the store refuses one that was damaged on its way.
os::Task<http::Reply> S3Bucket::send(S3Request request, Bytes body) {
  http::Call call{.method = request.method,
                  .url = fmt::format("{}://{}{}", place_.scheme, place_.host, request.path),
                  .timeout = kLongestCall,
                  .stall = kLongestStall,
                  .reply_bytes = kMostFileBytes,
                  .is_direct = true};
  if (!request.query.empty()) call.url += "?" + http::form_encode(request.query);
  const auto shared = std::make_shared<Bytes>(std::move(body));
  auto hashing = [shared] { return std::pair(format::object_id(*shared).hex(), md5(*shared)); };
  std::pair<std::string, Bytes> digests;
  if (shared->empty()) {
    digests = hashing();
  } else {
    digests = co_await os::offload(host_.loop, std::move(hashing));
  }
  request.body_sha256 = digests.first;
  // A bucket that locks its objects refuses an upload without it.
  if (request.method == "PUT") request.headers["content-md5"] = os::to_base64(digests.second);
  call.body = std::move(*shared);
  request.headers["host"] = place_.host;
  for (int repeats = 0;; ++repeats) {
    call.headers = signed_headers(request, key_, place_.region, host_.loop.unix_ms());
    os::Task<http::Reply> sending = client_.send(call);
    http::Reply reply = co_await sending;
    if (reply.ok()) host_.budget.note_answer();
    if (repeats == kMostRepeats || !asks_for_repeat(reply)) co_return reply;
    const os::Duration pause = kFirstPause * (1 << repeats);
    co_await os::sleep(host_.loop, pause - host_.random.up_to(pause / 2));
    co_await host_.budget.wait_to_retry();
  }
}

os::Task<std::optional<Bytes>> S3Bucket::get(std::string name) {
  http::Reply reply = co_await send(request_for("GET", name), "");
  if (reply.status == 404 && code_of(reply) == "NoSuchKey") co_return std::nullopt;
  require_ok(reply);
  co_return std::move(reply.body);
}

// HEAD would not tell a missing file from a missing bucket, or from a proxy's own 404.
os::Task<bool> S3Bucket::has(std::string name) {
  S3Request request = request_for("GET", name);
  request.headers["range"] = "bytes=0-0";
  const http::Reply reply = co_await send(std::move(request), "");
  if (reply.status == 404 && code_of(reply) == "NoSuchKey") co_return false;
  if (reply.status != 416) require_ok(reply);  // That is for an empty file.
  co_return true;
}

os::Task<> S3Bucket::put(std::string name, Bytes content, IfThere if_there) {
  S3Request request = request_for("PUT", name);
  request.headers["content-type"] = "application/octet-stream";
  if (if_there == IfThere::kLeave) request.headers["if-none-match"] = "*";
  const http::Reply reply = co_await send(std::move(request), std::move(content));
  if (if_there != IfThere::kLeave || reply.status != 412) require_ok(reply);
}

os::Task<> S3Bucket::remove(std::string name) {
  const http::Reply reply = co_await send(request_for("DELETE", name), "");
  if (reply.status != 404 || code_of(reply) != "NoSuchKey") require_ok(reply);
}

// A reply may have fewer names than were asked for, or none, and yet not be the last.
os::Task<std::vector<std::string>> S3Bucket::list(std::string folder, std::string after,
                                                  size_t limit) {
  const std::string prefix = place_.prefix + folder + "/";
  S3Request request{"GET", place_.root.empty() ? "/" : place_.root};
  request.query["list-type"] = "2";
  request.query["prefix"] = prefix;
  request.query["delimiter"] = "/";
  if (!after.empty()) request.query["start-after"] = prefix + after;
  std::vector<std::string> names;
  while (names.size() < limit) {
    request.query["max-keys"] = std::to_string(std::min(limit - names.size(), kMostKeysInReply));
    const http::Reply reply = co_await send(request, "");
    require_ok(reply);
    const Xml result = parse_xml(reply.body).get_child("ListBucketResult", Xml());
    for (const auto& [tag, entry] : result) {
      if (tag != "Contents" && tag != "CommonPrefixes") continue;
      std::string name = entry.get<std::string>(tag == "Contents" ? "Key" : "Prefix", "");
      if (!name.starts_with(prefix)) fail(Cause::kUnavailable, "it listed another folder");
      name.erase(0, prefix.size());
      if (name.ends_with('/')) name.pop_back();
      if (name > after) names.push_back(std::move(name));
    }
    if (result.get<std::string>("IsTruncated", "") == "false") break;
    const auto token = result.get<std::string>("NextContinuationToken", "");
    if (token.empty() || std::exchange(request.query["continuation-token"], token) == token)
      fail(Cause::kUnavailable, "its listing cannot be read");
  }
  std::ranges::sort(names);
  names.resize(std::min(names.size(), limit));
  co_return names;
}

}  // namespace tickrec::cold
