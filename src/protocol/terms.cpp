#include "protocol/terms.h"

#include "base/error.h"

namespace ferry {

JobId new_job_id(const pb::JobRecord& job, uint64_t farm) {
  const uint64_t hash = hash_of(farm, hash_text(job.scene()), hash_text(job.shot().id()),
                                hash_text(job.bare_shot()), job.kernel());
  return uint64_t{job.number()} << 32 | hash >> 32;
}

JobId job_id(const pb::JobRecord& job) {
  if (job.id() != 0) return job.id();
  const uint64_t hash = hash_of(hash_text(job.scene()), hash_text(job.shot().id()), job.kernel());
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

pb::BlobRef as_stored(const pb::BlobRef& blob, uint32_t record_format) {
  return record_format == 0 ? blob_ref(blob_id(blob).alias(), blob.bytes()) : blob;
}

std::vector<BlobId> with_aliases(std::vector<BlobId> ids, uint32_t record_format) {
  if (record_format != 0) return ids;
  for (const BlobId& id : std::vector(ids)) ids.push_back(id.alias());
  return ids;
}

}  // namespace ferry
