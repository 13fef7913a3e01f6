#include "base/former_ids.h"

#include <xxhash.h>

namespace ferry {

FormerHasher::FormerHasher()
    : state_(XXH3_createState(), [](XXH3_state_t* state) { XXH3_freeState(state); }) {
  if (!state_) throw std::bad_alloc();
  XXH3_128bits_reset(state_.get());
}

void FormerHasher::add(ByteView piece) {
  XXH3_128bits_update(state_.get(), piece.data(), piece.size());
}

BlobId FormerHasher::id() const {
  const XXH128_hash_t hash = XXH3_128bits_digest(state_.get());
  return {hash.high64, hash.low64};
}

BlobId former_id_of(ByteView bytes) {
  FormerHasher hasher;
  hasher.add(bytes);
  return hasher.id();
}

}  // namespace ferry
