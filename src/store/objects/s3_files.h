#pragma once

#include "base/units.h"
#include "store/objects/s3_objects.h"

namespace ferry {

// Files of any size under a prefix of an S3 bucket, each of which is replaced only if it is still
// the one that was found. The calls block, and many threads may make them at once. They give up on
// a server that has fallen silent, and throw a Failure that names the key.
class S3Files {
 public:
  struct Found {
    uint64_t size = 0;
    std::string tag;             // Its ETag. It is empty if the server gives none.
    std::string label;           // As it was given to `replace`.
    std::optional<Bytes> start;  // Its first bytes, unless it is archived and so cannot be read.
  };
  struct Upload {
    const File& file;
    std::string label;  // Plain ASCII, which is kept in the object's metadata.
    // A larger file goes in parts, since one request can store 5 GB at most.
    uint64_t part_bytes = kGigabyte;
    bool is_always_in_parts = false;
  };

  // Errors name the objects by `location`.
  S3Files(std::string location, std::unique_ptr<S3Objects> objects)
      : location_(std::move(location)), objects_(std::move(objects)) {}

  std::optional<Found> find(const std::string& key) const;
  void read(const std::string& key, uint64_t offset, std::span<uint8_t> into) const;
  // Returns the new tag, or nothing if the key no longer has what was `found`. A request that
  // arrives late has that condition too, on any server that has conditional writes.
  std::optional<std::string> replace(const std::string& key, const std::optional<Found>& found,
                                     const Upload& upload) const;

 private:
  using Exchange = S3Objects::Exchange;

  Exchange watch(const std::string& key, const std::function<Exchange(CallProgress&)>& call) const;
  Exchange send(const std::string& key, const std::string& query, s3::Request request) const;
  Exchange accepted(const std::string& key, Exchange exchange) const;
  std::optional<Exchange> send_if(const std::optional<Found>& found, const std::string& key,
                                  const std::string& query, const s3::Request& request) const;
  std::optional<std::string> replace_in_parts(const std::string& key,
                                              const std::optional<Found>& found,
                                              const Upload& upload) const;

  const std::string location_;
  const std::unique_ptr<S3Objects> objects_;
};

}  // namespace ferry
