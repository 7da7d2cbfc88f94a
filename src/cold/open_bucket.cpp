#include "cold/open_bucket.hpp"

#include <boost/algorithm/string.hpp>

#include "cold/folder_bucket.hpp"
#include "cold/s3_bucket.hpp"

namespace tickrec::cold {
namespace {

// The first that is set.
std::string variable(std::initializer_list<const char*> names) {
  for (const char* name : names) {
    const char* const value = std::getenv(name);
    if (value != nullptr && *value != '\0') return boost::trim_copy(std::string(value));
  }
  return "";
}

S3Key key_from(const std::string& text) {
  S3Key key{variable({"AWS_ACCESS_KEY_ID"}), variable({"AWS_SECRET_ACCESS_KEY"}),
            variable({"AWS_SESSION_TOKEN"})};
  if (!text.empty()) {
    const size_t colon = std::min(text.find(':'), text.size());
    key = {boost::trim_copy(text.substr(0, colon)),
           boost::trim_copy(text.substr(std::min(colon + 1, text.size())))};
  }
  if (key.id.empty() || key.secret.empty()) {
    fail(Cause::kInvalid,
         "it needs a key: set that as ID:SECRET, or set AWS_ACCESS_KEY_ID and "
         "AWS_SECRET_ACCESS_KEY");
  }
  return key;
}

}  // namespace

std::shared_ptr<Bucket> open_bucket(os::RealHost& real, http::Client& client,
                                    const std::string& place, const std::string& key) {
  if (place.starts_with('/')) return std::make_shared<FolderBucket>(real, place);
  if (!boost::istarts_with(place, "s3://")) {
    fail(Cause::kInvalid,
         "it must be a folder's absolute path, or s3://BUCKET/FOLDER, with ?endpoint=URL for a "
         "store that is not Amazon's");
  }
  S3Place parsed = parse_s3_place(place, variable({"AWS_REGION", "AWS_DEFAULT_REGION"}),
                                  variable({"AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"}));
  return std::make_shared<S3Bucket>(real.host(), client, std::move(parsed), key_from(key));
}

}  // namespace tickrec::cold
