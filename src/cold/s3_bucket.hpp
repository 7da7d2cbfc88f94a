#pragma once

#include "cold/bucket.hpp"
#include "cold/s3_signing.hpp"
#include "os/host.hpp"

namespace tickrec::cold {

struct S3Place {
  std::string scheme;
  std::string host;    // With its port, if it has one.
  std::string root;    // "/BUCKET", or empty if the host names the bucket.
  std::string prefix;  // Empty, or it ends in '/'.
  std::string region;
};

// From "s3://BUCKET/PREFIX?region=REGION&endpoint=URL", in which all but the bucket is optional.
// What it leaves out comes from the two defaults, which may be empty. Throws kInvalid.
S3Place parse_s3_place(std::string_view url, std::string region, std::string endpoint);

// S3 fails a small part of all requests, and expects them to be made again. So each is, a few
// times, if the store's answer says that.
class S3Bucket : public Bucket {
 public:
  // `host` and `client` must outlive it.
  S3Bucket(os::Host& host, http::Client& client, S3Place place, S3Key key)
      : host_(host), client_(client), place_(std::move(place)), key_(std::move(key)) {}

  os::Task<std::optional<Bytes>> get(std::string name) override;
  os::Task<bool> has(std::string name) override;
  os::Task<> put(std::string name, Bytes content, IfThere if_there) override;
  os::Task<> remove(std::string name) override;
  os::Task<std::vector<std::string>> list(std::string folder, std::string after,
                                          size_t limit) override;

 private:
  S3Request request_for(std::string method, std::string_view name) const;
  os::Task<http::Reply> send(S3Request request, Bytes body);

  os::Host& host_;
  http::Client& client_;
  const S3Place place_;
  const S3Key key_;
};

}  // namespace tickrec::cold
