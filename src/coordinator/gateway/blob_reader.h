#pragma once

#include "coordinator/gateway/context.h"

namespace ferry {

// Reads blobs, or ranges of them, from their holders. It caches each region's holders until one of
// them fails a read, so that many small reads cost the leader few lookups.
class BlobReader {
 public:
  explicit BlobReader(GatewayContext& context) : context_(context) {}

  // Sends a range of a blob to a client, which checks it.
  void send(const pb::DownloadRequest& request, const Reply& reply);
  // Loads a whole blob that belongs to no region, and checks its id. Failures go to `reply`.
  void load(const pb::BlobRef& blob, const Reply& reply, const std::function<void(Bytes)>& then);

 private:
  using Region = std::pair<BlobId, uint32_t>;  // Its scene and its number.
  using WithSources = std::function<void(std::vector<Address>)>;

  void locate(const pb::LocateBlob& blob, const Reply& reply, const WithSources& then);
  std::vector<Address> silent_last(std::vector<Address> sources) const;
  bool is_cut_off_from_all(const std::vector<Address>& sources) const;
  void read_from_any(std::vector<Address> sources, const pb::Request& read, bool follows_damage,
                     const Reply& reply);
  void inspect(const Address& source, const Runtime::Task& then);

  GatewayContext& context_;
  std::map<Region, std::vector<Address>> holders_;
  std::map<Address, Instant> inspected_;  // The copies in the store that were lately read whole.
};

}  // namespace ferry
