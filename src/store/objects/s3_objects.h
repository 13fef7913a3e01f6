#pragma once

#include "store/objects/s3_requests.h"

namespace ferry {

// Objects under a prefix of an S3 bucket, which is addressed by path. Only the server's own word
// "NoSuchKey" makes an object missing: a bare 404 may come from a proxy.
class S3Objects final : public BlockingObjects {
 public:
  // What the server said besides. If it succeeds, the answer's bytes are the body.
  struct Exchange {
    Answer answer;
    long status = 0;
    s3::Headers headers;
  };

  // The prefix is empty, or ends with a slash.
  S3Objects(s3::Account account, std::string bucket, std::string prefix);

  Answer put(const std::string& key, ByteView bytes, CallProgress& progress) override;
  Answer get(const std::string& key, std::optional<Range> range, CallProgress& progress) override;
  Answer list(const std::string& prefix, const std::string& after, CallProgress& progress) override;
  Answer remove(const std::string& key, CallProgress& progress) override;

  // These two are for the requests that a store never makes.
  std::string target_of(const std::string& key) const;
  Exchange exchange(const s3::Request& request, CallProgress& progress);

 private:
  Answer ask(const s3::Request& request, CallProgress& progress) {
    return exchange(request, progress).answer;
  }

  s3::Connections connections_;
  const std::string bucket_;
  const std::string prefix_;
};

// `location` is s3://BUCKET/PREFIX. The account is that of the environment.
std::unique_ptr<S3Objects> open_s3_objects(const std::string& location);

}  // namespace ferry
