#pragma once

#include "coordinator/gateway/context.h"

namespace ferry {

// Reads blobs, or parts of them, from the workers that have them. It remembers which workers hold
// each region until they fail it, so many small reads cost the leader few questions.
class BlobReader {
 public:
  explicit BlobReader(GatewayContext& context) : context_(context) {}

  // A part of one, for a client, which checks it.
  void send(const pb::DownloadRequest& request, const Reply& reply);
  // A whole blob that belongs to no region, checked against its id. `reply` gets any failure.
  void load(const pb::BlobRef& blob, const Reply& reply, const std::function<void(Bytes)>& then);

 private:
  using Region = std::pair<BlobId, uint32_t>;  // Its scene and its number.
  using WithSources = std::function<void(std::vector<Address>)>;

  void locate(const pb::LocateBlob& blob, const Reply& reply, const WithSources& then);
  void read_from_any(std::vector<Address> sources, const pb::Request& read, const Reply& reply);

  GatewayContext& context_;
  std::map<Region, std::vector<Address>> holders_;
};

}  // namespace ferry
