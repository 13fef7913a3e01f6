#include "protocol/terms.h"

#include "base/error.h"

namespace ferry {

JobId new_job_id(const pb::JobRecord& job, uint64_t farm) {
  const uint64_t hash = hash_of(farm, hash_text(job.scene()), hash_text(job.shot().id()),
                                hash_text(job.bare_shot()), job.kernel());
  return uint64_t{job.number()} << 32 | hash >> 32;
}

BlobId blob_id(const std::string& hex) {
  if (const std::optional<BlobId> id = BlobId::parse(hex)) return *id;
  throw BadInput("'{:.40}' is not a blob's id", hex);
}

std::vector<BlobId> job_blobs(const pb::JobRecord& job) {
  std::vector<BlobId> ids = {blob_id(job.shot())};
  for (const pb::BlobRef& image : job.images()) ids.push_back(blob_id(image));
  return ids;
}

pb::BlobRef blob_ref(const BlobId& id, uint64_t bytes) {
  pb::BlobRef blob;
  blob.set_id(id.hex());
  blob.set_bytes(bytes);
  return blob;
}

}  // namespace ferry
